package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/net/health"
	"github.com/lomafreight/septet/internal/planner"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
)

// bootWithBundles returns a cluster whose log has bundleCount full bundles in files.
func bootWithBundles(t *testing.T, bundleCount int) (*Cluster, *Workload) {
	t.Helper()
	cluster := newCluster(t)
	workload, err := cluster.Boot(0)
	require(t, err)
	for range bundleCount {
		workload.FloodRegistrations(cluster.Replicas[0], logstore.TileWidth)
		require(t, cluster.RunFor(time.Second))
	}
	return cluster, workload
}

func requireWholeLog(t *testing.T, replica *Replica) {
	t.Helper()
	log := replica.Node.Log()
	_, err := log.ReadEntries(0, log.Size(), 1<<30)
	require(t, err)
}

func waitForBackfill(t *testing.T, replica *Replica) {
	t.Helper()
	require(t, replica.cluster.RunUntil(10*time.Second, replica.Name+" holds the retained log", func() bool {
		return replica.Node.Status().Impairments&health.LacksLog == 0
	}))
}

// The new members start from a snapshot, their backfill is slow, and each old member is destroyed as
// soon as its removal is in force.
func TestReplacingAllMembersKeepsTheLog(t *testing.T) {
	for name, endsBundle := range map[string]bool{"steady load": false, "a bundle ends at the last activation": true} {
		t.Run(name, func(t *testing.T) { replaceAllMembersWithoutEntries(t, endsBundle) })
	}
}

func replaceAllMembersWithoutEntries(t *testing.T, endsBundle bool) {
	cluster, workload := bootWithBundles(t, 2)
	var blockedUntil time.Duration
	// lastAdded is the last new member. acknowledgedSize is the size of its log when it last could acknowledge the change.
	var lastAdded *Replica
	var acknowledgedSize int64
	interceptWithoutEntries(cluster, func(from, _ *Replica, message peermsg.Message) bool {
		if slices.Index(cluster.Replicas, from) == 2*7-1 && from.Node.Chain().Latest().ByName(from.Name) == nil && from.Node.Status().Backfill == nil {
			if view := from.Node.CommittedView(); view != nil && view.IsConfirmingMembership() {
				if endsBundle && lastAdded == nil {
					workload.FloodRegistrations(cluster.Replicas[7], logstore.TileWidth)
					blockedUntil = cluster.Now() + 6*time.Second
				}
				lastAdded, acknowledgedSize = from, from.Node.Log().Size()
			}
		}
		return !isType[*peermsg.Tiles](message) || cluster.Now() >= blockedUntil
	})
	var members []*Replica
	for removed := range slices.Chunk(cluster.Replicas[:7], 2) {
		blockedUntil = cluster.Now() + 6*time.Second
		members = replace(t, workload, removed, len(removed))
		crashAll(removed...)
	}
	if lastAdded == nil {
		t.Fatal("the last new member was never able to acknowledge the change")
	}
	crashAll(members...)
	startAll(members...)
	for _, member := range members {
		if member != lastAdded {
			requireWholeLog(t, member)
		}
	}
	// No peer serves entries, so only the backfill can supply a bundle that has ended since the acknowledgement.
	if log := lastAdded.Node.Log(); log.Size()/logstore.TileWidth > acknowledgedSize/logstore.TileWidth {
		_, err := log.ReadEntries(0, acknowledgedSize-acknowledgedSize%logstore.TileWidth, 1<<30)
		require(t, err)
		waitForBackfill(t, lastAdded) // It returns at once unless the member reports that it lacks entries.
	}
	requireWholeLog(t, lastAdded)
}

func TestNewMemberHoldsAReplayStartOfAPrunedLog(t *testing.T) {
	cluster, workload := bootPruningCluster(t)
	require(t, cluster.RunUntil(time.Minute, "entries are pruned", func() bool { return cluster.Replicas[6].Node.Log().FirstIndex() > 0 }))
	replace(t, workload, cluster.Replicas[6:7], 1)
	added := cluster.Replicas[7]
	if scenario := (&repairScenario{T: t}); !scenario.hasReplayStart(added) {
		t.Errorf("%s is a member without a replay start", added.Name)
	}
}

