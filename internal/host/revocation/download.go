package revocation

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/crl"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/trust"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/publication"
	"github.com/lomafreight/septet/schema"
)

// A long list or patch arrives in pages, one at a time, so that the host's other replies pass between them. No page can be
// verified, so a fetch hedges as usual and each server has a download of its own. A download that is behind another pauses
// while that one is about as fast and as short. So the link carries one copy, and a liar delays it by a bounded factor.
// See journal/paged-transfers.md.
const (
	// These bound how much slower and longer a download may be than one that pauses for it.
	maxDurationRatio, maxLengthRatio = 2, 1.25
	// pauseInterval is the period with which a paused download checks the others.
	pauseInterval = 100 * time.Millisecond
	// After maxPause a download measures another page, since a liar's replies may have delayed the last.
	maxPause = 10 * time.Second
	// The weight of a page in the speed of its download halves in speedHalfLife, so a liar's burst buys no long silence.
	speedHalfLife = 500 * time.Millisecond
)

// A downloadSet holds the downloads of a Tracker.
type downloadSet struct {
	running []*download
	// interrupted holds, by the name of its server, the progress that another download may continue.
	interrupted map[string]*progress
	// receivedLengths has, by server, the bytes of all its downloads since a list last verified.
	receivedLengths map[string]int64
	// hasEndedMixed is set once a progress of several servers has ended. Until a list verifies, each server then continues only its own.
	hasEndedMixed bool
	// lastPageAt is the time of the last page from any server.
	lastPageAt time.Duration
}

// A progress is the part of a download that outlasts its call and its connection.
type progress struct {
	// assembly is nil between two sequences of pages, and base is then their result.
	assembly *publication.Assembly
	base     publication.Base
	// isMixed is set if several servers have supplied pages.
	isMixed bool
	// mayBeInconsistent is set if a failure proves no lie: the progress is mixed, or its first base may be of a dropped branch.
	mayBeInconsistent bool
	// announcedLength is the sum of the lengths that the server has stated.
	announcedLength, receivedLength int64
}

// A download turns one protocol.LongRevocationList into an assembledReply.
type download struct {
	*progress
	tracker *Tracker
	scope   *sched.Scope
	server  trust.Peer
	query   protocol.RevocationListQuery
	done    func(protocol.Message, error)
	// initialList is the host's list at the start of the download, or at its last restart.
	initialList *List
	pageLength  protocol.PageLength
	// measuredLength bytes have arrived in measuredSeconds, which excludes the pauses. Both are weighted by age.
	measuredLength, measuredSeconds float64
	// isMeasured is set if the last page, which has arrived at lastPageAt, has not lengthened the next. A shorter one shows only the round trip.
	isMeasured bool
	lastPageAt time.Duration
	// resumedAt is the end of the last page or pause.
	resumedAt time.Duration
}

// An assembledReply is the last reply of a download. Its patch applies to base.
type assembledReply struct {
	*protocol.Committed
	base              crl.Entries
	mayBeInconsistent bool
}

// startDownload continues the call q, which server has answered with long.
func (t *Tracker) startDownload(scope *sched.Scope, server trust.Peer, q *query, long *protocol.LongRevocationList, done func(protocol.Message, error)) {
	now, set := t.env.Now(), &t.downloads
	d := &download{tracker: t, scope: scope, server: server, query: q.Query, initialList: t.GetList(), resumedAt: now}
	d.query.MinIndex = max(d.query.MinIndex, long.Index)
	d.done = func(reply protocol.Message, err error) {
		set.running = slices.DeleteFunc(set.running, func(other *download) bool { return other == d })
		done(reply, err)
	}
	set.running = append(set.running, d)
	d.progress = new(progress)
	if q.Query.BaseIndex != 0 {
		d.base, d.mayBeInconsistent = q.base, true
	}
	d.startAssembly(long)
}

