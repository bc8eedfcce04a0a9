package blocking

import (
	"container/list"
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"sync"

	"github.com/lomafreight/septet/internal/host/trust"
	"github.com/lomafreight/septet/schema"
)

// A committed withdrawal stays in the redo log until a later one includes its effect. No registration removes or changes
// it, whatever its outcome. After each loss, the recovered log alone decides what to repeat: see redosearch.go.

// maxRedoEntries bounds the withdrawals that a client can repeat after a loss. It forgets the oldest.
const maxRedoEntries = 1 << 14

// A redoLog holds the host's committed requests that no Identity would repeat if an admin recovery dropped
// them: withdrawals and rotations of the host key. The zero value is ready to use.
type redoLog struct {
	mutex sync.Mutex
	// entries holds each *redoEntry in the order of its commit, and withdrawals indexes them.
	entries     list.List
	withdrawals map[withdrawalKey]*list.Element
	// pendingRegistrations counts this client's unanswered registrations, which suspend a repetition.
	pendingRegistrations map[schema.InstanceName]int
	isRepeating          bool
	// searches is cleared by each loss, which may have dropped the entries that they have read.
	searches map[*schema.RecoveryRecord]*redoSearch
}

type withdrawalKey struct {
	name      schema.InstanceName
	isRelease bool
}

type redoEntry struct {
	operation schema.Operation
	// signers is nil for a withdrawal, which the current host key signs.
	signers []ed25519.PrivateKey
	// position, sequence and entryHash, a SHA-256, identify the latest commit of operation.
	position  trust.Position
	sequence  uint64
	entryHash schema.Hash
	// laterAddress is the endpoint that this client's later committed requests have left, or empty. lastSequence is that of the last.
	laterAddress string
	lastSequence uint64
	// lostBy, unless nil, may have dropped that commit.
	lostBy *schema.RecoveryRecord
	// resolvedAt is the part of the log because of which the request needs no repetition, unless isDue is set.
	resolvedAt trust.Position
	isDue      bool
}

func (e *redoEntry) setCommit(request *schema.Request, receipt *schema.Receipt) {
	e.sequence, e.lastSequence, e.entryHash = request.Sequence, request.Sequence, sha256.Sum256(receipt.Entry)
	e.markKept(trust.GetReceiptPosition(receipt))
}

func (e *redoEntry) markKept(position trust.Position) {
	e.position, e.lostBy = position, nil
	e.markResolved(position)
}

func (e *redoEntry) markResolved(position trust.Position) { e.resolvedAt, e.isDue = position, false }

// precedesCommit orders two requests on one instance. Before state version 3, a recovery sets their sequence numbers back.
func (e *redoEntry) precedesCommit(request *schema.Request, receipt *schema.Receipt) bool {
	return e.lastSequence < request.Sequence || receipt.Head.Seal.StateVersion < 3 && e.lostBy != nil && receipt.Index >= e.lostBy.Link.Boundary.Size
}

// An instanceChange describes a host's operation on an instance.
type instanceChange struct {
	name schema.InstanceName
	// address is empty for a withdrawal, and for an Issue that only takes the lease.
	address                 string
	isWithdrawal, isRelease bool
}

func getInstanceChange(operation schema.Operation) (_ instanceChange, isInstanceChange bool) {
	switch o := operation.(type) {
	case *schema.Issue:
		return instanceChange{name: o.Name, address: o.Address}, true
	case *schema.Register:
		return instanceChange{name: o.Name, address: o.Address}, true
	case *schema.Deregister:
		return instanceChange{name: o.Name, isWithdrawal: true}, true
	case *schema.Release:
		return instanceChange{name: o.Name, isWithdrawal: true, isRelease: true}, true
	default:
		return instanceChange{}, false
	}
}