func TestMemberWithoutTheLogAddsNothingToTheMargin(t *testing.T) {
	cluster, workload := bootWithBundles(t, 2)
	interceptWithoutEntries(cluster, func(_, _ *Replica, message peermsg.Message) bool { return !isType[*peermsg.Tiles](message) })
	wiped, observer := cluster.Replicas[6], cluster.Replicas[0]
	wiped.WipeData()
	requireRejoin(t, workload, wiped)
	require(t, cluster.RunFor(2*time.Second))
	if margin, backfill := observer.Node.Status().Margin, wiped.Node.Status().Backfill; margin != 1 || backfill == nil || backfill.MissingTiles != 4 {
		t.Fatalf("the margin is %d and the backfill is at %v, expected 1 and 0 of 4 tiles", margin, backfill)
	}

	// A removal also waits for it.
	require(t, workload.Administer(&schema.ChangeMembership{Remove: []string{cluster.Replicas[1].Name}}))
	require(t, cluster.RunFor(2*time.Second))
	if len(getMembership(cluster).Members) != 7 {
		t.Fatal("a member was removed while another lacked the log")
	}
	cluster.Network.Intercept = nil
	require(t, cluster.RunUntil(20*time.Second, "the removal is in force", func() bool { return len(getMembership(cluster).Members) == 6 }))
	requireWholeLog(t, wiped)
}

func TestClusterThatHasLostEntriesCanReplaceAMember(t *testing.T) {
	cluster, workload := bootWithBundles(t, 2)
	interceptWithoutEntries(cluster, func(_, _ *Replica, message peermsg.Message) bool { return !isType[*peermsg.Tiles](message) })
	for _, replica := range cluster.Replicas {
		replica.WipeData()
		requireRejoin(t, workload, replica)
	}
	cluster.Network.Intercept = nil
	added := cluster.AddReplica()
	added.Start()
	require(t, workload.Administer(&schema.ChangeMembership{Remove: []string{"r7"}, Add: []schema.Member{added.Member}}))
	require(t, cluster.WaitUntilServing(90*time.Second, added))
	if margin := added.Node.Status().Margin; margin >= 0 {
		t.Errorf("the margin is %d, expected a negative one", margin)
	}
}

// Each source holds a different bundle, and two announce that everything is pruned.
func TestBackfillCombinesTheTilesOfSeveralSources(t *testing.T) {
	cluster, workload := bootWithBundles(t, 4)
	cluster.Lie(cluster.Replicas[4:6], "force-snapshot")
	interceptWithoutEntries(cluster, func(from, to *Replica, message peermsg.Message) bool {
		reply, isTiles := message.(*peermsg.Tiles)
		if isTiles {
			reply.Tiles = slices.DeleteFunc(reply.Tiles, func(tile peermsg.Tile) bool { return cluster.Replicas[tile.Index] != from })
			deliverAfter(0, from, to, reply)
		}
		return !isTiles
	})
	wiped := cluster.Replicas[6]
	wiped.WipeData()
	requireRejoin(t, workload, wiped)
	waitForBackfill(t, wiped)
	requireWholeLog(t, wiped)
}

// requireHistoryBelow checks the log age between the first stored entry of replica and its committed head.
func requireHistoryBelow(t *testing.T, replica *Replica, maxAge time.Duration) {
	t.Helper()
	log := replica.Node.Log()
	entries, err := log.ReadEntries(log.FirstIndex(), log.Size(), 1<<30)
	require(t, err)
	entry, err := schema.ParseEntry(entries[slices.IndexFunc(entries, schema.IsSeal)])
	require(t, err)
	seal, _ := entry.(*schema.Seal)
	if age := replica.Node.CommittedView().Seal().Age - seal.Age; age > maxAge {
		t.Errorf("%s stores %v of entries from index %d, expected at most %v", replica.Name, age, log.FirstIndex(), maxAge)
	}
}

// One member claims to have pruned nothing, and serves valid bundles that the others have pruned.
func TestOnePeerCannotMakeBackfillExceedTheRetention(t *testing.T) {
	cluster, workload := bootPruningCluster(t)
	require(t, cluster.RunFor(4*shortRetention))
	faulty, joiner := cluster.Replicas[1], cluster.Replicas[3]
	cluster.Network.Intercept = func(from, to *Replica, payload []byte) [][]byte {
		switch message, _ := decodePayload(payload); message := message.(type) {
		case *peermsg.Announce:
			if from == faulty {
				message.FirstIndex = 0
				payload = peermsg.Messages.Marshal(message)
			}
		case *peermsg.FetchTiles:
			if to == faulty {
				bundles := slices.DeleteFunc(message.Tiles, func(tile peermsg.Tile) bool { return tile.Level > 0 })
				for i := range bundles {
					bundles[i].Data = logstore.EncodeBundle(cluster.Entries()[bundles[i].Index*logstore.TileWidth:][:logstore.TileWidth])
				}
				deliverAfter(0, to, from, &peermsg.Tiles{Tiles: bundles})
				return nil
			}
		}
		return [][]byte{payload}
	}
	joiner.WipeData()
	requireRejoin(t, workload, joiner)
	waitForBackfill(t, joiner)
	requireHistoryBelow(t, joiner, 3*shortRetention)
}

