package node

import (
	"cmp"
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
	"github.com/lomafreight/septet/internal/replica/bundle"
	"github.com/lomafreight/septet/internal/replica/commit"
	"github.com/lomafreight/septet/internal/replica/env"
	"github.com/lomafreight/septet/internal/replica/fleetview"
	"github.com/lomafreight/septet/internal/replica/ingress"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/liveness"
	"github.com/lomafreight/septet/internal/replica/ordering"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/replica/peers"
	"github.com/lomafreight/septet/internal/replica/recovery"
	"github.com/lomafreight/septet/internal/replica/renewal"
	"github.com/lomafreight/septet/internal/replica/signing"
	"github.com/lomafreight/septet/internal/replica/statesync"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// A Network connects a Node to its peers. The Node calls it on the loop, and no call may block.
type Network interface {
	// Send may lose payload. Peers deliver it to Node.Receive.
	Send(to schema.MemberID, lane transport.Lane, payload []byte)
	// Update says whom to connect to, and with which credentials.
	Update(directory transport.Directory)
	// FetchChain asks whoever is at address, without authentication, for the links from chain.GetSyncEpoch(nil) on. A reply
	// goes to Node.ReceiveChain. If that replica's chain is shorter, it gets the result of BuildOffer.
	FetchChain(address string, chain *verify.Chain)
	// IsCongested reports whether replies to clients are queueing in the network.
	IsCongested() bool
	// HasClientBacklog reports whether the handshakes, calls or replies of many clients are queueing.
	HasClientBacklog() bool
}

// Config is everything through which a Node reaches the world.
type Config struct {
	Name string
	// Genesis must have passed verify.CheckGenesis.
	Genesis                     *schema.Genesis
	KeyDirectory, DataDirectory disk.FS
	// GetDataDirectoryFault, unless nil, returns why a new process would not find DataDirectory, or nil. It must not block.
	GetDataDirectoryFault func() error
	// ReadOnlyCause, unless nil, is a lack of space that has failed an earlier start. Open and Start then change neither
	// directory, and the Node fails with it at the end of Start.
	ReadOnlyCause error
	// MissedChain, unless nil, is a verified chain that an earlier Node could not store. It applies only with a ReadOnlyCause.
	MissedChain *verify.Chain
	// PeerHints maps member names to untrusted addresses.
	PeerHints map[string]string

	Scheduler sched.Scheduler
	Network   Network
	// CoreCount bounds the workers for RSA shares. With 0 there is one.
	CoreCount int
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
	failure error
	// isKeyChainStale is set until Start has stored chain in the key directory.
	isKeyChainStale bool
	// openFailure is a failed write of Open or Start, or the ReadOnlyCause.
	openFailure error

	peers       peers.Table
	frontend    ingress.Frontend
	bundles     bundle.Exchange
	proposer    ordering.Proposer
	consensus   ordering.Consensus
	executor    ordering.Executor
	committer   commit.Committer
	publisher   commit.Publisher
	evidence    commit.EvidenceStore
	signer      signing.Signer
	revocations signing.RevocationCache
	syncer      statesync.Syncer
	renewer     renewal.Renewer
	names       *names.Server
	liveness    *liveness.Detector

	startup         startup
	recovery        recovery.Participant
	legacyRecords   *recovery.LegacyRecords
	branchStatus    branchStatus
	diskMaintenance diskMaintenance
	diskHealth      *diskHealth
	sizeMarks       *sizeMarks
	checkpointReads checkpointReads
	lag             lagDetector
	dialGrants      dialGrants
	// relayCallAt is the time of the last call of a granted relay, or of the start.
	relayCallAt time.Duration

	activationTimers activationTimers

	headUpdates, helloReplies peers.Throttle
	// logReads and listings count the clients' calls that are reading the log and the registrations off the loop.
	logReads, listings fairshare.Budget[admission.Account]
	// fleetReportCount counts the reports of fleet that are being built.
	fleet            fleetview.Recorder
	fleetReportCount int

	readConfirmations readConfirmations
}

// Open verifies what the directories hold and returns a Node that is idle until Start.
// It is the first step of every start, the first boot included, and may run before the loop does.
func Open(config Config) (*Node, error) {
	config.wrapDirectories()
	n := &Node{config: config, logger: config.Logger}
	n.scheduler = haltingScheduler{config.Scheduler, n}
	n.diskHealth = newDiskHealth(&n.config, n.scheduler)
	n.sizeMarks = newSizeMarks(n.config.KeyDirectory)
	if err := n.openStorage(); err != nil {
		return nil, err
	}
	return n, nil
}

// Start connects to the peers and continues the start path.
func (n *Node) Start() {
	n.startLiveness()
	n.startDialGrants()
	n.names = n.newNameServer()
	if n.isKeyChainStale {
		n.openFailure = cmp.Or(n.openFailure, n.keys.WriteChain(n.chain))
	}
	n.openFailure = cmp.Or(n.openFailure, n.recovery.Start())
	n.adoptChain()
	n.committer.Start()
	n.consensus.ReportStoredCheckpoint()
	n.startup.drawNonce()
	n.stopOnError(n.openFailure)
	sched.Every(n.scheduler, env.TickInterval, n.runTickTasks)
	sched.Every(n.scheduler, env.PollInterval, n.runPollTasks)
	sched.Every(n.scheduler, env.MaintenanceInterval, n.runMaintenanceTasks)
}

// Close releases the files and erases the shares, after the loop and its work have stopped.
func (n *Node) Close() (err error) {
	if !n.failed {
		err = n.diskMaintenance.flushLog()
	}
	n.keys.Close()
	n.signer.EraseShares()
	return errors.Join(err, n.consensus.Close(), n.ledger.Close())
}

// Log returns the log, which is safe for concurrent readers.
func (n *Node) Log() *logstore.Store { return n.ledger.Log }

// OpenReplayStart opens the oldest snapshot from which the stored entries can be replayed.
// It is safe for concurrent use.
func (n *Node) OpenReplayStart() (*ledger.SnapshotFile, error) { return n.ledger.OpenReplayStart() }

// Chain returns the verified epoch chain.
func (n *Node) Chain() *verify.Chain { return n.chain }

// CommittedView returns the state at the committed head.
func (n *Node) CommittedView() *state.View { return n.committer.GetView() }

// IsRelay reports whether key is that of a granted relay. It is safe for concurrent use.
func (n *Node) IsRelay(key schema.PublicKey) bool {
	_, isRelay := n.executor.GetView().FindRelay(key)
	return isRelay
}

// WallTime returns the replica's clock. It is safe for concurrent use.
func (n *Node) WallTime() time.Time { return n.scheduler.WallTime() }

func (n *Node) runTickTasks() {
	n.consensus.Tick()
	n.proposer.Tick()
	n.frontend.RetryOverdue()
}

func (n *Node) runPollTasks() {
	n.peers.BroadcastAnnounce(n.buildAnnounce())
	n.startup.repeatHellos()
	n.recovery.Continue()
	n.consensus.Reconcile()
	if n.stopOnError(n.recovery.RepeatControlReport()) {
		return
	}
	n.committer.RepeatCosignature()
	n.publisher.RefreshCheckpoint()
	n.revocations.ConfirmCurrency()
	n.syncer.ContinueFetches()
	if n.startup.isComplete() {
		n.syncer.RepairSnapshots()
	}
	n.frontend.ReviewSubmissions()
	n.diskMaintenance.updateThrottle()
	n.syncer.UpdateThrottle()
	n.renewer.RunDueTasks()
}

func (n *Node) runMaintenanceTasks() {
	n.lag.recordTarget(n.committer.GetTargetSize())
	n.recordLogSources()
	n.diskHealth.checkFiles(n.keys, n.sizeMarks)
	n.revocations.Refresh()
	n.syncer.MaintainSnapshots()
	n.diskMaintenance.maintainLog()
	n.syncer.ReleaseIdleOffers()
}

// mayVote reports whether the Node may sign votes, cosignatures and attestations.
func (n *Node) mayVote() bool {
	return !n.failed && n.startup.isComplete() && n.keys.MayVote() && n.peers.IsMember() && n.recovery.MayVote()
}

// stopOnError stops the Node if err is not nil, and reports whether it was not. No later callback of n.scheduler runs.
func (n *Node) stopOnError(err error) bool {
	if err != nil && !n.failed {
		n.failed, n.failure = true, err
		n.answerCheckpointReads()
		sched.Every(n.config.Scheduler, env.MaintenanceInterval, n.revocations.Refresh)
		n.config.OnFailure(err)
	}
	return err != nil
}

func (n *Node) newNameServer() *names.Server {
	return names.NewServer(names.ServerConfig{
		Scheduler:        n.config.Scheduler,       // it also serves after a failure
		GetSigningDomain: n.chain.GetSigningDomain, // a new generation opens a new Node
		Self:             func() schema.MemberID { return n.peers.GetSelf() },
		Membership:       func() *schema.Membership { return n.committer.GetView().Membership() },
		Attest: func() (int64, ed25519.PrivateKey) {
			if !n.mayVote() {
				return 0, nil
			}
			// Every cosigned head is in the durable log, so its size is never too small.
			return n.executor.GetSize(), n.keys.Signing
		},
		ProveConsistency: func(oldSize, newSize int64) (schema.Proof, error) {
			return n.ledger.Log.ProveConsistency(oldSize, newSize)
		},
		Send:        func(to schema.MemberID, payload []byte) { n.peers.Send(to, &peermsg.Freshness{Payload: payload}) },
		OnPeerAhead: func(peer schema.MemberID, _ int64) { n.announceTo(peer) },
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

// FindRevocationList returns the signed CRL that has name below a distribution point.
func (n *Node) FindRevocationList(name string) ([]byte, error) { return n.revocations.FindList(name) }

// CommittedSize returns the size up to which the log may be served. It is safe for concurrent use.
func (n *Node) CommittedSize() int64 { return n.publisher.GetCommittedSize() }
