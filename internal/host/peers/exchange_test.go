package peers_test

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

func TestResultOfARequestWithMoreThanACertificateIsInvalid(t *testing.T) {
	t.Parallel()
	cluster := mockcluster.Start(t, time.Hour)
	c, ranked := startClient(t, cluster, blocking.Config{})
	for _, reply := range []*protocol.Committed{{Signed: make([]byte, schema.MaxEntryLength+1)}, {Publication: protocol.PublicationParts{Bundle: "b"}}} {
		cluster.SetFault(func(call mockcluster.Call) { call.Reply(reply) }, ranked[0].GetMember().ID)
		_, err := blocking.Await(t.Context(), c, func(scope *sched.Scope, done func(protocol.Message, error)) {
			ranked[0].Connect().Call(scope, &protocol.Submit{}, done)
		})
		testutil.RequireErrorIs(t, err, calling.ErrInvalidReply)
	}
}

// Each reply takes more than half of what may wait, so the next one waits only if the cancellation has released it.
func TestCancelledCallReleasesAReplyThatWaitsForItsEpoch(t *testing.T) {
	t.Parallel()
	cluster := mockcluster.Start(t, time.Hour)
	c, ranked := startClient(t, cluster, blocking.Config{})
	reply := &protocol.Committed{Receipt: schema.Receipt{Head: schema.Head{Seal: schema.Seal{Epoch: 1000}}}, Signed: make([]byte, protocol.MaxReplyLength*2/3)}
	cluster.SetFault(func(call mockcluster.Call) {
		switch call.Message.(type) {
		case *protocol.GetChain:
		case *protocol.GetReceipt:
			call.Reply(reply)
		default:
			call.Serve(call.Reply)
		}
	}, ranked[0].GetMember().ID)
	for range 2 {
		_, err := blocking.Await(t.Context(), c, func(scope *sched.Scope, done func(protocol.Message, error)) {
			connection, receiptScope := ranked[0].Connect(), scope.NewChild()
			connection.Call(receiptScope, &protocol.GetReceipt{}, done)
			connection.Call(scope, &protocol.GetStatus{}, func(protocol.Message, error) { receiptScope.Close() }) // Its reply follows the receipt.
		})
		testutil.RequireErrorIs(t, err, calling.ErrNoResponse)
	}
}
