package state

import (
	"cmp"
	"math"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/trie"
)

// A Replayer maintains the tries in parts, of which the first two are the halves of the state trie.
const (
	partHosts     = iota // the kinds below kindInstance
	partInstances        // the others
	partEndpoints
	// ReplayPartCount is the number of parts.
	ReplayPartCount
)

// recordPartBits is the length of the prefixes that hold eight kinds each.
const recordPartBits = 5

func selectKindsFrom(records trie.Trie, first recordKind) trie.Trie {
	return records.Subtree(trie.NewPrefix(trie.Key{byte(first)}, recordPartBits))
}

// selectInstancePart returns the records of kindInstance and of every higher kind.
func selectInstancePart(records trie.Trie) (part trie.Trie) {
	for first := int(kindInstance); first <= math.MaxUint8; first += 1 << (8 - recordPartBits) {
		part = part.Append(selectKindsFrom(records, recordKind(first)))
	}
	return part
}

func getRecordPart(key *trie.Key) int {
	if recordKind(key[0]) < kindInstance {
		return partHosts
	}
	return partInstances
}

// An updateList lists updates in their order.
type updateList []trie.Update

func (l *updateList) Set(key trie.Key, value []byte) {
	*l = append(*l, trie.Update{Key: key, Value: value})
}

// replayRecords is the recordStore of a Replayer. Its overlay has a layer for each group that was not finished
// when the last one started. It also lists the updates, for the stages that derive the trie after each batch.
type replayRecords struct {
	overlay
	// groups is parallel to the layers.
	groups []*ReplayGroup
	// instances has the latest value, or nil, of recently changed instance records, which saves a renewal the walk of the trie.
	instances map[trie.Key][]byte
	values    valueBuffer
}

// At maxCachedInstances, which take about 150 MB, the cache starts again. See journal/churn-state.md.
const maxCachedInstances = 400_000

// startGroup drops the layers of the finished groups, and adds one for group.
func (r *replayRecords) startGroup(group *ReplayGroup, updateCount int) {
	for len(r.groups) > 0 && r.groups[0].finishedRecords.Load() != nil {
		r.base.Trie = *r.groups[0].finishedRecords.Load()
		r.groups, r.layers = slices.Delete(r.groups, 0, 1), slices.Delete(r.layers, 0, 1)
	}
	if r.instances == nil || len(r.instances) >= maxCachedInstances {
		r.instances = map[trie.Key][]byte{}
	}
	layer := new(updateLayer)
	layer.grow(updateCount)
	r.groups, r.layers = append(r.groups, group), append(r.layers, layer)
}

func (r *replayRecords) Get(key trie.Key) ([]byte, bool) {
	if recordKind(key[0]) == kindInstance {
		if value, isCached := r.instances[key]; isCached {
			return value, value != nil
		}
	}
	return r.overlay.Get(key)
}

// PrefetchValues overwrites keys.
func (r *replayRecords) PrefetchValues(keys []trie.Key) {
	var loaded byte
	uncached := keys[:0]
	for _, key := range keys {
		if value := r.instances[key]; value != nil {
			loaded |= value[0] | value[len(value)/2] | value[len(value)-1]
		} else {
			uncached = append(uncached, key)
		}
	}
	runtime.KeepAlive(loaded)
	r.overlay.PrefetchValues(uncached)
}

func (r *replayRecords) Store(key trie.Key, record wire.Message) {
	if recordKind(key[0]) == kindInstance { // a cached value must not retain a chunk of the buffer
		r.Set(key, wire.Marshal(record))
	} else {
		r.Set(key, r.values.encodeValue(record))
	}
}

func (r *replayRecords) Delete(key trie.Key) { r.Set(key, nil) }

func (r *replayRecords) Set(key trie.Key, value []byte) {
	if recordKind(key[0]) == kindInstance {
		r.instances[key] = value
	}
	r.overlay.Set(key, value)
	r.groups[len(r.groups)-1].updates[getRecordPart(&key)].Set(key, value)
}

