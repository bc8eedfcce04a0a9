package sim

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/lomafreight/septet/schema"
)

// retiredKeyTimeout is how long after it learns of a rotation a replica may accept a transport
// certificate that the retired key requested.
const retiredKeyTimeout = 11 * time.Second

// An invariantChecker follows the committed log. It checks that a membership activates only with
// the retained log, that authority ends with its source, and that log age does not gain on real time.
// It starts again with each recovery.
type invariantChecker struct {
	cluster     *Cluster
	checkedSize int64
	membership  *schema.Membership
	// unverifiedMembers have joined, and have not been running since.
	unverifiedMembers     []*Replica
	revocationListIndexes []int64

	seals        []sealPosition
	minRetention time.Duration
	// clockOffset is that of the median clock, and steppedAge the log age that its steps may have added.
	clockOffset, steppedAge time.Duration

	// authorityEnds holds the first index at which a key may no longer author a request.
	authorityEnds map[schema.PublicKey]int64
	hostKeys      map[string]schema.PublicKey
	// requesters holds the signing key that requested the certificate of each transport key.
	requesters map[schema.PublicKey]schema.PublicKey
	// nextStateCheckSize is the log size from which checkState runs again, and stateCheckCount selects its replica.
	nextStateCheckSize int64
	stateCheckCount    int
}

type sealPosition struct {
	size int64
	age  time.Duration
}

func newInvariantChecker(c *Cluster) *invariantChecker {
	return &invariantChecker{
		cluster: c, membership: c.Genesis.Membership(), minRetention: c.Genesis.Parameters.Retention,
		authorityEnds: map[schema.PublicKey]int64{}, hostKeys: map[string]schema.PublicKey{}, requesters: map[schema.PublicKey]schema.PublicKey{},
	}
}

func (k *invariantChecker) checkInvariants() {
	c := k.cluster
	k.observeClocks()
	for _, replica := range c.Replicas {
		if replica.Node != nil && replica.Node.Chain().Generation() == c.checker.getGeneration() {
			k.minRetention = min(k.minRetention, replica.Node.CommittedView().Parameters().Retention)
			k.observeEpochs(replica)
			k.checkTransportKeys(replica.process)
		}
	}
	for size := min(c.checker.committedSize, int64(len(c.checker.entries))); k.checkedSize < size; k.checkedSize++ {
		entry, err := schema.ParseEntry(c.checker.entries[k.checkedSize])
		c.require(err)
		switch entry := entry.(type) {
		case *schema.Seal:
			k.checkAge(k.checkedSize, entry)
		case *schema.CertificateEntry, *schema.ChangeEntry:
			k.checkAuthority(k.checkedSize, schema.RequestOf(entry))
		case *schema.RevocationListEntry:
			k.revocationListIndexes = append(k.revocationListIndexes, k.checkedSize)
		}
	}
	k.checkNewMembers()
	k.checkState()
}

// checkState checks the state of each replica in turn. That reads every leaf, so the log must grow by a part of their number between two checks.
func (k *invariantChecker) checkState() {
	if k.checkedSize < k.nextStateCheckSize {
		return
	}
	k.stateCheckCount++
	replica := k.cluster.Replicas[k.stateCheckCount%len(k.cluster.Replicas)]
	if replica.Node == nil {
		return
	}
	if err := replica.Node.CheckStateInvariants(); err != nil {
		k.cluster.violate("%s: %w", replica.Name, err)
	}
	k.nextStateCheckSize = k.checkedSize + 1 + int64(replica.Node.CommittedView().CountLeaves()/4)
}

// checkActivation runs as soon as observer's chain may have grown, before a new member can act on that.
func (k *invariantChecker) checkActivation(observer *Replica) {
	if observer.Node != nil && observer.Node.Chain().Epoch() > k.membership.Epoch || len(k.unverifiedMembers) > 0 {
		k.cluster.checker.checkLogs()
		k.checkInvariants()
	}
}

func (k *invariantChecker) observeClocks() {
	var offsets []time.Duration
	for _, replica := range k.cluster.Replicas {
		offsets = append(offsets, k.cluster.ClockOffset+replica.ClockOffset)
	}
	slices.Sort(offsets)
	median := offsets[len(offsets)/2]
	k.steppedAge += min(max(median-k.clockOffset, 0), k.cluster.Genesis.Parameters.MaxAgeStep())
	k.clockOffset = median
}

