package liar_test

import (
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/testing/liar"
	"github.com/lomafreight/septet/internal/testing/sim"
)

var invalidRules = map[string]string{
	"sulk": "name is unknown", "drop": `kind "" is unknown`, "drop=votes+hats": `kind "hats"`, "delay=votes": `"for", or "duty"`,
	"delay=votes:for=-1s": "positive", "delay=votes:for=1": "missing unit", "flood:for=1s": "only delay", "flood:duty=2s/1s": "ascending",
	"flood:duty=1s": "ascending", "flood:at=1s": `option "at"`,
}

func TestInvalidRulesNameTheirCause(t *testing.T) {
	for text, expected := range invalidRules {
		err := liar.Plan{Behaviours: []string{text}}.Validate()
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error is %v, expected %q", text, err, expected)
		}
	}
}

func FuzzRuleErrorsNameTheRule(f *testing.F) {
	for text := range invalidRules {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		err := liar.Plan{Behaviours: []string{text}}.Validate()
		if err != nil && !strings.HasPrefix(err.Error(), "behaviour ") {
			t.Error(err)
		}
	})
}

func TestOptionsSelectLiarVictimsAndTime(t *testing.T) {
	t.Parallel()
	cluster := sim.New(sim.Options{Seed: 1})
	if _, err := cluster.Boot(100 * time.Millisecond); err != nil {
		t.Fatal(err)
	}
	cluster.Lie(cluster.Replicas[5:], "drop=cosignatures:to=r2:by=r7", "delay=cosignatures:to=r3+r4:duty=500ms/1s")
	// halves holds, by sender and recipient, the halves of a second in which a cosignature was sent.
	halves := map[string][2]bool{}
	cluster.Network.Intercept = func(from, to *sim.Replica, payload []byte) [][]byte {
		message, _ := peermsg.Messages.Unmarshal(payload)
		if _, isCosignature := message.(*peermsg.Cosign); isCosignature {
			seen := halves[from.Name+to.Name]
			seen[cluster.Now()%time.Second/(time.Second/2)] = true
			halves[from.Name+to.Name] = seen
		}
		return [][]byte{payload}
	}
	if err := cluster.RunFor(1500 * time.Millisecond); err != nil {
		t.Fatal(err)
	}
	for link, expected := range map[string][2]bool{"r7r2": {}, "r6r2": {true, true}, "r7r1": {true, true}, "r6r3": {false, true}, "r7r4": {false, true}} {
		if halves[link] != expected {
			t.Errorf("%s: halves are %v, expected %v", link, halves[link], expected)
		}
	}
}
