package sim

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/planner"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
)

var laterAdminKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// bootIdleCluster returns a cluster that has saved its heads and whose workload makes no lookups.
func bootIdleCluster(t *testing.T, stateVersion uint16) (*Cluster, *Workload) {
	t.Helper()
	cluster, workload := bootClusterWithLookups(t, stateVersion)
	workload.resolver.Close()
	return cluster, workload
}

// bootClusterWithLookups returns a cluster that has saved its heads and whose workload makes only lookups.
func bootClusterWithLookups(t *testing.T, stateVersion uint16) (*Cluster, *Workload) {
	t.Helper()
	cluster := newCluster(t)
	cluster.Genesis.Parameters.StateVersion = stateVersion
	workload, err := cluster.Boot(0)
	require(t, err)
	require(t, cluster.RunFor(2*time.Second))
	return cluster, workload
}

func bootForRecovery(t *testing.T) (*Cluster, *Workload) {
	t.Helper()
	return bootClusterWithLookups(t, schema.LatestStateVersion)
}

// replaceAdmins retires the admins of the genesis.
func replaceAdmins(t *testing.T, w *Workload) {
	t.Helper()
	require(t, w.Administer(&schema.SetAdmins{Admins: schema.Admins{Threshold: 1, Keys: []schema.PublicKey{schema.PublicKeyOf(laterAdminKey)}}}))
}

func getCommittedHead(replica *Replica) *schema.Head {
	return replica.Node.BuildChainReply(&protocol.GetChain{}).Head
}

func sendHead(head *schema.Head, replicas ...*Replica) {
	for _, replica := range replicas {
		replica.Node.ReceiveChain(&protocol.ChainReply{Head: head})
	}
}

func listRunning(cluster *Cluster) []*Replica {
	return slices.DeleteFunc(slices.Clone(cluster.Replicas), func(r *Replica) bool { return r.Node == nil })
}

func restartAsLearners(t *testing.T, cluster *Cluster, lost []*Replica) {
	t.Helper()
	for _, replica := range lost {
		replica.WipeData()
	}
	startAll(lost...)
	require(t, cluster.RunFor(time.Second))
}

// createLogBackup returns a function that restarts replicas as learners with the present log of source, as `septet log restore` does.
func createLogBackup(t *testing.T, source *Replica) (restoreBackup func(replicas ...*Replica)) {
	t.Helper()
	data := source.Data.Clone()
	require(t, data.Remove("wal"))
	return func(replicas ...*Replica) {
		crashAll(source.cluster.Replicas...)
		for _, replica := range replicas {
			replica.WipeData()
			replica.Data = data.Clone()
		}
		startAll(replicas...)
		require(t, source.cluster.RunFor(time.Second))
	}
}

// A lossFixture is a stopped cluster whose survivors lack the last committed batches. Only the abandoned members hold those.
type lossFixture struct {
	*Workload
	lost, abandoned, survivors []*Replica
	keptSize                   int64
	// droppedChain has the links and the last head of those batches.
	droppedChain *protocol.ChainReply
}

// newLossFixture calls extendBranch, which may be nil, after it has issued the first lost certificate.
func newLossFixture(t *testing.T, extendBranch func(*lossFixture)) *lossFixture {
	t.Helper()
	cluster, workload := bootForRecovery(t)
	f := &lossFixture{Workload: workload, lost: cluster.Replicas[:3], abandoned: cluster.Replicas[3:5], survivors: cluster.Replicas[5:7]}
	f.keptSize = f.survivors[0].Node.Log().Size()
	crashAll(f.survivors...)
	workload.Issue()
	require(t, workload.Drain(10*time.Second))
	if extendBranch != nil {
		extendBranch(f)
	}
	require(t, cluster.RunFor(1500*time.Millisecond))
	f.droppedChain = f.abandoned[0].Node.BuildChainReply(&protocol.GetChain{})
	crashAll(cluster.Replicas...)
	for _, replica := range f.lost {
		replica.WipeData()
	}
	return f
}

func (f *lossFixture) listParticipants() []*Replica { return slices.Concat(f.lost, f.survivors) }

// startParticipants starts the learners and the survivors, and lets them catch up.
func (f *lossFixture) startParticipants(t *testing.T) {
	t.Helper()
	startAll(f.listParticipants()...)
	require(t, f.cluster.RunFor(time.Second))
}

func (f *lossFixture) commitBatches(t *testing.T, batchCount int) {
	t.Helper()
	for range batchCount {
		commitOneBatch(t, f.Workload, f.lost[0])
	}
}

func acceptLoss(abandoned ...*Replica) planner.Options {
	return planner.Options{AcceptsLoss: true, Abandoned: listNames(abandoned)}
}

// planRecovery returns the planner's request with the approvals of the admins.
func planRecovery(t *testing.T, cluster *Cluster, options planner.Options) *protocol.SignRecovery {
	t.Helper()
	request, err := cluster.NewPlanner().Plan(options)
	require(t, err)
	cluster.ApproveRecovery(request)
	return request
}

func submitRecovery(t *testing.T, cluster *Cluster, request *protocol.SignRecovery) {
	t.Helper()
	if _, err := cluster.NewPlanner().Submit(request); err != nil {
		t.Fatalf("%v\n%s", err, cluster.Describe())
	}
}

