package reconcile

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/registry"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

const (
	modelLatency  = 10 * time.Millisecond
	modelPageSize = 64
	modelValidity = 2 * time.Minute
)

var (
	hostKey, modelLog = verifytest.DeriveKey("host"), verifytest.NewLog(7)
	heartbeatKeys     = func() map[schema.MemberID]heartbeat.Key {
		keys := map[schema.MemberID]heartbeat.Key{}
		for id, memberKey := range modelLog.Keys {
			keys[id], _ = heartbeat.NewKeyDeriver(schema.Hash{}, memberKey).DeriveKey(schema.PublicKeyOf(hostKey))
		}
		return keys
	}()
)

// A model is a cluster with one host, in virtual time. The simulator runs the Reconciler against the real one.
type model struct {
	*sched.Virtual
	t      *testing.T
	random *rand.Rand

	stateVersion uint16
	logSize      int64
	incarnations map[string]*modelIncarnation
	// entries describes each committed request, and submitCount counts those that were sent.
	entries     []string
	submitCount int
	// pollCount counts the calls of GetHead.
	pollCount int
	// isUnavailable holds every call. IsLosingReceipts commits requests without a reply.
	isUnavailable, isLosingReceipts bool
	// refuse, unless nil, may refuse an operation.
	refuse func(schema.Operation) *schema.Refusal
	// onCommit, unless nil, follows each change.
	onCommit func()
	// heartbeats has the time of each call, and deliveries that of each which the members have answered.
	heartbeats, deliveries []time.Duration
	// silentRankCount replicas drop heartbeats.
	silentRankCount int

	// lifetime is that of each new lease, and lapseCount counts the registrations that have ended with theirs.
	lifetime   time.Duration
	lapseCount int
	// sequence is that of the last signed request, and sequences has the highest that has committed for each instance.
	sequence  uint64
	sequences map[schema.InstanceName]uint64
	receipts  map[*schema.Request]*schema.Receipt
	// withholdingDelay, unless 0, is how long after the end of its call a request that has not arrived does so.
	withholdingDelay time.Duration
}

type modelIncarnation struct {
	registry.Incarnation
	endpoints map[schema.InstanceName]*Endpoint
	leases    map[schema.InstanceName]modelLease
}

type modelLease struct {
	end time.Duration
	// hasCertificate says that an Issue has committed since the registration began.
	hasCertificate bool
}

func newModel(t *testing.T) *model {
	return &model{
		Virtual: &sched.Virtual{Origin: time.Unix(1_800_000_000, 0)}, t: t, random: rand.New(rand.NewPCG(1, 2)),
		stateVersion: 4, logSize: 10, incarnations: map[string]*modelIncarnation{},
		lifetime: 6 * time.Hour, sequences: map[schema.InstanceName]uint64{}, receipts: map[*schema.Request]*schema.Receipt{},
	}
}

func (m *model) startProcess(label string) *Reconciler {
	return New(Config{Env: env.New(m, m.random, nil), Cluster: m, Process: label, KeepsCalledEndpoints: true, Entropy: rand.NewChaCha8([32]byte{byte(m.random.Uint32())})})
}

// startAgent declares the instances of addresses, each of which is "instance=address".
func (m *model) startAgent(addresses ...string) *Reconciler {
	r := m.startProcess("agent")
	for _, pair := range addresses {
		instance, address, _ := strings.Cut(pair, "=")
		r.Hold(makeName(instance), new(modelOwner))
		if address != "" {
			r.SetEndpoint(makeName(instance), &Endpoint{Address: address})
		}
	}
	r.MarkComplete()
	return r
}

func makeName(instance string) schema.InstanceName {
	return schema.InstanceName{Service: "web", Instance: instance}
}

// A modelOwner is a Renewer whose test sends each Issue.
type modelOwner struct {
	plainOwner
	isIssueDue, hasValidCertificate bool
	renewalCount                    int
}

func (o *modelOwner) IsIssueDue() bool          { return o.isIssueDue }
func (o *modelOwner) HasValidCertificate() bool { return o.hasValidCertificate }
func (o *modelOwner) Renew()                    { o.renewalCount++ }

