package read

import (
	"errors"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/host/trust"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// An Entry is a log entry with its verified receipt.
type Entry struct {
	Receipt *schema.Receipt
	Entry   schema.Entry
}

// GetReceipt returns the entry at index.
func (r *Reader) GetReceipt(scope *sched.Scope, index int64, done func(Entry, error)) {
	if index < 0 {
		done(Entry{}, invalid.Errorf("index is %d, expected a non-negative value", index))
		return
	}
	peers.Call(r.peers, scope, peers.Options{Route: peers.ViaRelays}, &protocol.GetReceipt{Index: index}, func(reply *protocol.Committed) (Entry, error) {
		if reply.Receipt.Index != index {
			return Entry{}, invalid.Errorf("receipt has index %d, expected %d", reply.Receipt.Index, index)
		}
		entry, err := r.trust.GetChain().VerifyReceipt(&reply.Receipt)
		return Entry{&reply.Receipt, entry}, err
	}, env.Then(done, func(entry Entry) {
		r.trust.ObserveHead(&entry.Receipt.Head)
		done(entry, nil)
	}))
}

// GetConsistencyProof returns a verified proof that older is a prefix of newer. If the trees are
// inconsistent, no replica can supply one, and the error is a *peers.RejectedError with code Conflict.
func (r *Reader) GetConsistencyProof(scope *sched.Scope, older, newer schema.Tree, done func(schema.Proof, error)) {
	r.fetchConsistencyProof(scope, peers.Options{}, older, newer, done)
}

func (r *Reader) fetchConsistencyProof(scope *sched.Scope, options peers.Options, older, newer schema.Tree, done func(schema.Proof, error)) {
	if older.Size <= 0 || older.Size >= newer.Size {
		done(nil, verify.CheckConsistency(older, newer, nil))
		return
	}
	options.Route = peers.ViaRelays
	peers.Call(r.peers, scope, options, &protocol.GetConsistency{OldSize: older.Size, NewSize: newer.Size}, func(reply *protocol.ConsistencyReply) (schema.Proof, error) {
		if err := verify.CheckConsistency(older, newer, reply.Proof); err != nil {
			// The caller's trees may be at fault, so this counts as a refusal, not as a lie.
			return nil, schema.Refuse(schema.Conflict, "%v", err)
		}
		return reply.Proof, nil
	}, done)
}

// VerifyStateHead accepts the head of a reply that is proven under its state root. It may be called from any goroutine.
func (r *Reader) VerifyStateHead(head *schema.Head, minSize int64) error {
	if err := r.trust.GetChain().VerifyHead(head); err != nil {
		return err
	}
	if head.Size < minSize {
		return invalid.Errorf("head has size %d, expected at least %d", head.Size, minSize)
	}
	return nil
}

// GetStateChunk calls accept off the loop with replies to message, whose heads it has verified, until accept returns nil.
func (r *Reader) GetStateChunk(scope *sched.Scope, message *protocol.GetStateChunk, accept func(*schema.Seal, []byte) error, done func(error)) {
	peers.Call(r.peers, scope, peers.Options{}, message, func(reply *protocol.StateChunkReply) (struct{}, error) {
		if err := r.VerifyStateHead(&reply.Head, message.MinSize); err != nil {
			return struct{}{}, err
		}
		return struct{}{}, accept(&reply.Head.Seal, reply.Chunk)
	}, func(_ struct{}, err error) { done(err) })
}

// GetCheckpoint returns a head with an origin signature. It is at least as large as that of GetHead while a
// quorum can sign, and otherwise the largest on offer.
func (r *Reader) GetCheckpoint(scope *sched.Scope, done func(*schema.Head, error)) {
	r.GetHead(scope, env.Then(done, func(committed *schema.Head) {
		if committed.OriginSignature != nil {
			done(committed, nil)
			return
		}
		scope := scope.NewChild()
		var largest *schema.Head
		peers.CallWithAccept(r.peers, scope, peers.Options{}, &protocol.GetCheckpoint{}, func(reply *protocol.CheckpointReply, done func(*schema.Head, error)) {
			if reply.OriginSignature == nil {
				done(nil, errors.New("checkpoint has no origin signature"))
				return
			}
			r.verifyHead(&reply.Head, env.Then(done, func(head *schema.Head) {
				if largest == nil {
					scope.After(memberTimeout, scope.Close)
				}
				if largest == nil || head.Size > largest.Size {
					largest = head
				}
				if largest.Size < committed.Size {
					done(nil, schema.Refuse(schema.Unavailable, "checkpoint has size %d, expected at least %d", head.Size, committed.Size))
				} else {
					done(largest, nil)
				}
			}))
		}, func(_ *schema.Head, err error) {
			if scope.Close(); largest != nil {
				err = nil
			}
			done(largest, err)
		})
	}))
}

func (r *Reader) verifyHead(head *schema.Head, done func(*schema.Head, error)) {
	env.Compute(r.env, sched.Urgent, func() (*schema.Head, error) {
		if err := r.trust.GetChain().VerifyHead(head); err != nil {
			return nil, err
		}
		return head, nil
	}, done)
}

// CheckPinnedTree checks that the log which the host follows extends pinned.
func (r *Reader) CheckPinnedTree(scope *sched.Scope, pinned schema.Tree, done func(error)) {
	r.checkHeadExtends(scope, pinned, func(head *schema.Head, err error) {
		if err == nil || head == nil || peers.IsUnavailable(err) {
			done(err)
			return
		}
		// A correct member has contradicted head, so if a recovery has dropped that, any quorum's chains include its link.
		r.GetChain(scope, func(*verify.Chain, error) {
			if r.trust.IsHeadDropped(head) {
				r.CheckPinnedTree(scope, pinned, done)
			} else {
				done(err)
			}
		})
	})
}

// checkHeadExtends checks that a recent head extends pinned. It returns that head, also if the check fails.
func (r *Reader) checkHeadExtends(scope *sched.Scope, pinned schema.Tree, done func(*schema.Head, error)) {
	checkHead := func(head *schema.Head) {
		options := peers.Options{IsDropped: func() bool { return r.trust.IsHeadDropped(head) }}
		r.fetchConsistencyProof(scope, options, pinned, head.Tree, func(_ schema.Proof, err error) {
			if errors.Is(err, trust.ErrBranchDropped) {
				r.checkHeadExtends(scope, pinned, done)
			} else {
				done(head, err)
			}
		})
	}
	r.GetRecentHead(scope, env.Then(done, func(head *schema.Head) {
		if head.Size < pinned.Size {
			r.GetLargerHead(scope, pinned.Size-1, env.Then(done, checkHead))
		} else {
			checkHead(head)
		}
	}))
}

// CheckHostKeyDenial reports whether f+1 members deny the host key a read before f+1 serve it. An ordinary read would
// end with the first reply, which a lying member can give to any key.
func (r *Reader) CheckHostKeyDenial(scope *sched.Scope, done func(isDenied bool)) {
	finish := func(_ struct{}, err error) { done(peers.IsRejected(err, schema.Unauthorized)) }
	r.GetHead(scope, env.Then(finish, func(head *schema.Head) {
		peers.Call(r.peers, scope, peers.Options{}, &protocol.GetReceipt{Index: head.Size - 1}, func(*protocol.Committed) (struct{}, error) {
			return struct{}{}, schema.Refuse(schema.Conflict, "it serves the host key")
		}, finish)
	}))
}
