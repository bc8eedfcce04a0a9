package pbft

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

// recordViewChange returns a cluster that has carried a slot over to view 1, and one message of
// each type and phase that it sent.
func recordViewChange(f *testing.F) (*cluster, [][]byte) {
	c := startCluster(f, 4)
	var messages [][]byte
	seen := map[string]bool{}
	c.isDropped = func(_, _ *node, message Message) bool {
		kind := fmt.Sprintf("%T %t", message, hasPhase(message, PhaseCommit))
		if !seen[kind] {
			seen[kind], messages = true, append(messages, EncodeMessage(testEpoch, message))
		}
		return hasPhase(message, PhaseCommit) && listVotes(message)[0].Slot == 2
	}
	c.propose(c.getNode(1), "a")
	c.propose(c.getNode(1), "b")
	c.runFor(1500 * time.Millisecond)
	checkpoint, request := makeCheckpoint(1), PayloadRequest{2, HashPayload([]byte("b"))}
	for _, message := range []Message{&checkpoint, &request, &PayloadReply{request, []byte("b")}} {
		messages = append(messages, EncodeMessage(testEpoch, message))
	}
	return c, messages
}

// acceptAll lets the fuzzer reach the code behind signature checks.
type acceptAll struct{ Signer }

func (acceptAll) Verify(schema.PublicKey, []byte, schema.Signature) bool { return true }

func exerciseCore(t *testing.T, core *Core) {
	for step := range 3 {
		core.Tick(core.now + time.Duration(step)*time.Second)
		core.MarkDurable(core.TakeReady().Serial)
		if core.CanPropose() {
			_, _ = core.Propose([]byte("c"))
		}
	}
	if _, err := ReadHighWaterMark(core.CompactRecords()); err != nil {
		t.Fatal(err)
	}
}

func FuzzStep(f *testing.F) {
	c, messages := recordViewChange(f)
	n := c.getNode(2)
	for i, data := range messages {
		f.Add(uint8(i), uint8(i), data, messages[(i+1)%len(messages)])
	}
	f.Fuzz(func(t *testing.T, from, recordCount uint8, first, second []byte) {
		config := n.config
		config.Signer = acceptAll{config.Signer}
		core, err := New(config, n.wal[:int(recordCount)%(len(n.wal)+1)])
		if err != nil {
			t.Fatal(err)
		}
		for i, data := range [][]byte{first, second} {
			if envelope, err := DecodeMessage(data); err == nil && !bytes.Equal(EncodeMessage(envelope.Epoch, envelope.Message), data) {
				t.Fatal("the encoding is not canonical")
			}
			_ = core.Step(schema.MemberID(from>>(4*i)%5), data)
			exerciseCore(t, core)
		}
	})
}

func FuzzRecords(f *testing.F) {
	c, messages := recordViewChange(f)
	n := c.getNode(2)
	for i, data := range n.wal {
		f.Add(uint8(i), data)
	}
	f.Fuzz(func(t *testing.T, index uint8, data []byte) {
		records := slices.Clone(n.wal)
		records[int(index)%len(records)] = data
		core, err := New(n.config, records)
		if err != nil {
			return
		}
		for _, message := range messages {
			_ = core.Step(1, message)
			exerciseCore(t, core)
		}
	})
}
