package client

import (
	"bytes"
	"context"
	"strings"
	"testing"
	"time"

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
			testutil.RequireNoError(t, f.applyRecovery(record))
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
