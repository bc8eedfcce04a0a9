package agent

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/base/redact"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/host/renewal"
)

// errNoCredential wraps the failure of a probe whose server has asked for a certificate that the instance does not have yet.
var errNoCredential = errors.New("the instance has no valid certificate to present")

// newProbeTransport returns a transport that presents credential. If that is nil or has expired, it sets
// isCredentialMissing when a server asks for one. It uses no proxy, so a probe reaches only the configured URL.
func newProbeTransport(credential *renewal.Credential, isCredentialMissing *atomic.Bool) *http.Transport {
	// A probe measures liveness and sends no secret, and its URL rarely matches the certificate.
	settings := &tls.Config{InsecureSkipVerify: true}
	settings.GetClientCertificate = func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
		isCredentialMissing.Store(credential == nil || time.Now().After(credential.Leaf.NotAfter))
		if credential != nil {
			certificate := blocking.BuildTLSCertificate(credential)
			if request.SupportsCertificate(certificate) == nil {
				return certificate, nil
			}
		}
		return new(tls.Certificate), nil
	}
	return &http.Transport{DisableKeepAlives: true, TLSClientConfig: settings}
}

// usesTLS reports whether check, which may be nil, needs the instance's credential.
func usesTLS(check *config.HealthCheck) bool {
	return check != nil && strings.HasPrefix(strings.ToLower(check.HTTP), "https:")
}

// runHealthCheck probes until ctx is done. It reports the first result, then each change: nil
// after one success, and the last error after the threshold of consecutive failures.
//
// A failure at start-up waits for the threshold only if isMember, so restarting the agent does not withdraw
// an endpoint sooner than a running agent would. Nor does a failure with errNoCredential count against a member,
// unless getCredential reports that no other credential is expected.
func runHealthCheck(ctx context.Context, check *config.HealthCheck, getCredential func() (_ *renewal.Credential, isFinal bool), isMember func() bool, report func(error)) {
	ticker := time.NewTicker(check.Interval.Duration)
	defer ticker.Stop()
	var failureCount uint
	var reportedHealthy bool
	for {
		credential, isFinal := getCredential()
		switch err := probeInstance(ctx, check, credential); {
		case ctx.Err() != nil:
			return
		case err == nil:
			failureCount = 0
			if !reportedHealthy {
				reportedHealthy = true
				report(nil)
			}
		case errors.Is(err, errNoCredential) && !isFinal && (reportedHealthy || failureCount >= check.FailureThreshold || isMember()):
		default:
			failureCount++
			if !reportedHealthy && failureCount < check.FailureThreshold && !isMember() {
				failureCount = check.FailureThreshold
			}
			if failureCount == check.FailureThreshold {
				reportedHealthy = false
				report(err)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

func probeInstance(ctx context.Context, check *config.HealthCheck, credential *renewal.Credential) error {
	ctx, cancel := context.WithTimeout(ctx, check.Timeout.Duration)
	defer cancel()
	if check.TCP != "" {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", check.TCP)
		if err == nil {
			connection.Close()
		}
		return err
	}
	var isCredentialMissing atomic.Bool
	err := probeURL(ctx, check.HTTP, newProbeTransport(credential, &isCredentialMissing))
	if err != nil && isCredentialMissing.Load() {
		return fmt.Errorf("%w: %w", errNoCredential, err)
	}
	return err
}

// probeURL uses no http.Client, which parses the target of a redirect even if it does not follow it.
func probeURL(ctx context.Context, url string, transport *http.Transport) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	if user := request.URL.User; user != nil {
		password, _ := user.Password()
		request.SetBasicAuth(user.Username(), password)
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return fmt.Errorf("GET %s: %w", redact.MaskURL(url), err)
	}
	defer response.Body.Close()
	if response.StatusCode < http.StatusOK || response.StatusCode >= http.StatusBadRequest {
		return fmt.Errorf("GET %s returned status %d, expected 200 to 399", redact.MaskURL(url), response.StatusCode)
	}
	return nil
}
