package blocking

import (
	"cmp"
	"container/list"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"github.com/lomafreight/septet/internal/base/backoff"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/internal/host/trust"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/schema"
)

// errSearchRefused says that a lost withdrawal was given up, since it might undo a later registration.
var errSearchRefused = errors.New("the replicas refuse to serve the entries that may hold a later registration")

// errHostKeyRotated replaces an Unauthorized refusal that a retry with the new host key may not get.
var errHostKeyRotated = errors.New("the replicas refuse a host key that RotateHostKey may have retired")

// A redoCluster is a redoLog's access to the recovered cluster. redoClient implements it.
type redoCluster interface {
	GetReceipt(ctx context.Context, index int64) (*schema.Receipt, schema.Entry, error)
	getLargerHead(ctx context.Context, size int64) (*schema.Head, error)
	listRecoveries() []*schema.RecoveryRecord
	resolveAddress(ctx context.Context, name schema.InstanceName, minSize int64) (string, trust.Position, error)
	signRepetition(head *schema.Head, operation schema.Operation, signers []ed25519.PrivateKey, sequence uint64) (*schema.Request, error)
	submitRequest(ctx context.Context, request *schema.Request) (*schema.Receipt, error)
}

// A redoClient serves one attempt, at whose start the client had initialHostKey.
type redoClient struct {
	*Client
	initialHostKey ed25519.PrivateKey
}

// translateRefusal returns errHostKeyRotated, which leaves the entry due, if a rotation may have caused err, and otherwise err.
func (c redoClient) translateRefusal(ctx context.Context, err error) error {
	refusal := peers.GetRefusal(err)
	if rejected := submit.FindRejection(err); rejected != nil {
		refusal = &rejected.Refusal
	}
	if refusal != nil && refusal.Code == schema.Unauthorized && c.mayHaveRotated(ctx, c.initialHostKey) {
		return errHostKeyRotated
	}
	return err
}

func (c redoClient) GetReceipt(ctx context.Context, index int64) (*schema.Receipt, schema.Entry, error) {
	receipt, entry, err := c.Client.GetReceipt(ctx, index)
	return receipt, entry, c.translateRefusal(ctx, err)
}

func (c redoClient) submitRequest(ctx context.Context, request *schema.Request) (*schema.Receipt, error) {
	receipt, err := getReceipt(Await(ctx, c.Client, func(scope *sched.Scope, done func(*submit.Result, error)) {
		c.core.Submitter.Execute(scope, submit.Request{Signed: request}, done)
	}))
	if _, isRotation := request.Operation.(*schema.RotateHostKey); isRotation { // A retry would have the same signers.
		return receipt, err
	}
	return receipt, c.translateRefusal(ctx, err)
}

// repeatLostRequests runs until the cluster has answered each lost entry, or the client is closed.
func (c *Client) repeatLostRequests() {
	for failureCount, isDone := 0, false; !isDone && c.lifetime.Err() == nil; {
		var err error
		if isDone, err = c.repeatLostRequest(failureCount > 0); err == nil {
			failureCount = 0
			continue
		}
		c.config.Logger.Warn("cannot repeat a request that an admin recovery has lost", "error", err)
		if !errors.Is(err, errSearchRefused) {
			failureCount++
			sleepUnlessDone(c.lifetime, backoff.Compute(nil, env.MinRetryDelay, env.MaxRetryDelay, failureCount))
		}
	}
}

func (c *Client) repeatLostRequest(isRetry bool) (isDone bool, err error) {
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
	next := c.redo.selectRepetition(redoClient{c, c.getHostKey()}, head)
	if next == nil {
		return true, nil
	}
	return false, next.run(ctx)
}

func (c *Client) listRecoveries() []*schema.RecoveryRecord { return c.core.Trust.ListRecoveries() }

func (c *Client) getLargerHead(ctx context.Context, size int64) (*schema.Head, error) {
	return Await(ctx, c, func(scope *sched.Scope, done func(*schema.Head, error)) {
		c.core.Reader.GetLargerHead(scope, size, done)
	})
}

// resolveAddress returns the instance's address, even if it is unhealthy, under a head of at least minSize entries that no
// recovery has dropped. The address is empty if there is none, or if the host may not look it up.
func (c redoClient) resolveAddress(ctx context.Context, name schema.InstanceName, minSize int64) (string, trust.Position, error) {
	resolver, err := c.StartResolver(ctx)
	if err != nil {
		return "", trust.Position{}, err
	}
	lookup := names.LookupFunc(func(query names.Query) (names.Answer, error) { return resolver.Resolve(ctx, query) })
	answer, err := lookup.LookUpName(names.Query{Service: name.Service, Instance: name.Instance})
	err = c.translateRefusal(ctx, err)
	switch refusal := peers.GetRefusal(err); {
	case refusal != nil && refusal.Code == schema.Unauthorized:
	case err != nil:
		return "", trust.Position{}, err
	case answer.Head.Size < minSize || c.core.Trust.MayBeDropped(answer.Head, answer.Head.Size):
		return "", trust.Position{}, fmt.Errorf("the lookup of %s has a head of size %d from before the recovery", name, answer.Head.Size)
	case len(answer.Endpoints) > 0:
		return answer.Endpoints[0].Address, trust.GetPosition(answer.Head), nil
	}
	return "", trust.Position{}, nil
}

