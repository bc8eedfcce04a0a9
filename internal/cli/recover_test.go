package cli

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/testing/audittest"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

func TestDescriptionOfARecoveryNamesEachLoss(t *testing.T) {
	log := verifytest.NewLog(7)
	for expected, edit := range map[string]func(*schema.RecoveryPlan){
		"keep every confirmed entry":                                     func(*schema.RecoveryPlan) {},
		"LOSE the entries 2 to 9":                                        func(p *schema.RecoveryPlan) { p.LostSize = 10 },
		"LOSE any entry from index 2 on":                                 func(p *schema.RecoveryPlan) { p.LostSize = 2 },
		"UNDO, if the lost entries have them: any revocation":            func(p *schema.RecoveryPlan) { p.LostSize = 10 },
		"UNDO, if the lost entries have them: changes of the parameters": func(p *schema.RecoveryPlan) { p.LostSize, p.Control.Parameters.StateVersion = 10, 3 },
		"TRUST r3, on whose word":                                        func(p *schema.RecoveryPlan) { p.LostSize, p.ControlSource = 10, 3 },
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

func TestDescriptionOfARecoveryNamesTheAuthorityInItsKeyState(t *testing.T) {
	log := audittest.NewLog(disk.Directory(t.TempDir()), schema.DefaultParameters(time.Hour))
	rsaRoot := log.AddRSARoot()
	added := schema.Member{Name: "r8", Datacenter: "east", Address: "r8.invalid:7700", SigningKey: schema.PublicKeyOf(verifytest.DeriveKey("r8"))}
	operations := []schema.Operation{
		&schema.SetExtraRoot{ExtraRoot: schema.ExtraRoot{Name: "legacy", Certificate: []byte("certificate"), RevocationList: []byte("list")}},
		&schema.SetDistributionPoint{URL: "http://crl.test"},
		&schema.ChangeMembership{Remove: []string{"r7"}, Add: []schema.Member{added}, AcceptsLogLoss: true},
	}
	for _, operation := range operations {
		log.Execute(log.Sign("admin", operation))
	}
	log.Publish()
	plan := log.PlanRecovery(log)
	text := describeRecovery(plan)
	for _, operation := range append(operations, &schema.ActivateRSARoot{Root: rsaRoot}) {
		if expected, _ := describeOperation(operation); !strings.Contains(text, expected) {
			t.Errorf("the description is %q, expected %q", text, expected)
		}
	}
	if expected := fmt.Sprintf("root 0: active, SHA-256 %x", sha256.Sum256(plan.Control.Authority.RootCertificate)); !strings.Contains(text, expected) {
		t.Errorf("the description is %q, expected %q", text, expected)
	}
	plan.Control.KeyState = nil
	if text := describeRecovery(plan); !strings.Contains(text, "DO NOT SIGN") {
		t.Errorf("the description of an unreadable key state is %q, expected DO NOT SIGN", text)
	}
}
