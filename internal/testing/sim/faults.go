package sim

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/quorum"
	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/testing/liar"
	"github.com/lomafreight/septet/internal/testing/memdisk"
	"github.com/lomafreight/septet/schema"
)

// A fault starts now, and arranges its own end if it has one.
type fault func(*randomRun)

var (
	// environmentFaults may hit any number of replicas without a risk to safety.
	environmentFaults = []fault{
		(*randomRun).loseMessages, (*randomRun).delayMessages, (*randomRun).dropOneKind, (*randomRun).refuseEntries,
		(*randomRun).delayBackfill, (*randomRun).partition, (*randomRun).pauseReplica,
		(*randomRun).crashReplica, (*randomRun).crashLeader, (*randomRun).crashAfterSigning, (*randomRun).failWrite, (*randomRun).crashAll,
	}
	// memberFaults count against f.
	memberFaults = []fault{
		(*randomRun).startLiar, (*randomRun).startTwin, (*randomRun).breakClock, (*randomRun).wipeData, (*randomRun).rollBackData, (*randomRun).flipBit,
		(*randomRun).stopMembers,
	}
	// operations are what admins and clients do meanwhile.
	operations = []fault{
		(*randomRun).rotateKey, (*randomRun).refreshShares, (*randomRun).replaceMember, (*randomRun).advanceClocks,
		(*randomRun).issueBurst, (*randomRun).fillTile, (*randomRun).makeHostileCalls, (*randomRun).revokeActiveHost, (*randomRun).revokeCertificate,
	}
)

func (r *randomRun) loseMessages() {
	r.Network.LossRate, r.Network.Reorder = drawElement(r, []float64{0.01, 0.1, 0.3}), r.drawChance(2)
	r.logf("lose %v of messages, reorder=%v", r.Network.LossRate, r.Network.Reorder)
	r.undoAfter(4*time.Second, func() { r.Network.LossRate, r.Network.Reorder = 0, false })
}

// delayMessages holds back some messages for so long that they arrive in another view or epoch.
func (r *randomRun) delayMessages() {
	r.logf("delay and duplicate messages")
	r.Network.Intercept = func(from, to *Replica, payload []byte) [][]byte {
		if to.process != nil && r.drawChance(10) {
			from.process.deliverAfter(r.DrawDuration(0, 2*time.Second), to.process, payload)
			if r.drawChance(2) {
				return nil
			}
		}
		return [][]byte{payload}
	}
	r.undoAfter(3*time.Second, func() { r.Network.Intercept = nil })
}

// deliverAfter is for Network.Intercept. It delivers payload to recipient after delay, in any order.
func (p *process) deliverAfter(delay time.Duration, recipient *process, payload []byte) {
	senderID, lane := p.directory.Self, p.sendingLane
	recipient.After(delay, func() { recipient.receiveMessage(p, senderID, lane, payload) })
}

// dropOneKind keeps one step of the protocol from some replicas, so that a batch stays prepared,
// decided or cosigned on only the others.
func (r *randomRun) dropOneKind() {
	kinds := []func(peermsg.Message, pbft.Message) bool{
		func(m peermsg.Message, _ pbft.Message) bool {
			return isType[*peermsg.Cosign](m) || isType[*peermsg.HeadUpdate](m)
		},
		func(_ peermsg.Message, m pbft.Message) bool {
			return isType[*pbft.Proposal](m) || isType[*pbft.PayloadReply](m)
		},
		func(_ peermsg.Message, m pbft.Message) bool {
			return isType[*pbft.ViewChange](m) || isType[*pbft.NewView](m)
		},
		func(_ peermsg.Message, m pbft.Message) bool { return isCommitMessage(m) },
	}
	kind, faultTargets := r.Random.IntN(len(kinds)), r.drawSubset()
	r.logf("drop messages of kind %d to %v", kind, listNames(faultTargets))
	r.Network.Intercept = func(_, to *Replica, payload []byte) [][]byte {
		if slices.Contains(faultTargets, to) && kinds[kind](decodePayload(payload)) {
			return nil
		}
		return [][]byte{payload}
	}
	r.undoAfter(4*time.Second, func() { r.Network.Intercept = nil })
}

