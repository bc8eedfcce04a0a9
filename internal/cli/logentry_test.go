package cli

import (
	"strings"
	"testing"

	"github.com/lomafreight/septet/schema"
)

func TestRecoveryEntryIsDescribedByItsPlan(t *testing.T) {
	entry := &schema.RecoveryEntry{Plan: schema.RecoveryPlan{Generation: 3, LostSize: 77}}
	text := describeEntry(schema.Hash{}, new(schema.Receipt), entry).format()
	for _, expected := range []string{"type\trecovery\n", "generation\t3\n", "lost_size\t77\n"} {
		if !strings.Contains(text, expected) {
			t.Errorf("the description is %q, expected it to contain %q", text, expected)
		}
	}
}
