package agent

import (
	"context"
	"crypto"
	"crypto/tls"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

func getNoCredential() (*client.Credential, bool) { return nil, false }

func TestHealthCheckReportsChangesAfterTheThreshold(t *testing.T) {
	statusCodes := []int{500, 500, 200, 200, 500, 404, 302, 500, 500, 503, 500, 204}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var probeCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		if index := int(probeCount.Add(1)) - 1; index < len(statusCodes) {
			response.Header().Set("Location", "/redirected")
			response.WriteHeader(statusCodes[index])
		} else {
			cancel()
		}
	}))
	defer server.Close()
	type report struct {
		probeCount int64
		isHealthy  bool
	}
	var reports []report
	check := &config.HealthCheck{HTTP: server.URL, Interval: config.Duration{Duration: time.Millisecond}, Timeout: config.Duration{Duration: time.Minute}, FailureThreshold: 3}
	runHealthCheck(ctx, check, getNoCredential, func() bool { return true }, func(err error) { reports = append(reports, report{probeCount.Load(), err == nil}) })
	if expected := []report{{3, true}, {10, false}, {12, true}}; !slices.Equal(reports, expected) {
		t.Errorf("reports are %v, expected %v", reports, expected)
	}
}

func TestFirstFailureIsReportedAtOnceUnlessTheInstanceIsAMember(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var probeCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		probeCount.Add(1)
		response.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer server.Close()
	check := &config.HealthCheck{HTTP: server.URL, Interval: config.Duration{Duration: time.Millisecond}, Timeout: config.Duration{Duration: time.Minute}, FailureThreshold: 3}
	runHealthCheck(ctx, check, getNoCredential, func() bool { return false }, func(error) { cancel() })
	if count := probeCount.Load(); count != 1 {
		t.Errorf("the failure was reported after %d probes, expected 1", count)
	}
}

func TestProbeTCPAndTimeout(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }))
	tcpCheck := &config.HealthCheck{TCP: server.Listener.Addr().String(), Timeout: config.Duration{Duration: time.Minute}}
	testutil.RequireNoError(t, probeInstance(t.Context(), tcpCheck, nil))
	if probeInstance(t.Context(), &config.HealthCheck{HTTP: server.URL, Timeout: config.Duration{Duration: 10 * time.Millisecond}}, nil) == nil {
		t.Error("a server that never answers passed an HTTP check")
	}
	server.Close()
	if probeInstance(t.Context(), tcpCheck, nil) == nil {
		t.Error("a closed port passed a TCP check")
	}
}

func TestProbePassesOnAnyRedirectAndSendsTheUser(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Location", "/sale/50%")
		if user, password, _ := request.BasicAuth(); user == "u" && password == "p" {
			response.WriteHeader(http.StatusFound)
		} else {
			response.WriteHeader(http.StatusUnauthorized)
		}
	}))
	defer server.Close()
	check := &config.HealthCheck{HTTP: strings.Replace(server.URL, "//", "//u:p@", 1), Timeout: config.Duration{Duration: time.Minute}}
	testutil.RequireNoError(t, probeInstance(t.Context(), check, nil))
}

func TestMissingCredentialCountsAgainstAMemberOnlyAfterARejection(t *testing.T) {
	const rejectedProbe = 5
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.TLS, server.Config.ErrorLog = &tls.Config{ClientAuth: tls.RequireAnyClientCert}, log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	probeCount := 0
	getCredential := func() (*client.Credential, bool) { probeCount++; return nil, probeCount >= rejectedProbe }
	check := &config.HealthCheck{HTTP: server.URL, Interval: config.Duration{Duration: time.Millisecond}, Timeout: config.Duration{Duration: time.Minute}, FailureThreshold: 1}
	reportedProbe := 0
	runHealthCheck(ctx, check, getCredential, func() bool { return true }, func(error) { reportedProbe = probeCount; cancel() })
	if reportedProbe != rejectedProbe {
		t.Errorf("probe %d was reported, expected probe %d", reportedProbe, rejectedProbe)
	}
}

// The local clock is ahead by more than the lifetime, so that even a new credential looks expired.
func TestExpiredCredentialExcusesFailuresOnlyWhileItsRenewalIsPending(t *testing.T) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.TLS, server.Config.ErrorLog = &tls.Config{ClientAuth: tls.RequestClientCert}, log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()
	cluster := mockcluster.Start(t, time.Hour)
	c, i := newTestClient(t, cluster, client.GenerateSigningKey()), new(instance)
	settings := blocking.IdentityConfig{Name: schema.InstanceName{Service: "web", Instance: "w1"}}
	i.identity = testutil.Must(c.NewIdentity(settings))
	waitUntil(t, "a certificate is issued", func() bool { return i.identity.Credential() != nil })
	expired := new(*i.identity.Credential())
	expired.Leaf = new(*expired.Leaf)
	expired.Leaf.NotBefore, expired.Leaf.NotAfter = time.Unix(0, 0), time.Unix(3600, 0)
	check := &config.HealthCheck{HTTP: server.URL, Interval: config.Duration{Duration: time.Millisecond}, Timeout: config.Duration{Duration: time.Minute}, FailureThreshold: 1}
	expectWithdrawal := func(description string, isExpected bool) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		probeCount, isWithdrawn := 0, false
		getCredential := func() (*client.Credential, bool) {
			if probeCount++; probeCount > 1 {
				cancel()
			}
			_, isFinal := i.getProbeCredential()
			return expired, isFinal
		}
		runHealthCheck(ctx, check, getCredential, func() bool { return true }, func(err error) { isWithdrawn = err != nil })
		if isWithdrawn != isExpected {
			t.Errorf("%s: isWithdrawn is %t, expected %t", description, isWithdrawn, isExpected)
		}
	}
	expectWithdrawal("no renewal is due", true)
	for id := range schema.MemberID(7) {
		cluster.Stop(id + 1)
	}
	i.identity.Renew()
	expectWithdrawal("a renewal is pending after a successful update", false)
	i.identity.Close()
	settings.Stored = expired
	settings.GenerateKey = func() (crypto.Signer, error) { return nil, io.ErrUnexpectedEOF }
	i.identity = testutil.Must(c.NewIdentity(settings))
	expectWithdrawal("the credential is restored", false)
	waitUntil(t, "the renewal fails", func() bool { return i.identity.Err() != nil })
	expectWithdrawal("the renewal has failed", false)
}
