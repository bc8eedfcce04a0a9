package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/log/evidence"
	"github.com/lomafreight/septet/internal/log/logclient"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

// recoverFrom continues the log after a recovery that loses the further entries of lost.
func (f *fixture) recoverFrom(lost *fixture, admins ...string) {
	f.ApplyRecovery(f.PlanRecovery(lost.Log), admins...)
	f.issue("web", 30)
}

func (f *fixture) expectLoss(o outcome, keptSize, droppedSize int64, areAdminsVerified bool) {
	f.t.Helper()
	losses := selectEvents[*Loss](o)
	if !errors.Is(o.err, ErrMisbehaviour) || len(losses) != 1 || len(selectEvents[*Misbehaviour](o)) > 0 {
		f.t.Fatalf("error is %v with the events %v, expected only a loss", o.err, o.events)
	}
	if loss := losses[0]; loss.KeptSize != keptSize || loss.DroppedSize != droppedSize || loss.AreAdminsVerified != areAdminsVerified || loss.Generation != 1 {
		f.t.Errorf("loss is %+v, expected one from %d to %d with AreAdminsVerified = %t", loss, keptSize, droppedSize, areAdminsVerified)
	}
}

func hasWarning(o outcome, fragment string) bool {
	return slices.ContainsFunc(selectEvents[*Warning](o), func(w *Warning) bool { return strings.Contains(w.Message, fragment) })
}

func TestAuditFollowsLosslessRecoveries(t *testing.T) {
	t.Parallel()
	for version := uint16(1); version <= schema.LatestStateVersion; version++ {
		f, config := newFixtureOfVersion(t, version), Config{Directory: t.TempDir()}
		config.HeadPaths = []string{f.writeCheckpoint(f.GetHead())}
		for range 2 {
			f.expectSuccess(f.runAudit(config), 0)
			f.recoverFrom(f, "admin")
			f.RotateKey(1)
		}
		o := f.runAuditWithMembers(7, config)
		if f.expectSuccess(o, 0); len(o.events) > 0 {
			t.Errorf("events after state version %d are %v, expected none", version, o.events)
		}
	}
}

func TestSignedLossAccusesNobodyAndIsReportedAgain(t *testing.T) {
	t.Parallel()
	for name, compare := range map[string]func(f, dropped *fixture, config *Config) (sources []string){
		"SavedHead": func(_, dropped *fixture, config *Config) []string {
			dropped.expectSuccess(dropped.runAudit(*config), 0)
			return nil
		},
		"Source": func(f, dropped *fixture, _ *Config) []string { return []string{f.url, dropped.url} },
		"Checkpoint": func(_, dropped *fixture, config *Config) []string {
			config.HeadPaths = []string{dropped.writeCheckpoint(dropped.GetHead())}
			return nil
		},
	} {
		for _, lostEpochCount := range []int{0, 2} {
			t.Run(fmt.Sprint(name, lostEpochCount), func(t *testing.T) {
				t.Parallel()
				f, dropped, config := newFixture(t), newFixture(t), Config{Directory: t.TempDir()}
				f.replaceAdmin("admin", "second")
				dropped.replaceAdmin("admin", "second")
				for position := range lostEpochCount {
					dropped.RotateKey(position)
				}
				dropped.issue("payments", 1)
				keptSize, sources := f.GetHead().Size, compare(f, dropped, &config)
				f.recoverFrom(dropped, "second")
				f.replaceAdmin("second", "third")
				f.expectLoss(f.runAudit(config, sources...), keptSize, dropped.GetHead().Size, true)
				f.expectLoss(f.runAudit(Config{Directory: config.Directory}), keptSize, dropped.GetHead().Size, true)

				o := f.runAudit(Config{Directory: t.TempDir()}, f.syncMirror(t.TempDir(), f.url))
				if f.expectSuccess(o, 0); !hasWarning(o, fmt.Sprint("dropped entries ", keptSize)) {
					t.Errorf("events of a new auditor are %v, expected a warning about the loss", o.events)
				}
			})
		}
	}
}

func TestMemberOnTheDroppedBranchStopsTheAuditOnlyBeyondTheSignedLoss(t *testing.T) {
	t.Parallel()
	for _, exceedsLoss := range []bool{false, true} {
		f, dropped, config := newFixture(t), newFixture(t), Config{Directory: t.TempDir()}
		dropped.issue("payments", 5)
		keptSize := f.GetHead().Size
		f.recoverFrom(dropped, "admin")
		if exceedsLoss {
			dropped.issue("payments", 1)
		}
		config.Client = testutil.Must(logclient.New(f.GenesisHash(), []string{f.url}, time.Second))
		defer config.Client.Close()
		config.Client.DialMember = func(ctx context.Context, member schema.Member) (logclient.Caller, error) {
			if member.ID == 7 {
				return dropped.NewMemberDialer(7)(ctx, member)
			}
			return f.NewMemberDialer(7)(ctx, member)
		}
		for range 2 {
			o := runPass(t, config)
			if exceedsLoss {
				f.expectLoss(o, keptSize, dropped.GetHead().Size, true)
			} else if f.expectSuccess(o, 0); !hasWarning(o, "that recovery 1 has dropped") {
				t.Errorf("events are %v, expected a warning about the member", o.events)
			}
		}
	}
}

