package livenessv3

import (
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/replica/liveness"
	"github.com/lomafreight/septet/schema"
)

// MaxSuspects bounds a suspicion. Further hosts follow once these are marked.
const MaxSuspects = 1 << 15

// Messages is the codec of the payloads between Detectors.
var Messages = wire.NewUnion(map[uint8]wire.Message{1: &Suspicion{}, 2: &PollRequest{}, 3: &liveness.PollReply{}, 4: &liveness.DeadlineRequest{}, 5: &DeadlineReport{}})

// A Suspicion lists the hosts that were silent at the sender when it created Nonce.
type Suspicion struct {
	Nonce schema.Hash
	// WasIsolated is set if the sender has recently heard too few hosts.
	WasIsolated bool
	// Hosts is sorted.
	Hosts []string
}

// Wire implements wire.Message.
func (m *Suspicion) Wire(c *wire.Codec) {
	m.Nonce.Wire(c)
	c.Bool(&m.WasIsolated)
	wire.Strings(c, &m.Hosts, MaxSuspects, schema.MaxSenderNameLength)
}

// A PollRequest asks for the vote of each member that has created one of Nonces.
type PollRequest struct {
	Epoch  uint64
	Nonces []schema.Hash
	Hosts  []string
}

// Wire implements wire.Message.
func (m *PollRequest) Wire(c *wire.Codec) {
	wire.Uint64(c, &m.Epoch)
	wire.List(c, &m.Nonces, schema.MaxMembers)
	wire.Strings(c, &m.Hosts, schema.MaxHostsPerPoll, schema.MaxSenderNameLength)
}

// GetPoll returns what the votes sign.
func (m *PollRequest) GetPoll() schema.SilencePoll {
	return schema.SilencePoll{Epoch: m.Epoch, NonceDigest: liveness.HashNonces(m.Nonces), Hosts: m.Hosts}
}

// maxReportedHosts keeps a DeadlineReport within the length of a Suspicion.
const maxReportedHosts = 3 * MaxSuspects

// A DeadlineReport has the hosts whose deadlines the sender knows.
type DeadlineReport struct {
	// Nonce is that of the request.
	Nonce schema.Hash
	Hosts []HostDeadline
}

// Wire implements wire.Message.
func (m *DeadlineReport) Wire(c *wire.Codec) {
	m.Nonce.Wire(c)
	wire.List(c, &m.Hosts, maxReportedHosts)
}

// A HostDeadline says that a host is silent after Remaining, unless the sender receives another heartbeat.
type HostDeadline struct {
	ID        heartbeat.HostID
	Remaining time.Duration
}

// Wire implements wire.Message.
func (m *HostDeadline) Wire(c *wire.Codec) {
	c.Fixed(m.ID[:])
	schema.WireDuration(c, &m.Remaining)
}
