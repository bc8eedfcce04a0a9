package blocking

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/host/trust"
	"github.com/lomafreight/septet/schema"
)

var modelInstance = schema.InstanceName{Service: "web", Instance: "a"}

// A modelEntry is a request or padding. callNumber orders the calls of all programs, and is 0 for a repetition.
type modelEntry struct {
	request    *schema.Request
	callNumber int
}

type modelState struct {
	address  string
	hasLease bool
	// addressCall and leaseCall are the numbers of the latest calls that have set each.
	addressCall, leaseCall int
}

// A redoModel is a cluster of state version 3 with one instance, and the redoLog of one of its clients.
type redoModel struct {
	t       *testing.T
	random  *rand.Rand
	redo    redoLog
	entries []modelEntry
	// The client has applied the first knownCount recoveries. Each has ended an epoch.
	recoveries []*schema.RecoveryRecord
	knownCount int
	callCount  int
	isRunning  bool
	// confirmed holds the client's calls that have returned a receipt.
	confirmed []modelEntry
	// reinstated is their latest result whose address the client has found in a recovered log.
	reinstated modelState
	trace      []string
}

func (m *redoModel) getHead() *schema.Head {
	return &schema.Head{Tree: schema.Tree{Size: int64(len(m.entries))}, Seal: schema.Seal{Epoch: uint64(len(m.recoveries)), StateVersion: 3}}
}

func (m *redoModel) buildReceipt(index int64) *schema.Receipt {
	return &schema.Receipt{Index: index, Head: *m.getHead(), Entry: fmt.Appendf(nil, "%v", m.entries[index].request)}
}

func (m *redoModel) GetReceipt(_ context.Context, index int64) (*schema.Receipt, schema.Entry, error) {
	if request := m.entries[index].request; request != nil {
		return m.buildReceipt(index), &schema.ChangeEntry{Request: *request}, nil
	}
	return m.buildReceipt(index), &schema.PaddingEntry{}, nil
}

func (m *redoModel) getLargerHead(context.Context, int64) (*schema.Head, error) {
	return m.getHead(), nil
}

func (m *redoModel) listRecoveries() []*schema.RecoveryRecord { return m.recoveries[:m.knownCount] }

func (m *redoModel) resolveAddress(context.Context, schema.InstanceName, int64) (string, trust.Position, error) {
	address := replayModelEntries(m.entries).address
	if intended := replayModelEntries(m.confirmed); address != "" && address == intended.address {
		m.reinstated = intended
	}
	return address, trust.GetPosition(m.getHead()), nil
}

func (m *redoModel) signRepetition(_ *schema.Head, operation schema.Operation, _ []ed25519.PrivateKey, sequence uint64) (*schema.Request, error) {
	return &schema.Request{Operation: operation, Sequence: sequence}, nil
}

// submit takes a repetition, and sometimes drops it or its reply.
func (m *redoModel) submitRequest(_ context.Context, request *schema.Request) (*schema.Receipt, error) {
	size := schema.SequenceLogSize(request.Sequence)
	if size <= m.recoveries[len(m.recoveries)-1].Terms.LostSize || slices.ContainsFunc(m.entries[size:], func(e modelEntry) bool { return e.request != nil }) {
		return nil, &peers.RejectedError{Refusal: *schema.Refuse(schema.Superseded, "the instance has a later entry")}
	}
	if m.random.IntN(8) == 0 {
		return nil, context.DeadlineExceeded
	}
	state := replayModelEntries(m.entries)
	isAddressWithdrawn, isLeaseReleased := m.computeWithdrawn(state)
	if _, isRelease := request.Operation.(*schema.Release); state.address != "" && !isAddressWithdrawn || isRelease && state.hasLease && !isLeaseReleased {
		m.failWithTrace("a repeated %T undoes a later request in the state %+v", request.Operation, state)
	}
	receipt := m.appendRequest(modelEntry{request: request})
	if m.random.IntN(8) == 0 {
		return nil, context.DeadlineExceeded
	}
	return receipt, nil
}

func replayModelEntries(entries []modelEntry) (state modelState) {
	for _, entry := range entries {
		if entry.request == nil {
			continue
		}
		change, _ := getInstanceChange(entry.request.Operation)
		if change.isWithdrawal || change.address != "" {
			state.address, state.addressCall = change.address, entry.callNumber
		}
		if change.isRelease || !change.isWithdrawal {
			state.hasLease, state.leaseCall = !change.isRelease, entry.callNumber
		}
	}
	return state
}

// computeWithdrawn is the specification: an address or a lease must be removed if and only if a confirmed withdrawal follows
// the call that has set it, unless the client's confirmed calls have ended with that same address.
func (m *redoModel) computeWithdrawn(state modelState) (isAddressWithdrawn, isLeaseReleased bool) {
	if state.address != "" && state.address == replayModelEntries(m.confirmed).address {
		return false, false
	}
	for _, call := range m.confirmed {
		change, _ := getInstanceChange(call.request.Operation)
		isAddressWithdrawn = isAddressWithdrawn || change.isWithdrawal && call.callNumber > state.addressCall
		isLeaseReleased = isLeaseReleased || change.isRelease && call.callNumber > state.leaseCall
	}
	return isAddressWithdrawn, isLeaseReleased
}

func (m *redoModel) addTrace(format string, arguments ...any) {
	m.trace = append(m.trace, fmt.Sprintf(format, arguments...))
}

func (m *redoModel) failWithTrace(format string, arguments ...any) {
	m.addTrace(format, arguments...)
	m.t.Fatal(strings.Join(m.trace, "\n"))
}