// refuseEntries makes the sources seem to have pruned their logs, so catch-up takes a snapshot.
func (r *randomRun) refuseEntries() {
	r.logf("serve no entries")
	r.restrictStateSync(0)
}

// delayBackfill stands for a long log: catch-up takes a snapshot, and the tiles arrive much later.
func (r *randomRun) delayBackfill() {
	delay := r.DrawDuration(time.Second, 3*time.Second)
	r.logf("serve no entries, and no tiles for %v", delay)
	r.restrictStateSync(delay)
}

func (r *randomRun) restrictStateSync(tileDelay time.Duration) {
	tileTime := r.Now() + tileDelay
	r.Network.Intercept = func(_, _ *Replica, payload []byte) [][]byte {
		switch message, _ := decodePayload(payload); message := message.(type) {
		case *peermsg.Entries:
			payload = peermsg.Messages.Marshal(&peermsg.Entries{FetchEntries: message.FetchEntries})
		case *peermsg.Tiles:
			if r.Now() < tileTime {
				return nil
			}
		}
		return [][]byte{payload}
	}
	r.After(tileDelay, func() { r.undoAfter(10*time.Second, func() { r.Network.Intercept = nil }) })
}

// decodePayload returns a payload's message and the consensus message inside. Either may be nil.
// A compact proposal holds a pbft.Proposal without its payload.
func decodePayload(payload []byte) (peermsg.Message, pbft.Message) {
	message, _ := peermsg.Messages.Unmarshal(payload)
	if compact, isCompact := message.(*peermsg.CompactProposal); isCompact {
		return message, &pbft.Proposal{Vote: compact.Vote}
	}
	if consensus, isConsensus := message.(*peermsg.Consensus); isConsensus {
		if envelope, err := pbft.DecodeMessage(consensus.Payload); err == nil {
			return message, envelope.Message
		}
	}
	return message, nil
}

func isType[T any](value any) bool {
	_, matches := value.(T)
	return matches
}

func isCommitMessage(message pbft.Message) bool {
	vote, isVote := message.(*pbft.Vote)
	certificate, isCertificate := message.(*pbft.Certificate)
	return isVote && vote.Phase == pbft.PhaseCommit || isCertificate && certificate.Phase == pbft.PhaseCommit
}

func (r *randomRun) drawSubset() []*Replica {
	subset := slices.Clone(r.Replicas)
	r.Random.Shuffle(len(subset), func(i, j int) { subset[i], subset[j] = subset[j], subset[i] })
	return subset[:1+r.Random.IntN(len(subset)-1)]
}

func listNames(replicas []*Replica) (names []string) {
	for _, replica := range replicas {
		names = append(names, replica.Name)
	}
	return names
}

func (r *randomRun) partition() {
	side, isOneWay := r.drawSubset(), r.drawChance(2)
	r.logf("partition %v, one_way=%v", listNames(side), isOneWay)
	r.Network.IsBlocked = func(from, to *Replica) bool {
		return slices.Contains(side, from) != slices.Contains(side, to) && (!isOneWay || slices.Contains(side, from))
	}
	r.undoAfter(6*time.Second, func() { r.Network.IsBlocked = nil })
}

func (r *randomRun) pauseReplica() {
	replica, duration := drawElement(r, r.Replicas), r.DrawDuration(0, 2*time.Second)
	r.logf("pause %s for %v", replica.Name, duration)
	replica.Pause(duration)
}

func (r *randomRun) crashAndRestart(replica *Replica) {
	r.logf("crash %s", replica.Name)
	replica.Crash()
	r.undoAfter(3*time.Second, replica.Start)
}

func (r *randomRun) crashReplica() { r.crashAndRestart(drawElement(r, r.Replicas)) }