// A plainOwner has no certificates.
type plainOwner struct{ err error }

func (o *plainOwner) SetEndpointError(err error) { o.err = err }

// serve calls reply once the cluster is available, or cancel when scope ends.
func (m *model) serve(scope *sched.Scope, reply, cancel func()) {
	removeCancellation := scope.OnCancel(cancel)
	var try func()
	try = func() {
		if m.isUnavailable {
			scope.After(100*time.Millisecond, try)
			return
		}
		removeCancellation()
		reply()
	}
	scope.After(modelLatency, try)
}

func (m *model) makeHead() *schema.Head {
	return &schema.Head{Tree: schema.Tree{Size: m.logSize}, Seal: schema.Seal{StateVersion: m.stateVersion}}
}

func (m *model) GetRecentHead(scope *sched.Scope, done func(*schema.Head, error)) {
	m.serve(scope, func() { done(m.makeHead(), nil) }, func() { done(nil, m.NewWaitError(scope.Err(), 0)) })
}

func (m *model) GetHead(scope *sched.Scope, done func(*schema.Head, error)) {
	m.pollCount++
	m.GetRecentHead(scope, done)
}

func (m *model) GetLargerHead(scope *sched.Scope, size int64, done func(*schema.Head, error)) {
	if m.logSize <= size {
		m.t.Errorf("the process awaits a head above size %d, and the log has %d entries", size, m.logSize)
	}
	m.GetRecentHead(scope, done)
}

func (m *model) GetStateVersion() uint16         { return m.stateVersion }
func (*model) GetHostKey() ed25519.PrivateKey    { return hostKey }
func (*model) GetMembership() *schema.Membership { return modelLog.Chain.Latest() }
func (*model) NewWaitError(cause error, _ time.Duration) error {
	return &peers.UnavailableError{Cause: cause}
}

func (m *model) ReadPage(scope *sched.Scope, call *protocol.GetRegistrations, done func(Page, error)) {
	m.serve(scope, func() {
		page := new(registry.Page)
		if current := m.incarnations[call.Process]; current != nil {
			page.Incarnation = new(current.Incarnation)
			listed := slices.SortedFunc(maps.Keys(current.endpoints), func(a, b schema.InstanceName) int { return cmp.Compare(a.Instance, b.Instance) })
			if listed = listed[min(len(listed), int(call.First[0])*modelPageSize):]; len(listed) > modelPageSize {
				listed, page.Next = listed[:modelPageSize], &schema.Hash{call.First[0] + 1}
			}
			for _, name := range listed {
				registration := registry.Registration{Name: name}
				if endpoint := current.endpoints[name]; endpoint != nil {
					registration.Address, registration.Options = endpoint.Address, &endpoint.Options
				}
				page.Registrations = append(page.Registrations, registration)
			}
		}
		head := m.makeHead()
		m.serve(scope, func() { done(Page{page, head}, nil) }, func() { done(Page{}, scope.Err()) })
	}, func() { done(Page{}, m.NewWaitError(scope.Err(), 0)) })
}

func (m *model) Execute(scope *sched.Scope, _ time.Duration, build Build, done func(*schema.Receipt, error)) {
	operation := build(m.makeHead())
	if operation == nil {
		done(nil, submit.ErrObsolete)
		return
	}
	m.sequence++
	request := &schema.Request{Operation: operation, Sequence: m.sequence, Expiry: m.Now() + modelValidity}
	m.Resubmit(scope, request, func(receipt *schema.Receipt, err error) {
		if peers.IsRejected(err, schema.Superseded) || peers.IsRejected(err, schema.Expired) {
			m.Execute(scope, 0, build, done)
		} else {
			done(receipt, err)
		}
	})
}

func (m *model) Resubmit(scope *sched.Scope, request *schema.Request, done func(*schema.Receipt, error)) {
	m.submitCount++
	cancel := func() {
		done(nil, &submit.OutcomeUnknownError{Request: request, Cause: m.NewWaitError(scope.Err(), 0)})
	}
	m.serve(scope, func() {
		switch receipt, refusal := m.applyRequest(request); {
		case refusal != nil:
			done(nil, &peers.RejectedError{Refusal: *refusal})
		case m.isLosingReceipts:
			scope.OnCancel(cancel)
		default:
			m.serve(scope, func() { done(receipt, nil) }, cancel)
		}
	}, func() {
		if m.withholdingDelay != 0 {
			m.After(m.withholdingDelay, func() { _, _ = m.applyRequest(request) }) // Nobody gets its result.
		}
		cancel()
	})
}

