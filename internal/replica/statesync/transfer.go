package statesync

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/replica/peers"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

const (
	// chunkWindow is the number of chunks that may be requested ahead of verification.
	chunkWindow = 12
	// minStallTimeout doubles with each download in a row that stalls, up to maxFetchTimeout.
	minStallTimeout = 2 * time.Second
)

// A snapshotDownloader fetches one snapshot at a time. It takes the largest head that sources offer,
// and then asks every peer for chunks of that state, a different one each. Each chunk is proven against
// the head's seal, so a source that lies or fails costs only the chunks that were assigned to it.
type snapshotDownloader struct {
	*Config
	class        sched.Class
	download     *download
	stallTimeout time.Duration
	// failedSources have offered a state and not delivered it. They are not asked while others remain.
	failedSources []schema.MemberID
}

// A fetchedSnapshot is an accepted offer, with the chunks that have been verified for it.
type fetchedSnapshot struct {
	head     *schema.Head
	edge     []byte
	restorer *state.Restorer
}

// An offerCheck reports whether an offer with a verified head is usable. An error is the source's
// fault. It runs off the loop.
type offerCheck func(offer *peermsg.SnapshotPart) (isUsable bool, err error)

type download struct {
	checkOffer offerCheck
	// awaited lists the asked sources whose offers have not arrived. The unchecked offers include those.
	asked, awaited      []schema.MemberID
	uncheckedOfferCount int
	// snapshot is the largest offer so far, and is final once sources is not nil.
	snapshot     *fetchedSnapshot
	offeredSizes map[schema.MemberID]int64
	// deadline ends the wait for offers, and later that for the next chunk.
	deadline time.Duration

	sources map[schema.MemberID]*chunkSource
	// cursors has the cursor of each verified chunk, and then that of the next one.
	cursors []state.SnapshotCursor
	// received holds the unverified chunks by index.
	received map[int]receivedChunk
	// isVerifying is set while a job owns the restorer.
	isVerifying bool
}

type chunkSource struct {
	timer fetchTimer
	// index is that of the chunk that was requested last.
	index int
	// isExcluded is set once the source has refused, or sent an invalid chunk.
	isExcluded bool
}

type receivedChunk struct {
	source schema.MemberID
	data   []byte
}

func (d *download) getNextIndex() int { return len(d.cursors) - 1 }

func (d *download) isComplete() bool { return d.cursors[d.getNextIndex()].IsEnd() }

func (s *snapshotDownloader) isActive() bool { return s.download != nil }

// isRefusedByLaterSources reports whether at most f sources of the active download remain, and more
// than f that were not asked for an offer have refused it.
func (s *snapshotDownloader) isRefusedByLaterSources() bool {
	d, refusalCount := s.download, 0
	for id, source := range d.sources {
		if source.isExcluded && !slices.Contains(d.asked, id) {
			refusalCount++
		}
	}
	return refusalCount > s.getMaxFaulty() && len(s.listChunkSources(d)) <= s.getMaxFaulty()
}

// startDownload sends request, which asks for an offer, to each of sources.
func (s *snapshotDownloader) startDownload(sources []schema.MemberID, request peermsg.Message, checkOffer offerCheck) {
	if len(sources) == 0 {
		return
	}
	others := slices.DeleteFunc(slices.Clone(sources), func(id schema.MemberID) bool { return slices.Contains(s.failedSources, id) })
	if len(others) > 0 {
		sources = others
	} else {
		s.failedSources = nil
	}
	s.stallTimeout = max(s.stallTimeout, minStallTimeout)
	s.download = &download{
		checkOffer: checkOffer, asked: sources, awaited: slices.Clone(sources), uncheckedOfferCount: len(sources),
		deadline:     s.Scheduler.Now() + s.stallTimeout,
		offeredSizes: map[schema.MemberID]int64{}, cursors: []state.SnapshotCursor{{}}, received: map[int]receivedChunk{},
	}
	for _, source := range sources {
		s.Peers.Send(source, request)
	}
}

