package blocking

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

// A redoFixture is a client whose withdrawal has committed on a fork of the cluster's log.
type redoFixture struct {
	*Client
	cluster *mockcluster.Cluster
	entry   *schema.ChangeEntry
	receipt *schema.Receipt
}

func newRedoFixture(ctx context.Context, t *testing.T) *redoFixture {
	f := &redoFixture{cluster: mockcluster.Start(t, time.Hour)}
	var fork *verifytest.Log
	f.cluster.EditLog(func(log *verifytest.Log) { fork = log.Fork() })
	fork.Commit()
	for range 3 {
		fork.Append(&schema.PaddingEntry{})
	}
	f.cluster.SetFault(func(call mockcluster.Call) {
		submit, isSubmit := call.Message.(*protocol.Submit)
		if !isSubmit {
			call.Serve(call.Reply)
			return
		}
		if request, err := schema.ParseRequest(submit.Request); err == nil && f.entry == nil {
			f.entry = &schema.ChangeEntry{Request: *request}
			index := fork.Append(f.entry)
			fork.Commit()
			f.receipt = fork.BuildReceipt(index)
		}
		call.Reply(&protocol.Committed{Receipt: *f.receipt})
	}, 1, 2, 3, 4, 5, 6, 7)
	var err error
	f.Client, err = New(Config{GenesisHash: f.cluster.GenesisHash, Replicas: f.cluster.Addresses, HostKey: GenerateSigningKey(), Datacenter: "r2"})
	testutil.RequireNoError(t, err)
	t.Cleanup(f.Close)
	_, err = f.Release(ctx, schema.InstanceName{Service: "web", Instance: "a"})
	testutil.RequireNoError(t, err)
	return f
}

func (f *redoFixture) applyRecovery(t *testing.T, record *schema.RecoveryRecord) {
	testutil.RequireNoError(t, AwaitError(t.Context(), f.Client, func(_ *sched.Scope, done func(error)) { f.core.Trust.ApplyRecovery(record, done) }))
}

func TestWithdrawalIsRepeatedOnlyIfTheRecoveredLogLacksIt(t *testing.T) {
	for _, test := range []struct {
		name string
		// layout lists the entries after the recovery's tree: s is a seal, p is padding, and w is the withdrawal, whose receipt has offset 3.
		layout               string
		servesDroppedReceipt bool
		isPruned             bool
	}{
		{name: "committed after the padding", layout: "ppsw"},
		{name: "carried over at its index", layout: "sssw"},
		{name: "carried over to another index", layout: "swspp"},
		{name: "lost", layout: "ppppp"},
		{name: "lost above the recovered size"},
		{name: "lost, and two liars serve its receipt", layout: "ppppp", servesDroppedReceipt: true},
		{name: "lost, and its index is pruned", layout: "ppppp", isPruned: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			f := newRedoFixture(ctx, t)
			for id := schema.MemberID(1); id <= mockcluster.MemberCount; id++ {
				f.cluster.SetFault(func(call mockcluster.Call) {
					switch message := call.Message.(type) {
					case *protocol.Submit:
						if bytes.Equal(message.Request, f.entry.Request.Marshal()) {
							return // A delayed copy of the original request.
						}
					case *protocol.GetReceipt:
						if test.isPruned {
							call.Reply(mockcluster.Refuse(schema.NotFound, "the entry is older than the retention period"))
							return
						}
						if test.servesDroppedReceipt && id <= 2 && message.Index == f.receipt.Index {
							call.Reply(&protocol.Committed{Receipt: *f.receipt})
							return
						}
					}
					call.Serve(call.Reply)
				}, id)
			}
			var record *schema.RecoveryRecord
			f.cluster.EditLog(func(log *verifytest.Log) {
				keptHead := log.Head
				for _, kind := range test.layout {
					log.Append(map[rune]schema.Entry{'s': &keptHead.Seal, 'p': &schema.PaddingEntry{}, 'w': f.entry}[kind])
				}
				record = log.Recover(4, 5, 6)
			})
			f.cluster.RotateKey(1)
			f.applyRecovery(t, record)
			for isRepeating := true; isRepeating; time.Sleep(time.Millisecond) {
				testutil.RequireNoError(t, ctx.Err())
				f.redo.mutex.Lock()
				isRepeating = f.redo.isRepeating
				f.redo.mutex.Unlock()
			}
			if count, expectedCount := f.cluster.CountRequests(), 1-strings.Count(test.layout, "w"); count != expectedCount {
				t.Errorf("the client has repeated the withdrawal %d times, expected %d", count, expectedCount)
			}
		})
	}
}

// loseWithdrawal applies a recovery that drops the withdrawal. The caller runs each attempt with repeatLostRequest.
func (f *redoFixture) loseWithdrawal(t *testing.T) {
	f.redo.mutex.Lock()
	f.redo.isRepeating = true
	f.redo.mutex.Unlock()
	var record *schema.RecoveryRecord
	f.cluster.EditLog(func(log *verifytest.Log) { record = log.Recover(4, 5, 6) })
	f.cluster.RotateKey(1)
	f.applyRecovery(t, record)
}