// applyRequest commits request once. Like the state, it forgets the receipt when the request expires.
func (m *model) applyRequest(request *schema.Request) (*schema.Receipt, *schema.Refusal) {
	name, _ := GetInstance(request.Operation)
	switch {
	case m.Now() > request.Expiry:
		return nil, schema.Refuse(schema.Expired, "the request has expired")
	case m.receipts[request] != nil:
		return m.receipts[request], nil
	case name != schema.InstanceName{} && request.Sequence < m.sequences[name]:
		return nil, schema.Refuse(schema.Superseded, "a later request has committed")
	}
	receipt := &schema.Receipt{Index: m.logSize}
	if refusal := m.applyOperation(request.Operation); refusal != nil {
		return nil, refusal
	}
	m.receipts[request], m.sequences[name] = receipt, request.Sequence
	return receipt, nil
}

func (m *model) GetLeaseLifetime() time.Duration { return m.lifetime }

// extendLease follows an Issue or a Register.
func (m *model) extendLease(current *modelIncarnation, name schema.InstanceName, isIssue bool) {
	previous := current.leases[name]
	current.leases[name] = modelLease{max(previous.end, m.Now()+m.lifetime), previous.hasCertificate || isIssue}
	m.After(m.lifetime, func() { m.expireLeases(name) })
}

func (m *model) expireLeases(name schema.InstanceName) {
	for label, current := range m.incarnations {
		if lease, isHeld := current.leases[name]; isHeld && lease.end <= m.Now() {
			m.lapseCount++
			m.removeRegistration(label, name.Instance)
		}
	}
}

func (m *model) findIncarnation(id schema.IncarnationID) *modelIncarnation {
	for _, current := range m.incarnations {
		if current.ID == id {
			return current
		}
	}
	return nil
}

func (m *model) applyOperation(operation schema.Operation) (refusal *schema.Refusal) {
	if m.refuse != nil {
		refusal = m.refuse(operation)
	}
	description := strings.TrimPrefix(fmt.Sprintf("%T", operation), "*schema.")
	switch o := operation.(type) {
	case *schema.OpenIncarnation:
		if refusal == nil {
			refusal = m.openIncarnation(o)
		}
	default:
		fields := copyOperation(operation)
		if description = strings.TrimSpace(description + " " + fields.name.Instance + " " + fields.address); refusal == nil {
			refusal = m.changeRegistration(fields)
		}
		if fields.options != nil && (*fields.options).Get().IsUnhealthy {
			description += " unhealthy"
		}
	}
	if refusal == nil {
		m.entries = append(m.entries, description)
		m.commitChange()
	}
	return refusal
}

func (m *model) commitChange() {
	if m.logSize++; m.onCommit != nil {
		m.onCommit()
	}
}

func (m *model) openIncarnation(o *schema.OpenIncarnation) *schema.Refusal {
	previous := cmp.Or(m.incarnations[o.Process], &modelIncarnation{endpoints: map[schema.InstanceName]*Endpoint{}, leases: map[schema.InstanceName]modelLease{}})
	if previous.ID != o.Predecessor {
		return schema.Refuse(schema.Superseded, "the predecessor is %d", previous.ID)
	}
	id := schema.IncarnationID(m.logSize)
	m.incarnations[o.Process] = &modelIncarnation{registry.Incarnation{ID: id, Nonce: o.Nonce, Rank: cmp.Or(o.Rank, id)}, previous.endpoints, previous.leases}
	return nil
}