func TestPruningMayFollowTheRetentionOfALostEntry(t *testing.T) {
	t.Parallel()
	f, dropped := newFixtureOfVersion(t, 2), newFixtureOfVersion(t, 2) // which lowers the lifetime and the retention in one step
	f.issue("web", 600)
	dropped.issue("web", 600)
	f.SaveSnapshot()
	snapshotSize := f.GetHead().Size
	parameters := *dropped.Machine.View().Parameters()
	parameters.Retention, parameters.CertificateLifetime = testRetention/2, testRetention/2
	dropped.Execute(dropped.Sign("admin", &schema.SetParameters{Parameters: parameters}))
	dropped.Publish()
	f.recoverFrom(dropped, "admin")
	testutil.RequireNoError(t, f.Store.Prune(snapshotSize))
	f.advanceAge(parameters.Retention)
	f.expectSuccess(f.runAudit(Config{Directory: t.TempDir(), AcceptedGapEnd: snapshotSize}), snapshotSize)
}

// The log looks the same if five members have made up the admins, so only the operator can tell.
func TestRecoveryByOtherAdminsStopsTheAuditUntilItIsAccepted(t *testing.T) {
	t.Parallel()
	f, dropped, config := newFixture(t), newFixture(t), Config{Directory: t.TempDir()}
	dropped.replaceAdmin("admin", "second")
	keptSize := f.GetHead().Size
	f.recoverFrom(dropped, "second")
	f.expectLoss(f.runAudit(Config{Directory: t.TempDir()}, f.url, dropped.url), keptSize, dropped.GetHead().Size, false)
	for _, config.AcceptedRecoveries = range [][]uint64{nil, {2}} {
		f.expectIncomplete(f.runAudit(config), "--accept-recovery 1")
	}
	config.AcceptedRecoveries = []uint64{1}
	f.expectSuccess(f.runAudit(config), 0)
	f.expectSuccess(f.runAudit(Config{Directory: config.Directory}), 0)
}

func TestRecoveryByBothSetsOfAdminsNeedsNoAcceptance(t *testing.T) {
	t.Parallel()
	f, dropped := newFixture(t), newFixture(t)
	dropped.replaceAdmin("admin", "second")
	f.recoverFrom(dropped, "second", "admin")
	f.expectSuccess(f.runAudit(Config{Directory: t.TempDir()}), 0)
}

func TestRecoveryExcusesNoForkOutsideItsLoss(t *testing.T) {
	t.Parallel()
	for _, isForkEarlier := range []bool{false, true} {
		f, fork := newFixture(t), newFixture(t)
		if !isForkEarlier {
			f.recoverFrom(f, "admin")
			fork.recoverFrom(fork, "admin")
		}
		f.issue("web", 2)
		fork.issue("payments", 1)
		if isForkEarlier {
			plan := f.PlanRecovery(f.Log)
			plan.LostSize = plan.Kept.Size + 100
			f.ApplyRecovery(plan, "admin")
		}
		f.expectProof(f.runAudit(Config{Directory: t.TempDir()}, f.url, fork.url), evidence.KindFork, "contradicts")
		f.expectProof(f.runAuditWithMembers(7, Config{Directory: t.TempDir(), HeadPaths: []string{fork.writeCheckpoint(fork.GetHead())}}), evidence.KindFork, "contradicts")
	}
}

// Members that did not sign a lossless recovery may have executed a batch after its kept tree.
func TestUncommittedHeadFromBeforeARecoveryAccusesNobody(t *testing.T) {
	t.Parallel()
	f, dropped := newFixture(t), newFixture(t)
	dropped.issue("payments", 5)
	f.recoverFrom(f, "admin")
	for cosignerCount, expected := range map[int]error{2: nil, 4: ErrIncomplete} {
		head := *dropped.GetHead()
		head.Cosignatures, head.OriginSignature = head.Cosignatures[:cosignerCount], nil
		o := f.runAudit(Config{Directory: t.TempDir(), HeadPaths: []string{dropped.writeCheckpoint(&head)}})
		if !errors.Is(o.err, expected) || len(selectEvents[*Misbehaviour](o)) > 0 {
			t.Errorf("with %d cosigners, error is %v with the events %v, expected %v without misbehaviour", cosignerCount, o.err, o.events, expected)
		}
	}
}

