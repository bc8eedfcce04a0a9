package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

func TestOversizedReplyBecomesARefusal(t *testing.T) {
	for _, length := range []int{protocol.MaxReplyLength, protocol.MaxReplyLength + 1} {
		var frame protocol.Frame
		err := wire.Unmarshal(encodeReply(protocol.Frame{CallID: 7, Message: &protocol.Committed{Signed: make([]byte, length)}}), &frame)
		if _, isRefused := frame.Message.(*protocol.Refused); err != nil || !isRefused || frame.CallID != 7 {
			t.Errorf("a CRL of %d bytes gave a %T for call %d and error %v, expected a refusal for call 7", length, frame.Message, frame.CallID, err)
		}
	}
}

func TestReaderPausesForTheDelayOfAnEarlierMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &process{ctx: t.Context(), loop: sched.NewLoop(), inbox: Inbox{Receive: func(schema.MemberID, []byte) {}}}
		n := &network{process: p, computeReadDelay: func(from schema.MemberID, _ int) time.Duration { return time.Duration(from) * time.Second }}
		go p.loop.Run(p.ctx)
		start := time.Now()
		for _, from := range []schema.MemberID{2, 3, 2} {
			n.receive(from, transport.LaneControl, nil)
			synctest.Wait()
		}
		if elapsed := time.Since(start); elapsed != 2*time.Second {
			t.Errorf("the readers paused for %v, expected 2s", elapsed)
		}
	})
}

func TestFetchRecoveriesPrependsEvictedRecordsUpToTheOwnEpoch(t *testing.T) {
	const firstLatestEpoch = 3
	servePage := func(call protocol.Message) protocol.Message {
		reply := &protocol.RecoveriesReply{}
		for epoch := range uint64(firstLatestEpoch + protocol.MaxRecoveryRecords) {
			if endEpoch := call.(*protocol.GetRecoveries).EndEpoch; endEpoch == 0 || epoch < endEpoch {
				reply.Records = append(reply.Records, schema.RecoveryRecord{Recovery: schema.Recovery{Terms: &schema.RecoveryTerms{Epoch: epoch}}})
			}
		}
		reply.Records = reply.Records[max(0, len(reply.Records)-protocol.MaxRecoveryRecords):]
		return reply
	}
	for ownEpoch, expected := range map[uint64]uint64{1: 0, firstLatestEpoch: 0, firstLatestEpoch + 1: firstLatestEpoch} {
		if actual := fetchRecoveries(servePage, ownEpoch).Records[0].Terms.Epoch; actual != expected {
			t.Errorf("with ownEpoch %d the first record has epoch %d, expected %d", ownEpoch, actual, expected)
		}
	}
}

func TestSeekFirstContradictionFindsTheRecordThatDropsTheOwnLinks(t *testing.T) {
	log := verifytest.NewLog(7)
	dropped := log.Fork()
	var records []schema.RecoveryRecord
	for range 3 * protocol.MaxRecoveryRecords {
		dropped.RotateKey(7)
		records = append(records, *log.Recover(3, 4, 5))
	}
	servePage := func(call protocol.Message) protocol.Message {
		page := records[:call.(*protocol.GetRecoveries).EndEpoch-records[0].Terms.Epoch]
		return &protocol.RecoveriesReply{Records: page[max(0, len(page)-protocol.MaxRecoveryRecords):]}
	}
	reply := &protocol.RecoveriesReply{Records: records[2*protocol.MaxRecoveryRecords:]}
	seekFirstContradiction(servePage, reply, dropped.Chain)
	if _, err := dropped.Chain.ApplyRecovery(&reply.Records[0]); err != nil {
		t.Errorf("the first record has epoch %d and is invalid under the dropped chain: %v", reply.Records[0].Terms.Epoch, err)
	}
}
