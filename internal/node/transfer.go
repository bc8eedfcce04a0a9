package node

import (
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/lomafreight/septet/internal/ledger"
	"github.com/lomafreight/septet/internal/sched"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

const (
	// offerTimeout is how long a source keeps an old state for a peer that has stopped fetching it.
	offerTimeout = 30 * time.Second
	// storedOfferInterval limits how often a peer can have a stored snapshot's checksum verified.
	storedOfferInterval = time.Second
)

// The transfer fetches a snapshot: of the current state when replay would take too long, and of a
// past state for the snapshotKeeper. Each chunk is proven against a committed seal on arrival. A
// source that lies or times out is abandoned, and the transfer starts again with the next one.
type transfer struct {
	*Node
	fetch    fetch
	download *download
	// offers holds the state that each peer is fetching from this replica.
	offers map[schema.MemberID]*offer
}

type download struct {
	// isRepair marks the download of a past state, which yields to that of the current one.
	isRepair bool
	// checkOffer refuses a head that is genuine but not the one requested.
	checkOffer func(*schema.Head) error
	// head, edge and restorer are nil until the source's offer has arrived.
	head     *schema.Head
	edge     []byte
	restorer *state.Restorer
	// restoring is set while a job owns the restorer.
	restoring bool
}

type offer struct {
	// view is nil for a stored snapshot.
	view *state.View
	// Once the offer is listed, only the peer's serve jobs use head. They do not overlap.
	head   *schema.Head
	expiry time.Duration
}

func (t *transfer) isActive() bool { return t.download != nil && !t.download.isRepair }

// isWaiting reports whether the download awaits a reply or its verification.
func (t *transfer) isWaiting() bool {
	return t.download != nil && (t.download.restoring || t.fetch.isOutstanding(t.scheduler.Now()))
}

func (d *download) isComplete() bool { return d != nil && d.restorer != nil && d.restorer.IsComplete() }

// advance takes the next step. No job may own the ledger.
func (t *transfer) advance() {
	if !t.isActive() {
		t.download = nil
	}
	switch {
	case t.isWaiting():
	case t.download.isComplete():
		t.install(t.download)
	default:
		minSize := max(t.executor.tree.Size+1, t.ledger.GetMinSnapshotSize(), t.committer.getTargetSize()-maxReplayGap/2)
		if source := t.peers.selectSource(t.fetch.source, minSize); source != nil {
			t.logger.Info("fetching a snapshot", "source", source.Name)
			t.download = &download{checkOffer: func(head *schema.Head) error {
				if head.Size < minSize {
					return fmt.Errorf("offered snapshot has size %d, expected at least %d", head.Size, minSize)
				}
				return nil
			}}
			t.request(source.ID, &FetchSnapshot{})
		}
	}
}

func (t *transfer) request(source schema.MemberID, request Message) {
	t.fetch.begin(source, t.scheduler.Now())
	t.peers.send(source, request)
}

// receivePart continues the download. After an error no request is outstanding, so the next
// advance or repair starts again.
func (t *transfer) receivePart(from *peer, part *SnapshotPart) {
	d := t.download
	if d == nil || d.restoring || part.FetchSnapshot != d.buildRequest() || !t.fetch.end(from.ID) || d.isRefusal(part) {
		return
	}
	d.restoring = true
	chain, class := t.chain, sched.Urgent
	if d.isRepair {
		class = sched.Bulk
	}
	var err error
	t.scheduler.Go(class, func() { err = d.addPart(part, chain) }, func() {
		d.restoring = false
		switch {
		case t.download != d:
		case err != nil:
			t.peers.reportFault(from, ignoreUnknownEpoch(err))
			t.download = &download{isRepair: d.isRepair}
		case d.isComplete():
			t.catchUp.advance()
		default:
			request := d.buildRequest()
			t.request(from.ID, &request)
		}
	})
}

func (d *download) isRefusal(part *SnapshotPart) bool {
	if d.head != nil {
		return len(part.Data) == 0
	}
	return part.Head == nil || len(part.Data) == 0 && !d.isRepair
}

func (d *download) addPart(part *SnapshotPart, chain *verify.Chain) (err error) {
	if d.head != nil {
		return d.restorer.AddChunk(part.Data)
	}
	if err := chain.VerifyHead(part.Head); err != nil {
		return err
	}
	if err := d.checkOffer(part.Head); err != nil {
		return err
	}
	d.head, d.edge = part.Head, part.Data
	d.restorer, err = state.NewRestorer(chain.Genesis(), d.head.Seal, d.head.Size)
	return err
}

func (d *download) buildRequest() FetchSnapshot {
	if d.restorer == nil {
		return FetchSnapshot{}
	}
	return FetchSnapshot{Size: d.head.Size, Cursor: d.restorer.Cursor()}
}

func (t *transfer) install(d *download) {
	if t.download = nil; d.head.Size <= t.executor.tree.Size {
		return
	}
	source := t.peers.find(t.fetch.source)
	var edgeErr error
	t.executor.modifyLedger(func() ([]*ledger.Batch, error) {
		machine, err := d.restorer.Finish()
		if err != nil {
			return nil, err
		}
		batches, err := t.ledger.Install(d.head, d.edge, machine)
		if errors.Is(err, ledger.ErrUnproven) {
			edgeErr = err
			return nil, nil
		}
		return batches, err
	}, func(batches []*ledger.Batch) {
		if t.peers.reportFault(source, edgeErr); len(batches) == 0 {
			return
		}
		t.logger.Info("installed a snapshot", "size", d.head.Size)
		t.counters.SnapshotsInstalled++
		t.catchUp.goal = d.head
		t.intake.observeReplay()
		t.snapshots.isRequired = true
	})
}

func (t *transfer) addOffer(to *peer, offered *offer) {
	if t.offers == nil {
		t.offers = map[schema.MemberID]*offer{}
	}
	t.offers[to.ID], offered.expiry = offered, t.scheduler.Now()+offerTimeout
}

// offerStoredSnapshot refuses while the cluster is busy, since a repair can wait.
func (t *transfer) offerStoredSnapshot(to *peer, request *FetchStoredSnapshot) {
	offered := new(offer)
	t.addOffer(to, offered)
	mayRead := !t.intake.isBusy() && t.isDue(&to.nextStoredOffer, storedOfferInterval)
	t.peers.serve(to, func() Message {
		if mayRead {
			if head, err := t.ledger.FindSnapshot(request.AgeRange); err == nil {
				offered.head = head
			}
		}
		return &SnapshotPart{Head: offered.head}
	})
}

func (t *transfer) servePart(to *peer, request *FetchSnapshot) {
	if request.Size == 0 && t.committer.head != nil {
		t.addOffer(to, &offer{view: t.committer.view, head: t.committer.head})
	}
	offered := t.offers[to.ID]
	if offered != nil {
		offered.expiry = t.scheduler.Now() + offerTimeout
	}
	t.peers.serve(to, func() Message {
		reply := &SnapshotPart{FetchSnapshot: *request}
		var data []byte
		var err error
		switch {
		case offered == nil || offered.head == nil:
		case request.Size == 0:
			reply.Head = offered.head
			data, err = t.ledger.Log.ExportEdge(offered.head.Size)
		case request.Size != offered.head.Size:
		case offered.view != nil:
			data, _, err = offered.view.EncodeSnapshotChunk(request.Cursor)
		default:
			data, err = t.ledger.ReadSnapshotChunk(offered.head, request.Cursor)
		}
		if err == nil {
			reply.Data = data
		}
		return reply
	})
}

func (t *transfer) releaseIdleOffers() {
	maps.DeleteFunc(t.offers, func(_ schema.MemberID, o *offer) bool { return t.scheduler.Now() > o.expiry })
}
