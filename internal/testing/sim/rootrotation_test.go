package sim

import (
	"crypto/x509"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/crypto/dkg"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/planner"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

const rotationLifetime = 12 * time.Second

// rotationSteps has the condition that holds from each step of a rotation on.
var rotationSteps = map[string]func(*state.View) bool{
	"ceremony": func(view *state.View) bool { return view.RootRotation() != nil },
	"unsigned": func(view *state.View) bool { return view.Sharing().FindRootGroup(1) != nil },
	"pending":  func(view *state.View) bool { return view.IsRootTrusted(1) },
	"retiring": func(view *state.View) bool {
		return view.IsRootTrusted(1) && view.RootRotation().Deadline > 2*rotationLifetime
	},
}

// rotationFaults each return the members that run afterwards.
var rotationFaults = map[string]func(*testing.T, *Workload) []*Replica{
	"crashes": func(t *testing.T, w *Workload) []*Replica {
		for crashed := range slices.Chunk(w.cluster.Replicas, 2) {
			crashAll(crashed...)
			require(t, w.cluster.RunFor(300*time.Millisecond))
			startAll(crashed...)
		}
		return w.cluster.Replicas
	},
	"cold restart": func(_ *testing.T, w *Workload) []*Replica {
		crashAll(w.cluster.Replicas...)
		w.cluster.ClockOffset += 7 * time.Hour
		startAll(w.cluster.Replicas...)
		return w.cluster.Replicas
	},
	"membership change": func(t *testing.T, w *Workload) []*Replica {
		crashAll(w.cluster.Replicas[5:7]...)
		return replace(t, w, w.cluster.Replicas[5:7], 2)
	},
	"admin recovery": func(t *testing.T, w *Workload) []*Replica {
		lost := w.cluster.Replicas[4:]
		restartAsLearners(t, w.cluster, lost)
		recoverCluster(t, w.cluster, planner.Options{})
		return w.cluster.Replicas
	},
}

func bootForRotation(t *testing.T) (*Cluster, *Workload) {
	cluster := newCluster(t)
	cluster.Genesis.Parameters = schema.DefaultParameters(rotationLifetime)
	workload, err := cluster.Boot(0)
	require(t, err)
	workload.AcceptsTerms, workload.Interval = true, time.Second/2
	return cluster, workload
}

func startRootRotation(t *testing.T, w *Workload, step string) {
	w.Submit(&schema.RotateRoot{}, w.cluster.AdminKeys[:2], nil)
	require(t, w.cluster.RunUntil(time.Minute, "the rotation reaches the step "+step, func() bool {
		return rotationSteps[step](w.cluster.Replicas[2].Node.CommittedView())
	}))
}

// requireCompleteRotation checks every certificate against the final bundle, and replays the log as an auditor does.
func requireCompleteRotation(t *testing.T, w *Workload, members []*Replica) {
	t.Helper()
	cluster := w.cluster
	require(t, cluster.RunUntil(time.Minute, "the members serve without shares of root 0", func() bool {
		return !slices.ContainsFunc(members, func(r *Replica) bool { return !r.IsServing() || hasFirstRoot(r.Node.CommittedView().Sharing()) })
	}))
	requireProgress(t, w, 5*time.Second)
	require(t, w.Drain(10*time.Second, members...))

	var reply *protocol.Committed
	w.Call(members[0], &protocol.GetRevocationList{Query: protocol.RevocationListQuery{MinIndex: 1}}, func(message protocol.Message, _ error) {
		reply, _ = message.(*protocol.Committed)
	})
	require(t, cluster.RunUntil(5*time.Second, "a member serves the bundle", func() bool { return reply != nil }))
	bundle, err := members[0].Node.Chain().VerifyBundle([]byte(reply.Publication.Bundle), &reply.Receipt)
	require(t, err)
	_, err = bundle.VerifyRevocationLists([][]byte{reply.Signed})
	require(t, err)
	var issuer *verify.Root
	for _, issued := range w.Issued {
		leaf, err := x509.ParseCertificate(issued.Signed)
		require(t, err)
		if root := bundle.FindIssuer(leaf); issuer == nil || root.ID > issuer.ID {
			issuer = root
		}
		require(t, leaf.CheckSignatureFrom(bundle.FindIssuer(leaf).Certificate))
	}
	if !bundle.IsRetired(0) || issuer.ID != 1 {
		t.Errorf("root 0 is %v and the newest issuer is root %d, expected retired and 1", bundle.Roots[0].Status, issuer.ID)
	}
	requireReplayFromGenesis(t, cluster)
}

func hasFirstRoot(sharing *dkg.Sharing) bool {
	return sharing == nil || sharing.FindRootGroup(0) != nil
}

func requireReplayFromGenesis(t *testing.T, cluster *Cluster) {
	entries := cluster.Entries()
	machine, err := state.ReplayGenesis(cluster.Genesis, entries[:2])
	require(t, err)
	for end := 2; end < len(entries); end++ {
		if schema.IsSeal(entries[end]) {
			_, err = machine.Replay(entries[machine.View().LogSize():end+1], state.CheckSignatures)
			require(t, err)
		}
	}
}

func TestRootRotationSurvivesAFaultAtEachStep(t *testing.T) {
	skipIfShortened(t)
	t.Parallel()
	for faultIndex, fault := range slices.Sorted(maps.Keys(rotationFaults)) {
		for stepIndex, step := range slices.Sorted(maps.Keys(rotationSteps)) {
			if uint64(faultIndex+stepIndex)%2 != *seedFlag%2 { // two consecutive seeds cover all pairs
				continue
			}
			t.Run(fault+"/"+step, func(t *testing.T) {
				cluster, workload := bootForRotation(t)
				startRootRotation(t, workload, step)
				members := rotationFaults[fault](t, workload)
				requireCompleteRotation(t, workload, members)
				requireNormalChannels(t, cluster, members...)
			})
		}
	}
}

func TestRootRotationWithTwoLiars(t *testing.T) {
	skipIfShortened(t)
	t.Parallel()
	for _, behaviours := range [][]string{{"bad-dealing", "bad-shares"}, {"equivocate", "sign-unlogged"}, {"zero-share-dealing"}} {
		t.Run(fmt.Sprint(behaviours), func(t *testing.T) {
			cluster, workload := bootForRotation(t)
			liars := cluster.Replicas[:2]
			cluster.Lie(liars, behaviours...)
			startRootRotation(t, workload, "ceremony")
			requireCompleteRotation(t, workload, cluster.Replicas[2:])
			for _, behaviour := range behaviours {
				if liars[0].CountLies(behaviour)+liars[1].CountLies(behaviour) == 0 {
					t.Errorf("no replica has lied with %s", behaviour)
				}
			}
		})
	}
}

func TestReplicasCatchUpAfterARootRotation(t *testing.T) {
	cluster, workload := bootForRotation(t)
	startRootRotation(t, workload, "unsigned")
	stopped := cluster.Replicas[5:]
	crashAll(stopped...)
	stopped[0].WipeData()
	require(t, cluster.RunUntil(time.Minute, "root 0 is retired", func() bool { return !cluster.Replicas[0].Node.CommittedView().IsRootTrusted(0) }))
	startAll(stopped...)
	requireCompleteRotation(t, workload, cluster.Replicas)
	requireNormalChannels(t, cluster, cluster.Replicas...)
}
