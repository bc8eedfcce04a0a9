package state

import (
	"fmt"
	"iter"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// A countingStore counts the records that a transaction reads and writes.
type countingStore struct {
	recordStore
	accessCount int
}

func (s *countingStore) Get(key trie.Key) ([]byte, bool) {
	s.accessCount++
	return s.recordStore.Get(key)
}

func (s *countingStore) Store(key trie.Key, record wire.Message) {
	s.accessCount++
	s.recordStore.Store(key, record)
}

func (s *countingStore) Delete(key trie.Key) {
	s.accessCount++
	s.recordStore.Delete(key)
}

func (s *countingStore) Scan(prefix trie.Prefix) iter.Seq2[trie.Key, []byte] {
	return s.ScanFrom(prefix, prefix.First())
}

func (s *countingStore) ScanFrom(prefix trie.Prefix, start trie.Key) iter.Seq2[trie.Key, []byte] {
	return func(yield func(trie.Key, []byte) bool) {
		for key, value := range s.recordStore.ScanFrom(prefix, start) {
			if s.accessCount++; !yield(key, value) {
				return
			}
		}
	}
}

// measureBatch returns the accesses of records and the changes of names that the next batch would make, and its outcomes.
func (h *harness) measureBatch(requests []*schema.Request) (work int, outcomes []Outcome) {
	h.machine.runTransaction(len(requests), func(t *transaction) {
		store := &countingStore{recordStore: t.records}
		t.records = store
		t.runSlot(h.getView().Membership().Members[0].ID, h.now, 0, h.verify(requests...))
		work, outcomes = store.accessCount+len(t.names), t.outcomes
	})
	h.machine.indexes.rollBack()
	return work, outcomes
}

func makeTaggedOptions(tagCount int) *schema.EndpointOptions {
	options := new(schema.EndpointOptions)
	for number := range tagCount {
		options.Labels.Tags = append(options.Labels.Tags, fmt.Sprint("t", number))
	}
	return options
}

// signTaggedIssues returns the requests of p for count instances of web-shop, whose IDs start with prefix.
func (p *testProcess) signTaggedIssues(prefix string, count, tagCount int) (requests []*schema.Request) {
	for number := range count {
		issue := makeIssue(fmt.Sprint(prefix, number), "10.0.0.1:1")
		issue.Incarnation, issue.Options, issue.AcceptsTerms = p.id, makeTaggedOptions(tagCount), true
		requests = append(requests, p.sign(p.host, issue))
	}
	return requests
}

// drainQueues runs empty batches while endpoints are queued, and returns their number.
func (h *harness) drainQueues() (batchCount int) {
	for ; h.getView().HasQueuedEndpoints(); batchCount++ {
		h.execute()
	}
	return batchCount
}

// The fleet has more instances than maxRequestWork, and more leaves than maxQueueWork. So a batch fails this test if it
// visits all instances or all leaves of a service or a host. A new type of operation fails it until it is added.
func TestNoBatchHasWorkInProportionToTheFleet(t *testing.T) {
	t.Parallel()
	const instanceCount, tagCount = 600, 32
	const maxRequestWork, maxQueueWork = 400, 4*endpointBudget + 4*instanceCount
	h := newServingHarness(t, useVersion4, func(parameters *schema.Parameters) { parameters.CertificateLifetime = 10 * time.Minute })
	grant := makeGrant("web-*")
	grant.Issuers = []string{"frost", "jwt", "rsa"}
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: grant}))
	large, small := h.startProcess("h1", "agent"), h.startProcess("h2", "agent")
	h.accept(large.signTaggedIssues("i", instanceCount, tagCount)...)

	limit, measuredNames := maxRequestWork, map[string]bool{}
	h.beforeBatch = func(requests []*schema.Request) {
		work, outcomes := h.measureBatch(requests)
		var names []string
		for position, request := range requests {
			names = append(names, reflect.TypeOf(request.Operation).Elem().Name())
			measuredNames[names[position]] = measuredNames[names[position]] || outcomes[position].Refusal == nil
		}
		if work > limit {
			t.Errorf("slot %d with the requests %v has the work %d, expected at most %d", h.getView().Seal().Slot+1, names, work, limit)
		}
	}
	h.accept(h.signParameters(useLatestVersion))
	h.runHostOperations(small)
	h.runAdminOperations()

	limit = maxQueueWork
	for _, runStep := range []func(){
		large.kill,
		func() { h.accept(small.signRegister("live", otherAddress)) },
		func() { h.accept(small.signDeregister("live")) },
		large.reopen,
		func() { h.startProcess("h1", "other").reopen() },
		func() {
			h.accept(h.signAsAdmins(&schema.RevokeHostAndTokens{RevokeHost: schema.RevokeHost{Host: "h1"}}))
		},
	} {
		runStep()
		h.drainQueues()
	}
	observe := h.beforeBatch
	h.beforeBatch = nil
	h.accept(small.signTaggedIssues("j", instanceCount, tagCount)...)
	h.beforeBatch = observe
	h.advanceAge(11 * time.Minute)
	h.requireAddresses("web-shop")
	h.checkInvariants()

	// These need a loss of state version 3, or one of its endpoints.
	legacyNames := []string{"MarkHostUp", "MarkHostsDown", "MarkSenderUp", "RecordLoss", "ReportLostLifetime", "ReportLostMemberID", "ReportLostRetirement", "RestoreSharing"}
	for _, name := range schema.ListOperationNames() {
		if !measuredNames[name] && !slices.Contains(legacyNames, name) {
			t.Errorf("no batch has accepted an operation of type %s", name)
		}
	}
}

