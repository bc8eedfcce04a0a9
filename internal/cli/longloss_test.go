package cli

import (
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

func TestRecoveryDescriptionNamesTheSerialsThatTheCRLMayOmit(t *testing.T) {
	recovery := &schema.Recovery{Tree: schema.Tree{Size: 100}, Terms: &schema.RecoveryTerms{LostSize: 100 + state.MinLostSerials}}
	if text := describeRecovery(recovery); strings.Contains(text, "CRL") {
		t.Errorf("the description of a loss of MinLostSerials entries is %q, expected no mention of the CRL", text)
	}
	recovery.Terms.LostSize += 3
	if text, expected := describeRecovery(recovery), "may omit the lost serial numbers 100 to 102"; !strings.Contains(text, expected) {
		t.Errorf("the description is %q, expected it to contain %q", text, expected)
	}
}
