package statesync

import (
	"maps"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

const (
	// A peer may fetch at servingRate, or at busyServingRate while any client waits. Six sources at servingRate
	// fill a link of 1 Gbit/s. Bytes have no burst, or two peers could fill the source's link.
	servingRate     = 32 << 20 // bytes per second
	busyServingRate = 8 << 20
	// After commitTimeout without a new head, the clients probably wait for a member that catches up. The peers then share servingRate.
	commitTimeout = 500 * time.Millisecond
	// servingTimeFactor limits the work for one peer to a quarter of a core after servingBurst, however short the replies.
	servingTimeFactor = 4
	servingBurst      = 4 * time.Second
	// maxQueuedFetches covers one fetch from each component of a peer.
	maxQueuedFetches = 5

	// offerSelectionTimeout is how long after an offer a peer may choose among the states since.
	offerSelectionTimeout = 3 * time.Second
	// offerTimeout is how long a source keeps a state for a peer that has stopped fetching it.
	offerTimeout = 30 * time.Second
	// storedOfferInterval limits how often a peer can have a stored snapshot's checksum verified.
	storedOfferInterval = time.Second
)

// The syncServer answers peers' fetches of entries, tiles and snapshots. Each peer gets one answer
// at a time, at a limited rate.
type syncServer struct {
	*Config
	clients map[schema.MemberID]*syncClient
	offers  map[schema.MemberID]*offer
	// committedAt is when a head last committed here.
	committedAt time.Duration
}

type syncClient struct {
	// queue has a function for each unanswered fetch, which builds its reply off the loop.
	queue []func() peermsg.Message
	// The peer has used its share of the link until sentUntil, and of the processor until servedUntil.
	sentUntil, servedUntil, nextStoredOffer time.Duration
}

// An offer holds states for one peer. Every source offers its own committed head, and the peer fetches
// the largest from all of them, so a source keeps each later state until the peer has chosen one.
type offer struct {
	views    []*state.View
	isChosen bool
	expiry   time.Duration
}

func newSyncServer(config *Config) *syncServer {
	return &syncServer{Config: config, clients: map[schema.MemberID]*syncClient{}, offers: map[schema.MemberID]*offer{}}
}

func (s *syncServer) getClient(id schema.MemberID) *syncClient {
	if s.clients[id] == nil {
		s.clients[id] = new(syncClient)
	}
	return s.clients[id]
}

// enqueueReply drops the fetch if the peer's queue is full.
func (s *syncServer) enqueueReply(to schema.MemberID, buildReply func() peermsg.Message) {
	client := s.getClient(to)
	if len(client.queue) == maxQueuedFetches {
		return
	}
	client.queue = append(client.queue, buildReply)
	if len(client.queue) == 1 {
		s.sendNextReply(to, client)
	}
}

func (s *syncServer) sendNextReply(to schema.MemberID, client *syncClient) {
	buildReply := client.queue[0]
	var reply []byte
	var workTime time.Duration
	s.Scheduler.Go(sched.Urgent, func() {
		start := s.Scheduler.Now()
		reply = peermsg.Messages.Marshal(buildReply())
		workTime = s.Scheduler.Now() - start
	}, func() {
		client.servedUntil = max(client.servedUntil, s.Scheduler.Now()) + min(servingTimeFactor*workTime, servingBurst)
		client.sentUntil = max(client.sentUntil, client.servedUntil-servingBurst, s.Scheduler.Now())
		s.sendPayloads(to, client, peermsg.SplitReply(reply, s.isBusy()))
	})
}

// sendPayloads paces the parts of a reply, so that no vote waits on the link behind all of it.
func (s *syncServer) sendPayloads(to schema.MemberID, client *syncClient, payloads [][]byte) {
	s.Scheduler.After(client.sentUntil-s.Scheduler.Now(), func() {
		s.Peers.SendEncoded(to, payloads[0])
		client.sentUntil += time.Duration(int64(len(payloads[0])) * int64(time.Second) / s.getRate())
		if len(payloads) > 1 {
			s.sendPayloads(to, client, payloads[1:])
			return
		}
		client.queue = slices.Delete(client.queue, 0, 1)
		if len(client.queue) > 0 {
			s.sendNextReply(to, client)
		}
	})
}

func (s *syncServer) isBusy() bool { return s.IsBusy() || s.HasWaitingClients() }

// getRate returns the bytes per second for a peer whose reply is being sent.
func (s *syncServer) getRate() int64 {
	now := s.Scheduler.Now()
	if !s.isBusy() {
		return servingRate
	}
	if now-s.committedAt < commitTimeout {
		return busyServingRate
	}
	var activeCount int64
	for _, client := range s.clients {
		if len(client.queue) > 0 || client.sentUntil > now {
			activeCount++
		}
	}
	return max(servingRate/activeCount, busyServingRate)
}

func (s *syncServer) serveEntries(to schema.MemberID, request *peermsg.FetchEntries) {
	s.enqueueReply(to, func() peermsg.Message {
		reply := &peermsg.Entries{FetchEntries: *request}
		entries, proof, err := s.Ledger.ReadBatches(request.Start, request.Goal, peermsg.MaxEntriesPerFetch, peermsg.MaxFetchBytes)
		if err == nil && len(entries) == 0 { // The first batch is longer.
			entries, proof, err = s.Ledger.ReadBatches(request.Start, request.Goal, state.MaxBatchEntries, peermsg.MaxBatchBytes)
		}
		if err == nil {
			reply.Entries, reply.Proof = entries, proof
		}
		return reply
	})
}

func (s *syncServer) serveTiles(to schema.MemberID, request *peermsg.FetchTiles) {
	s.enqueueReply(to, func() peermsg.Message {
		reply, length := new(peermsg.Tiles), 0
		for _, tile := range request.Tiles {
			data, err := s.Ledger.Log.ReadTile(tile.ToTlog())
			if err != nil {
				continue
			}
			if length > 0 && length+len(data) > peermsg.MaxFetchBytes {
				break
			}
			length += len(data)
			reply.Tiles = append(reply.Tiles, peermsg.Tile{Level: tile.Level, Index: tile.Index, Data: data})
		}
		return reply
	})
}

func (s *syncServer) offerStoredSnapshot(to schema.MemberID, request *peermsg.FetchStoredSnapshot) {
	client, now := s.getClient(to), s.Scheduler.Now()
	mayRead := now >= client.nextStoredOffer
	if mayRead {
		client.nextStoredOffer = now + storedOfferInterval
	}
	s.enqueueReply(to, func() peermsg.Message {
		if mayRead {
			if head, err := s.Ledger.FindSnapshot(request.AgeRange); err == nil {
				return &peermsg.SnapshotPart{IsStored: true, Head: head}
			}
		}
		return &peermsg.SnapshotPart{IsStored: true, IsRefused: true}
	})
}

func (s *syncServer) serveSnapshot(to schema.MemberID, request *peermsg.FetchSnapshot) {
	if request.Size == 0 {
		s.offerCurrentState(to)
		return
	}
	view, skipCount := s.chooseState(to, request.Size), min(int(request.SkipCount), chunkWindow)
	s.enqueueReply(to, func() peermsg.Message {
		var data []byte
		var err error
		if view == nil {
			data, err = s.Ledger.ReadSnapshotChunk(request.Size, request.Cursor, skipCount)
		} else if cursor := view.SkipSnapshotChunks(request.Cursor, skipCount); !cursor.IsEnd() {
			data, _, err = view.EncodeSnapshotChunk(cursor)
		}
		return &peermsg.SnapshotPart{FetchSnapshot: *request, IsRefused: err != nil, Data: data}
	})
}

func (s *syncServer) offerCurrentState(to schema.MemberID) {
	head, view := s.GetCommitted()
	s.offers[to] = &offer{views: []*state.View{view}, expiry: s.Scheduler.Now() + offerSelectionTimeout}
	s.enqueueReply(to, func() peermsg.Message {
		edge, err := s.Ledger.Log.ExportEdge(ledger.GetHeadSize(head))
		if head == nil || err != nil {
			return &peermsg.SnapshotPart{IsRefused: true}
		}
		return &peermsg.SnapshotPart{Head: head, Data: edge}
	})
}

// observeCommit takes the state of each batch that becomes committed, in order.
func (s *syncServer) observeCommit(view *state.View) {
	s.committedAt = s.Scheduler.Now()
	for _, offered := range s.offers {
		if !offered.isChosen && len(offered.views) < ledger.MaxRecentBatches {
			offered.views = append(offered.views, view)
		}
	}
}

// chooseState returns the state of size if it is in memory, and from then on keeps only that one for the peer.
func (s *syncServer) chooseState(peer schema.MemberID, size int64) *state.View {
	_, committed := s.GetCommitted()
	views := []*state.View{committed}
	if offered := s.offers[peer]; offered != nil {
		views = append(views, offered.views...)
	}
	index := slices.IndexFunc(views, func(view *state.View) bool { return view.LogSize() == size })
	if index < 0 {
		return nil
	}
	s.offers[peer] = &offer{views: []*state.View{views[index]}, isChosen: true, expiry: s.Scheduler.Now() + offerTimeout}
	return views[index]
}

// releaseIdleOffers reduces an offer without a choice to the offered state, and later releases that.
func (s *syncServer) releaseIdleOffers() {
	now := s.Scheduler.Now()
	for _, offered := range s.offers {
		if !offered.isChosen && now > offered.expiry {
			*offered = offer{views: []*state.View{offered.views[0]}, isChosen: true, expiry: now + offerTimeout}
		}
	}
	maps.DeleteFunc(s.offers, func(_ schema.MemberID, offered *offer) bool { return now > offered.expiry })
}