func (m *redoModel) appendRequest(entry modelEntry) *schema.Receipt {
	change, _ := getInstanceChange(entry.request.Operation)
	m.addTrace("index %d: call %d, %T %s", len(m.entries), entry.callNumber, entry.request.Operation, change.address)
	m.entries = append(m.entries, entry)
	return m.buildReceipt(int64(len(m.entries) - 1))
}

func (m *redoModel) generateCall() modelEntry {
	address := fmt.Sprintf("192.0.2.%d:80", 1+m.random.IntN(2))
	operations := []schema.Operation{
		&schema.Register{Name: modelInstance, Address: address}, &schema.Issue{Name: modelInstance, Address: address},
		&schema.Issue{Name: modelInstance}, &schema.Deregister{Name: modelInstance}, &schema.Release{Name: modelInstance},
	}
	m.callCount++
	request := &schema.Request{Operation: operations[m.random.IntN(len(operations))], Sequence: schema.NextSequence(0, m.getHead().Size) + 1}
	return modelEntry{request: request, callNumber: m.callCount}
}

// makeOwnCall ends with a receipt, or with an error before or after the commit.
func (m *redoModel) makeOwnCall() {
	m.applyRecoveries()
	call := m.generateCall()
	m.redo.startRequest(call.request.Operation)
	m.runRepetitions(m.random.IntN(2))
	call.request.Sequence = schema.NextSequence(0, m.getHead().Size) + 1
	if outcome := m.random.IntN(5); outcome > 0 {
		if receipt := m.appendRequest(call); outcome > 1 {
			m.addTrace("  the client gets the receipt")
			m.confirmed = append(m.confirmed, call)
			m.redo.recordInstanceChange(call.request, receipt)
		}
	}
	m.isRunning = m.redo.finishRequest(call.request.Operation) || m.isRunning
}

// resubmitCall gives the client a second receipt for an earlier call.
func (m *redoModel) resubmitCall() {
	m.applyRecoveries()
	if index := m.random.IntN(len(m.entries)); slices.Contains(m.confirmed, m.entries[index]) {
		m.addTrace("the client gets the receipt for index %d again", index)
		m.redo.recordInstanceChange(m.entries[index].request, m.buildReceipt(int64(index)))
	}
}

// loseEntries drops a suffix of the epoch's entries, of which a view change may carry some over.
func (m *redoModel) loseEntries() {
	head, epochStart := m.getHead(), int64(1)
	if len(m.recoveries) > 0 {
		epochStart = m.recoveries[len(m.recoveries)-1].Link.Boundary.Size
	}
	record := &schema.RecoveryRecord{Link: new(schema.EpochLink)}
	record.Tree.Size = epochStart + m.random.Int64N(head.Size-epochStart+1)
	record.Terms = &schema.RecoveryTerms{Epoch: head.Seal.Epoch, LostSize: head.Size + 1}
	m.addTrace("recovery to size %d", record.Tree.Size)
	dropped, carriesEntries := slices.Clone(m.entries[record.Tree.Size:]), m.random.IntN(2) == 0
	m.entries = m.entries[:record.Tree.Size]
	for _, entry := range dropped {
		if carriesEntries && m.random.IntN(2) == 0 {
			m.appendRequest(entry)
		}
	}
	m.entries = append(m.entries, make([]modelEntry, int(record.Terms.LostSize)+1-len(m.entries))...)
	record.Link.Boundary = *m.getHead()
	m.recoveries = append(m.recoveries, record)
}

func (m *redoModel) applyRecoveries() {
	for _, record := range m.recoveries[m.knownCount:] {
		m.knownCount++
		m.isRunning = m.redo.markLost(trust.Loss{Record: record}) || m.isRunning
	}
}

func (m *redoModel) runRepetitions(maxCount int) {
	m.applyRecoveries()
	for count := 0; count < maxCount && m.isRunning; count++ {
		next := m.redo.selectRepetition(m, m.getHead())
		if m.isRunning = next != nil; m.isRunning {
			m.addTrace("the attempt for %T returns %v", next.entry.operation, next.run(m.t.Context()))
		}
	}
}

func (m *redoModel) checkConvergence() {
	m.runRepetitions(100)
	state := replayModelEntries(m.entries)
	if state.address == "" || state.address == m.reinstated.address { // A reinstated registration counts as logged.
		state.addressCall, state.leaseCall = max(state.addressCall, m.reinstated.addressCall), max(state.leaseCall, m.reinstated.addressCall)
	}
	if isAddressWithdrawn, isLeaseReleased := m.computeWithdrawn(state); m.isRunning || isAddressWithdrawn && state.address != "" || isLeaseReleased && state.hasLease {
		m.failWithTrace("a withdrawal is missing from the state %+v, and isRunning is %t", state, m.isRunning)
	}
}

func TestRepetitionsRestoreEveryWithdrawalAndUndoNoLaterRequest(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10000) {
		m := &redoModel{t: t, random: rand.New(rand.NewPCG(seed, 0)), entries: make([]modelEntry, 1)}
		m.addTrace("seed %d", seed)
		steps := []func(){
			m.makeOwnCall, m.makeOwnCall, m.makeOwnCall, m.makeOwnCall, m.resubmitCall, m.loseEntries, m.loseEntries, m.checkConvergence,
			func() { m.appendRequest(m.generateCall()) }, // Another program makes the call.
			func() { m.runRepetitions(1) },
		}
		for range 4 + seed%24 {
			steps[m.random.IntN(len(steps))]()
		}
		m.checkConvergence()
	}
}