func (s *snapshotDownloader) endDownload() { s.download, s.stallTimeout, s.failedSources = nil, 0, nil }

// takeSnapshot ends a complete download and returns its result. Otherwise it returns nil.
func (s *snapshotDownloader) takeSnapshot() *fetchedSnapshot {
	d := s.download
	if d == nil || !d.isComplete() {
		return nil
	}
	s.endDownload()
	return d.snapshot
}

// continueDownload takes the steps that are due. It ends a download that has failed.
func (s *snapshotDownloader) continueDownload() {
	d := s.download
	if d == nil || d.isComplete() {
		return
	}
	if d.sources == nil {
		if d.uncheckedOfferCount > 0 && s.Scheduler.Now() < d.deadline {
			return
		}
		if d.snapshot == nil {
			s.abandonDownload()
			return
		}
		s.Logger.Info("fetching a snapshot", "size", d.snapshot.head.Size, "source_ids", slices.Sorted(slices.Values(d.asked)))
		d.sources, d.deadline = map[schema.MemberID]*chunkSource{}, s.Scheduler.Now()+s.stallTimeout
	}
	s.verifyNextChunk(d)
	// Of more than f sources one is correct, and will deliver however slow the link is.
	sources := s.listChunkSources(d)
	if !d.isVerifying && len(sources) <= s.getMaxFaulty() && s.Scheduler.Now() >= d.deadline {
		s.abandonDownload()
		return
	}
	// A source whose request has timed out chooses last, or it would take a late chunk ahead of idle ones.
	slices.SortStableFunc(sources, func(x, y schema.MemberID) int {
		return cmp.Compare(d.sources[x].timer.getTimeout(s.Scheduler.Now()), d.sources[y].timer.getTimeout(s.Scheduler.Now()))
	})
	for _, id := range sources {
		s.requestChunk(d, id)
	}
}

func (s *snapshotDownloader) abandonDownload() {
	if s.Scheduler.Now() >= s.download.deadline {
		s.stallTimeout = min(2*s.stallTimeout, maxFetchTimeout)
	}
	for _, id := range s.download.asked {
		if s.download.snapshot == nil || s.download.offeredSizes[id] == s.download.snapshot.head.Size {
			s.failedSources = append(s.failedSources, id)
		}
	}
	s.download = nil
}

// listChunkSources returns the responsive peers that may hold the state.
func (s *snapshotDownloader) listChunkSources(d *download) (ids []schema.MemberID) {
	for _, source := range s.Peers.ListResponsiveMembers() {
		if d.sources[source.ID] == nil {
			d.sources[source.ID] = new(chunkSource)
		}
		if !d.sources[source.ID].isExcluded && max(source.Announced.Size, d.offeredSizes[source.ID]) >= d.snapshot.head.Size {
			ids = append(ids, source.ID)
		}
	}
	return ids
}

func (s *snapshotDownloader) requestChunk(d *download, id schema.MemberID) {
	source, now, next := d.sources[id], s.Scheduler.Now(), d.getNextIndex()
	if source.timer.isOutstanding(now) {
		return
	}
	if index, found := d.selectChunk(now); found {
		source.index = index
		source.timer.recordRequest(now)
		s.Peers.Send(id, &peermsg.FetchSnapshot{Size: d.snapshot.head.Size, Cursor: d.cursors[next], SkipCount: uint8(index - next)})
	}
}

// selectChunk returns the first chunk in the window that is neither received nor requested, or else
// the first whose requests are all late.
func (d *download) selectChunk(now time.Duration) (index int, found bool) {
	requestTimes := map[int]time.Duration{}
	for _, source := range d.sources {
		if !source.isExcluded && source.timer.isOutstanding(now) {
			requestTimes[source.index] = max(requestTimes[source.index], source.timer.start)
		}
	}
	for _, mayDuplicate := range []bool{false, true} {
		for index := d.getNextIndex(); index < d.getNextIndex()+chunkWindow; index++ {
			_, isReceived := d.received[index]
			requestTime, isRequested := requestTimes[index]
			if !isReceived && (!isRequested || mayDuplicate && now-requestTime >= fetchHedgeDelay) {
				return index, true
			}
		}
	}
	return 0, false
}