func (k *invariantChecker) observeEpochs(observer *Replica) {
	chain := observer.Node.Chain()
	if chain.Epoch() <= k.membership.Epoch {
		return
	}
	for _, link := range chain.LinksFrom(k.membership.Epoch) {
		for _, member := range k.membership.Members {
			if link.Next.ByKey(member.SigningKey) == nil {
				k.authorityEnds[member.SigningKey] = link.GetStartSize()
			}
		}
		for _, replica := range k.cluster.Replicas {
			if k.membership.ByName(replica.Name) == nil && link.Next.ByName(replica.Name) != nil {
				k.unverifiedMembers = append(k.unverifiedMembers, replica)
			}
		}
		k.membership = &link.Next
	}
}

func (k *invariantChecker) checkAge(index int64, seal *schema.Seal) {
	k.seals = append(k.seals, sealPosition{index + 1, seal.Age})
	if maxAge := k.cluster.Now() + k.steppedAge + 2*k.cluster.Genesis.Parameters.MaxClockSkew; seal.Age > maxAge {
		k.cluster.violate("entry %d has log age %v, expected at most %v", index, seal.Age, maxAge)
	}
}

func (k *invariantChecker) checkAuthority(index int64, request *schema.Request) {
	if end, hasEnded := k.authorityEnds[request.Author]; hasEnded && index >= end {
		k.cluster.violate("entry %d is a %T by a key whose authority ended at index %d", index, request.Operation, end)
	}
	switch operation := request.Operation.(type) {
	case *schema.Enroll:
		k.hostKeys[operation.Host] = operation.HostKey
	case *schema.RevokeHost:
		k.authorityEnds[k.hostKeys[operation.Host]] = index + 1
	case *schema.RevokeToken:
		k.authorityEnds[operation.TokenKey] = index + 1
	case *schema.RenewTransport:
		k.requesters[operation.TransportKey] = request.Author
	}
}

func (k *invariantChecker) checkTransportKeys(p *process) {
	if p.replica.IsFaulty || p.Now() <= p.pausedUntil {
		return
	}
	for _, peer := range p.directory.Peers {
		if _, isKnown := p.signingKeyTimes[peer.SigningKey]; !isKnown {
			p.signingKeyTimes[peer.SigningKey] = p.Now()
		}
		elapsed := p.Now() - p.signingKeyTimes[peer.SigningKey]
		for _, key := range peer.TransportKeys {
			if requester, isLogged := k.requesters[key]; isLogged && requester != peer.SigningKey && elapsed > retiredKeyTimeout {
				k.cluster.violate("%s accepts a transport certificate of member %d's retired key %v after the rotation", p.replica.Name, peer.ID, elapsed)
			}
		}
	}
}

// checkNewMembers exempts a cluster in which no replica holds the retained log any more.
func (k *invariantChecker) checkNewMembers() {
	for _, member := range k.unverifiedMembers {
		if member.Node == nil || member.IsFaulty || member.hasLostData {
			continue
		}
		if err := k.checkRetainedLog(member); err != nil && slices.ContainsFunc(k.cluster.Replicas, k.holdsRetainedLog) {
			k.cluster.violate("a membership activated without the retained log: %w", err)
		}
	}
	k.unverifiedMembers = slices.DeleteFunc(k.unverifiedMembers, func(member *Replica) bool { return member.Node != nil })
}

func (k *invariantChecker) holdsRetainedLog(replica *Replica) bool {
	return replica.Node != nil && k.checkRetainedLog(replica) == nil
}

// checkRetainedLog reads each entry of a running replica's log that is younger than the retention.
func (k *invariantChecker) checkRetainedLog(replica *Replica) error {
	var firstIndex int64
	expiredCount := sort.Search(len(k.seals), func(i int) bool { return k.seals[len(k.seals)-1].age-k.seals[i].age < k.minRetention })
	if expiredCount > 0 {
		firstIndex = k.seals[expiredCount-1].size
	}
	log := replica.Node.Log()
	if firstIndex >= log.Size() {
		return nil
	}
	_, err := log.ReadEntries(firstIndex, log.Size(), 1<<30)
	if err != nil {
		return fmt.Errorf("%s cannot read entries %d to %d: %w", replica.Name, firstIndex, log.Size(), err)
	}
	return nil
}
