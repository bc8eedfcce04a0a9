package health

import (
	"encoding/json"
	"testing"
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
		expected := d.name == "unconfirmed" || d.name == "cannot_restart" || d.name == "lacks_log"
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