func (m *model) changeRegistration(fields operationFields) *schema.Refusal {
	endpoint, setsEndpoint := fields.getEffect()
	if fields.options != nil && (*fields.options).Get().IsMonitored {
		return schema.Refuse(schema.Conflict, "the request is for another state version")
	}
	if *fields.incarnation == 0 {
		if endpoint != nil {
			m.t.Errorf("the endpoint of %s follows no heartbeats", fields.name)
		}
		return nil
	}
	current := m.findIncarnation(*fields.incarnation)
	if current == nil {
		return schema.Refuse(schema.IncarnationEnded, "it is unknown")
	}
	previous, isRegistered := current.endpoints[fields.name]
	_, isIssue := fields.operation.(*schema.Issue)
	switch _, isRelease := fields.operation.(*schema.Release); {
	case current.Status != registry.Live && (isIssue || endpoint != nil && !isRegistered):
		return schema.Refuse(schema.IncarnationEnded, "it is marked down")
	case isRelease:
		delete(current.endpoints, fields.name)
		delete(current.leases, fields.name)
	case !setsEndpoint:
		current.endpoints[fields.name] = previous
	case endpoint != nil || isRegistered:
		current.endpoints[fields.name] = endpoint
	}
	if fields.options != nil {
		m.extendLease(current, fields.name, isIssue)
	}
	return nil
}

// Watch polls as a resolver does.
func (m *model) Watch(scope *sched.Scope, query names.Query, callback func(names.Answer)) {
	previous, isFirst := "", true
	var poll func()
	poll = func() {
		scope.After(names.RefreshInterval, poll)
		record := new(names.Record)
		for _, current := range m.incarnations {
			if query == names.GetIncarnationQuery(current.ID) {
				record.Endpoints = []schema.Endpoint{*nametrie.IncarnationStatus{IsDown: current.Status != registry.Live, Revision: current.Revision}.MakeEndpoint(current.ID)}
			}
		}
		text := ""
		for _, endpoint := range record.Endpoints {
			text += string(wire.Marshal(&endpoint))
		}
		if !m.isUnavailable && (isFirst || text != previous) {
			previous, isFirst = text, false
			callback(names.Answer{Record: record, Head: m.makeHead()})
		}
	}
	scope.After(modelLatency, poll)
}

func (*model) HasRelays() bool { return false }

// SendHeartbeat gets the last rounds before a mark, which reach no member that the forwarder has not.
func (m *model) SendHeartbeat(scope *sched.Scope, _ *schema.Member, _ *protocol.Heartbeat, done func(*protocol.HeartbeatReply)) {
	isBeforeMark := func(deliveredAt time.Duration) bool {
		silence := m.Now() - deliveredAt // The host counts from the start of that round.
		return silence >= heartbeat.Timeout-4*heartbeat.MaxAckDelay && silence <= heartbeat.Timeout+time.Second
	}
	if len(m.deliveries) == 0 || !isBeforeMark(m.deliveries[len(m.deliveries)-1]) {
		m.t.Errorf("a host without relays has chosen a fallback member at %v, after deliveries at %v", m.Now(), m.deliveries)
	}
	scope.OnCancel(func() { done(nil) })
}

func (*model) SendDatagram(*sched.Scope, string, []byte, func([]byte)) {}

func (m *model) ForwardHeartbeat(scope *sched.Scope, call *protocol.Heartbeat, rank int, done func(*protocol.HeartbeatReply)) func() {
	m.heartbeats = append(m.heartbeats, m.Now())
	cancel := func() { done(nil) }
	if rank < m.silentRankCount {
		scope.OnCancel(cancel)
		return func() {}
	}
	m.serve(scope, func() {
		reply, now := &protocol.HeartbeatReply{Acks: make([]protocol.HeartbeatAck, len(call.Rows))}, heartbeat.Clock(0).Add(m.Now())
		for position, row := range call.Rows {
			key := heartbeatKeys[row.Member]
			for label, current := range m.incarnations {
				selector := heartbeat.Process{Label: label, Nonce: current.Nonce}.ComputeSelector(schema.PublicKeyOf(hostKey))
				if current.Status == registry.Live && heartbeat.GetSelector(&row.Row) == selector && key.VerifyRow(&row.Row) {
					reply.Acks[position] = key.CreateAck(&row.Row, now)
					if _, isCurrent := heartbeat.GetAge(&row.Row, now); isCurrent && position == 0 {
						m.deliveries = append(m.deliveries, m.Now())
					}
				}
			}
		}
		done(reply)
	}, cancel)
	return func() {}
}

