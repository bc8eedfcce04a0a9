package client

import (
	"cmp"
	"context"
	"crypto/x509"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/protocol"
	"github.com/lomafreight/septet/schema"
)

const (
	defaultRevocationInterval = time.Minute
	revocationFetchTimeout    = 5 * time.Second
)

// A RevocationList is a CRL with the proof that it is in the log.
type RevocationList struct {
	*x509.RevocationList
	Receipt *schema.Receipt
	// serials holds the revoked serial numbers, which are log indexes.
	serials map[int64]bool
}

// IsRevoked reports whether the list names certificate. A nil list names none.
func (l *RevocationList) IsRevoked(certificate *x509.Certificate) bool {
	return l.IsSerialRevoked(certificate.SerialNumber.Int64())
}

// IsSerialRevoked is IsRevoked for a serial number, which is the certificate's log index.
func (l *RevocationList) IsSerialRevoked(serial int64) bool { return l != nil && l.serials[serial] }

// GetRevocationList returns a verified CRL that is at least as new as any that the client has
// returned before. A replica can withhold a newer list, so each call starts at another replica.
func (c *Client) GetRevocationList(ctx context.Context) (*RevocationList, error) {
	list := &RevocationList{serials: make(map[int64]bool)}
	call := newCall(c, &protocol.GetRevocationList{}, func(reply *protocol.Committed) (err error) {
		list.Receipt = &reply.Receipt
		list.RevocationList, err = c.Chain().VerifyRevocationList(reply.Signed, list.Receipt)
		return err
	})
	call.rotation = c.revocations.countFetch()
	if err := call.run(ctx); err != nil {
		return nil, err
	}
	for _, entry := range list.RevokedCertificateEntries {
		list.serials[entry.SerialNumber.Int64()] = true
	}
	c.trust.observeHead(&list.Receipt.Head)
	return c.revocations.observe(list), nil
}

// WatchRevocationList calls callback, on the calling goroutine, with the current CRL and then with
// each newer one. It returns when ctx ends or the client is closed.
func (c *Client) WatchRevocationList(ctx context.Context, callback func(*RevocationList)) error {
	ctx, cancel := c.bindContext(ctx)
	defer cancel()
	c.revocations.startPolling()
	var delivered *RevocationList
	for {
		list, _, changed := c.revocations.getState()
		if list != delivered {
			delivered = list
			callback(list)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// A revocationTracker holds the newest CRL that the client has verified, and polls for newer ones.
type revocationTracker struct {
	client    *Client
	startOnce sync.Once

	mutex      sync.Mutex
	list       *RevocationList
	fetchCount int
	// hasPolled is set once the first poll has ended, with or without a list.
	hasPolled bool
	// changed is closed and replaced when list or hasPolled changes.
	changed chan struct{}
}

func (t *revocationTracker) getState() (list *RevocationList, hasPolled bool, changed <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.list, t.hasPolled, t.changed
}

func (t *revocationTracker) countFetch() (previousCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.fetchCount++
	return t.fetchCount - 1
}

// observe records the end of a fetch, whose list is nil if it failed, and returns the newest list.
func (t *revocationTracker) observe(list *RevocationList) *RevocationList {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isNewer := list != nil && (t.list == nil || list.Receipt.Index > t.list.Receipt.Index)
	if isNewer {
		t.list = list
	}
	if isNewer || !t.hasPolled {
		close(t.changed)
		t.hasPolled, t.changed = true, make(chan struct{})
	}
	return t.list
}

func (t *revocationTracker) startPolling() {
	t.startOnce.Do(func() { t.client.runInBackground(t.poll) })
}

func (t *revocationTracker) poll() {
	c := t.client
	for failureCount := 0; ; {
		ctx, cancel := context.WithTimeout(c.lifetime, revocationFetchTimeout)
		_, err := c.GetRevocationList(ctx)
		cancel()
		interval := defaultRevocationInterval
		if chain := c.Chain(); chain != nil {
			interval = min(interval, chain.Genesis().Parameters.CertificateLifetime/10)
		}
		interval = cmp.Or(c.config.RevocationInterval, interval)
		delay := addJitter(interval)
		if err == nil {
			failureCount = 0
		} else if c.lifetime.Err() == nil {
			c.config.Logger.Warn("cannot fetch the revocation list", "error", err)
			t.observe(nil)
			failureCount++
			delay = computeBackoff(time.Second, interval, failureCount)
		}
		select {
		case <-time.After(delay):
		case <-c.lifetime.Done():
			return
		}
	}
}
