package client

import (
	"container/list"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"sync"
	"time"

	"github.com/lomafreight/septet/schema"
)

// maxRedoEntries bounds the withdrawals that a client can repeat after a loss. It forgets the oldest.
const maxRedoEntries = 1 << 14

// A redoLog holds the host's committed requests that no Identity would repeat if an admin recovery dropped
// them: withdrawals and rotations of the host key. The zero value is ready to use.
type redoLog struct {
	mutex sync.Mutex
	// entries holds each *redoEntry in the order of its commit, and byName the withdrawals among them.
	entries     list.List
	byName      map[schema.InstanceName]*list.Element
	isRepeating bool
	// laterSearch is reset to nil by each loss, which may have dropped the entries that it has read.
	laterSearch *laterSearch
}

type redoEntry struct {
	operation schema.Operation
	// signers is nil for a withdrawal, which the current host key signs.
	signers  []ed25519.PrivateKey
	position logPosition
	// entryHash is the SHA-256 of the log entry at position: the request's own, or that of the later request that has superseded it.
	entryHash schema.Hash
	// lostBy, unless nil, may have dropped the request.
	lostBy *schema.RecoveryRecord
	// isMissing is set once the log that lostBy has recovered is known to lack the withdrawal.
	isMissing bool
	// pendingRegistrationCount counts this client's unanswered registrations of the instance, which suspend the repetition.
	pendingRegistrationCount int
}

func (e *redoEntry) setReceipt(receipt *schema.Receipt) {
	e.position, e.entryHash, e.lostBy = getReceiptPosition(receipt), sha256.Sum256(receipt.Entry), nil
}

// getInstanceName returns the instance that a host's operation changes, or nil.
func getInstanceName(operation schema.Operation) (name *schema.InstanceName, isWithdrawal bool) {
	switch o := operation.(type) {
	case *schema.Issue:
		return &o.Name, false
	case *schema.Register:
		return &o.Name, false
	case *schema.Deregister:
		return &o.Name, true
	case *schema.Release:
		return &o.Name, true
	default:
		return nil, false
	}
}

// isIssueWithoutAddress reports whether operation takes the lease of a released instance again, and restores no endpoint.
func isIssueWithoutAddress(operation schema.Operation) bool {
	issue, isIssue := operation.(*schema.Issue)
	return isIssue && issue.Address == ""
}