func (m *model) markDown(label string) {
	m.incarnations[label].Status = registry.Down
	m.commitChange()
}

// removeRegistration is a change by an operator, a move or a lapse.
func (m *model) removeRegistration(label, instance string) {
	delete(m.incarnations[label].endpoints, makeName(instance))
	delete(m.incarnations[label].leases, makeName(instance))
	m.incarnations[label].Revision = m.logSize
	m.commitChange()
}

// saveState returns a function that loses every later entry, as a recovery does.
func (m *model) saveState() (restore func()) {
	saved := map[string]*modelIncarnation{}
	for label, current := range m.incarnations {
		saved[label] = &modelIncarnation{current.Incarnation, maps.Clone(current.endpoints), maps.Clone(current.leases)}
	}
	receipts, savedAt := maps.Clone(m.receipts), m.Now()
	return func() {
		m.incarnations, m.receipts = saved, receipts
		for _, current := range saved {
			for name, lease := range current.leases { // The log's age goes back too.
				lease.end += m.Now() - savedAt
				current.leases[name] = lease
				m.After(lease.end-m.Now(), func() { m.expireLeases(name) })
			}
		}
	}
}

// listMembers returns "instance=address" for each healthy endpoint of a live incarnation.
func (m *model) listMembers() (members []string) {
	for _, current := range m.incarnations {
		for name, endpoint := range current.endpoints {
			if current.Status == registry.Live && isMember(endpoint) {
				members = append(members, name.Instance+"="+endpoint.Address)
			}
		}
	}
	slices.Sort(members)
	return members
}

// requireEntries runs for a minute, and compares the entries since the last call with expected, in any order.
func (m *model) requireEntries(expected ...string) {
	m.t.Helper()
	m.RunFor(time.Minute)
	if !slices.Equal(slices.Sorted(slices.Values(m.entries)), slices.Sorted(slices.Values(expected))) {
		m.t.Fatalf("the entries are %q, expected %q", m.entries, expected)
	}
	m.entries = nil
}

func (m *model) skipEntries() {
	m.RunFor(time.Minute)
	m.entries, m.submitCount = nil, 0
}

func (m *model) requireMembers(expected ...string) {
	m.t.Helper()
	if members := m.listMembers(); !slices.Equal(members, expected) {
		m.t.Fatalf("the members are %q, expected %q", members, expected)
	}
}

// forbidMember fails the test if any later state has member.
func (m *model) forbidMember(member string) {
	m.onCommit = func() {
		if slices.Contains(m.listMembers(), member) {
			m.t.Errorf("%s is a member after the entries %q", member, m.entries)
		}
	}
}

func (m *model) newSubmit(scope *sched.Scope) Submit {
	return func(build Build, done func(*schema.Receipt, error)) { m.Execute(scope, 0, build, done) }
}

// sendCall returns the outcome of a program's call that has a timeout of 10 s.
func (m *model) sendCall(r *Reconciler, operation schema.Operation) (err error) {
	scope, isDone := r.Lifetime.WithTimeout(10*time.Second), false
	defer scope.Close()
	r.SendCall(scope, operation, m.newSubmit(scope), func(result error) { err, isDone = result, true })
	m.RunUntil(time.Minute, func() bool { return isDone })
	return err
}

// startIdentity registers address with the first certificate, which it requests once.
func (m *model) startIdentity(r *Reconciler, instance, address string) *modelOwner {
	owner := &modelOwner{isIssueDue: true}
	r.Hold(makeName(instance), owner)
	r.SetEndpoint(makeName(instance), &Endpoint{Address: address})
	scope := r.Lifetime.WithTimeout(time.Minute)
	r.SendRenewal(scope, &schema.Issue{Name: makeName(instance)}, m.newSubmit(scope), func(err error) { owner.isIssueDue = owner.isIssueDue && err != nil })
	return owner
}

func stopProcess(r *Reconciler) { r.Lifetime.Cancel(context.Canceled) }