// makeBase takes a list that may be nil.
func (l *List) makeBase() publication.Base {
	if l == nil {
		return publication.Base{}
	}
	parts, _ := crl.Split(l.Raw) // It has been parsed.
	return publication.Base{Index: l.getIndex(), Entries: parts.Entries}
}

func (d *download) startAssembly(long *protocol.LongRevocationList) {
	if long.Length > publication.MaxListLength {
		d.done(nil, schema.Refuse(schema.Unavailable, "revocation list has %d bytes, and a host accepts at most %d", long.Length, publication.MaxListLength))
		return
	}
	d.assembly, d.base = publication.NewAssembly(d.base), publication.Base{}
	d.announcedLength += long.Length
	d.fetchPage()
}

func (d *download) fetchPage() {
	t := d.tracker
	if err := d.scope.Err(); err != nil {
		d.interrupt(err)
		return
	}
	d.continueInterrupted()
	switch held := t.GetList(); {
	case held.getIndex() > d.initialList.getIndex() && held.getIndex() >= d.query.MinIndex: // Another download has ended.
		d.initialList = held
		d.progress = &progress{base: held.makeBase(), mayBeInconsistent: true}
		d.repeatQuery()
	case d.assembly == nil:
		d.repeatQuery()
	case slices.ContainsFunc(t.downloads.running, d.yieldsTo):
		d.scope.Sleep(pauseInterval, func() {
			d.resumedAt = t.env.Now()
			d.fetchPage()
		})
	default:
		trust.CallPeer(d.scope, d.server, d.assembly.BuildQuery(d.pageLength.Get()), d.handlePage)
	}
}

// yieldsTo is false until d has measured a page.
func (d *download) yieldsTo(other *download) bool {
	now := d.tracker.env.Now()
	if !d.isMeasured || now-d.lastPageAt >= maxPause || other.measuredLength == 0 || now-other.lastPageAt >= hedgeDelay {
		return false
	}
	length, otherLength := d.estimateCost(), other.estimateCost()
	isShorter := maxLengthRatio*otherLength < length
	isAhead := other.receivedLength > d.receivedLength && otherLength <= maxLengthRatio*length
	return (isShorter || isAhead) && other.measureByteDuration() <= maxDurationRatio*d.measureByteDuration()
}

func (p *progress) estimateLength() int64 { return max(p.announcedLength, p.receivedLength) }

// estimateCost includes the failed downloads of the server, so that a liar gains nothing by starting again.
func (d *download) estimateCost() float64 {
	return float64(max(d.estimateLength(), d.tracker.downloads.receivedLengths[d.server.GetName()]))
}

func (d *download) measureByteDuration() float64 { return d.measuredSeconds / d.measuredLength }

// measurePage takes one of length bytes that has arrived at now.
func (d *download) measurePage(length int, now time.Duration) {
	previousLength, weight := d.pageLength.Get(), math.Exp2(-float64(now-d.lastPageAt)/float64(speedHalfLife))
	d.pageLength.Adapt(length, now-d.resumedAt)
	d.isMeasured = d.pageLength.Get() <= previousLength
	d.measuredLength = weight*d.measuredLength + float64(length)
	d.measuredSeconds = weight*d.measuredSeconds + (now - d.resumedAt).Seconds()
	d.lastPageAt, d.resumedAt = now, now
}

func (d *download) handlePage(page *protocol.RevocationPage, err error) {
	if err != nil {
		d.interrupt(err)
		return
	}
	now, length := d.tracker.env.Now(), len(page.Removed)+len(page.Added)
	if length > d.pageLength.Get() { // It would take more of the link than a correct server's.
		d.fail(fmt.Errorf("page has %d bytes, expected at most %d", length, d.pageLength.Get()))
		return
	}
	base, err := d.assembly.ApplyPage(page, now)
	if err != nil {
		d.fail(err)
		return
	}
	d.measurePage(length, now)
	d.receivedLength += int64(length)
	d.tracker.downloads.receivedLengths[d.server.GetName()] += int64(length)
	d.tracker.downloads.lastPageAt = now
	if base == nil {
		d.fetchPage()
		return
	}
	d.assembly, d.base = nil, *base
	d.repeatQuery()
}