// runHostOperations commits each operation of a host or an operator, with p, h3 and the large service web-shop.
func (h *harness) runHostOperations(p *testProcess) {
	index := h.accept(p.signIssue("a", otherAddress))
	h.accept(h.sign(p.host, makeIssueJWT(h.addJWTKey(1), "a", "audience")))
	h.accept(p.signRegister("b", otherAddress))
	h.accept(p.signDeregister("b"))
	h.accept(p.signRelease("b"))
	h.accept(h.signCancellation(p.host, p.signIssue("c", "")))
	h.accept(h.sign("h1", &schema.RenewEnrolment{}))
	h.accept(h.signEnroll("token", "h3", "h3"))
	h.accept(h.sign("h3", &schema.RotateHostKey{NewKey: h.deriveKey("next")}, "next"))
	for _, operation := range []schema.Operation{
		&schema.RevokeCertificate{Name: makeName("a"), Index: index}, &schema.RevokeInstance{Name: makeName("i0")}, &schema.RevokeHost{Host: "h3"},
		&schema.SetGroup{Group: "web", Grant: makeGrant("web-*", "other")}, &schema.SetGroup{Group: "spare", Grant: makeGrant("spare")}, &schema.DeleteGroup{Group: "spare"},
		h.makeToken("spare", "web", 1), &schema.RevokeToken{TokenKey: h.deriveKey("token")},
	} {
		h.accept(h.signAsAdmins(operation))
	}
}

// runAdminOperations commits each operation of the admins or a member.
func (h *harness) runAdminOperations() {
	h.publishNextRoot(time.Hour)
	h.addRSARoot(2, 4, 100*time.Hour)
	rsaRoot := h.addRSARoot(3, 4, 100*time.Hour)
	for _, operation := range []schema.Operation{
		&schema.ActivateRoot{Root: 1}, &schema.RetireRoot{Root: 0}, &schema.ActivateRSARoot{Root: rsaRoot}, &schema.RetireRSARoot{Root: rsaRoot},
		&schema.SetExtraRoot{ExtraRoot: schema.ExtraRoot{Name: "extra", Certificate: []byte("extra")}}, &schema.SetDistributionPoint{URL: "http://crl.test"},
		&schema.SetOperator{Operator: "operator", Key: h.deriveKey("operator"), Services: []string{"web-*"}}, &schema.SetAdmins{Admins: *h.getView().Admins()},
		&schema.SetMemberAddress{Member: "r2", Address: "moved.test:7000"}, &schema.RefreshShares{}, &schema.RequireRotation{Member: "r3"},
	} {
		h.accept(h.signAsAdmins(operation))
	}
	h.runCeremony()
	h.accept(h.signResharingRequest("r1"))
	h.runCeremony()
	h.accept(h.signRotation("r3", "r3-next"))
	h.runCeremony()
	h.replaceRoot()
	h.accept(h.signAsAdmins(&schema.ChangeMembership{Remove: []string{"r4"}, Add: []schema.Member{h.makeMember("r5")}}))
}

// A faulty leader can fill a batch with copies of a refused request.
func TestCopiesOfARefusedRevocationReadTheLeasesOnce(t *testing.T) {
	t.Parallel()
	const instanceCount, copyCount = 200, 20
	h := newServingHarness(t)
	h.accept(h.startProcess("h1", "agent").signTaggedIssues("i", instanceCount, 0)...)
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: makeGrant("other")}),
		h.signAsAdmins(&schema.SetOperator{Operator: "operator", Key: h.deriveKey("operator"), Services: []string{"other"}}))
	work, outcomes := h.measureBatch(slices.Repeat([]*schema.Request{h.sign("operator", &schema.RevokeHost{Host: "h1"})}, copyCount))
	requireEqual(t, "code of the last copy", outcomes[copyCount-1].Refusal.Code, schema.Unauthorized)
	if work > 2*instanceCount {
		t.Errorf("the batch has the work %d, expected at most %d", work, 2*instanceCount)
	}
}
