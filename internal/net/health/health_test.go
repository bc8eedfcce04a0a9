package health

import (
	"encoding/json"
	"testing"
	"time"
)

func TestEveryImpairmentLowersTheMargin(t *testing.T) {
	for bit, d := range definitions {
		assessment := Assessment{Quorum: 5, Members: make([]Member, 7)}
		for index := range 3 {
			assessment.Members[index].Impairments = 1 << bit
			if margin := assessment.Margin(); margin != 1-index {
				t.Errorf("with %d members %s the margin is %d, expected %d", index+1, d.name, margin, 1-index)
			}
		}
		expected := d.name == "unconfirmed" || d.name == "disconnected" || d.name == "cannot_restart" || d.name == "lacks_log" || d.name == "wrong_address"
		if assessment.CanServe() != expected {
			t.Errorf("with three members %s CanServe is %v, expected %v", d.name, !expected, expected)
		}
	}
}

func TestImpairmentsSurviveJSON(t *testing.T) {
	for original := range 2 * unknown {
		encoded, err := json.Marshal(original)
		decoded := All
		if err != nil || json.Unmarshal(encoded, &decoded) != nil || decoded != original {
			t.Fatalf("%s decodes to %#x, expected %#x (error %v)", encoded, uint16(decoded), uint16(original), err)
		}
	}
	var decoded Impairments
	err := json.Unmarshal([]byte(`["of_a_later_version"]`), &decoded)
	if err != nil || decoded == 0 {
		t.Errorf("an unknown name decodes to %q with error %v, expected an impairment", decoded, err)
	}
}

func TestIsClockWrong(t *testing.T) {
	const maxSkew = 30
	for name, test := range map[string]struct {
		peerOffsets []time.Duration
		expected    bool
	}{
		"no peer":                       {nil, false},
		"two peers are wrong":           {[]time.Duration{0, 0, 0, 0, 999, 999}, false},
		"all accept it":                 {[]time.Duration{30, 30, 30, 30, 30, 30}, false},
		"behind the others":             {[]time.Duration{0, 31, 31, 31, 31, 31}, true},
		"ahead of the others":           {[]time.Duration{0, -31, -31, -31, -31, -31}, true},
		"a peer has the opposite error": {[]time.Duration{20, 20, 20, 20, 20, 40}, true},
	} {
		if actual := IsClockWrong(test.peerOffsets, maxSkew); actual != test.expected {
			t.Errorf("%s: IsClockWrong is %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestAccuserCostsOneMemberAndIsTheOneThatIsImpaired(t *testing.T) {
	for _, accused := range [][]string{{"g"}, {"b", "c", "d", "e", "f", "g"}} {
		assessment := Assessment{Quorum: 5}
		for _, name := range "abcdefg" {
			assessment.Members = append(assessment.Members, Member{Name: string(name)})
		}
		assessment.Members[0].UnheardPeers = accused
		assessment.MarkDisconnected()
		if margin := assessment.Margin(); margin != 1 || assessment.Members[0].Impairments != Disconnected {
			t.Errorf("the margin is %d and the members are %v, expected 1 and that only a is disconnected", margin, assessment.Members)
		}
	}
}