// repeatQuery asks for the patch to d.base, which may be long again.
func (d *download) repeatQuery() {
	d.query.BaseIndex = d.base.Index
	d.server.Call(d.scope, &protocol.GetRevocationList{Query: d.query}, func(reply protocol.Message, err error) {
		if err != nil {
			d.interrupt(err)
		} else if long, isLong := reply.(*protocol.LongRevocationList); isLong {
			d.startAssembly(long)
		} else {
			d.finish(reply)
		}
	})
}

func (d *download) finish(reply protocol.Message) {
	committed, err := trust.CastReply[*protocol.Committed](reply)
	if err != nil {
		d.fail(err)
		return
	}
	d.tracker.downloads.hasEndedMixed = d.tracker.downloads.hasEndedMixed || d.isMixed
	d.done(&assembledReply{committed, d.base.Entries, d.mayBeInconsistent}, nil)
}

// fail drops the progress after an invalid reply.
func (d *download) fail(err error) {
	if d.isMixed {
		d.tracker.downloads.hasEndedMixed = true
		err = schema.Refuse(schema.Unavailable, "pages of several servers: %v", err)
	}
	d.done(nil, calling.ClassifyVerification(err))
}

// interrupt keeps the progress, unless the host has got a list since the start or has more from that server.
func (d *download) interrupt(cause error) {
	set, name := &d.tracker.downloads, d.server.GetName()
	if other := set.interrupted[name]; d.tracker.GetList().getIndex() == d.initialList.getIndex() && (other == nil || other.receivedLength < d.receivedLength) {
		set.interrupted[name] = d.progress
	}
	d.done(nil, fmt.Errorf("after %d of %d bytes of the revocation list: %w", d.receivedLength, d.estimateLength(), cause))
}

// continueInterrupted adopts the interrupted progress that is furthest ahead of d, if there is one.
func (d *download) continueInterrupted() {
	set, chosen := &d.tracker.downloads, ""
	for _, name := range slices.Sorted(maps.Keys(set.interrupted)) {
		length := set.interrupted[name].receivedLength
		isUsable := name == d.server.GetName() || !set.hasEndedMixed && length <= d.announcedLength
		if isUsable && length > cmp.Or(set.interrupted[chosen], d.progress).receivedLength {
			chosen = name
		}
	}
	if chosen == "" {
		return
	}
	announcedLength := d.announcedLength
	d.progress = set.interrupted[chosen]
	delete(set.interrupted, chosen)
	if chosen != d.server.GetName() {
		d.isMixed, d.mayBeInconsistent, d.announcedLength = true, true, announcedLength
	}
}

// newFetchScope returns a scope that is cancelled once neither its start nor a page is within timeout. Pages do not count
// after a loss, or a liar could prolong a call for a list that the recovery has dropped.
func (t *Tracker) newFetchScope(timeout time.Duration) *sched.Scope {
	isLost := false
	scope := t.env.Lifetime.WithIdleTimeout(timeout, func() time.Duration {
		if isLost {
			return 0
		}
		return t.downloads.lastPageAt
	})
	scope.OnCancel(t.config.Trust.Losses.Subscribe(func(trust.Loss) { isLost = true }))
	return scope
}

// callServer is trust.Peer.Call for q, with the download that its reply may need.
func (t *Tracker) callServer(scope *sched.Scope, server trust.Peer, q *query, done func(protocol.Message, error)) {
	server.Call(scope, q.GetRevocationList, env.Then(done, func(reply protocol.Message) {
		if long, isLong := reply.(*protocol.LongRevocationList); isLong {
			t.startDownload(scope, server, q, long, done)
		} else {
			done(reply, nil)
		}
	}))
}