func TestSuccessiveRejoinsDoNotExceedTheRetention(t *testing.T) {
	cluster, workload := bootPruningCluster(t)
	for _, joiner := range cluster.Replicas[1:] {
		require(t, cluster.RunFor(7*shortRetention/10))
		joiner.WipeData()
		requireRejoin(t, workload, joiner)
		waitForBackfill(t, joiner)
		requireNothingYoungPruned(t, cluster, joiner, shortRetention)
	}
	require(t, cluster.RunFor(shortRetention/2))
	requireHistoryBelow(t, cluster.Replicas[6], 3*shortRetention)
}

// No peer has the entries that follow the old log of the returning member, although they are younger
// than the new retention.
func TestBackfillEndsAfterTheRetentionIsRaised(t *testing.T) {
	cluster, workload := bootPruningCluster(t)
	returning := cluster.Replicas[6]
	require(t, cluster.RunUntil(time.Minute, "entries are pruned", func() bool { return returning.Node.Log().FirstIndex() > 0 }))
	returning.Crash()
	require(t, cluster.RunFor(3*shortRetention))
	raiseRetention(t, workload)
	returning.Start()
	require(t, cluster.WaitUntilServing(10*time.Second, returning))
	waitForBackfill(t, returning)
	requireReplayFromSnapshot(t, returning)
}

// Only the two survivors have pruned, and no snapshot is older than the new retention. The absent member could hold the entries.
func TestBackfillEndsAfterARecoveryWithTwoSurvivors(t *testing.T) {
	cluster, workload := bootPruningCluster(t)
	lost, survivors := cluster.Replicas[2:], cluster.Replicas[:2]
	require(t, cluster.RunUntil(time.Minute, "entries are pruned", func() bool {
		return min(survivors[0].Node.Log().FirstIndex(), survivors[1].Node.Log().FirstIndex()) > 0
	}))
	raiseRetention(t, workload)
	require(t, cluster.RunFor(time.Second/2))
	absent, present := lost[0], lost[1:]
	absent.WipeData()
	restartAsLearners(t, cluster, present)
	require(t, cluster.RunFor(10*time.Second))
	recoverCluster(t, cluster, planner.Options{})
	require(t, cluster.WaitUntilServing(time.Minute, present...))
	require(t, cluster.RunFor(3*time.Second))
	if firstIndex := present[0].Node.Log().FirstIndex(); firstIndex != 0 {
		t.Fatalf("the first index is %d while %s is absent, expected 0", firstIndex, absent.Name)
	}

	absent.Start()
	require(t, cluster.WaitUntilServing(time.Minute, absent))
	for _, replica := range lost {
		waitForBackfill(t, replica)
	}
	requireReplayFromSnapshot(t, present[0])
}

// The survivors could be liars, so the restored entries are kept until the recovery is complete.
func TestRestoredMembersSkipAGapThatTwoSurvivorsHavePruned(t *testing.T) {
	cluster, workload := bootPruningCluster(t)
	lost, survivors := cluster.Replicas[2:], cluster.Replicas[:2]
	require(t, cluster.RunUntil(time.Minute, "a bundle is full", func() bool { return lost[0].Node.Log().Size() > logstore.TileWidth }))
	backup, backupSize := lost[0].Data.Clone(), lost[0].Node.Log().Size()
	require(t, backup.Remove("wal"))
	require(t, cluster.RunUntil(time.Minute, "the entries after the backup are pruned", func() bool {
		return min(survivors[0].Node.Log().FirstIndex(), survivors[1].Node.Log().FirstIndex()) > backupSize
	}))
	raiseRetention(t, workload)
	require(t, cluster.RunFor(time.Second/2))
	for _, replica := range lost {
		replica.WipeData()
		replica.Data = backup.Clone()
	}
	startAll(lost...)
	require(t, cluster.RunFor(10*time.Second))
	if firstIndex := lost[0].Node.Log().FirstIndex(); firstIndex != 0 {
		t.Fatalf("the first index is %d before the recovery, expected 0", firstIndex)
	}
	recoverCluster(t, cluster, planner.Options{})
	require(t, cluster.WaitUntilServing(time.Minute, lost...))
	for _, replica := range lost {
		waitForBackfill(t, replica)
	}
	requireReplayFromSnapshot(t, lost[0])
}

