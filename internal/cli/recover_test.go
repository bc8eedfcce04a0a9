package cli

import (
	"strings"
	"testing"

	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

func TestDescriptionOfARecoveryNamesEachLoss(t *testing.T) {
	log := verifytest.NewLog(7)
	for expected, edit := range map[string]func(*schema.RecoveryPlan){
		"keep every confirmed entry":                                     func(*schema.RecoveryPlan) {},
		"LOSE the entries 2 to 9":                                        func(p *schema.RecoveryPlan) { p.LostSize = 10 },
		"LOSE any entry from index 2 on":                                 func(p *schema.RecoveryPlan) { p.LostSize = 2 },
		"UNDO, if the lost entries have them: revocations":               func(p *schema.RecoveryPlan) { p.LostSize = 10 },
		"UNDO, if the lost entries have them: changes of the parameters": func(p *schema.RecoveryPlan) { p.LostSize, p.Control.Parameters.StateVersion = 10, 3 },
		"REPLACE THE ROOT":                                               func(p *schema.RecoveryPlan) { p.LostSize, p.ReplacesRoot = 10, true },
		"continue without: r6, former member 9":                          func(p *schema.RecoveryPlan) { p.Abandoned = []schema.MemberID{6, 9} },
		"let these vote again: r2":                                       func(p *schema.RecoveryPlan) { p.Learners = []schema.RecoveredLearner{{Member: 2}} },
	} {
		plan := log.PlanRecovery(0)
		edit(plan)
		if text := describeRecovery(plan); !strings.Contains(text, expected) || strings.Contains(text, "LOSE") != plan.AcceptsLoss() {
			t.Errorf("the description is %q, expected %q, and LOSE only for a loss", text, expected)
		}
	}
}
