package consul

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/base/redact"
)

// A check is a checkDefinition with its results. The mutex of the Registry guards all but Definition.
type check struct {
	Definition *checkDefinition
	Status     checkStatus
	// ExpiresAt is the time at which a TTL check becomes critical.
	ExpiresAt time.Time `json:",omitzero"`

	output string
	// isUnconfirmed says that the Status of a probe is from before the agent's start.
	isUnconfirmed bool
	// criticalAt is the time of the last change to critical, or of the start.
	criticalAt time.Time
	// successCount and failureCount count consecutive results of a probe.
	successCount, failureCount uint
	// stop ends the probes. It is nil until the check starts.
	stop context.CancelFunc
}

const expiredOutput = "TTL expired"

func (c *check) restartTTL() {
	if c.Definition.TTL != 0 {
		c.ExpiresAt = time.Now().Add(time.Duration(c.Definition.TTL))
	}
}

func (c *check) hasExpired() bool {
	return c.Definition.TTL != 0 && c.Status != critical && !time.Now().Before(c.ExpiresAt)
}

// restoreResult follows the loading of c, and reports whether its file is outdated.
func (c *check) restoreResult() (isOutdated bool) {
	ttl, remaining := time.Duration(c.Definition.TTL), time.Until(c.ExpiresAt)
	switch {
	case c.Status == critical:
	case ttl == 0:
		c.isUnconfirmed = true
	case c.ExpiresAt.IsZero() || remaining > ttl: // The last release stored no deadline, or the clock was set back.
		c.restartTTL()
		return true
	case remaining <= 0:
		c.Status, c.output = critical, expiredOutput
		return true
	default:
		c.ExpiresAt = time.Now().Add(remaining) // It then follows the monotonic clock.
	}
	return false
}

// applyThresholds returns the status after a probe with result.
func (c *check) applyThresholds(result checkStatus) checkStatus {
	if result != critical {
		if c.successCount, c.failureCount = c.successCount+1, 0; c.successCount >= c.Definition.SuccessBeforePassing {
			return result
		}
		return c.Status
	}
	c.successCount, c.failureCount = 0, c.failureCount+1
	switch {
	case c.failureCount >= c.Definition.FailuresBeforeCritical:
		return critical
	case c.Status == passing && c.failureCount >= cmp.Or(c.Definition.FailuresBeforeWarning, c.Definition.FailuresBeforeCritical):
		return warning
	default:
		return c.Status
	}
}

// runProbes calls report with each result of a TCP or HTTP check, until ctx is done.
func (d *checkDefinition) runProbes(ctx context.Context, report func(checkStatus, string)) {
	ticker := time.NewTicker(max(time.Duration(d.Interval), minInterval))
	defer ticker.Stop()
	for {
		if status, output := d.probe(ctx); ctx.Err() == nil {
			report(status, output)
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

func (d *checkDefinition) probe(ctx context.Context) (_ checkStatus, output string) {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(time.Duration(d.Timeout), defaultTimeout))
	defer cancel()
	if d.TCP != "" {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", d.TCP)
		if err != nil {
			return critical, err.Error()
		}
		connection.Close()
		return passing, "TCP connect " + d.TCP + ": Success"
	}
	request, err := http.NewRequestWithContext(ctx, d.Method, d.HTTP, strings.NewReader(d.Body))
	if err != nil {
		return critical, redact.MaskURLs(err.Error())
	}
	for name, values := range d.Header {
		for _, value := range values {
			request.Header.Add(name, value)
		}
	}
	request.Host = cmp.Or(request.Header.Get("Host"), request.Host)
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: d.TLSSkipVerify, ServerName: d.TLSServerName}}}
	if d.DisableRedirects {
		client.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	}
	response, err := client.Do(request)
	if err != nil {
		return critical, redact.MaskURLs(err.Error())
	}
	defer response.Body.Close()
	switch output = fmt.Sprintf("HTTP %s %s: %d", request.Method, redact.MaskURL(d.HTTP), response.StatusCode); {
	case response.StatusCode/100 == 2:
		return passing, output
	case response.StatusCode == http.StatusTooManyRequests:
		return warning, output
	default:
		return critical, output
	}
}