// A Replayer is Replay as a pipeline. No decision depends on a hash, so Execute runs the rules
// without the tries, taking the logged roots on trust, and Finish compares those later.
//
// Each ReplayGroup goes through Execute, UpdatePart for every part, and Finish. Each of these stages
// takes the groups in order, and may have a goroutine of its own. The Machine takes no other call
// until all groups are finished, and none at all after an error. See journal/audit-replay-pipeline.md.
type Replayer struct {
	// FirstViewSize saves most hashing of the batches that end before it: Finish neither checks their
	// roots nor accepts them. The roots of the next batch cover their effects.
	FirstViewSize int64

	machine *Machine

	// executed is the state after the last Execute, without tries. It is nil after an error.
	executed *View
	records  replayRecords

	parts [ReplayPartCount]*trie.Editor
}

// A ReplayGroup is consecutive batches on their way through a Replayer.
type ReplayGroup struct {
	batches []SealedBatch
	// steps is parallel to the batches before the first that failed, with err, or that Execute has left.
	steps   []replayStep
	err     error
	updates [ReplayPartCount]updateList
	// parts are those after the last step. Finish sets finishedRecords to the state trie of them.
	parts           [ReplayPartCount]trie.Trie
	finishedRecords atomic.Pointer[trie.Trie]
}

type replayStep struct {
	view *View
	// names are encoded by the stage of partEndpoints, and not by the serial one.
	names nameChangeList
	// updateEnds has the length of each list of updates after the batch.
	updateEnds [ReplayPartCount]int
	parts      [ReplayPartCount]trie.Trie
}

// NewReplayer returns a Replayer that continues from the Machine's View.
func (m *Machine) NewReplayer() *Replayer {
	records := m.view.records
	return &Replayer{
		machine: m, executed: m.view,
		records: replayRecords{overlay: overlay{base: trie.Reader{Trie: records}}},
		parts: [...]*trie.Editor{
			partHosts:     selectKindsFrom(records, 0).Edit(),
			partInstances: selectInstancePart(records).Edit(),
			partEndpoints: m.view.names.Edit(),
		},
	}
}

// A group ends after maxUnrequestedChanges, since it holds all of its updates until the last stage. A run of
// batches without requests can withdraw every endpoint of the fleet.
const maxUnrequestedChanges = 1 << 15

// Execute is the first stage. It checks everything but the roots in the next batches, and returns those that it has left for the next group.
func (r *Replayer) Execute(batches []SealedBatch) (group *ReplayGroup, rest []SealedBatch) {
	group = &ReplayGroup{batches: batches, steps: make([]replayStep, 0, len(batches))}
	requestCount := 0
	for i := range batches {
		requestCount += len(batches[i].requests)
	}
	for _, part := range []int{partHosts, partInstances} {
		group.updates[part] = make(updateList, 0, requestCount+requestCount/8)
	}
	r.records.startGroup(group, 2*requestCount)
	start := r.executed
	for i, prefetchEnd := 0, 0; i < len(batches) && r.executed != nil; i++ {
		if r.executed.unrequestedChangeCount-start.unrequestedChangeCount >= maxUnrequestedChanges {
			return group, batches[i:]
		}
		if i >= prefetchEnd {
			prefetchEnd = i + r.prefetchSmallBatches(batches[i:])
		}
		var step replayStep
		step, group.err = r.executeBatch(&batches[i])
		if r.executed = step.view; group.err == nil {
			for part, updates := range group.updates {
				step.updateEnds[part] = len(updates)
			}
			group.steps = append(group.steps, step)
		}
	}
	return group, nil
}

// prefetchSmallBatches prefetches for the leading batches together, and returns their number. A
// large batch prefetches for itself.
func (r *Replayer) prefetchSmallBatches(batches []SealedBatch) (count int) {
	requests := make([]VerifiedRequest, 0, prefetchCount)
	for ; count < len(batches) && len(requests)+len(batches[count].requests) <= prefetchCount; count++ {
		requests = append(requests, batches[count].requests...)
	}
	prefetchRecords(&r.records, r.machine.indexes, requests)
	return count
}

