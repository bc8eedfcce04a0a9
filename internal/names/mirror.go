package names

import (
	"errors"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names/delta"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// A mirror gets the changes of each batch since its head, which a server encodes once for all mirrors. Until it is
// complete, each reply also has the next page of leaves. See journal/mirror-steps-and-pages.md.

// maxSteps exceeds the number of batches in retention.
const maxSteps = 1 << 14

var errBaseNotRetained = schema.Refuse(schema.Superseded, "server does not retain the changes since the mirror's head")

// errInvalidMirrorUpdate marks an update that does not lead to its verified head, which only a faulty server sends.
var errInvalidMirrorUpdate = errors.New("invalid mirror update")

// A MirrorRequest asks for a mirrorUpdate in place of a delta.
type MirrorRequest struct {
	// NeedsPage is set until the mirror is complete. LastKey is then the highest key that it holds, if any.
	NeedsPage bool
	LastKey   *schema.Hash
}

// Wire implements the canonical encoding.
func (r *MirrorRequest) Wire(c *wire.Codec) {
	c.Bool(&r.NeedsPage)
	wire.Optional(c, &r.LastKey)
}

func makeMirrorRequest(mirror *delta.Mirror) *MirrorRequest {
	if mirror.IsComplete {
		return new(MirrorRequest)
	}
	return &MirrorRequest{NeedsPage: true, LastKey: (*schema.Hash)(mirror.GetLastKey())}
}

type mirrorUpdate struct {
	Steps []step
	Page  *delta.Page
}

func (u *mirrorUpdate) Wire(c *wire.Codec) {
	wire.List(c, &u.Steps, maxSteps)
	wire.Optional(c, &u.Page)
}

// A step is the effect of the batch that ends at Size.
type step struct {
	Size int64
	// Consistency leads from the previous batch, so that a relay can serve a resolver at any head. A relay sends none.
	Consistency schema.Proof
	Changes     delta.Changes
}

func (s *step) Wire(c *wire.Codec) {
	wire.Int64(c, &s.Size)
	s.Consistency.Wire(c)
	s.Changes.Wire(c)
}

// A sharedStep is a step that the first worker to need it computes.
type sharedStep struct {
	oldSize  int64
	baseRoot schema.Hash
	once     sync.Once
	tries    [2]trie.Trie
	step     step
}

func (s *sharedStep) getStep(proveConsistency func(oldSize, newSize int64) (schema.Proof, error)) step {
	s.once.Do(func() {
		s.step.Changes, s.tries = delta.ListChanges(s.tries[0], s.tries[1]), [2]trie.Trie{}
		if proveConsistency != nil && s.oldSize > 0 {
			s.step.Consistency, _ = proveConsistency(s.oldSize, s.step.Size) // A relay fetches a proof that it lacks.
		}
	})
	return s.step
}

// settleSteps fixes the steps of a mirror's reply, and reports whether they are retained.
func (s *Server) settleSteps(pending *pendingSync) (isRetained bool) {
	if pending.Mirror.NeedsPage && pending.Mirror.LastKey == nil {
		return true
	}
	pending.steps, isRetained = s.versions.listSteps(pending.oldSize, pending.oldNameRoot)
	return isRetained && len(pending.steps) <= maxSteps
}

// appendMirrorUpdate runs off the loop.
func (s *Server) appendMirrorUpdate(output []byte, pending *pendingSync) ([]byte, error) {
	var update mirrorUpdate
	changeCount := 0
	for _, shared := range pending.steps {
		next := shared.getStep(s.config.ProveConsistency)
		if changeCount += next.Changes.Count(); changeCount > delta.MaxChanges {
			return nil, errBaseNotRetained
		}
		update.Steps = append(update.Steps, next)
	}
	if pending.Mirror.NeedsPage {
		update.Page = delta.ProvePage(pending.next.Trie, (*trie.Key)(pending.Mirror.LastKey), int(pending.MirrorPageLength))
	}
	output, err := wire.TryAppend(output, &update)
	if err != nil || len(output) > MaxDeltaLength {
		return nil, errBaseNotRetained
	}
	return output, nil
}

// A fill is an incomplete mirror. The view that holds it goes on answering from its own head and mirror.
type fill struct {
	// head is nil before the first sync.
	head   *schema.Head
	mirror *delta.Mirror
}

func (v *view) makeEmptyFill(head *schema.Head) *fill {
	return &fill{head, &delta.Mirror{Sample: v.mirror.Sample}}
}

// getMirrorBase returns the mirror that the next sync continues.
func (v *view) getMirrorBase() *delta.Mirror {
	if v.fill != nil {
		return v.fill.mirror
	}
	return v.mirror
}

// planMirrorRequest asks for short pages only after a fill has timed out, since they let a liar slow it further.
func (r *Resolver) planMirrorRequest(t *transition) {
	t.request.Add, t.request.Remove, t.request.Mirror = nil, nil, makeMirrorRequest(t.base.getMirrorBase())
	if !t.request.Mirror.NeedsPage || !r.hasFillTimedOut || r.config.GetHead == nil {
		return
	}
	if head := r.config.GetHead(); head != nil && head.Seal.StateVersion >= protocol.PagedRepliesVersion {
		t.pageLength = r.additionLimit.pageLength.Get()
		t.request.MirrorPageLength = uint32(t.pageLength)
	}
}

// isFilling reports whether a mirror has a page and needs another.
func (v *view) isFilling() bool { return v.fill != nil && v.fill.mirror.Trie.Len() > 0 }

// mayCreateNonce spares most pages the wait for a round. Without any nonce, a liar could supply them under a head
// that the correct replicas no longer retain when the mirror is complete.
func (r *Resolver) mayCreateNonce(base *view, now time.Duration) bool {
	return !base.isFilling() || now-r.nonceCreatedAt >= MaxStaleness
}

// A history is what a relay learns of the batches between two heads of its mirror.
type history struct {
	proofs   proofCache
	versions []version
}

// applyMirrorUpdate verifies the Delta of a mirror's reply under the head of u.
func (t *transition) applyMirrorUpdate(encoded []byte, u *update) error {
	var received mirrorUpdate
	if err := wire.Unmarshal(encoded, &received); err != nil {
		return err
	}
	changes := make([]*delta.Changes, len(received.Steps))
	for index := range changes {
		changes[index] = &received.Steps[index].Changes
	}
	var onStep func(trie.Trie)
	if t.isForRelay && t.base.head != nil {
		u.history.proofs = verifyStepProofs(t.base.head.Tree, received.Steps, u.view.head.Tree)
	}
	if u.history.proofs != nil {
		onStep = func(nameTrie trie.Trie) {
			u.history.versions = append(u.history.versions, version{size: received.Steps[len(u.history.versions)].Size, nameTrie: nameTrie})
		}
	}
	base := *t.base.getMirrorBase()
	base.PageLength = int(t.request.MirrorPageLength)
	mirror, err := base.Apply(changes, received.Page, u.view.head.Seal.NameRoot, onStep)
	switch {
	case err != nil:
	case mirror.IsComplete:
		u.view.mirror, u.view.fill = mirror, nil
	default:
		u.view.fill = &fill{u.view.head, mirror}
	}
	return err
}

// verifyStepProofs returns the hashes in the proofs of steps, or nil unless those lead from older to newer.
func verifyStepProofs(older schema.Tree, steps []step, newer schema.Tree) proofCache {
	proofs := proofCache{}
	for _, next := range steps {
		var err error
		if older, err = proofs.addUntrustedProof(older, next.Size, next.Consistency); err != nil {
			return nil
		}
	}
	if older != newer {
		return nil
	}
	return proofs
}

// continueFill ends a sync that has left the mirror incomplete, and starts the next at once.
func (r *Resolver) continueFill(verified *update) {
	r.setFill(verified.view.fill)
	if r.downstream != nil {
		r.downstream.recordProofs(r.exchange.base.head, verified)
		r.downstream.refuseWaiting()
	}
	r.finishExchange(nil)
}

func (r *Resolver) setFill(next *fill) {
	current := *r.view.Load()
	current.fill, r.refreshAt = next, r.config.Scheduler.Now()
	r.storeView(&current)
}

// handleRejection starts a mirror again if f+1 replicas, and so a correct one, cannot continue it.
func (r *Resolver) handleRejection(e *exchange, refusal error) {
	if e.mirror && getRefusal(refusal).Code == errBaseNotRetained.Code {
		r.setFill(e.base.makeEmptyFill(e.base.head))
	}
	if !e.mirror && getRefusal(refusal).Code == schema.Conflict {
		r.handleOversizedReply(e, refusal)
	}
	r.failExchange(e, errors.New("the replicas have refused the sync"))
}