// signRepetition signs with the host key if signers is nil, and draws the sequence number if that is 0.
func (c *Client) signRepetition(head *schema.Head, operation schema.Operation, signers []ed25519.PrivateKey, sequence uint64) (*schema.Request, error) {
	if signers == nil {
		signers = []ed25519.PrivateKey{c.getHostKey()}
	}
	drawn, expiry := schema.DrawSequenceAndExpiry(0, head.Size, &head.Seal, c.config.Validity)
	request, err := schema.NewRequest(c.config.GenesisHash, signers[0], cmp.Or(sequence, drawn), expiry, operation)
	for i := 1; err == nil && i < len(signers); i++ {
		request.Approve(c.config.GenesisHash, signers[i])
	}
	return request, err
}

// A repetition is one attempt to resolve a due entry. It never signs twice, since a registration may have superseded its request.
type repetition struct {
	log     *redoLog
	cluster redoCluster
	head    *schema.Head
	search  *redoSearch
	element *list.Element
	// entry is a copy, which needs no mutex.
	entry redoEntry
}

// selectRepetition returns nil, and clears isRepeating, if no entry is due.
func (l *redoLog) selectRepetition(cluster redoCluster, head *schema.Head) *repetition {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	element := l.findDueLocked()
	if element == nil {
		l.isRepeating, l.searches = false, nil
		return nil
	}
	entry := element.Value.(*redoEntry)
	if l.searches == nil {
		l.searches = map[*schema.RecoveryRecord]*redoSearch{}
	}
	if l.searches[entry.lostBy] == nil {
		l.searches[entry.lostBy] = newRedoSearch(cluster, entry.lostBy, head)
	}
	return &repetition{l, cluster, head, l.searches[entry.lostBy], element, *entry}
}

// updateEntry calls update with the mutex held, unless the entry was removed or another loss has made the attempt obsolete.
func (r *repetition) updateEntry(update func(*redoEntry)) {
	r.log.mutex.Lock()
	defer r.log.mutex.Unlock()
	if entry := r.element.Value.(*redoEntry); entry.isDue && r.log.searches[entry.lostBy] == r.search {
		update(entry)
	}
}

func (r *repetition) run(ctx context.Context) error {
	if r.entry.signers != nil {
		return r.submitOperation(ctx, r.entry.operation, 0)
	}
	position, isKept, err := r.search.findKeptEntry(ctx, r.entry.position.Size-1, r.entry.entryHash)
	if err != nil && submit.FindRejection(err) == nil { // An entry that the replicas refuse to serve, such as a pruned one, counts as missing.
		return err
	}
	if isKept {
		r.updateEntry(func(entry *redoEntry) { entry.markKept(position) })
		return nil
	}
	operation, position, err := r.search.findMissingOperation(ctx, &r.entry)
	if err != nil {
		return err
	}
	if operation == nil {
		r.updateEntry(func(entry *redoEntry) { entry.markResolved(position) })
		return nil
	}
	if err = r.submitOperation(ctx, operation, schema.NextSequence(0, r.search.nextIndex)); !peers.IsRejected(err, schema.Superseded) {
		return err
	}
	if err = r.search.readLaterRequests(ctx); submit.FindRejection(err) == nil {
		return err
	}
	r.updateEntry(func(*redoEntry) { r.log.removeLocked(r.element) })
	return fmt.Errorf("%w: index %d: %w", errSearchRefused, r.search.nextIndex, err)
}

func (r *repetition) submitOperation(ctx context.Context, operation schema.Operation, sequence uint64) (err error) {
	var request *schema.Request
	r.updateEntry(func(entry *redoEntry) {
		if !r.log.isSuspendedLocked(entry) {
			request, err = r.cluster.signRepetition(r.head, operation, entry.signers, sequence)
		}
	})
	if request == nil {
		return err
	}
	receipt, err := r.cluster.submitRequest(ctx, request)
	if err != nil && (submit.FindRejection(err) == nil || peers.IsRejected(err, schema.Expired) || peers.IsRejected(err, schema.Superseded)) {
		return err
	}
	r.updateEntry(func(entry *redoEntry) {
		switch {
		case err != nil: // The recovered log lacks its object, or has kept the rotation.
			r.log.removeLocked(r.element)
		case operation == entry.operation:
			entry.setCommit(request, receipt)
		default:
			entry.markResolved(trust.GetReceiptPosition(receipt))
		}
	})
	return nil
}