func (r *Replayer) executeBatch(batch *SealedBatch) (replayStep, error) {
	seal, err := batch.getSeal(r.executed)
	if err != nil {
		return replayStep{}, err
	}
	t := newTransaction(r.executed, r.machine.indexes, r.machine.indexes.recordCache, &r.records)
	t.replayBatch(batch, seal)
	t.encodeCertificates(t.pendingCertificates)
	t.seal.StateRoot, t.seal.NameRoot = seal.StateRoot, seal.NameRoot
	result := t.buildResult(t.buildView())
	if err := batch.compareEntries(result); err != nil {
		return replayStep{}, err
	}
	t.indexes.commit()
	return replayStep{view: result.View, names: t.names}, nil
}

// UpdatePart is the stage that derives one part of the tries after each batch. The parts are
// independent, and each must be from 0 to ReplayPartCount-1.
func (r *Replayer) UpdatePart(part int, group *ReplayGroup) {
	if part == partEndpoints {
		group.encodeNames()
	}
	editor, updates := r.parts[part], group.updates[part]
	position, prefetchEnd := 0, 0
	for i := range group.steps {
		step := &group.steps[i]
		end := step.updateEnds[part]
		if step.view.logSize >= r.FirstViewSize && end > prefetchEnd && end-position < prefetchCount {
			keys := make([]trie.Key, 0, prefetchCount)
			prefetchEnd = min(position+prefetchCount, len(updates))
			for _, update := range updates[position:prefetchEnd] {
				keys = append(keys, update.Key)
			}
			editor.PrefetchPaths(keys)
		}
		for ; position < end; position++ {
			if update := &updates[position]; update.Value != nil {
				editor.Set(update.Key, update.Value)
			} else {
				editor.Delete(update.Key)
			}
		}
		if step.view.logSize >= r.FirstViewSize {
			step.parts[part] = editor.Commit()
		}
	}
	group.parts[part] = editor.Commit()
}

func (g *ReplayGroup) encodeNames() {
	var values valueBuffer
	for i := range g.steps {
		g.steps[i].names.encodeChanges(&values, g.updates[partEndpoints].Set)
		g.steps[i].names, g.steps[i].updateEnds[partEndpoints] = nil, len(g.updates[partEndpoints])
	}
}

// Finish is the last stage. It checks the roots of each batch, and calls accept with the batch and
// the state after it. It stops at an error of accept, or at a batch that does not replay, which it
// returns with the error that Replay would.
func (r *Replayer) Finish(group *ReplayGroup, accept func(*SealedBatch, *View) error) (invalid *SealedBatch, err error) {
	for i := range group.steps {
		step := &group.steps[i]
		if step.view.logSize < r.FirstViewSize {
			continue
		}
		view := *step.view // Execute may still be reading the original
		view.records, view.names = step.parts[partHosts].Append(step.parts[partInstances]), step.parts[partEndpoints]
		if err := checkRoots(&view); err != nil {
			return &group.batches[i], err
		}
		r.machine.view = &view
		if err := accept(&group.batches[i], &view); err != nil {
			return nil, err
		}
	}
	if group.err != nil {
		return &group.batches[len(group.steps)], group.err
	}
	group.finishedRecords.Store(new(group.parts[partHosts].Append(group.parts[partInstances])))
	return nil, nil
}

func checkRoots(view *View) error {
	if view.seal.StateRoot == view.records.Root() && view.seal.NameRoot == view.names.Root() {
		return nil
	}
	derived := new(view.seal)
	derived.StateRoot, derived.NameRoot = view.records.Root(), view.names.Root()
	return cmp.Or[error](view.checkVersionIsKnown(), &ReplayError{view.logSize - 1, describeDifference(&view.seal, derived)})
}
