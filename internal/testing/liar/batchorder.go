package liar

import (
	"crypto/x509"
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/lomafreight/septet/internal/crypto/issuer"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// This file holds the behaviours that use the limits of a batch against a valid request.

const (
	// holdDuration collects the requests of several members in one batch.
	holdDuration       = 15 * time.Millisecond
	proposalRetryDelay = 5 * time.Millisecond
	// repetitionDelay outlasts the copies of a request that its watchers forward.
	repetitionDelay = 60 * time.Millisecond
)

// batchOrderBehaviours need an event that the steady workload lacks. ListBehaviours omits them.
var batchOrderBehaviours = map[string]*behaviour{
	"collect-steps": {
		summary: "restart a resharing until each member has made eight superseded steps, for the next three behaviours",
		onTick:  (*Liar).startResharing, onReceive: forRequests((*Liar).collectStep),
	},
	"censor-marks": {summary: "propose each mark after the superseded steps of its author", onReceive: forRequests((*Liar).censorMark)},
	"censor-steps": {summary: "do so with each ceremony step of the last member", onReceive: forRequests((*Liar).censorStep)},
	"censor-authority": {
		summary:   "do so with each root certificate, and sign none",
		onReceive: joinHooks(forRequests((*Liar).censorAuthority), forMessage((*Liar).dropRootShares)),
	},
	"censor-rsa": {
		summary:   "propose each request for an RSA certificate or a JWT after 128 of its own host",
		onReceive: forRequests((*Liar).censorRSA), onCall: dropSubmission,
	},
	"watch-step-copies": {
		summary: "request resharings, and have only the last correct member watch nine requests for each ceremony step",
		onTick:  (*Liar).requestNextResharing, onSend: (*Liar).watchStepCopies,
	},
}

// batchOrderMemory is the state of batchOrderBehaviours.
type batchOrderMemory struct {
	stepCollection
	// isHeld has the requests that were hidden from the node within repetitionDelay, and held those that await a proposal.
	isHeld map[string]bool
	held   map[schema.PublicKey][][]byte
	// hostSequence is that of the last request of Plan.HostKey.
	hostSequence uint64
	// copiedStep is the payload of the last step of watch-step-copies, and requestedAfter the last ceremony at its last request.
	copiedStep     []byte
	requestedAfter uint64
}

// forRequests returns a hook that hides from a leading node each forwarded request for which takeRequest returns true.
func forRequests(takeRequest func(*Liar, *schema.Request, []byte) bool) packetHook {
	return func(l *Liar, p *packet) bool {
		requests := getRequests(p)
		if requests == nil || !l.isLeader() {
			return false
		}
		count := len(*requests)
		*requests = slices.DeleteFunc(*requests, func(encoded []byte) bool {
			request, err := schema.ParseRequest(encoded)
			return err == nil && takeRequest(l, request, slices.Clone(encoded))
		})
		return len(*requests) < count
	}
}

func dropSubmission(_ *Session, f *frame) bool {
	switch f.Message.(type) {
	case *protocol.Submit, *protocol.Hedge, *protocol.RelayedSubmit:
		return f.drop()
	default:
		return false
	}
}

// countFillers returns how many requests precede a victim's in order to exhaust limit.
func (l *Liar) countFillers(limit int) int {
	if l.plan.StaysWithinLimits {
		return limit - 1
	}
	return limit
}

func (l *Liar) censorMark(request *schema.Request, encoded []byte) bool {
	return isType[*schema.MarkIncarnationsDown](request.Operation) && l.holdRequest(request, encoded, l.listStaleSteps)
}

func (l *Liar) censorStep(request *schema.Request, encoded []byte) bool {
	members := l.getMembership().Members
	isVictim := request.Author == members[len(members)-1].SigningKey
	return isVictim && isType[*schema.KeyCeremony](request.Operation) && l.holdRequest(request, encoded, l.listStaleSteps)
}

func (l *Liar) censorAuthority(request *schema.Request, encoded []byte) bool {
	return isType[*schema.PublishAuthority](request.Operation) && l.holdRequest(request, encoded, l.listStaleSteps)
}

// dropRootShares keeps the node from publishing the root itself.
func (l *Liar) dropRootShares(p *packet, _ *issuer.SignResponse) bool {
	return l.Node.CommittedView().UnpublishedRoot() != nil && p.drop()
}

func (l *Liar) censorRSA(request *schema.Request, encoded []byte) bool {
	return l.plan.HostKey != nil && state.UsesRSA(request.Operation) && l.holdRequest(request, encoded, l.forgeRSAIssues)
}

// holdRequest proposes a request after the result of listFillers for its author, and returns true.
func (l *Liar) holdRequest(request *schema.Request, encoded []byte, listFillers func(author schema.PublicKey) [][]byte) bool {
	m := &l.memory.batchOrder
	if m.isHeld[string(encoded)] {
		return true
	}
	if m.isHeld == nil {
		m.isHeld = map[string]bool{}
	}
	m.isHeld[string(encoded)] = true
	l.config.Scheduler.After(repetitionDelay, func() { delete(m.isHeld, string(encoded)) })
	if m.held == nil {
		m.held = map[schema.PublicKey][][]byte{}
		l.config.Scheduler.After(holdDuration, func() { l.proposeHeldRequests(listFillers) })
	}
	m.held[request.Author] = append(m.held[request.Author], encoded)
	return true
}

// proposeHeldRequests starts the batch with a registration of Plan.HostKey, so that it adds more than a seal.
func (l *Liar) proposeHeldRequests(listFillers func(author schema.PublicKey) [][]byte) {
	m := &l.memory.batchOrder
	var batch [][]byte
	if l.plan.HostKey != nil {
		batch = append(batch, l.signHostRequest(&schema.Register{Name: schema.InstanceName{Service: "a", Instance: "registered"}, Address: "10.0.0.1:1"}))
	}
	for _, author := range slices.SortedFunc(maps.Keys(m.held), func(a, b schema.PublicKey) int { return slices.Compare(a[:], b[:]) }) {
		batch = slices.Concat(batch, listFillers(author), m.held[author])
	}
	if l.Node.ProposeRequests(batch) || !l.isLeader() {
		m.held = nil
	} else {
		l.config.Scheduler.After(proposalRetryDelay, func() { l.proposeHeldRequests(listFillers) })
	}
}

func (l *Liar) signHostRequest(operation schema.Operation) []byte {
	m, view := &l.memory.batchOrder, l.Node.CommittedView()
	m.hostSequence = schema.NextSequence(m.hostSequence, view.LogSize())
	request, err := schema.NewRequestInGeneration(l.genesis, view.Seal().Generation, l.plan.HostKey, m.hostSequence, view.Seal().Age+time.Minute, operation)
	if err != nil {
		return nil
	}
	return request.Marshal()
}

func (l *Liar) forgeRSAIssues(schema.PublicKey) (encodings [][]byte) {
	publicKeyInfo, _ := x509.MarshalPKIXPublicKey(l.plan.HostKey.Public()) // It supports Ed25519.
	for index := range l.countFillers(state.MaxRSARequestsPerBatch) {
		name := schema.InstanceName{Service: "a", Instance: strconv.Itoa(index)}
		encodings = append(encodings, l.signHostRequest(&schema.Issue{Name: name, PublicKeyInfo: publicKeyInfo, AcceptsTerms: true, UsesRSA: true}))
	}
	return encodings
}

func (l *Liar) requestNextResharing() bool {
	m, view := &l.memory.batchOrder, l.Node.CommittedView()
	if view.Ceremony() != nil || m.requestedAfter == view.LastCeremonyID() {
		return false
	}
	m.requestedAfter = view.LastCeremonyID()
	l.forwardToLeader(l.forgeResharingRequest(view.LastCeremonyID()))
	return true
}

// watchStepCopies leaves alone a step whose length would cost its origin more than one unit of waste.
func (l *Liar) watchStepCopies(p *packet) bool {
	const maxLength = 511
	requests := getRequests(p)
	if requests == nil {
		return false
	}
	m, count := &l.memory.batchOrder, len(*requests)
	*requests = slices.DeleteFunc(slices.Clone(*requests), func(encoded []byte) bool {
		request, err := schema.ParseRequest(encoded)
		if err != nil || request.Author != schema.PublicKeyOf(l.getKey()) || len(encoded) > maxLength {
			return false
		}
		step, isStep := request.Operation.(*schema.KeyCeremony)
		if isStep && !slices.Equal(step.Payload, m.copiedStep) {
			m.copiedStep = slices.Clone(step.Payload)
			copies := [][]byte{encoded}
			if !l.plan.StaysWithinLimits {
				copies = append(copies, l.forgeRequests(step, state.MaxCostlyRefusals, time.Minute)...)
			}
			honest := l.listHonestMembers()
			l.send(honest[len(honest)-1], &peermsg.Watch{Slot: math.MaxUint64, Requests: copies})
			l.config.Logger.Info("sent copies of a step", "count", len(copies))
		}
		return isStep
	})
	return len(*requests) < count
}