// drawLeader returns the leader as some replica knows it, or any replica.
func (r *randomRun) drawLeader() *Replica {
	observer := drawElement(r, r.Replicas)
	if observer.Node != nil {
		leader := observer.Node.Status().Leader
		if index := slices.IndexFunc(r.Replicas, func(m *Replica) bool { return m.Name == leader }); index >= 0 {
			return r.Replicas[index]
		}
	}
	return observer
}

func (r *randomRun) crashLeader() { r.crashAndRestart(r.drawLeader()) }

// crashAfterSigning finds a signature that is sent before it is durable.
func (r *randomRun) crashAfterSigning() {
	faultTarget, skipCount := drawElement(r, r.Replicas), r.Random.IntN(20)
	r.Network.Intercept = func(from, _ *Replica, payload []byte) [][]byte {
		if outer, inner := decodePayload(payload); from == faultTarget && isSignedMessage(outer, inner) {
			skipCount--
			if skipCount == -1 {
				r.After(0, func() { r.crashAndRestart(faultTarget) })
			}
		}
		return [][]byte{payload}
	}
}

func isSignedMessage(outer peermsg.Message, inner pbft.Message) bool {
	return isType[*peermsg.Cosign](outer) || isType[*pbft.Vote](inner) || isType[*pbft.Proposal](inner) || isType[*pbft.ViewChange](inner)
}

func (r *randomRun) crashAll() {
	for _, replica := range r.Replicas {
		r.crashAndRestart(replica)
	}
	if r.drawChance(2) {
		r.logf("every certificate expires")
		r.ClockOffset += r.Genesis.Parameters.CertificateLifetime + time.Hour
	}
}

func (r *randomRun) failWrite() {
	replica, kind := drawElement(r, r.Replicas), drawElement(r, []memdisk.Fault{memdisk.PowerLoss, memdisk.PowerLoss, memdisk.NoSpace, memdisk.SyncFailure})
	r.logf("fail a write of %s with fault %d", replica.Name, kind)
	if r.drawChance(4) {
		replica.Keys.FailAt(r.Random.IntN(6), kind)
	} else {
		replica.Data.FailAt(r.Random.IntN(30), kind)
	}
	r.undoAfter(4*time.Second, replica.Start)
}

// drawUnhealthy returns a replica that may suffer a member fault without exceeding f.
// The leader is the likeliest.
func (r *randomRun) drawUnhealthy() *Replica {
	unhealthy := r.listUnhealthy()
	if len(unhealthy) >= quorum.MaxFaulty(memberCount) {
		return drawElement(r, unhealthy)
	}
	if leader := r.drawLeader(); r.drawChance(2) && !slices.Contains(r.twins, leader) {
		return leader
	}
	return drawElement(r, r.listMembers())
}

func (r *randomRun) startLiar() {
	liars := []*Replica{r.drawUnhealthy()}
	for _, other := range r.listUnhealthy() {
		if other != liars[0] && len(other.plan.Behaviours) > 0 && r.drawChance(2) {
			liars = append(liars, other)
		}
	}
	var behaviours []string
	for range 1 + r.Random.IntN(4) {
		behaviours = append(behaviours, drawElement(r, liar.ListBehaviours()))
	}
	if r.drawChance(3) {
		behaviours = append(behaviours, "equivocate")
	}
	behaviours = append(behaviours, "deny-rollback") // in case it has a twin
	r.logf("%v lie: %v", listNames(liars), behaviours)
	r.Lie(liars, behaviours...)
}

func (r *randomRun) startTwin() {
	original := r.drawUnhealthy()
	if !slices.ContainsFunc(r.twins, func(twin *Replica) bool { return twin.Name == original.Name }) {
		r.twins = append(r.twins, original.AddTwin())
	}
	r.shuffleCount++
	current, interval := r.shuffleCount, drawElement(r, []time.Duration{30 * time.Millisecond, 200 * time.Millisecond, 2 * time.Second})
	r.logf("twins %v change sides every %v", listNames(r.twins), interval)
	r.ShuffleTwins(r.twins, interval, func() bool { return r.shuffleCount == current })
}