func (s *snapshotDownloader) receivePart(from schema.MemberID, part *peermsg.SnapshotPart) {
	switch d := s.download; {
	case d == nil:
	case part.Size == 0:
		s.receiveOffer(d, from, part)
	case d.sources[from] != nil && part.Size == d.snapshot.head.Size:
		d.receiveChunk(from, part, s.Scheduler.Now())
		s.continueDownload()
	}
}

func (s *snapshotDownloader) receiveOffer(d *download, from schema.MemberID, offer *peermsg.SnapshotPart) {
	index := slices.Index(d.awaited, from)
	if index < 0 || d.sources != nil {
		return
	}
	d.awaited = slices.Delete(d.awaited, index, index+1)
	chain := s.GetChain()
	var offered *fetchedSnapshot
	var err error
	s.Scheduler.Go(s.class, func() { offered, err = verifyOffer(offer, chain, d.checkOffer) }, func() {
		s.Peers.ReportFault(from, peers.IgnoreUnknownEpoch(err))
		d.uncheckedOfferCount--
		if offered != nil && d.sources == nil {
			d.offeredSizes[from] = offered.head.Size
			// Only more than f offers include a correct one, and so a state that the other sources keep.
			if len(d.offeredSizes) > s.getMaxFaulty() {
				d.deadline = min(d.deadline, s.Scheduler.Now()+fetchHedgeDelay)
			}
			if d.snapshot == nil || offered.head.Size > d.snapshot.head.Size {
				d.snapshot = offered
			}
		}
		s.continueDownload()
	})
}

// verifyOffer returns nil for a refusal, or for an offer that is not usable.
func verifyOffer(offer *peermsg.SnapshotPart, chain *verify.Chain, checkOffer offerCheck) (*fetchedSnapshot, error) {
	if offer.Head == nil {
		return nil, nil
	}
	if err := chain.VerifyHead(offer.Head); err != nil {
		return nil, err
	}
	if isUsable, err := checkOffer(offer); !isUsable || err != nil {
		return nil, err
	}
	restorer, err := state.NewRestorer(chain.Genesis(), offer.Head.Seal, offer.Head.Size)
	if err != nil {
		return nil, err
	}
	return &fetchedSnapshot{head: offer.Head, edge: offer.Data, restorer: restorer}, nil
}

// receiveChunk also takes a reply whose request has timed out.
func (d *download) receiveChunk(from schema.MemberID, part *peermsg.SnapshotPart, now time.Duration) {
	source, base := d.sources[from], slices.Index(d.cursors, part.Cursor)
	source.isExcluded = source.isExcluded || part.IsRefused
	if source.isExcluded || base < 0 || part.SkipCount >= chunkWindow {
		return
	}
	index := base + int(part.SkipCount)
	if index == source.index {
		source.timer.recordReply(now)
	}
	if _, isReceived := d.received[index]; !isReceived && index >= d.getNextIndex() {
		d.received[index] = receivedChunk{from, part.Data}
	}
}

func (s *snapshotDownloader) verifyNextChunk(d *download) {
	chunk, isReceived := d.received[d.getNextIndex()]
	if !isReceived || d.isVerifying {
		return
	}
	d.isVerifying = true
	var err error
	s.Scheduler.Go(s.class, func() { err = d.snapshot.restorer.AddChunk(chunk.data) }, func() {
		d.isVerifying = false
		if err == nil {
			delete(d.received, d.getNextIndex())
			d.cursors, d.deadline = append(d.cursors, d.snapshot.restorer.Cursor()), s.Scheduler.Now()+s.stallTimeout
		} else {
			s.Peers.ReportFault(chunk.source, err)
			d.sources[chunk.source].isExcluded = true
			maps.DeleteFunc(d.received, func(_ int, other receivedChunk) bool { return other.source == chunk.source })
		}
		s.continueDownload()
	})
}
