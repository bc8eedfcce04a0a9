package state

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

func TestLossKeepsTheRevocationOfAHostWhoseEnrolmentItLoses(t *testing.T) {
	t.Parallel()
	h, dropped := newBranches(t)
	for _, branch := range []*harness{h, dropped} {
		branch.accept(branch.signAsAdmins(branch.makeToken("single", "web", 1)))
	}
	dropped.accept(dropped.signEnroll("single", "h3", "h3"))
	dropped.accept(dropped.signAsAdmins(&schema.RevokeHost{Host: "h3"}))
	h.recoverFrom(dropped)
	h.refuse(schema.Unauthorized, "has been revoked", h.signEnroll("single", "other", "other"))
	h.refuse(schema.Unauthorized, "host h3 was revoked", h.signEnroll("token", "h3", "next"))
	h.accept(h.signAsAdmins(h.makeToken("later", "web", 1)))
	h.accept(h.signEnroll("later", "h3", "next"))
}

func TestLossKeepsTheBlockOfAnInstanceWhoseLeaseItLoses(t *testing.T) {
	t.Parallel()
	h, dropped := newBranches(t)
	dropped.accept(dropped.sign("h1", makeIssue("a", "")))
	serial := dropped.accept(dropped.sign("h1", makeIssue("b", "")))
	dropped.accept(dropped.signAsAdmins(&schema.RevokeInstance{Name: makeName("a")}), dropped.signAsAdmins(&schema.RevokeCertificate{Name: makeName("b"), Index: serial}))
	h.recoverFrom(dropped)
	h.advanceWithRenewals(2 * schema.MaxValidity)
	for _, instance := range []string{"a", "b"} {
		h.refuse(schema.Unauthorized, "revoked", h.sign("h1", makeIssue(instance, "")))
	}
}

func TestRepeatedRevocationsRemoveEndpointsAndRelays(t *testing.T) {
	t.Parallel()
	h, dropped := newBranches(t)
	for _, branch := range []*harness{h, dropped} {
		branch.accept(branch.signWebGrant("web-*", schema.RelayGrant))
		branch.accept(branch.sign("h2", branch.makeRelayRegistration("h2")), branch.sign("h2", makeIssue("b", "10.0.0.2:1")), branch.sign("h2", makeIssue("c", "10.0.0.2:2")))
		issue := makeIssue("a", "10.0.0.1:1")
		issue.Incarnation = branch.startAgent("h1").id
		branch.accept(branch.sign("h1", issue))
	}
	dropped.accept(dropped.signAsAdmins(&schema.RevokeHost{Host: "h1"}), dropped.signAsAdmins(&schema.RevokeInstance{Name: makeName("b")}), dropped.signWebGrant("web-*"))
	h.applyRecovery(h.planRecovery(dropped))
	h.requireNoError(h.machine.CheckInvariants())
	h.requireAddresses("web-shop", "10.0.0.2:2")
	h.requireRelay("h2", false)
	h.resume()
	requireEqual(t, "number of incarnations", h.countRecordsOfKinds(kindIncarnation), 0)
	h.requireModelAgrees()
}

func TestLossRepeatsNoRevocationThatItKeeps(t *testing.T) {
	t.Parallel()
	h, dropped := newBranches(t)
	for _, branch := range []*harness{h, dropped} {
		branch.accept(branch.signAsAdmins(&schema.RevokeHost{Host: "h1"}))
		branch.accept(branch.signAsAdmins(branch.makeToken("later", "web", 1)))
		branch.accept(branch.signEnroll("later", "h1", "next"))
	}
	dropped.accept(dropped.signAsAdmins(&schema.RevokeHost{Host: "h2"}))
	recorded, err := ReadRecordedChanges(h.planRecovery(dropped))
	h.requireNoError(err)
	requireEqual(t, "number of repeated operations", len(recorded.Repeated), 1)
	h.recoverFrom(dropped)
	h.accept(h.sign("next", makeIssue("a", "")))
	h.refuse(schema.Unauthorized, "revoked", h.sign("h2", makeIssue("b", "")))
}

func TestRevocationSurvivesTwoLosses(t *testing.T) {
	t.Parallel()
	h, first := newBranches(t)
	second := newServingHarness(t)
	first.accept(first.sign("h2", makeIssue("a", "")))
	first.accept(first.signAsAdmins(&schema.RevokeHost{Host: "h1"}))
	second.recoverFrom(first)
	h.recoverFrom(second)
	h.refuse(schema.Unauthorized, "revoked", h.sign("h1", makeIssue("b", "")))
}