func TestPaddingThatDiffersFromItsLinkIsMisbehaviour(t *testing.T) {
	t.Parallel()
	for fragment, pad := range map[string]func(*fixture, schema.RecoveryPlan){
		"not in the epoch chain": func(f *fixture, plan schema.RecoveryPlan) {
			f.AddRecoveryLink(&plan, "admin")
			plan.Control.LastMemberID++
			f.ExecuteRecoveryBatch(&plan)
		},
		"lacks the tree": func(f *fixture, plan schema.RecoveryPlan) {
			plan.Kept.Root[0]++
			f.AddRecoveryLink(&plan, "admin")
			f.ExecuteRecoveryBatch(&plan)
		},
		"interrupts the padding": func(f *fixture, plan schema.RecoveryPlan) {
			plan.LostSize = plan.Kept.Size + 10_000
			f.AddRecoveryLink(&plan, "admin")
			f.ExecuteRecoveryBatch(&plan)
			f.Execute()
			f.ExecuteRecoveryBatch(&plan)
		},
	} {
		f := newFixture(t)
		pad(f, *f.PlanRecovery(f.Log))
		f.Execute()
		f.Publish()
		if o := f.runAudit(Config{Directory: t.TempDir()}); !errors.Is(o.err, ErrMisbehaviour) || !strings.Contains(o.err.Error(), fragment) {
			t.Errorf("error is %v, expected misbehaviour with %q", o.err, fragment)
		}
	}
}

func TestSourceIsReportedOnceARestoreFromItWouldReplaceTheRoot(t *testing.T) {
	t.Parallel()
	f, backup, config := newFixture(t), newFixture(t), Config{Directory: t.TempDir()}
	f.Execute(f.Sign("admin", &schema.ChangeMembership{Remove: []string{"r7"}}))
	f.CompleteCeremony()
	for _, isReported := range []bool{false, true} {
		plan := f.PlanRecovery(f.Log)
		plan.LostSize = plan.Kept.Size + schema.MaxListedLoss/2
		f.ApplyRecovery(plan, "admin")
		if o := f.runAudit(config, f.url, backup.url); o.err != nil || hasWarning(o, "replaces the root") != isReported {
			t.Errorf("error is %v with the events %v, expected a warning: %t", o.err, o.events, isReported)
		}
	}
}

// After a loss of unknown size, the log uses the sizes of the dropped branch again.
func TestCheckpointFromAfterAnUnknownRecoveryAccusesNobody(t *testing.T) {
	t.Parallel()
	f, dropped := newFixture(t), newFixture(t)
	dropped.issue("payments", 100)
	plan := f.PlanRecovery(f.Log)
	plan.LostSize = plan.Kept.Size
	f.ApplyRecovery(plan, "admin")
	minority := *f.GetHead()
	minority.Cosignatures, minority.OriginSignature = minority.Cosignatures[:2], nil
	for head, expected := range map[*schema.Head]error{f.GetHead(): ErrIncomplete, &minority: nil} {
		config := Config{Directory: t.TempDir(), HeadPaths: []string{f.writeCheckpoint(head)}}
		// Two liars and two lagging members may still be on the dropped branch.
		for _, o := range []outcome{dropped.runAudit(config), dropped.runAuditWithMembers(4, config)} {
			if expected != nil && !errors.Is(o.err, expected) || errors.Is(o.err, ErrMisbehaviour) || len(selectEvents[*Misbehaviour](o)) > 0 {
				t.Errorf("with %d cosigners, error is %v with the events %v, expected no misbehaviour", len(head.Cosignatures), o.err, o.events)
			}
		}
	}
}

func TestLosslessRecoveryWithAnUnloggedExtraRootIsMisbehaviour(t *testing.T) {
	t.Parallel()
	f, forged := newFixture(t), newFixture(t)
	forged.Execute(forged.Sign("admin", &schema.SetExtraRoot{ExtraRoot: schema.ExtraRoot{Name: "hidden", Certificate: []byte("certificate")}}))
	plan := f.PlanRecovery(f.Log)
	plan.Control = *forged.Machine.View().BuildControl()
	f.ApplyRecovery(plan, "admin")
	if o := f.runAudit(Config{Directory: t.TempDir()}); !errors.Is(o.err, ErrMisbehaviour) || !strings.Contains(o.err.Error(), "another control record") {
		t.Errorf("error is %v, expected misbehaviour with another control record", o.err)
	}
}

func TestControlRecordOnTheWordOfOneMemberIsReported(t *testing.T) {
	t.Parallel()
	f, dropped := newFixture(t), newFixture(t)
	dropped.issue("payments", 1)
	plan := f.PlanRecovery(dropped.Log)
	plan.ControlSource = 3
	f.ApplyRecovery(plan, "admin")
	o := f.runAudit(Config{Directory: t.TempDir()})
	if f.expectSuccess(o, 0); !hasWarning(o, "on the word of member 3") {
		t.Errorf("events are %v, expected a warning about member 3", o.events)
	}
}
