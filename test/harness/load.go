package harness

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/schema"
)

// A Load issues certificates continuously through one client, and keeps them. A request that
// fails, or that is pending after Timeout, fails the test.
type Load struct {
	cluster *Cluster
	cancel  context.CancelFunc
	workers sync.WaitGroup

	mutex        sync.Mutex
	certificates []*client.Certificate
}

// StartLoad starts a Load that ends with Stop or with the test. For measurements use septet-fleet.
func (c *Cluster) StartLoad() *Load {
	c.t.Helper()
	return c.StartPacedLoad(20 * time.Millisecond)
}

// StartPacedLoad is StartLoad with the given pause between the requests of each of its four workers.
func (c *Cluster) StartPacedLoad(pause time.Duration) *Load {
	c.t.Helper()
	const workerCount = 4
	issuer := c.OpenClient()
	key, err := client.GenerateKey("")
	Check(c.t, err)
	ctx, cancel := context.WithCancel(c.t.Context())
	load := &Load{cluster: c, cancel: cancel}
	c.t.Cleanup(func() { load.Stop() })
	for worker := range workerCount {
		load.workers.Go(func() {
			for count := 0; ctx.Err() == nil; count++ {
				name := schema.InstanceName{Service: "load", Instance: fmt.Sprintf("i%d-%d", worker, count)}
				load.issue(ctx, issuer, client.IssueRequest{Name: name, PublicKey: key.Public()})
				time.Sleep(pause)
			}
		})
	}
	return load
}

func (l *Load) issue(ctx context.Context, issuer *client.Client, request client.IssueRequest) {
	requestContext, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	certificate, err := issuer.Issue(requestContext, request)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err == nil {
		l.certificates = append(l.certificates, certificate)
	} else if ctx.Err() == nil {
		l.cluster.t.Errorf("issue %s: %v", request.Name, err)
		l.cancel()
	}
}

// ListCertificates returns the certificates that have been issued so far.
func (l *Load) ListCertificates() []*client.Certificate {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.certificates)
}

// WaitForProgress waits until count more certificates have been issued.
func (l *Load) WaitForProgress(count int) {
	t := l.cluster.t
	t.Helper()
	start := len(l.ListCertificates())
	WaitUntil(t, "issuance continues", func() error {
		if t.Failed() {
			t.FailNow()
		}
		if issued := len(l.ListCertificates()) - start; issued < count {
			return fmt.Errorf("%d of %d certificates were issued", issued, count)
		}
		return nil
	})
}

// Stop abandons the pending requests and returns every certificate that was issued.
func (l *Load) Stop() []*client.Certificate {
	l.cancel()
	l.workers.Wait()
	return l.ListCertificates()
}
