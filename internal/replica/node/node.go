// Package node is a replica without its sockets: start-up, consensus, execution, cosigning,
// catch-up, admission and the renewal of its own certificates and keys.
//
// A Node runs on one event loop and reaches the world only through its Config, so the simulator
// runs the same code as production. A request passes through these components, one file each:
//
//	session → intake → proposer → consensus → executor → committer → completion
//
// Invariants:
//   - Until it has heard from a quorum and caught up, and while it is a learner, a Node signs no
//     vote, cosignature or attestation.
//   - It cosigns a head, or releases a share for an entry, only after the batch is decided,
//     executed and durable.
//   - It votes in an epoch only once the previous epoch's boundary head is committed and durable,
//     and never executes a slot of an epoch after that epoch's boundary.
//   - After a failed write, or on state that contradicts a quorum, it stops.
package node

import (
	"crypto/ed25519"
	"errors"
	"io"
	"log/slog"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/fairshare"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/consensus/admission"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

const (
	// tickInterval drives the timers of consensus and of the leader's monitor.
	tickInterval = 10 * time.Millisecond
	// pollInterval drives announcements, retransmission and selfMaintenance.
	pollInterval = 100 * time.Millisecond
	// maintenanceInterval drives the background work on the disk.
	maintenanceInterval = time.Second
)

// A Network connects a Node to its peers. The Node calls it on the loop, and no call may block.
type Network interface {
	// Send may lose payload. Peers deliver it to Node.Receive.
	Send(to schema.MemberID, lane transport.Lane, payload []byte)
	// Update says whom to connect to, and with which credentials.
	Update(directory transport.Directory)
	// FetchChain asks whoever is at address, without authentication, for the epoch chain from
	// epoch on. A reply goes to Node.ReceiveChain.
	FetchChain(address string, epoch uint64)
	// IsCongested reports whether replies to clients are queueing in the network.
	IsCongested() bool
}

// Config is everything through which a Node reaches the world.
type Config struct {
	Name string
	// Genesis must have passed verify.CheckGenesis.
	Genesis                     *schema.Genesis
	KeyDirectory, DataDirectory disk.FS
	// PeerHints maps member names to untrusted addresses.
	PeerHints map[string]string

	Scheduler sched.Scheduler
	Network   Network
	// Random is read on the loop only.
	Random io.Reader
	Logger *slog.Logger
	// CountRecoveryConnections, unless nil, is called on the loop for Status.
	CountRecoveryConnections func() protocol.ConnectionCounts
	// OnFailure is called once, on the loop, when the Node has stopped for good. It then answers only
	// calls for its status and for what is already signed.
	OnFailure func(error)
}

// A Node is one replica. Unless a method says otherwise, call it on the loop.
type Node struct {
	config    Config
	scheduler sched.Scheduler
	logger    *slog.Logger
	keys      *keystore.Store
	ledger    *ledger.Ledger
	chain     *verify.Chain
	failed    bool
	// failure is the error that has set failed.
	failure  error
	counters Counters

	peers           peerTable
	startup         startup
	adminRecovery   adminRecovery
	branchCheck     branchCheck
	consensus       consensus
	proposer        proposer
	executor        executor
	committer       committer
	catchUp         *catchUp
	backfill        *backfill
	syncServer      *syncServer
	diskMaintenance diskMaintenance
	snapshots       *snapshotMaintenance
	publisher       publisher
	intake          intake
	completion      completion
	signing         signing
	selfMaintenance selfMaintenance
	evidence        evidenceStore
	revocations     revocationCache
	names           *names.Server
	diskHealth      *diskHealth
	lag             lagDetector
	// logReads counts the clients' calls that are reading the log off the loop.
	logReads fairshare.Budget[admission.Account]
}

// Open verifies what the directories hold and returns a Node that is idle until Start.
// It is the first step of every start, the first boot included, and may run before the loop does.
func Open(config Config) (*Node, error) {
	n := &Node{config: config, logger: config.Logger}
	n.scheduler = haltingScheduler{config.Scheduler, n}
	n.diskHealth = newDiskHealth(&n.config, n.scheduler)
	for _, owner := range []**Node{
		&n.peers.Node, &n.startup.Node, &n.consensus.Node, &n.proposer.Node, &n.executor.Node, &n.committer.Node,
		&n.diskMaintenance.Node, &n.publisher.Node, &n.intake.Node, &n.completion.Node,
		&n.signing.Node, &n.selfMaintenance.Node, &n.evidence.Node, &n.revocations.Node,
		&n.adminRecovery.Node, &n.branchCheck.Node,
	} {
		*owner = n
	}
	if err := n.openStorage(); err != nil {
		return nil, err
	}
	return n, nil
}

// Start connects to the peers and continues the start path.
func (n *Node) Start() {
	n.names = n.newNameServer()
	n.adoptChain()
	n.committer.start()
	n.startup.start()
	sched.Every(n.scheduler, tickInterval, n.tick)
	sched.Every(n.scheduler, pollInterval, n.poll)
	sched.Every(n.scheduler, maintenanceInterval, n.maintain)
}

// Close releases the files and erases the shares, after the loop and its work have stopped.
func (n *Node) Close() error {
	n.keys.Close()
	if n.signing.issuer != nil {
		n.signing.issuer.EraseShares()
	}
	return errors.Join(n.consensus.wal.Close(), n.ledger.Close())
}

// Log returns the log, which is safe for concurrent readers.
func (n *Node) Log() *logstore.Store { return n.ledger.Log }

// OpenReplayStart opens the oldest snapshot from which the stored entries can be replayed.
// It is safe for concurrent use.
func (n *Node) OpenReplayStart() (*ledger.SnapshotFile, error) { return n.ledger.OpenReplayStart() }

// Chain returns the verified epoch chain.
func (n *Node) Chain() *verify.Chain { return n.chain }

// CommittedView returns the state at the committed head.
func (n *Node) CommittedView() *state.View { return n.committer.view }

// WallTime returns the replica's clock. It is safe for concurrent use.
func (n *Node) WallTime() time.Time { return n.scheduler.WallTime() }

func (n *Node) tick() {
	n.consensus.tick()
	n.proposer.tick()
	n.intake.retryOverdue()
}

func (n *Node) poll() {
	n.peers.poll()
	n.startup.poll()
	n.adminRecovery.poll()
	n.consensus.reconcile()
	n.committer.poll()
	n.publisher.poll()
	n.pollStateSync()
	n.intake.poll()
	n.signing.poll()
	n.selfMaintenance.run()
}

func (n *Node) maintain() {
	n.lag.recordTarget(n.committer.getTargetSize())
	n.diskHealth.checkFiles(n.keys)
	n.revocations.refresh()
	n.branchCheck.fetchPrefix()
	n.snapshots.maintainSnapshots()
	n.diskMaintenance.maintain()
	n.syncServer.releaseIdleOffers()
}

// mayVote reports whether the Node may sign votes, cosignatures and attestations.
func (n *Node) mayVote() bool {
	return n.startup.isComplete() && n.keys.MayVote() && n.peers.isMember
}

// mayAttest is false after an admin recovery, since the old key may have cosigned heads that the log lacks.
func (n *Node) mayAttest() bool { return n.mayVote() && n.keys.Learner == nil }

// succeeded reports whether err is nil. Otherwise it stops the Node: no later callback runs.
func (n *Node) succeeded(err error) bool {
	if err != nil && !n.failed {
		n.failed, n.failure = true, err
		n.config.OnFailure(err)
	}
	return err == nil
}

func (n *Node) newNameServer() *names.Server {
	return names.NewServer(names.ServerConfig{
		Scheduler:  n.scheduler,
		Genesis:    n.chain.GenesisHash(),
		Self:       func() schema.MemberID { return n.peers.self },
		Membership: func() *schema.Membership { return n.committer.view.Membership() },
		Attest: func() (int64, ed25519.PrivateKey) {
			if !n.mayAttest() {
				return 0, nil
			}
			// Every cosigned head is in the durable log, so its size is never too small.
			return n.executor.tree.Size, n.keys.Signing
		},
		ProveConsistency: func(oldSize, newSize int64) (schema.Proof, error) {
			return n.ledger.Log.ProveConsistency(oldSize, newSize)
		},
		Send:        func(to schema.MemberID, payload []byte) { n.peers.send(to, &Freshness{payload}) },
		OnPeerAhead: func(peer schema.MemberID, _ int64) { n.peers.announceTo(peer) },
		IsCongested: n.config.Network.IsCongested,
	})
}

// A haltingScheduler drops callbacks once the Node has failed.
type haltingScheduler struct {
	sched.Scheduler
	node *Node
}

func (h haltingScheduler) After(delay time.Duration, callback func()) {
	h.Scheduler.After(delay, h.guard(callback))
}

func (h haltingScheduler) Go(class sched.Class, work, done func()) {
	if !h.node.failed {
		h.Scheduler.Go(class, work, h.guard(done))
	}
}

func (h haltingScheduler) guard(callback func()) func() {
	return func() {
		if callback != nil && !h.node.failed {
			callback()
		}
	}
}

// A deferredCall runs a function once after the callbacks that are already queued, however often
// it is requested meanwhile. Work that arrives together is so handled together, without a timer.
type deferredCall struct{ pending bool }

func (d *deferredCall) request(scheduler sched.Scheduler, function func()) {
	if !d.pending {
		d.pending = true
		scheduler.After(0, func() {
			d.pending = false
			function()
		})
	}
}