// stopMembers uses up f until the convergence phase, so that every later fault hits a bare quorum.
func (r *randomRun) stopMembers() {
	for range quorum.MaxFaulty(memberCount) {
		replica := r.drawUnhealthy()
		r.logf("stop %s until the convergence phase", replica.Name)
		replica.Crash()
		replica.isOutOfService = true
	}
}

func (r *randomRun) breakClock() {
	replica := r.drawUnhealthy()
	limit := drawElement(r, []time.Duration{time.Minute, 12 * time.Hour, 10_000 * time.Hour})
	replica.IsFaulty, replica.ClockOffset = true, r.DrawDuration(-limit, limit)
	r.logf("the clock of %s is off by %v", replica.Name, replica.ClockOffset)
}

func (r *randomRun) wipeData() { r.wipeAndRestart(r.drawUnhealthy(), 2*time.Second) }

func (r *randomRun) wipeAndRestart(replica *Replica, maxDelay time.Duration) {
	r.logf("wipe the data of %s", replica.Name)
	replica.WipeData()
	r.damaged = append(r.damaged, replica)
	r.undoAfter(maxDelay, replica.Start)
}

// rollBackData counts as a lasting fault, because no reachable peer may be able to prove it.
func (r *randomRun) rollBackData() {
	replica := r.drawUnhealthy()
	replica.IsFaulty = true
	backup := replica.Data.Clone()
	r.undoAfter(3*time.Second, func() {
		r.logf("roll back the data of %s", replica.Name)
		replica.Crash()
		replica.Data = backup
		replica.Start()
	})
}

// flipBit counts as a lasting fault, because damage to the last record of a WAL is a rollback.
func (r *randomRun) flipBit() {
	replica := r.drawUnhealthy()
	replica.Crash()
	replica.IsFaulty = true
	if paths := slices.DeleteFunc(replica.Data.ListPaths(), isEvidencePath); len(paths) > 0 {
		path := drawElement(r, paths)
		r.logf("flip a bit of %s on %s: %v", path, replica.Name, replica.Data.FlipBit(path, -1)) // fails on an empty file
	}
	replica.Start()
}

// administer does not wait for the outcome, which may be a refusal.
func (r *randomRun) administer(operation schema.Operation) *Submission {
	r.logf("submit %T%+[1]v", operation)
	return r.workload.Submit(operation, r.AdminKeys[:2], nil)
}

func (r *randomRun) rotateKey() {
	r.administer(&schema.RequireRotation{Member: drawElement(r, r.listMembers()).Name})
}

func (r *randomRun) refreshShares() {
	if r.drawChance(2) {
		r.administer(&schema.RefreshShares{})
	}
}

func (r *randomRun) replaceMember() {
	r.replacedCount++
	if r.replacedCount > 2 {
		return
	}
	r.submitReplacement(drawElement(r, append(r.listMembers(), r.listUnhealthy()...)))
}

func (r *randomRun) submitReplacement(removed *Replica) *Submission {
	added := r.AddReplica()
	added.Start()
	return r.administer(&schema.ChangeMembership{Remove: []string{removed.Name}, Add: []schema.Member{added.Member}})
}

// advanceClocks makes the transport certificates due for renewal, or expired.
func (r *randomRun) advanceClocks() {
	step := r.DrawDuration(0, r.Genesis.Parameters.CertificateLifetime*5/4)
	r.logf("all clocks step by %v", step)
	r.ClockOffset += step
}

func (r *randomRun) issueBurst() {
	for range 4 {
		r.After(r.DrawDuration(0, 30*time.Millisecond), r.workload.Issue)
	}
}

// fillTile makes the log long enough for tile files, and so for backfill and repair.
func (r *randomRun) fillTile() {
	if len(r.Entries()) < logstore.TileWidth {
		r.workload.FloodRegistrations(drawElement(r, r.Replicas), logstore.TileWidth)
	}
}

func (r *randomRun) makeHostileCalls() {
	for range 20 {
		drawElement(r, []*Client{r.hostile, r.workload.Client}).MakeHostileCall(drawElement(r, r.Replicas))
	}
}