// The liars claim to store the pruned entries, and serve none.
func TestLiarsCannotBlockALosslessRecoveryOfAPrunedLog(t *testing.T) {
	cluster, workload := bootPruningCluster(t)
	survivors, liars, lost := cluster.Replicas[:2], cluster.Replicas[2:4], cluster.Replicas[4:]
	require(t, cluster.RunUntil(time.Minute, "entries are pruned", func() bool {
		return min(survivors[0].Node.Log().FirstIndex(), survivors[1].Node.Log().FirstIndex()) > 0
	}))
	raiseRetention(t, workload)
	require(t, cluster.RunFor(time.Second/2))
	cluster.Lie(liars, "deny-entries", "deny-pruning")
	restartAsLearners(t, cluster, lost)
	require(t, cluster.RunFor(10*time.Second))
	if plan := recoverCluster(t, cluster, planner.Options{Abandoned: []string{liars[0].Name, liars[1].Name}}); plan.AcceptsLoss() {
		t.Errorf("the plan has the lost size %d, expected no loss", plan.LostSize)
	}
	require(t, cluster.WaitUntilServing(time.Minute, lost...))
}

// The survivors withhold bundle 1 and announce that they have pruned it. The retention was raised before any
// entry expired, so it is irrelevant that their snapshots become older than the retention in their own state.
func TestLyingSurvivorsCannotMakeMembersPruneRetainedEntries(t *testing.T) {
	const initialRetention = 40 * time.Second
	cluster, workload := bootWithRetention(t, initialRetention)
	lost, survivors := cluster.Replicas[2:], cluster.Replicas[:2]
	for range 3 {
		workload.FloodRegistrations(cluster.Replicas[0], logstore.TileWidth)
		require(t, cluster.RunFor(initialRetention/8))
	}
	raiseRetention(t, workload)
	require(t, cluster.RunFor(time.Second/2))
	interceptWithoutEntries(cluster, func(from, to *Replica, message peermsg.Message) bool {
		switch message := message.(type) {
		case *peermsg.Announce:
			if slices.Contains(survivors, from) {
				message.FirstIndex = 2 * logstore.TileWidth
			}
		case *peermsg.Tiles:
			message.Tiles = slices.DeleteFunc(message.Tiles, func(tile peermsg.Tile) bool { return tile.Level == 0 && tile.Index == 1 })
		default:
			return true
		}
		deliverAfter(0, from, to, message)
		return false
	})
	restartAsLearners(t, cluster, lost)
	require(t, cluster.RunFor(10*time.Second))
	require(t, cluster.RunFor(initialRetention))
	if names := requireNoPlan(t, cluster, planner.Options{}, planner.Lagging); !slices.Equal(names, []string{"r1", "r2"}) {
		t.Errorf("the refusal of a lossless plan names %v, expected the survivors", names)
	}
	recoverCluster(t, cluster, planner.Options{AcceptsLoss: true})
	require(t, cluster.WaitUntilServing(time.Minute, lost...))
	require(t, cluster.RunFor(initialRetention+10*time.Second))
	for _, replica := range lost {
		log := replica.Node.Log()
		if firstIndex, missingEnd := log.FirstIndex(), log.FindMissingEnd(log.Size()); firstIndex != 0 || missingEnd != 2*logstore.TileWidth {
			t.Fatalf("%s has first index %d and missing end %d, expected 0 and %d", replica.Name, firstIndex, missingEnd, 2*logstore.TileWidth)
		}
		_, err := log.ReadEntries(0, logstore.TileWidth, 1<<30)
		require(t, err)
	}
}

func raiseRetention(t *testing.T, workload *Workload) {
	t.Helper()
	parameters := workload.cluster.Genesis.Parameters
	parameters.Retention = 90 * 24 * time.Hour
	require(t, workload.Administer(&schema.SetParameters{Parameters: parameters}))
}
