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
)

// offerTimeout is how long a source keeps an old state for a peer that has stopped fetching it.
const offerTimeout = 30 * time.Second

// The transfer fetches a snapshot of the state when replay would take too long. Each chunk is
// proven against a committed seal on arrival. A source that lies or times out is abandoned, and
// the transfer starts again with the next one.
type transfer struct {
	*Node
	fetch    fetch
	download *download
	// offers holds the state that each peer is fetching from this replica.
	offers map[schema.MemberID]*offer
}

type download struct {
	// minSize keeps a source from offering a head that is genuine but old.
	minSize int64
	// head, edge and restorer are nil until the source's offer has arrived.
	head     *schema.Head
	edge     []byte
	restorer *state.Restorer
	// restoring is set while a job owns the restorer.
	restoring bool
}

type offer struct {
	view   *state.View
	expiry time.Duration
}

func (t *transfer) isActive() bool { return t.download != nil }

// advance takes the next step. No job may own the ledger.
func (t *transfer) advance() {
	d, now := t.download, t.scheduler.Now()
	switch {
	case d != nil && (d.restoring || t.fetch.isOutstanding(now)):
	case d != nil && d.restorer != nil && d.restorer.IsComplete():
		t.install(d)
	default:
		minSize := max(t.executor.tree.Size+1, t.ledger.GetMinSnapshotSize(), t.committer.getTargetSize()-maxReplayGap/2)
		if source := t.peers.selectSource(t.fetch.source, minSize); source != nil {
			t.logger.Info("fetching a snapshot", "source", source.Name)
			t.download = &download{minSize: minSize}
			t.request(source.ID, &FetchSnapshot{})
		}
	}
}

func (t *transfer) request(source schema.MemberID, request *FetchSnapshot) {
	t.fetch.begin(source, t.scheduler.Now())
	t.peers.send(source, request)
}

// receivePart continues the download. After an error no request is outstanding, so the next
// advance starts again.
func (t *transfer) receivePart(from *peer, part *SnapshotPart) {
	d := t.download
	if d == nil || d.restoring || part.FetchSnapshot != d.buildRequest() || !t.fetch.end(from.ID) || len(part.Data) == 0 {
		return
	}
	d.restoring = true
	chain := t.chain
	var err error
	t.scheduler.Go(sched.Urgent, func() {
		switch {
		case d.head != nil:
			err = d.restorer.AddChunk(part.Data)
		case getHeadSize(part.Head) < d.minSize:
			err = fmt.Errorf("offered snapshot has size %d, expected at least %d", getHeadSize(part.Head), d.minSize)
		default:
			if err = chain.VerifyHead(part.Head); err == nil {
				d.head, d.edge = part.Head, part.Data
				d.restorer, err = state.NewRestorer(chain.Genesis(), d.head.Seal, d.head.Size)
			}
		}
	}, func() {
		d.restoring = false
		switch {
		case err != nil:
			t.peers.reportFault(from, ignoreUnknownEpoch(err))
			t.download = new(download)
		case d.restorer.IsComplete():
			t.catchUp.advance()
		default:
			request := d.buildRequest()
			t.request(from.ID, &request)
		}
	})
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
		t.diskMaintenance.snapshotRequired = true
	})
}

func (t *transfer) servePart(to *peer, request *FetchSnapshot) {
	head := t.committer.head
	if request.Size == 0 && head != nil {
		if t.offers == nil {
			t.offers = map[schema.MemberID]*offer{}
		}
		t.offers[to.ID] = &offer{view: t.committer.view}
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
		case offered == nil:
		case request.Size == 0:
			reply.Head = head
			data, err = t.ledger.Log.ExportEdge(head.Size)
		case request.Size == offered.view.LogSize():
			data, _, err = offered.view.EncodeSnapshotChunk(request.Cursor)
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