// supersedeWithdrawal must precede the choice of operation's sequence number, which then exceeds that of any repetition.
// It returns the withdrawal that operation has suspended, or nil. The caller must pass it to finishRegistration.
func (l *redoLog) supersedeWithdrawal(operation schema.Operation) (suspended *list.Element) {
	name, isWithdrawal := getInstanceName(operation)
	if name == nil || isWithdrawal {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	element := l.byName[*name]
	if element == nil {
		return nil
	}
	entry := element.Value.(*redoEntry)
	if isIssueWithoutAddress(operation) {
		entry.operation = &schema.Deregister{Name: *name}
		return nil
	}
	entry.pendingRegistrationCount++
	return element
}

// finishRegistration removes the suspended withdrawal if the registration may have committed, and otherwise resumes it.
// It reports whether the caller must start repeatLostRequests.
func (l *redoLog) finishRegistration(suspended *list.Element, mayHaveCommitted bool) (mustStart bool) {
	if suspended == nil {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if mayHaveCommitted {
		l.removeLocked(suspended)
		return false
	}
	entry := suspended.Value.(*redoEntry)
	entry.pendingRegistrationCount--
	mustStart = entry.lostBy != nil && !l.isRepeating
	l.isRepeating = l.isRepeating || mustStart
	return mustStart
}

func (l *redoLog) removeLocked(element *list.Element) {
	if name, _ := getInstanceName(element.Value.(*redoEntry).operation); name != nil && l.byName[*name] == element {
		delete(l.byName, *name)
	}
	l.entries.Remove(element)
}

// recordCommit ignores an operation that is neither a withdrawal nor a rotation.
func (l *redoLog) recordCommit(operation schema.Operation, signers []ed25519.PrivateKey, receipt *schema.Receipt) {
	name, isWithdrawal := getInstanceName(operation)
	if _, isRotation := operation.(*schema.RotateHostKey); !isRotation && !isWithdrawal {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	entry := &redoEntry{operation: operation, signers: signers}
	entry.setReceipt(receipt)
	element := l.entries.PushBack(entry)
	if isWithdrawal {
		if l.byName == nil {
			l.byName = map[schema.InstanceName]*list.Element{}
		}
		if earlier := l.byName[*name]; earlier != nil {
			l.removeLocked(earlier)
		}
		entry.signers, l.byName[*name] = nil, element
	}
	if l.entries.Len() > maxRedoEntries {
		l.removeLocked(l.entries.Front())
	}
}

// markLost reports whether the caller must start repeatLostRequests.
func (l *redoLog) markLost(loss logLoss) (mustStart bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for element := l.entries.Front(); element != nil; element = element.Next() {
		if entry := element.Value.(*redoEntry); loss.containsPosition(entry.position) {
			entry.lostBy, entry.isMissing, mustStart = loss.record, false, !l.isRepeating
		}
	}
	l.isRepeating, l.laterSearch = l.isRepeating || mustStart, nil
	return mustStart
}

// findLostLocked returns the first lost rotation, since the withdrawals need the current key, or else the first lost withdrawal
// that is not suspended.
func (l *redoLog) findLostLocked() (found *list.Element) {
	for element := l.entries.Front(); element != nil; element = element.Next() {
		entry := element.Value.(*redoEntry)
		if entry.lostBy != nil && entry.signers != nil {
			return element
		}
		if entry.lostBy != nil && entry.pendingRegistrationCount == 0 && found == nil {
			found = element
		}
	}
	return found
}

// repeatLostRequests runs until the cluster has answered each lost entry, or the client is closed.
func (c *Client) repeatLostRequests() {
	var search keptSearch
	for failureCount, isDone := 0, false; !isDone && c.lifetime.Err() == nil; {
		var err error
		if isDone, err = c.repeatLostRequest(&search, failureCount > 0); err == nil {
			failureCount = 0
			continue
		}
		failureCount++
		c.config.Logger.Warn("cannot repeat a request that an admin recovery has lost", "error", err)
		sleepUnlessDone(c.lifetime, computeBackoff(minUpdateDelay, maxUpdateDelay, failureCount))
	}
}

// repeatLostRequest never signs a request again by itself, since a later registration may have superseded it.
func (c *Client) repeatLostRequest(search *keptSearch, isRetry bool) (isDone bool, err error) {
	ctx, cancel := context.WithTimeout(c.lifetime, time.Minute)
	defer cancel()
	getHead := c.getRecentHead
	if isRetry {
		getHead = c.GetHead
	}
	head, err := getHead(ctx)
	if err != nil {
		return false, err
	}
	l := &c.redo
	l.mutex.Lock()
	element := l.findLostLocked()
	if element == nil {
		l.isRepeating, l.laterSearch = false, nil
		l.mutex.Unlock()
		return true, nil
	}
	entry := element.Value.(*redoEntry)
	if entry.signers == nil && !entry.isMissing {
		l.mutex.Unlock()
		return false, c.resolveWithdrawal(ctx, search, entry)
	}
	var later *laterSearch
	signers := entry.signers
	if name, isWithdrawal := getInstanceName(entry.operation); isWithdrawal {
		later, signers = c.getLaterSearchLocked(entry.lostBy, head), []ed25519.PrivateKey{c.getHostKey()}
		requests := later.instances[*name]
		if requests.hasIssueWithoutAddress {
			entry.operation = &schema.Deregister{Name: *name}
		}
		if requests.setsEndpoint { // markLost selects the entry again if another recovery drops that request.
			entry.position, entry.entryHash, entry.lostBy = requests.position, requests.entryHash, nil
			l.mutex.Unlock()
			return false, nil
		}
	}
	request, err := c.buildRequest(head, entry.operation, c.config.Validity, signers)
	if err == nil && later != nil {
		request.Sequence = schema.NextSequence(0, later.nextIndex)
	}
	l.mutex.Unlock()
	if err != nil {
		return false, err
	}
	schema.SignRequests(c.config.GenesisHash, signers[0], request)
	receipt, err := c.submit(ctx, head, request, checkCommit)
	if later != nil && IsRejected(err, schema.Superseded) {
		if err = c.advanceLaterSearch(ctx, later); FindRejection(err) == nil {
			return false, err
		}
		c.config.Logger.Warn("not repeating a lost withdrawal: cannot search the log for a later registration", "index", later.nextIndex, "error", err)
	}
	if err != nil && (FindRejection(err) == nil || IsRejected(err, schema.Expired) || IsRejected(err, schema.Superseded)) {
		return false, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if receipt == nil { // The recovered log lacks its object, has kept the rotation, or is pruned.
		l.removeLocked(element)
	} else {
		entry.setReceipt(receipt)
	}
	return false, nil
}
