package state

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
)

func (h *harness) signMonitored(host, instance, address string) *schema.Request {
	return h.sign(host, &schema.Register{Name: makeName(instance), Address: address, Options: &schema.EndpointOptions{IsMonitored: true}})
}

// collectVotes returns the votes of the first voterCount members against hosts, a second from now.
func (h *harness) collectVotes(voterCount int, hosts ...string) *schema.MarkHostsDown {
	h.advanceAge(time.Second)
	membership := h.getView().Membership()
	o := &schema.MarkHostsDown{Poll: schema.SilencePoll{Epoch: membership.Epoch, Hosts: hosts}}
	for _, member := range membership.Members[:voterCount] {
		vote := schema.SilenceVote{Member: member.ID, Age: h.getView().Seal().Age, Bitmap: []byte{0xff}}
		vote.Signature = schema.Sign(h.keys[member.SigningKey], vote.Message(h.hash, o.Poll.Digest()))
		o.Votes = append(o.Votes, vote)
	}
	return o
}

func (h *harness) markDown(hosts ...string) {
	h.Helper()
	h.accept(h.sign("r1", h.collectVotes(3, hosts...)))
}

func TestDownHostLeavesItsServicesUnlessNoneWouldRemain(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion3)
	h.accept(h.signMonitored("h1", "a", "10.0.0.1:1"), h.signMonitored("h2", "b", "10.0.0.2:1"), h.sign("h1", makeIssue("manual", "10.0.0.1:2")))
	h.markDown("h1")
	h.requireAddresses("web-shop", "10.0.0.1:2", "10.0.0.2:1")
	h.accept(h.sign("h1", &schema.Deregister{Name: makeName("manual")}))
	h.requireAddresses("web-shop", "10.0.0.2:1")
	h.markDown("h2")
	h.requireAddresses("web-shop", "10.0.0.1:1", "10.0.0.2:1")
	requireEqual(t, "down host count", h.getView().CountDownHosts(), 2)

	h.accept(h.sign("h1", &schema.MarkHostUp{}))
	h.requireAddresses("web-shop", "10.0.0.1:1")
	h.refuse(schema.Conflict, "not marked down", h.sign("h1", &schema.MarkHostUp{}))
	h.accept(h.signMonitored("h2", "b", "10.0.0.2:1"))
	h.requireAddresses("web-shop", "10.0.0.1:1", "10.0.0.2:1")
	requireEqual(t, "down host count", h.getView().CountDownHosts(), 0)
}

func TestMarkingNeedsAQuorumOfCurrentVotes(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion3)
	h.accept(h.signMonitored("h1", "a", "10.0.0.1:1"), h.sign("h2", makeIssue("b", "10.0.0.2:1")))
	refuseEdited := func(code schema.RefusalCode, reason string, edit func(*schema.MarkHostsDown)) {
		t.Helper()
		o := h.collectVotes(3, "h1")
		edit(o)
		h.refuse(code, reason, h.sign("r1", o))
	}
	h.refuse(schema.Superseded, "quorum", h.sign("r1", h.collectVotes(2, "h1")))
	h.refuse(schema.Superseded, "monitored", h.sign("r1", h.collectVotes(4, "h2", "unknown")))
	h.refuse(schema.Unauthorized, "a member", h.sign("h2", h.collectVotes(3, "h1")))
	refuseEdited(schema.Unauthorized, "out of order", func(o *schema.MarkHostsDown) { o.Votes[2] = o.Votes[1] })
	refuseEdited(schema.Unauthorized, "not signed", func(o *schema.MarkHostsDown) { o.Votes[2] = h.collectVotes(3, "h1", "h2").Votes[2] })
	refuseEdited(schema.Unauthorized, "not signed", func(o *schema.MarkHostsDown) { o.Poll.NonceDigest[0]++ })
	refuseEdited(schema.Unauthorized, "not signed", func(o *schema.MarkHostsDown) { o.Votes[0].Age += time.Second })
	refuseEdited(schema.Superseded, "quorum", func(*schema.MarkHostsDown) { h.advanceAge(SilenceVoteValidity) })
	refuseEdited(schema.Superseded, "quorum", func(*schema.MarkHostsDown) { h.accept(h.signMonitored("h1", "a", "10.0.0.1:1")) })
	refuseEdited(schema.Superseded, "epoch", func(*schema.MarkHostsDown) { h.accept(h.signRotation("r4", "r4-next")) })
}

func TestWithheldRequestsNeitherClearNorRepeatAMark(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion3)
	h.accept(h.signMonitored("h1", "a", "10.0.0.1:1"), h.signMonitored("h2", "b", "10.0.0.2:1"))
	withheldUp, withheldRegister := h.sign("h1", &schema.MarkHostUp{}), h.signMonitored("h1", "c", "10.0.0.1:2")
	votes := h.collectVotes(3, "h1")
	h.accept(h.sign("r1", votes))
	h.refuse(schema.Superseded, "sequence number", withheldUp)
	h.accept(withheldRegister)
	h.requireAddresses("web-shop", "10.0.0.2:1")
	h.accept(h.sign("h1", &schema.MarkHostUp{}))
	h.refuse(schema.Superseded, "quorum", h.sign("r2", votes))
}

func TestMarkFollowsTheKeyAndEndsWithTheEnrolment(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion3)
	h.accept(h.signMonitored("h1", "a", "10.0.0.1:1"))
	h.markDown("h1")
	h.accept(h.sign("h1", &schema.RotateHostKey{NewKey: h.deriveKey("h1-next")}, "h1-next"))
	marks := nametrie.ListEndpoints(h.getView().Names(), nametrie.DownHostService)
	requireEqual(t, "mark count", len(marks), 1)
	requireEqual(t, "mark", marks[0].InstanceName, nametrie.GetDownHostName(h.deriveKey("h1-next")))
	h.accept(h.signAsAdmins(&schema.RevokeHost{Host: "h1"}))
	requireEqual(t, "down host count", h.getView().CountDownHosts(), 0)
}
