package heartbeat

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// withholdRound delivers a round after delay, and returns its acknowledgements at once. The members' clocks equal the host's.
// It returns the round's tally, and the date of the first row of the next round.
func withholdRound(delay, maxAckDelay time.Duration) (Tally, Clock) {
	cluster, signer := startSender(0), NewSigner(schema.Hash{}, rand.NewChaCha8([32]byte{}))
	round := signer.CreateRound(0, cluster.hostKey, &cluster.membership, Process{})
	round.maxAckDelay = maxAckDelay
	var acks []protocol.HeartbeatAck
	for _, row := range round.Call.Rows {
		acks = append(acks, cluster.keys[row.Member].CreateAck(&row.Row, Clock(0).Add(delay)))
	}
	tally := signer.CheckAcks(round, delay, 0, acks)
	return tally, loadClock(signer.CreateRound(delay, cluster.hostKey, &cluster.membership, Process{}).Call.Rows[0].Row[selectorLength:])
}

func TestLateAcknowledgementIsIgnored(t *testing.T) {
	if tally, _ := withholdRound(MaxAckDelay, MaxAckDelay); tally == (Tally{}) {
		t.Error("an acknowledgement after MaxAckDelay is ignored")
	}
	if tally, _ := withholdRound(MaxAckDelay+time.Millisecond, MaxAckDelay); tally != (Tally{}) {
		t.Errorf("acknowledgements after more than MaxAckDelay have the tally %+v, expected an empty one", tally)
	}
}

func TestForwarderCannotPostdateTheRowsOfAStarvedHost(t *testing.T) {
	const delay = 4 * MaxAckDelay
	earliest, latest := Clock(0).Add(delay), Clock(0).Add(delay+MaxAckDelay)
	if _, date := withholdRound(delay, delay); date < earliest || date > latest {
		t.Errorf("the next row has the date %d, expected %d to %d", date, earliest, latest)
	}
}
