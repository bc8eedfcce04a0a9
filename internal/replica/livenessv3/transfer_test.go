package livenessv3

import (
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/schema"
)

func TestRestartedMemberAdoptsTheDeadlineOfAQuorum(t *testing.T) {
	const startedAt = time.Minute
	const now, uncertain = startedAt + deliveryDelay, startedAt + reconnectDelay + heartbeat.Timeout
	for name, test := range map[string]struct {
		reportedSeconds []int
		expected        time.Duration
	}{
		"two liars and two members without the heartbeat": {[]int{0, 0, 1, 1, 20, 20}, now + 20*time.Second},
		"one late report": {[]int{21, 15, 15, 15, 15, 15}, now + 15*time.Second},
		"no quorum":       {[]int{15, 15, 15, 15}, uncertain},
	} {
		d := newVoter(t)
		d.membership = &schema.Membership{Members: make([]schema.Member, 7)}
		d.tracker.restartObservation(startedAt)
		d.transferDeadlines(now)
		host := &d.tracker.hosts[0]
		for index, seconds := range test.reportedSeconds {
			report := &DeadlineReport{Nonce: d.transfer.nonce, Hosts: slices.Repeat([]HostDeadline{{host.id, time.Duration(seconds) * time.Second}}, 5)}
			d.receiveDeadlines(now, schema.MemberID(3+index), report)
			d.receiveDeadlines(now, schema.MemberID(3+index), report)
		}
		if actual := d.tracker.getDeadline(host); actual != test.expected {
			t.Errorf("%s: deadline is %v, expected %v", name, actual, test.expected)
		}
	}
}