// recoverCluster runs `septet recover` with options. Without any, the recovery loses nothing.
func recoverCluster(t *testing.T, cluster *Cluster, options planner.Options) *schema.RecoveryPlan {
	t.Helper()
	request := planRecovery(t, cluster, options)
	submitRecovery(t, cluster, request)
	return &request.Plan
}

// requireNoPlan requires that the planner fails with the expected cause, and returns the members that it names.
func requireNoPlan(t *testing.T, cluster *Cluster, options planner.Options, expected planner.Cause) (names []string) {
	t.Helper()
	request, err := cluster.NewPlanner().Plan(options)
	if err == nil {
		t.Fatalf("the plan keeps %d entries and has the lost size %d, expected an error", request.Plan.Kept.Size, request.Plan.LostSize)
	}
	failure, isPlannerError := errors.AsType[*planner.Error](err)
	if !isPlannerError || failure.Cause != expected {
		t.Fatalf("the error is %q, expected cause %d", err, expected)
	}
	return failure.Members
}

// requireRecovered requires margin of the running replicas, a new certificate, and that nothing of a dropped branch is in force.
func requireRecovered(t *testing.T, w *Workload, margin int) {
	t.Helper()
	waitForMargin(t, w.cluster, margin)
	w.AcceptsTerms = true // the root may have changed
	members := listRunning(w.cluster)
	w.Issue()
	require(t, w.Drain(30*time.Second, members...))
	require(t, w.cluster.CheckRecovery(members...))
}

// callReplicas returns the reply of each of replicas to an anonymous call.
func callReplicas(message protocol.Message, replicas ...*Replica) []planner.Reply {
	var calls []planner.Call
	for _, replica := range replicas {
		calls = append(calls, planner.Call{Address: replica.Address, Message: message})
	}
	return plannerNetwork{replicas[0].cluster}.CallAll(calls)
}

func getRecoveryStatus(t *testing.T, replica *Replica) *protocol.RecoveryStatus {
	t.Helper()
	reply := callReplicas(&protocol.PrepareRecovery{}, replica)[0]
	require(t, reply.Err)
	return reply.Message.(*protocol.RecoveryStatus)
}

// buildRequest returns an approved recovery to the head and the control record of source, without the checks of the planner.
func buildRequest(t *testing.T, source *Replica, editRequest func(*protocol.SignRecovery)) *protocol.SignRecovery {
	t.Helper()
	status := getRecoveryStatus(t, source)
	return editAndApprove(source.cluster, &protocol.SignRecovery{Kept: *schema.NewHeadProof(status.Head), Plan: schema.RecoveryPlan{
		Generation: max(status.Generation, status.SignedGeneration) + 1, ParentGeneration: status.Generation, Epoch: status.Epoch,
		Kept: status.Head.Tree, Control: status.Control, ControlSize: status.ControlSize,
	}}, editRequest)
}

// editAndApprove returns an approved copy of request. EditRequest may be nil.
func editAndApprove(cluster *Cluster, request *protocol.SignRecovery, editRequest func(*protocol.SignRecovery)) *protocol.SignRecovery {
	edited := *request
	if editRequest != nil {
		editRequest(&edited)
	}
	cluster.ApproveRecovery(&edited)
	return &edited
}

// collectSignatures requires that each of signers signs request, and returns the link, which no member has yet.
func collectSignatures(t *testing.T, request *protocol.SignRecovery, signers ...*Replica) schema.EpochLink {
	t.Helper()
	recovery := &schema.SignedRecovery{Plan: request.Plan, Approvals: request.Approvals}
	for i, reply := range callReplicas(request, signers...) {
		if reply.Err != nil {
			t.Fatalf("%s refuses generation %d: %v", signers[i].Name, request.Plan.Generation, reply.Err)
		}
		recovery.Signatures = append(recovery.Signatures, reply.Message.(*protocol.RecoverySignature).Cosignature)
	}
	slices.SortFunc(recovery.Signatures, func(a, b schema.Cosignature) int { return int(a.Member) - int(b.Member) })
	return schema.NewRecoveryLink(recovery)
}

// requireRefusal requires that each of members refuses request with a reason that contains expected.
func requireRefusal(t *testing.T, request *protocol.SignRecovery, expected string, members ...*Replica) {
	t.Helper()
	for i, reply := range callReplicas(request, members...) {
		if _, isRefused := errors.AsType[*schema.Refusal](reply.Err); !isRefused || !strings.Contains(fmt.Sprint(reply.Err), expected) {
			t.Errorf("%s returns the error %v, expected a refusal with %q", members[i].Name, reply.Err, expected)
		}
	}
}

func offerLinks(links []schema.EpochLink, replicas ...*Replica) {
	callReplicas(protocol.NewOffer(links), replicas...)
}

func isRevoked(t *testing.T, replica *Replica, index int64) bool {
	t.Helper()
	serials, err := listRevokedSerials(replica.Node.CommittedView())
	require(t, err)
	return serials[index]
}

// dropVotes lets the members apply a recovery, and keeps its generation without a head.
func dropVotes(cluster *Cluster) {
	dropMessages(cluster, func(_ *Replica, outer peermsg.Message, inner pbft.Message) bool {
		return inner != nil || isType[*peermsg.Cosign](outer)
	})
}

// isolateReplicas leaves only the calls of clients.
func isolateReplicas(cluster *Cluster) {
	cluster.Network.IsBlocked = func(_, _ *Replica) bool { return true }
}
