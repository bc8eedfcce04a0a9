// Package hosttest runs a host.Host in virtual time, for tests that need no replica.
//
// Invariant: a Host of this package opens no socket and no file.
package hosttest

import (
	"crypto/ed25519"
	"errors"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

// A Host is a host whose dials are refused.
type Host struct {
	*host.Host
	Clock *sched.Virtual
	t     testing.TB
}

// New returns a Host with the trust settings and the Storage of config. The genesis hash defaults to that of its Chain.
func New(t testing.TB, config host.Config) *Host {
	clock := &sched.Virtual{Origin: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)}
	config.Scheduler, config.Network, config.Entropy = clock, refusingNetwork{clock}, rand.NewChaCha8([32]byte{})
	config.Logger, config.Validity = slog.New(slog.NewTextHandler(t.Output(), nil)), 10*time.Minute
	if config.Chain != nil {
		config.GenesisHash = config.Chain.GenesisHash()
	}
	return &Host{testutil.Must(host.New(config)), clock, t}
}

// Run starts an operation and advances time until it has ended. The test fails if the operation does.
func (h *Host) Run(start func(done func(error))) {
	h.t.Helper()
	hasEnded := false
	start(func(err error) {
		hasEnded = true
		testutil.RequireNoError(h.t, err)
	})
	if !h.Clock.RunUntil(time.Hour, func() bool { return hasEnded }) {
		h.t.Fatal("the operation has not ended within an hour")
	}
}

type refusingNetwork struct{ clock *sched.Virtual }

func (n refusingNetwork) Dial(_ string, _ ed25519.PrivateKey, handler peers.Handler) peers.Socket {
	n.clock.After(time.Millisecond, func() { handler.HandleClose(errors.New("connection refused")) })
	return refusedSocket{}
}

func (refusingNetwork) SendDatagram(*sched.Scope, string, []byte, func([]byte)) {}

type refusedSocket struct{ peers.Socket }

func (refusedSocket) Close() {}

// A Storage implements statefile.Storage in memory. It holds each file by its suffix.
type Storage map[string][]byte

func (s Storage) GetName(suffix string) string { return "state" + suffix }

func (s Storage) Read(suffix string) ([]byte, error) {
	if data, exists := s[suffix]; exists {
		return data, nil
	}
	return nil, fs.ErrNotExist
}

func (s Storage) Update(suffix string, update func() []byte) error {
	if data := update(); data != nil {
		s[suffix] = data
	}
	return nil
}
