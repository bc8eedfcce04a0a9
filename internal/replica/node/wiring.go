package node

import (
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/replica/bundle"
	"github.com/lomafreight/septet/internal/replica/commit"
	"github.com/lomafreight/septet/internal/replica/env"
	"github.com/lomafreight/septet/internal/replica/ingress"
	"github.com/lomafreight/septet/internal/replica/ordering"
	"github.com/lomafreight/septet/internal/replica/peers"
	"github.com/lomafreight/septet/internal/replica/recovery"
	"github.com/lomafreight/septet/internal/replica/renewal"
	"github.com/lomafreight/septet/internal/replica/signing"
	"github.com/lomafreight/septet/internal/replica/statesync"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// wireComponents gives each component its inputs. The components are fields of the Node, so one can
// be named here before it is initialized. None calls another until Start.
func (n *Node) wireComponents(stored *ledger.Stored, votes ordering.StoredVotes) error {
	shared := env.Env{
		Name: n.config.Name, Scheduler: n.scheduler, Logger: n.logger, Random: n.config.Random, Ledger: n.ledger,
		GetChain: n.Chain, StopOnError: n.stopAndMarkBranch, IsStopped: func() bool { return n.failed },
	}
	n.fleet.Log = n.ledger.Log
	n.wireLifecycle(shared)
	n.wireOrdering(shared, stored, votes)
	n.wireCommit(shared, stored)
	n.wireSigning(shared, stored)
	return n.wireStorage(shared, stored)
}

func (n *Node) wireLifecycle(shared env.Env) {
	n.peers.Init(peers.Config{
		Env: shared, Keys: n.keys, Executor: &n.executor, Committer: &n.committer,
		MayVote: n.mayVote, IsStarted: n.startup.isComplete,
		Network: n.config.Network, PeerHints: n.config.PeerHints, GetCredentials: n.renewer.GetCredentials,
		HasSlotsInFlight: n.executor.HasSlotsInFlight, OnUpdate: n.signer.Reconcile,
	})
	n.startup = startup{
		Env: shared, keys: n.keys, peers: &n.peers, executor: &n.executor, consensus: &n.consensus, committer: &n.committer,
		receiveHeadUpdate: n.receiveHeadUpdate, markLearner: n.markLearner, onHeard: n.handleProgress,
		getDroppedSize: n.getDroppedSize,
	}
	n.recovery.Init(recovery.Config{
		Env: shared, Keys: n.keys, Executor: &n.executor, Committer: &n.committer, LegacyRecords: n.legacyRecords,
		GetLargestLog: n.sizeMarks.getLargestLog, MayAppend: n.mayAppend, FetchTree: n.syncer.FetchTree, OnPromised: n.consensus.Reconcile,
		LacksUnexpiredTiles: n.syncer.LacksUnexpiredTiles, Broadcast: n.peers.Broadcast, MayReport: n.mayVote, OnConfirmed: n.handleControlConfirmed,
	})
	n.loadBranchStatus()
	n.renewer.Init(renewal.Config{
		Env: shared, Keys: n.keys, Peers: &n.peers, Frontend: &n.frontend, Committer: &n.committer, Signer: &n.signer,
		IsStarted: func() bool { return n.startup.isComplete() && n.recovery.IsResumed() },
		OnRenewed: n.peers.Update, MayAdvanceCeremony: n.mayAdvanceCeremony, HasPassedRecovery: n.hasPassedRecovery,
	})
}

func (n *Node) wireOrdering(shared env.Env, stored *ledger.Stored, votes ordering.StoredVotes) {
	n.frontend.Init(ingress.Config{
		Env: shared, Keys: n.keys, Peers: &n.peers, Proposer: &n.proposer, Executor: &n.executor, Committer: &n.committer, Signer: &n.signer,
		ConfirmHead:     func(done func(*schema.Refusal)) { n.names.ConfirmHead(done) },
		StoreCheckpoint: n.publisher.StoreAtQuorum,
		OnRefused:       n.recordRefusal, CheckQuorum: n.checkQuorum, CheckServing: n.checkServing,
		GetRoundTrip: n.consensus.GetQuorumRoundTrip, GetMinRoundTrip: n.consensus.GetMinQuorumRoundTrip,
	})
	n.bundles.Init(bundle.Config{
		Env: shared, Peers: &n.peers, GetRoundTrip: n.consensus.GetQuorumRoundTrip,
		OnProposable: n.proposer.ReceiveBundle, OnStalled: n.proposer.ReceiveStalled,
	})
	n.proposer.Init(ordering.ProposerConfig{
		Env: shared, Peers: &n.peers, Frontend: &n.frontend, Bundles: &n.bundles, Consensus: &n.consensus, Executor: &n.executor, Committer: &n.committer,
		OnLeaderReplaced: func(leader schema.MemberID) {
			n.signer.AvoidSigner(leader)
			n.bundles.ObserveLeaderChange()
		},
	})
	n.consensus.Init(ordering.ConsensusConfig{
		Env: shared, Keys: n.keys, Peers: &n.peers, Proposer: &n.proposer, Bundles: &n.bundles, Executor: &n.executor, Committer: &n.committer,
		MayVote:       n.mayVote,
		OnCoreStarted: n.committer.CosignPending, OnAccepted: n.handleAccepted, OnEquivocation: n.evidence.SaveEquivocation,
	}, votes)
	n.executor.Init(ordering.ExecutorConfig{
		Env: shared, FindAdmitted: n.frontend.FindAdmitted,
		OnVerified: n.handleVerified, OnDecided: n.handleDecided, OnPeersChanged: n.peers.Update,
		OnExecuted: n.handleExecuted, OnAppended: n.handleAppended, OnJobFinished: n.handleProgress,
	}, stored)
}

func (n *Node) wireCommit(shared env.Env, stored *ledger.Stored) {
	n.committer.Init(commit.Config{
		Env: shared, Keys: n.keys, Peers: &n.peers, Executor: &n.executor,
		MayVote:        n.mayVote,
		GetCatchUpGoal: n.syncer.GetGoal, GetSignableSize: n.recovery.GetSignableSize, OnTarget: n.handleTarget, OnCommit: n.handleCommit,
	}, stored)
	n.publisher.Init(commit.PublisherConfig{
		Env: shared, Peers: &n.peers, Committer: &n.committer, Signer: &n.signer,
		HasQuorum: n.hasQuorum,
	}, stored)
}

func (n *Node) wireSigning(shared env.Env, stored *ledger.Stored) {
	n.signer.Init(signing.Config{
		Env: shared, Keys: n.keys, Peers: &n.peers, Executor: &n.executor, Committer: &n.committer, CoreCount: n.config.CoreCount,
		IsPromised: n.recovery.IsPromised, GetSignableSize: n.recovery.GetSignableSize, IsBusy: n.frontend.IsBusy, OnHeadSigned: n.publisher.ObserveSigned,
	})
	n.signer.RecordBatches(stored.Batches)
	shared.Scheduler = n.config.Scheduler // the CRLs are also served after a failure
	n.revocations.Init(signing.RevocationConfig{
		Env: shared, Executor: &n.executor, Committer: &n.committer, Signer: &n.signer,
		MayVote: n.mayVote, IsResumed: n.recovery.IsResumed, HasQuorum: n.hasQuorum, BoundCommittedSize: n.boundCommittedSize,
	}, stored.Publication)
}

func (n *Node) wireStorage(shared env.Env, stored *ledger.Stored) error {
	n.syncer.Init(statesync.Config{
		Env: shared, Peers: &n.peers, GetProgress: n.getProgress, AppendFetched: n.appendFetched,
		GetCommitted: func() (*schema.Head, *state.View) { return n.committer.GetHead(), n.committer.GetView() },
		IsBusy:       n.frontend.IsBusy, OnScrubPass: n.diskMaintenance.scrubSmallFiles,
		HasWaitingClients: func() bool { return n.frontend.CountQueued() > 0 || n.config.Network.IsCongested() },
	}, stored)
	n.diskMaintenance = diskMaintenance{
		Env: shared, keys: n.keys, isBusy: n.frontend.IsBusy, executor: &n.executor,
		publisher: &n.publisher, evidence: &n.evidence, revocations: &n.revocations,
		savedPublication: stored.Publication,
	}
	return n.evidence.Open(commit.EvidenceConfig{
		Env: shared, Peers: &n.peers, Committer: &n.committer,
		EnqueueReply: n.syncer.EnqueueReply, ExplainsCosignatures: n.explainsCosignatures,
	}, n.config.DataDirectory)
}

func (n *Node) mayAppend() bool { return n.startup.mayFetch() && !n.executor.IsBusy() }

func (n *Node) getProgress() statesync.Progress {
	return statesync.Progress{
		Size: n.executor.GetSize(), Target: n.committer.GetTarget(), LeafCount: n.executor.GetView().CountLeaves(),
		MayAppend: n.mayAppend(), IsNextSlotDecided: n.executor.IsNextSlotDecided(),
		IsLearner: n.keys.Learner != nil, MustKeepLog: n.mustKeepLog(), RecoveredSize: n.getRecoveredSize(), MinReliableSize: n.legacyRecords.GetRecoveredSize(),
	}
}

func (n *Node) appendFetched(job func() ([]*ledger.Batch, error), done func(hasAppended bool)) {
	n.executor.ModifyLedger(job, func(batches []*ledger.Batch) {
		done(len(batches) > 0)
		if len(batches) > 0 {
			n.frontend.ObserveReplay()
		}
	})
}