// startRequest must precede the choice of operation's sequence number, which then exceeds that of any repetition.
// Under state version 1 nothing else keeps a repetition from undoing a concurrent registration.
func (l *redoLog) startRequest(operation schema.Operation) {
	change, _ := getInstanceChange(operation)
	if change.address == "" {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.pendingRegistrations == nil {
		l.pendingRegistrations = map[schema.InstanceName]int{}
	}
	l.pendingRegistrations[change.name]++
}

// finishRequest undoes startRequest, and reports whether the caller must start repeatLostRequests.
func (l *redoLog) finishRequest(operation schema.Operation) (mustStart bool) {
	change, _ := getInstanceChange(operation)
	if change.address == "" {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.pendingRegistrations[change.name]--; l.pendingRegistrations[change.name] == 0 {
		delete(l.pendingRegistrations, change.name)
	}
	mustStart = !l.isRepeating && slices.ContainsFunc(l.listWithdrawalsLocked(change.name), func(e *list.Element) bool { return e.Value.(*redoEntry).isDue })
	l.isRepeating = l.isRepeating || mustStart
	return mustStart
}

func (l *redoLog) listWithdrawalsLocked(name schema.InstanceName) (elements []*list.Element) {
	for _, isRelease := range []bool{false, true} {
		if element := l.withdrawals[withdrawalKey{name, isRelease}]; element != nil {
			elements = append(elements, element)
		}
	}
	return elements
}

func (l *redoLog) appendLocked(request *schema.Request, signers []ed25519.PrivateKey, receipt *schema.Receipt) *list.Element {
	if l.entries.Len() >= maxRedoEntries {
		l.removeLocked(l.entries.Front())
	}
	entry := &redoEntry{operation: request.Operation, signers: signers}
	entry.setCommit(request, receipt)
	return l.entries.PushBack(entry)
}

func (l *redoLog) removeLocked(element *list.Element) {
	entry := l.entries.Remove(element).(*redoEntry)
	entry.isDue = false
	change, _ := getInstanceChange(entry.operation)
	if key := (withdrawalKey{change.name, change.isRelease}); l.withdrawals[key] == element {
		delete(l.withdrawals, key)
	}
}

// recordRotation ignores a request that is no rotation of the host key.
func (l *redoLog) recordRotation(request *schema.Request, signers []ed25519.PrivateKey, receipt *schema.Receipt) {
	if _, isRotation := request.Operation.(*schema.RotateHostKey); isRotation {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.appendLocked(request, signers, receipt)
	}
}

// recordInstanceChange ignores a request that changes no instance. Receipts may arrive in any order, and more than once.
func (l *redoLog) recordInstanceChange(request *schema.Request, receipt *schema.Receipt) {
	change, isInstanceChange := getInstanceChange(request.Operation)
	if !isInstanceChange || !change.isWithdrawal && change.address == "" {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	elements := l.listWithdrawalsLocked(change.name)
	if slices.ContainsFunc(elements, func(e *list.Element) bool { return !e.Value.(*redoEntry).precedesCommit(request, receipt) }) {
		return
	}
	for _, element := range elements {
		entry := element.Value.(*redoEntry)
		entry.laterAddress, entry.lastSequence = change.address, request.Sequence
		if _, isDeregister := entry.operation.(*schema.Deregister); change.isRelease || change.isWithdrawal && isDeregister {
			l.removeLocked(element)
		}
	}
	if key := (withdrawalKey{change.name, change.isRelease}); change.isWithdrawal && l.withdrawals[key] == nil {
		if l.withdrawals == nil {
			l.withdrawals = map[withdrawalKey]*list.Element{}
		}
		l.withdrawals[key] = l.appendLocked(request, nil, receipt)
	}
}

// markLost reports whether the caller must start repeatLostRequests.
func (l *redoLog) markLost(loss trust.Loss) (mustStart bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for element := l.entries.Front(); element != nil; element = element.Next() {
		entry := element.Value.(*redoEntry)
		if loss.ContainsPosition(entry.position) {
			entry.lostBy = loss.Record
		} else if !loss.ContainsPosition(entry.resolvedAt) {
			continue
		}
		entry.isDue, mustStart = true, !l.isRepeating
	}
	l.isRepeating, l.searches = l.isRepeating || mustStart, nil
	return mustStart
}

// findDueLocked returns the first lost rotation, since the withdrawals need the current key, or else the first lost withdrawal
// that is not suspended.
func (l *redoLog) findDueLocked() (found *list.Element) {
	for element := l.entries.Front(); element != nil; element = element.Next() {
		entry := element.Value.(*redoEntry)
		if entry.isDue && entry.signers != nil {
			return element
		}
		if entry.isDue && found == nil && !l.isSuspendedLocked(entry) {
			found = element
		}
	}
	return found
}

func (l *redoLog) isSuspendedLocked(entry *redoEntry) bool {
	change, _ := getInstanceChange(entry.operation)
	return l.pendingRegistrations[change.name] > 0
}
