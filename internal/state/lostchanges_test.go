package state

import (
	"crypto/sha256"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

// A lossScenario has the operation that the dropped branch executes after prepare has run on both branches.
type lossScenario struct {
	prepare       func(*harness)
	makeOperation func(*harness) schema.Operation
	// observe returns a value that the operation changes.
	observe func(*View) any
	// lostTextV4 and lostTextV5 are empty if the effect survives in that state version. Otherwise ListLostChanges has them.
	lostTextV4, lostTextV5 string
}

func getLastRSARoot(h *harness) schema.RSARootID {
	keys := h.getView().ListRSAKeys()
	return keys[len(keys)-1].Issuer.Root
}

func listLossScenarios() map[string]lossScenario {
	constant := func(operation schema.Operation) func(*harness) schema.Operation {
		return func(*harness) schema.Operation { return operation }
	}
	observeRoots := func(v *View) any {
		roots := v.cluster.getRoots()
		return []any{roots.LastRootID, roots.Issuers, roots.getActiveIssuer(), roots.DistributionPoint, roots.Bundle.ExtraRoots}
	}
	observeRSAKeys := func(v *View) any {
		var statuses []string
		for _, report := range v.ReportRSARoots() {
			statuses = append(statuses, fmt.Sprint(report.ID, report.Status))
		}
		return statuses
	}
	addDealing := func(h *harness) { h.accept(h.signDealing(1)) }
	addTwoRSARoots := func(h *harness) {
		h.addRSARoot(1, 4, 100*time.Hour)
		h.addRSARoot(2, 4, 100*time.Hour)
	}
	activateLastRSARoot := func(h *harness) schema.Operation { return &schema.ActivateRSARoot{Root: getLastRSARoot(h)} }
	addNextRoot := func(h *harness) { h.publishNextRoot(0) }
	extraRoot := schema.ExtraRoot{Name: "legacy", Certificate: []byte("certificate")}
	addExtraRoot := func(h *harness) { h.accept(h.signAsAdmins(&schema.SetExtraRoot{ExtraRoot: extraRoot})) }
	extraRootText := fmt.Sprintf("extra root with SHA-256 %x", sha256.Sum256(extraRoot.Certificate))
	largeRoot := schema.ExtraRoot{Name: "large", Certificate: []byte("large"), RevocationList: make([]byte, schema.MaxExtraRevocationListLength)}
	largeRootText := fmt.Sprintf("extra root with SHA-256 %x", sha256.Sum256(largeRoot.Certificate))
	var certificateIndex int64
	issue := func(h *harness) { certificateIndex = h.accept(h.sign("h1", makeIssue("a", "10.0.0.1:1"))) }
	observeRevocations := func(v *View) any {
		target, _ := loadInstance(v.records, makeName("a"))
		holder, _ := loadHost(v.records, "h1")
		webGroup, _ := loadGroup(v.records, "web")
		var revokedTokenCount int
		for _, value := range v.records.Subtree(kindToken.prefix()).All() {
			if decodeRecord[token](value).Revoked {
				revokedTokenCount++
			}
		}
		_, isListed := v.records.Get(kindRevocation.orderedKey(certificateIndex))
		return []any{target.Host, target.Address, target.Revoked, isListed, holder.Revoked, revokedTokenCount, webGroup.Services, webGroup.Deleted}
	}
	revocation := func(makeOperation func(*harness) schema.Operation) lossScenario {
		return lossScenario{issue, makeOperation, observeRevocations, revocationsText, ""}
	}
	revokeCertificate := func(keepsInstance bool) lossScenario {
		return revocation(func(h *harness) schema.Operation {
			status, _ := h.getView().FindInstance(makeName("a"))
			return &schema.RevokeCertificate{Name: makeName("a"), Index: status.CertificateIndex, KeepInstance: keepsInstance}
		})
	}
	changeOperator := func(keyLabel string, services ...string) lossScenario {
		return lossScenario{func(h *harness) {
			h.accept(h.signAsAdmins(&schema.SetOperator{Operator: "ops", Key: h.deriveKey("ops"), Services: []string{"web", "db"}}))
		}, func(h *harness) schema.Operation {
			return &schema.SetOperator{Operator: "ops", Key: h.deriveKey(keyLabel), Services: services}
		}, func(v *View) any {
			record, _ := loadRecord[operator](v.records, kindOperator.nameKey("ops"))
			return []any{record.Key, record.Scope, loadPrincipal(v.records, record.Key).Role}
		}, revocationsText, ""}
	}
	return map[string]lossScenario{
		"certificate":              revokeCertificate(true),
		"certificate and instance": revokeCertificate(false),
		"instance":                 revocation(constant(&schema.RevokeInstance{Name: makeName("a")})),
		"host":                     revocation(constant(&schema.RevokeHost{Host: "h1"})),
		"host and tokens":          revocation(constant(&schema.RevokeHostAndTokens{RevokeHost: schema.RevokeHost{Host: "h1"}})),
		"token":                    revocation(func(h *harness) schema.Operation { return &schema.RevokeToken{TokenKey: h.deriveKey("token")} }),
		"narrowed group":           revocation(constant(&schema.SetGroup{Group: "web", Grant: makeGrant("web-api")})),
		"deleted group":            revocation(constant(&schema.DeleteGroup{Group: "web"})),
		"new group": {nil, constant(&schema.SetGroup{Group: "new", Grant: makeGrant("db")}), func(v *View) any {
			_, exists := loadGroup(v.records, "new")
			return exists
		}, "new operators, groups", "new operators, groups"},
		"narrowed operator":      changeOperator("ops", "web"),
		"new key of an operator": changeOperator("next", "web", "db"),
		"removed operator":       changeOperator("ops"),
		"operator": {nil, func(h *harness) schema.Operation {
			return &schema.SetOperator{Operator: "new", Key: h.deriveKey("new"), Services: []string{"web"}}
		}, func(v *View) any {
			_, exists := loadRecord[operator](v.records, kindOperator.nameKey("new"))
			return exists
		}, "new operators", "new operators"},
		"admins": {nil, func(h *harness) schema.Operation {
			return &schema.SetAdmins{Admins: schema.Admins{Threshold: 1, Keys: []schema.PublicKey{h.deriveKey("admin4")}}}
		}, func(v *View) any { return *v.Admins() }, "", ""},
		"parameters": {nil, func(h *harness) schema.Operation {
			parameters := *h.getView().Parameters()
			parameters.Retention *= 2
			return &schema.SetParameters{Parameters: parameters}
		}, func(v *View) any { return *v.Parameters() }, "", ""},
		"membership": {nil, func(h *harness) schema.Operation { return h.signReplacement("r4", "r5").Operation },
			func(v *View) any { return v.cluster.Pending }, "", ""},
		"accepted log loss": {nil, func(h *harness) schema.Operation {
			return &schema.ChangeMembership{Remove: []string{"r4"}, Add: []schema.Member{h.makeMember("r5")}, AcceptsLogLoss: true}
		}, func(v *View) any { return v.AcceptsLogLoss() }, "--accept-log-loss", ""},
		"address": {nil, constant(&schema.SetMemberAddress{Member: "r2", Address: "moved.test:7000"}),
			func(v *View) any { return v.Membership().Members }, "", ""},
		"refresh": {nil, constant(&schema.RefreshShares{}), func(v *View) any { return v.Ceremony() != nil }, "", ""},
		"required rotation": {nil, constant(&schema.RequireRotation{Member: "r2"}),
			func(v *View) any { return v.IsRotationRequired(2) }, "required key rotations", ""},
		"root rotation":      {nil, constant(&schema.RotateRoot{}), observeRoots, "", ""},
		"root activation":    {addNextRoot, constant(&schema.ActivateRoot{Root: 1}), observeRoots, "", ""},
		"root retirement":    {addNextRoot, constant(&schema.RetireRoot{Root: 1}), observeRoots, "", ""},
		"root replacement":   {nil, constant(&schema.ReplaceRoot{}), observeRoots, "", ""},
		"distribution point": {nil, constant(&schema.SetDistributionPoint{URL: "http://crl.test"}), observeRoots, "", ""},
		"new extra root":     {nil, constant(&schema.SetExtraRoot{ExtraRoot: extraRoot}), observeRoots, extraRootText, ""},
		"removed extra root": {addExtraRoot, constant(&schema.SetExtraRoot{ExtraRoot: schema.ExtraRoot{Name: "legacy"}}), observeRoots, "", ""},
		"CRL of an extra root": {addExtraRoot,
			constant(&schema.SetExtraRoot{ExtraRoot: schema.ExtraRoot{Name: "legacy", Certificate: extraRoot.Certificate, RevocationList: []byte("crl")}}),
			observeRoots, extraRootText, ""},
		"extra root that does not fit": {func(h *harness) {
			h.accept(h.signAsAdmins(&schema.SetExtraRoot{ExtraRoot: schema.ExtraRoot{Name: "first", Certificate: []byte("first"), RevocationList: make([]byte, 20<<10)}}))
		}, constant(&schema.SetExtraRoot{ExtraRoot: largeRoot}), func(v *View) any { return len(v.cluster.getRoots().Bundle.ExtraRoots) }, largeRootText, largeRootText},
		"RSA dealing": {nil, func(h *harness) schema.Operation { return h.signDealing(1).Operation }, observeRSAKeys, "all changes of RSA key", "all changes of RSA key"},
		"RSA certification": {addDealing, func(h *harness) schema.Operation {
			id, name := getLastRSARoot(h), []byte{0x30, 2, 0x31, 0}
			chain := [][]byte{slices.Concat(name, h.getView().FindRSAKey(id).Dealing.Modulus)}
			return &schema.CertifyRSARoot{Root: id, Chain: chain, Name: name, KeyID: name, NotAfter: h.now + toMilliseconds(100*time.Hour)}
		}, observeRSAKeys, "the certification of RSA key", "the certification of RSA key"},
		"JWT assignment": {addDealing, func(h *harness) schema.Operation {
			return &schema.EnableJWTKey{Key: getLastRSARoot(h), IssuerURL: testIssuerURL, Lifetime: time.Minute}
		}, observeRSAKeys, "assignment to JWTs", "assignment to JWTs"},
		"RSA activation": {addTwoRSARoots, activateLastRSARoot, observeRSAKeys, "its activation", ""},
		"JWT activation": {func(h *harness) {
			h.addJWTKey(1)
			h.addJWTKey(2)
		}, activateLastRSARoot, observeRSAKeys, "its activation", ""},
		"RSA retirement": {addTwoRSARoots, func(h *harness) schema.Operation { return &schema.RetireRSARoot{Root: getLastRSARoot(h)} }, observeRSAKeys, "", ""},
	}
}

func TestEveryAdminOperationSurvivesALossOrIsNamedAsLost(t *testing.T) {
	t.Parallel()
	// These operations of operators, which the admins may sign too, are always lost. The value is a part of ListLostChanges.
	lostTexts := map[string]string{"CreateToken": "new operators, groups and tokens", "Deregister": "instances and endpoints", "Release": "instances and endpoints"}
	// Only hosts and members sign these.
	coveredNames := strings.Fields(`Issue IssueJWT Register Enroll RotateHostKey RenewEnrolment MarkHostUp MarkSenderUp OpenIncarnation CancelRequest
		RenewTransport RotateSigningKey KeyCeremony PublishAuthority RequestResharing RecordLoss RestoreSharing ReportLostLifetime MarkHostsDown
		ReportLostMemberID ReportLostRetirement MarkIncarnationsDown AcknowledgeRSAShare`)
	for operationName, text := range lostTexts {
		changes := strings.Join(ListLostChanges(&schema.RecoveryPlan{LostSize: 1}), "\n")
		requireEqual(t, operationName+" is named as lost", strings.Contains(changes, text), true)
		coveredNames = append(coveredNames, operationName)
	}
	for name, scenario := range listLossScenarios() {
		for version, lostText := range map[uint16]string{4: scenario.lostTextV4, MaxStateVersion: scenario.lostTextV5} {
			h, dropped := newBranches(t, func(parameters *schema.Parameters) { parameters.StateVersion = version })
			if scenario.prepare != nil {
				scenario.prepare(h)
				scenario.prepare(dropped)
			}
			operation := scenario.makeOperation(dropped)
			coveredNames = append(coveredNames, reflect.TypeOf(operation).Elem().Name())
			dropped.accept(dropped.signAsAdmins(operation))
			kept, expected := fmt.Sprint(scenario.observe(h.getView())), fmt.Sprint(scenario.observe(dropped.getView()))
			requireEqual(t, name+" has an effect", kept != expected, true)
			plan := h.planRecovery(dropped)
			h.applyRecovery(plan)
			actual, changes := fmt.Sprint(scenario.observe(h.getView())), strings.Join(ListLostChanges(plan), "\n")
			switch {
			case lostText == "" && actual != expected:
				t.Errorf("%s in state version %d: the state after the loss is %s, expected %s", name, version, actual, expected)
			case lostText != "" && (actual != kept || !strings.Contains(changes, lostText)):
				t.Errorf("%s in state version %d: the state is %s and the lost changes are %q, expected %s and %q", name, version, actual, changes, kept, lostText)
			}
			h.execute()
		}
	}
	for _, name := range schema.ListOperationNames() {
		if !slices.Contains(coveredNames, name) {
			t.Errorf("operation %s has no defined result after a loss: add it to the control record or to ListLostChanges, and to this test", name)
		}
	}
}

func TestLossKeepsTheRSAStatusesUnlessItDropsTheSuccessor(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		diverge  func(dropped *harness, first, second schema.RSARootID)
		expected string
	}{
		"retired predecessor": {func(dropped *harness, first, _ schema.RSARootID) {
			dropped.accept(dropped.signAsAdmins(&schema.RetireRSARoot{Root: first}))
		}, "active"},
		"retired successor": {func(dropped *harness, _, second schema.RSARootID) {
			dropped.accept(dropped.signAsAdmins(&schema.RetireRSARoot{Root: second}))
		}, "retiring"},
		"lost successor": {func(dropped *harness, _, _ schema.RSARootID) {
			dropped.accept(dropped.signAsAdmins(&schema.ActivateRSARoot{Root: dropped.addRSARoot(3, 4, 100*time.Hour)}))
		}, "retiring active"},
	} {
		t.Run(name, func(t *testing.T) {
			h, dropped := newBranches(t)
			var first, second schema.RSARootID
			for _, branch := range []*harness{h, dropped} {
				first = branch.addRSARoot(1, 4, 100*time.Hour)
				second = branch.addRSARoot(2, 4, 100*time.Hour)
			}
			dropped.accept(dropped.signAsAdmins(&schema.ActivateRSARoot{Root: second}))
			test.diverge(dropped, first, second)
			h.recoverFrom(dropped)
			h.requireRSAStatuses(test.expected)
			h.requireModelAgrees()
		})
	}
}

func TestLostReplacementOfTheRootEmptiesTheRingOfForgottenCertificates(t *testing.T) {
	t.Parallel()
	h, dropped := newBranches(t)
	for _, branch := range []*harness{h, dropped} {
		branch.accept(branch.sign("h1", makeIssue("a", "")))
		branch.advanceWithRenewals(3 * testLifetime)
		branch.accept(branch.sign("h1", makeIssue("a", "")))
	}
	requireEqual(t, "the ring has a certificate", len(loadForgottenHead(h.getView().records).Certificates) > 0, true)
	dropped.accept(dropped.signAsAdmins(&schema.ReplaceRoot{}))
	dropped.resume()
	h.applyRecovery(h.planRecovery(dropped))
	requireEqual(t, "certificates in the ring", len(loadForgottenHead(h.getView().records).Certificates), 0)
}