func TestUnauthorizedRepetitionIsRetriedOnlyAfterAHostKeyRotation(t *testing.T) {
	for _, rotationState := range []string{"absent", "completed", "unanswered", "unknown"} {
		t.Run(rotationState, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			f := newRedoFixture(ctx, t)
			oldKey := schema.PublicKeyOf(f.getHostKey())
			committed, markCommitted := context.WithCancel(ctx)
			defer markCommitted()
			released, releaseReceipt := context.WithCancel(ctx)
			defer releaseReceipt()
			signed, markSigned := context.WithCancel(ctx)
			defer markSigned()
			refused, releaseRefusal := context.WithCancel(ctx)
			defer releaseRefusal()
			refusal := mockcluster.Refuse(schema.Unauthorized, "the key has been retired or revoked")
			f.cluster.SetFault(func(call mockcluster.Call) {
				var request *schema.Request
				if submit, isSubmit := call.Message.(*protocol.Submit); isSubmit {
					request, _ = schema.ParseRequest(submit.Request)
					call.Reply(&protocol.Accepted{}) // An unacknowledged request would fill the replica's window.
				}
				switch _, isRead := call.Message.(*protocol.GetReceipt); {
				case isRead && committed.Err() != nil && released.Err() == nil:
					call.Reply(refusal)
				case request == nil || request.Author != oldKey:
					call.Serve(call.Reply)
				case len(request.Approvals) > 0: // Only the rotation has an approval.
					call.Serve(func(reply protocol.Message) { context.AfterFunc(released, func() { call.Reply(reply) }) })
					markCommitted()
				case !bytes.Equal(request.Marshal(), f.entry.Request.Marshal()):
					markSigned()
					context.AfterFunc(refused, func() { call.Reply(refusal) })
				}
			}, 1, 2, 3, 4, 5, 6, 7)
			f.loseWithdrawal(t)
			attemptErrors, rotationErrors := make(chan error, 1), make(chan error, 1)
			go func() {
				_, err := f.repeatLostRequest(true)
				attemptErrors <- err
			}()
			<-signed.Done()
			if rotationState == "absent" {
				releaseRefusal()
				testutil.RequireNoError(t, <-attemptErrors)
				if isDone, err := f.repeatLostRequest(true); !isDone {
					t.Errorf("a second attempt returns %v, expected no due entry", err)
				}
				return
			}

			rotationContext, cancelRotation := context.WithCancel(ctx)
			defer cancelRotation()
			go func() {
				_, err := f.RotateHostKey(rotationContext, GenerateSigningKey())
				rotationErrors <- err
			}()
			waitForRotation := sync.OnceValue(func() error { return <-rotationErrors })
			<-committed.Done()
			switch rotationState {
			case "completed":
				releaseReceipt()
				testutil.RequireNoError(t, waitForRotation())
			case "unknown":
				cancelRotation()
				if waitForRotation() == nil {
					t.Fatal("the cancelled rotation returns nil, expected an unknown outcome")
				}
			}
			releaseRefusal()
			if <-attemptErrors == nil {
				t.Error("the refused attempt returns nil, expected an error")
			}
			releaseReceipt()
			err := waitForRotation()
			if unknown, isUnknown := errors.AsType[*submit.OutcomeUnknownError](err); isUnknown {
				_, err = f.Submit(ctx, unknown.Request)
			}
			testutil.RequireNoError(t, err)
			_, err = f.repeatLostRequest(true)
			testutil.RequireNoError(t, err)
			if count := f.cluster.CountRequests(); count != 2 {
				t.Errorf("%d requests have committed, expected the rotation and the withdrawal", count)
			}
		})
	}
}

func TestWithdrawalIsRecordedIfItsReceiptFollowsAHostKeyRotation(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cluster := mockcluster.Start(t, time.Hour)
	c, err := New(Config{GenesisHash: cluster.GenesisHash, Replicas: cluster.Addresses, HostKey: GenerateSigningKey(), Datacenter: "r2"})
	testutil.RequireNoError(t, err)
	t.Cleanup(c.Close)
	name := schema.InstanceName{Service: "web", Instance: "a"}
	cluster.SetFault(func(call mockcluster.Call) {
		if _, isSubmit := call.Message.(*protocol.Submit); isSubmit {
			c.Post(func() { c.core.Submitter.SetHostKey(GenerateSigningKey()) })
		}
		call.Serve(call.Reply)
	}, 1, 2, 3, 4, 5, 6, 7)
	_, err = c.Release(ctx, name)
	testutil.RequireNoError(t, err)
	c.redo.mutex.Lock()
	defer c.redo.mutex.Unlock()
	if count := len(c.redo.listWithdrawalsLocked(name)); count != 1 {
		t.Errorf("the redo log has %d withdrawals of %s, expected 1", count, name)
	}
}