func TestLossNamesTheRevocationsBeforeTheRaiseAsLost(t *testing.T) {
	t.Parallel()
	h, dropped := newBranches(t, useVersion4)
	dropped.accept(dropped.signAsAdmins(&schema.RevokeHost{Host: "h1"}))
	raiseIndex := dropped.accept(dropped.signParameters(useLatestVersion), dropped.signAsAdmins(&schema.RevokeHost{Host: "h2"}))
	changes := strings.Join(ListLostChanges(h.planRecovery(dropped)), "\n")
	requireEqual(t, "the request names the earlier revocations", strings.Contains(changes, fmt.Sprintf("%s, before entry %d", revocationsText, raiseIndex)), true)
	h.recoverFrom(dropped)
	h.refuse(schema.Unauthorized, "revoked", h.sign("h2", makeIssue("a", "")))
}

// loseHostRevocations enrols hostCount hosts, and loses their revocations. It returns the text of the lost changes.
func loseHostRevocations(t *testing.T, hostCount int) (h *harness, names []string, changes string) {
	h, dropped := newBranches(t)
	for number := range hostCount {
		names = append(names, fmt.Sprintf("host-%05d", number))
	}
	for _, branch := range []*harness{h, dropped} {
		branch.accept(branch.signAsAdmins(branch.makeToken("many", "web", uint32(hostCount+1))))
		var enrolments []*schema.Request
		for _, name := range names {
			enrolments = append(enrolments, branch.signEnroll("many", name, name))
		}
		branch.accept(enrolments...)
	}
	var revocations []*schema.Request
	for _, name := range names {
		revocations = append(revocations, dropped.signAsAdmins(&schema.RevokeHost{Host: name}))
	}
	dropped.accept(revocations...)
	changes = strings.Join(ListLostChanges(h.planRecovery(dropped)), "\n")
	h.recoverFrom(dropped)
	return h, names, changes
}

func TestLossKeepsTheRevocationsOf2000Hosts(t *testing.T) {
	t.Parallel()
	h, names, changes := loseHostRevocations(t, 2000)
	requireEqual(t, "the request names lost revocations", strings.Contains(changes, revocationsText), false)
	for _, name := range names {
		record, _ := loadHost(h.getView().records, name)
		requireEqual(t, name+" is revoked", record.Revoked, true)
	}
	h.requireModelAgrees()
}

// The history lacks the deletion, so a repeated change would reach the hosts of the deleted group.
func TestLossGivesNoHostTheGrantOfALaterGroupOfTheSameName(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		initialVersion func(*schema.Parameters)
		omitDeletion   func(*harness)
	}{
		"deletion before the raise": {useVersion4, func(h *harness) { h.accept(h.signParameters(useLatestVersion)) }},
		"evicted deletion": {useLatestVersion, func(h *harness) {
			var revocations []*schema.Request
			for range 500 {
				revocations = append(revocations, h.signAsAdmins(&schema.RevokeToken{TokenKey: h.deriveKey("token")}))
			}
			h.accept(revocations...)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h, dropped := newBranches(t, test.initialVersion)
			dropped.accept(dropped.signAsAdmins(&schema.DeleteGroup{Group: "web"}))
			dropped.accept(dropped.signWebGrant("payments"))
			test.omitDeletion(dropped)
			dropped.accept(dropped.signWebGrant("payments", "billing"), dropped.signAsAdmins(&schema.RevokeHost{Host: "h2"}))
			plan := h.planRecovery(dropped)
			plan.FirstRepeatedIndex = 0 // as if no member had the pages
			h.applyRecovery(plan)
			h.resume()
			issue := makeIssue("a", "")
			issue.Name.Service = "payments"
			h.refuse(schema.Unauthorized, "not granted service payments", h.sign("h1", issue))
			h.refuse(schema.Unauthorized, "revoked", h.sign("h2", makeIssue("b", "")))
			h.accept(h.sign("h1", makeIssue("a", "10.0.0.1:1")))
			h.requireModelAgrees()

			recorded, err := ReadRecordedChanges(plan)
			h.requireNoError(err)
			requireEqual(t, "the request lists a SetGroup as repeated", slices.ContainsFunc(recorded.Repeated, func(operation schema.Operation) bool {
				_, isSetGroup := operation.(*schema.SetGroup)
				return isSetGroup
			}), false)
			requireEqual(t, "the request names the changes of groups as lost", slices.Contains(ListLostChanges(plan), groupChangesText), true)
		})
	}
}

func TestControlRecordWithAnInvalidRevocationIsRefused(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	for reason, edit := range map[string]func(*revocationHistory){
		"truncated": func(history *revocationHistory) { history.Encoded = []byte{0, 9, 1} },
		"ends no authority": func(history *revocationHistory) {
			history.appendElement(&recordedRevocation{Operation: &schema.RefreshShares{}})
		},
		"host name": func(history *revocationHistory) {
			history.appendElement(&recordedRevocation{Operation: &schema.RevokeHost{}})
		},
	} {
		control, keys := h.getView().BuildControl(), h.getView().buildKeyState(h.getView().records)
		edit(keys.Revocations)
		control.KeyState = wire.Marshal(keys)
		_, err := CheckControl(h.genesis, control)
		requireEqual(t, fmt.Sprintf("error %v has %q", err, reason), strings.Contains(fmt.Sprint(err), reason), true)
	}
}
