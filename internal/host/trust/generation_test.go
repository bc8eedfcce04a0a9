package trust

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

// A sharedFile is a Storage of the state file alone.
type sharedFile struct{ data []byte }

func (f *sharedFile) GetName(string) string { return "state" }

func (f *sharedFile) Read(string) ([]byte, error) {
	if f.data == nil {
		return nil, fs.ErrNotExist
	}
	return f.data, nil
}

func (f *sharedFile) Update(_ string, update func() []byte) error {
	if data := update(); data != nil {
		f.data = data
	}
	return nil
}

// A logPeer serves the chain of a log, and refuses every other call.
type logPeer struct {
	log     *verifytest.Log
	isRelay bool
}

func (p logPeer) IsRelay() bool { return p.isRelay }
func (logPeer) GetName() string { return "peer" }

func (p logPeer) Call(_ *sched.Scope, message protocol.Message, done func(protocol.Message, error)) {
	links := p.log.Chain.LinksFrom(message.(*protocol.GetChain).Epoch)
	reply := &protocol.ChainReply{Genesis: p.log.Chain.Genesis(), Links: links[:min(len(links), protocol.MaxLinksPerReply)]}
	if !p.isRelay {
		reply.Head = p.log.Head
	}
	done(reply, nil)
}

// A generationFixture is a Store that records the generations which it announces.
type generationFixture struct {
	*Store
	clock       *sched.Virtual
	generations []uint64
}

func newGenerationFixture(log *verifytest.Log, file *sharedFile) *generationFixture {
	f := &generationFixture{clock: &sched.Virtual{Origin: log.Time.Time()}}
	f.Store = testutil.Must(New(env.New(f.clock, rand.New(rand.NewPCG(1, 1)), nil), Config{GenesisHash: log.Chain.GenesisHash(), Storage: file}))
	f.Losses.Subscribe(func(loss Loss) { f.generations = append(f.generations, loss.Plan.Generation) })
	return f
}

func (f *generationFixture) syncWith(peer logPeer) (err error) {
	f.NewSession(f.env.Lifetime, peer).SyncChain(f.env.Lifetime, func(syncErr error) { err = syncErr })
	f.clock.RunFor(time.Second)
	return err
}

func (f *generationFixture) requireState(t *testing.T, expected *verifytest.Log, generations ...uint64) {
	t.Helper()
	if chain := f.GetChain(); chain.Generation() != expected.Chain.Generation() || chain.Epoch() != expected.Chain.Epoch() || !slices.Equal(f.generations, generations) {
		t.Fatalf("the chain has epoch %d of generation %d after the announcements %v, expected epoch %d of generation %d after %v",
			chain.Epoch(), chain.Generation(), f.generations, expected.Chain.Epoch(), expected.Chain.Generation(), generations)
	}
}

// forkWithRecovery returns a copy of kept whose recovery ends the latest epoch of dropped, and loses its further entries.
func forkWithRecovery(kept, dropped *verifytest.Log, generation uint64) *verifytest.Log {
	recovered := kept.Fork()
	recovered.Chain, recovered.Keys = dropped.Chain, dropped.Fork().Keys
	plan := recovered.PlanRecovery(dropped.Size())
	plan.Generation = generation
	recovered.ApplyRecovery(plan)
	return recovered
}

func TestRecoveryReplacesADroppedHeadWhateverItsDate(t *testing.T) {
	for _, isRelay := range []bool{false, true} {
		kept := verifytest.NewLog(7)
		keptBoundary := kept.RotateKey(1).Boundary
		dropped := kept.Fork()
		dropped.Time += schema.Timestamp(time.Hour.Milliseconds())
		dropped.RotateKey(2)
		droppedHead := dropped.Commit()
		recovered := forkWithRecovery(kept, dropped, 1)
		recovered.RotateKey(3)
		f := newGenerationFixture(kept, new(sharedFile))
		testutil.RequireNoError(t, errors.Join(f.syncWith(logPeer{log: dropped}), f.syncWith(logPeer{recovered, isRelay})))
		f.ObserveHead(droppedHead) // It was verified before the recovery.
		_ = f.syncWith(logPeer{log: dropped})
		f.requireState(t, recovered, 1)
		if f.GetHead().Tree != recovered.Head.Tree || !f.IsHeadDropped(droppedHead) || f.IsHeadDropped(&keptBoundary) {
			t.Errorf("the head has size %d, expected the recovered one of size %d, and only the later entries to be dropped", f.GetHead().Size, recovered.Head.Size)
		}
	}
}

func TestHigherGenerationReplacesOnlyEpochsWithoutAVerifiedHead(t *testing.T) {
	kept := verifytest.NewLog(7)
	stalled, replacement := forkWithRecovery(kept, kept, 1), forkWithRecovery(kept, kept, 5)
	f := newGenerationFixture(kept, new(sharedFile))
	for _, log := range []*verifytest.Log{stalled, replacement, stalled} {
		testutil.RequireNoError(t, f.syncWith(logPeer{log, true}))
	}
	f.requireState(t, replacement, 1, 5)

	stalled.Commit()
	later := forkWithRecovery(kept, stalled, 2) // It drops the head, and not the knowledge that its epoch had one.
	f = newGenerationFixture(kept, new(sharedFile))
	testutil.RequireNoError(t, errors.Join(f.syncWith(logPeer{log: stalled}), f.syncWith(logPeer{later, true})))
	f.ApplyChainReply(f.env.Lifetime, &protocol.GetChain{}, &protocol.ChainReply{Links: replacement.Chain.LinksFrom(0)}, func(bool, error) {})
	f.clock.RunFor(time.Second)
	f.requireState(t, later, 1, 2)
}

func TestRefusalMakesASessionAskForTheChainOnce(t *testing.T) {
	kept := verifytest.NewLog(7)
	recovered, f := forkWithRecovery(kept, kept, 1), newGenerationFixture(kept, new(sharedFile))
	testutil.RequireNoError(t, f.syncWith(logPeer{log: kept}))
	session := f.NewSession(f.env.Lifetime, logPeer{recovered, true})
	pollAfterRefusal := func(code schema.RefusalCode) {
		session.PrepareReply(&protocol.Refused{Refusal: schema.Refusal{Code: code}}, func(error) {})
		session.Poll()
		f.clock.RunFor(time.Second)
	}
	pollAfterRefusal(schema.Overloaded)
	f.requireState(t, kept)
	pollAfterRefusal(schema.Unauthorized)
	f.requireState(t, recovered, 1)
}

func TestSharedStateFileKeepsTheHigherGenerationInEitherOrder(t *testing.T) {
	kept := verifytest.NewLog(7)
	dropped := kept.Fork()
	dropped.Commit()
	recovered := forkWithRecovery(kept, dropped, 1)
	dropped.RotateKey(2) // No member of the recovery has seen this boundary.
	dropped.RotateKey(3)
	for _, logs := range [][]*verifytest.Log{{dropped, recovered}, {recovered, dropped}} {
		file := new(sharedFile)
		processes := []*generationFixture{newGenerationFixture(kept, file), newGenerationFixture(kept, file)}
		for i, log := range logs {
			testutil.RequireNoError(t, processes[i].syncWith(logPeer{log, log == recovered}))
		}
		restarted := newGenerationFixture(kept, file)
		if restarted.requireState(t, recovered); restarted.GetHead() != nil {
			t.Errorf("the file has the dropped head of size %d", restarted.GetHead().Size)
		}
	}
}
