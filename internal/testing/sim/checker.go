package sim

import (
	"crypto/sha256"
	"crypto/x509"
	"sort"
	"time"

	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

const checkInterval = 20 * time.Millisecond

// The checker holds the one log of each generation, of which every replica must have a prefix, and compares with it
// everything that clients accept.
type checker struct {
	cluster *Cluster
	// branch is the canonical log: that of the highest generation in branches, whose first has generation 0.
	*branch
	branches []*branch
	// commits records when each committed size was first seen, in order.
	commits []commit
	// controls holds the committed control records in order, and controlView the latest state with the last of them.
	controls    []*schema.ControlRecord
	controlView *state.View
	// votes holds the digest of every vote that an honest member has sent, under its statement without one.
	votes     map[voteKey]schema.Hash
	approvals []approvedPlan
}

func newChecker(cluster *Cluster) checker {
	first := new(branch)
	return checker{cluster: cluster, branch: first, branches: []*branch{first}, votes: map[voteKey]schema.Hash{}}
}

type commit struct {
	time time.Duration
	size int64
}

// checkLogs compares the new entries of each running replica with the log of its generation.
func (k *checker) checkLogs() {
	for _, replica := range k.cluster.Replicas {
		if replica.Node == nil {
			continue
		}
		if !k.checkLog(replica) {
			return
		}
		view := replica.Node.CommittedView()
		if replica.Node.CommittedSize() == view.LogSize() {
			k.observeCommit(view.Seal().Generation, view.LogSize())
			k.observeControl(view)
		}
		if !replica.hasBeenLearner {
			replica.hasBeenLearner = replica.Node.Status().LearnerMark != nil
		}
	}
}

func (k *checker) checkLog(replica *Replica) bool {
	p, log := replica.process, replica.Node.Log()
	if p.checkedSize == log.Size() {
		return true
	}
	b := k.openBranch(replica, readLogGeneration(replica))
	if b == nil {
		return false
	}
	if b != replica.branch {
		p.checkedSize = 0
	}
	replica.branch, replica.logSize = b, log.Size()
	for p.checkedSize = min(p.checkedSize, log.Size()); p.checkedSize < log.Size(); p.checkedSize++ {
		entry, err := log.ReadEntry(p.checkedSize)
		switch knownSize := int64(len(b.entries)); {
		case err != nil || p.checkedSize > knownSize:
			// A snapshot has skipped the entry, or it is pruned or awaits repair.
		case p.checkedSize == knownSize:
			k.cluster.require(b.appendEntry(entry))
		case !b.containsEntry(p.checkedSize, entry):
			k.cluster.violate("fork: %s has another entry at index %d", replica.Name, p.checkedSize)
			return false
		}
	}
	return true
}

// readLogGeneration returns the generation in the seal that ends the log of replica.
func readLogGeneration(replica *Replica) uint64 {
	log := replica.Node.Log()
	if encoded, err := log.ReadEntry(log.Size() - 1); err == nil {
		if entry, _ := schema.ParseEntry(encoded); isType[*schema.Seal](entry) {
			return entry.(*schema.Seal).Generation
		}
	}
	return replica.Node.CommittedView().Seal().Generation
}

func (k *checker) observeCommit(generation uint64, size int64) {
	if size > k.getCommittedSize(k.cluster.Now()) {
		k.commits = append(k.commits, commit{k.cluster.Now(), size})
	}
	if b := k.findBranch(generation); b != nil && size > b.committedSize {
		b.committedSize = size
		k.checkCommittedBranches()
	}
}

func (k *checker) observeControl(committed *state.View) {
	if k.controlView != nil && committed.LogSize() <= k.controlView.LogSize() {
		return
	}
	if k.controlView == nil || committed.GetControlVersion() != k.controlView.GetControlVersion() {
		k.controls = append(k.controls, committed.BuildControl())
	}
	k.controlView = committed
}

// getCommittedSize returns the largest size that was known to be committed at a time.
func (k *checker) getCommittedSize(at time.Duration) int64 {
	count := sort.Search(len(k.commits), func(i int) bool { return k.commits[i].time > at })
	if count == 0 {
		return 0
	}
	return k.commits[count-1].size
}

// checkHead checks a head that a client has accepted: it must be a prefix of the log of its generation.
func (k *checker) checkHead(head *schema.Head) {
	if b := k.findBranch(head.Seal.Generation); b == nil || head.Size > int64(len(b.entries)) {
		k.checkLogs()
	}
	switch b := k.findBranch(head.Seal.Generation); {
	case b == nil || head.Size > int64(len(b.entries)):
		k.cluster.violate("a client accepted a head of size %d in generation %d, but no replica had that many entries", head.Size, head.Seal.Generation)
	case !b.containsTree(head.Tree):
		k.cluster.violate("fork: a client accepted another head of size %d", head.Size)
	}
	k.observeCommit(head.Seal.Generation, head.Size)
}

// checkFreshness checks that an answer includes everything committed MaxStaleness ago. Sizes ascend across recoveries, so
// that also excludes a dropped branch.
func (k *checker) checkFreshness(answer names.Answer) {
	if required := k.getCommittedSize(k.cluster.Now() - names.MaxStaleness); answer.Head.Size < required {
		k.cluster.violate("stale lookup: its head has size %d, but %d was committed %v ago", answer.Head.Size, required, names.MaxStaleness)
	}
}

// checkTransportCertificate checks that a certificate which a replica presents is in the log.
func (k *checker) checkTransportCertificate(owner *Replica, certificate *x509.Certificate) {
	k.checkLogs()
	for _, b := range k.branches {
		index := certificate.SerialNumber.Int64()
		if index >= int64(len(b.entries)) {
			continue
		}
		entry, _ := schema.ParseEntry(b.entries[index])
		if logged, isCertificate := entry.(*schema.CertificateEntry); isCertificate && logged.TBSHash == sha256.Sum256(certificate.RawTBSCertificate) {
			return
		}
	}
	k.cluster.violate("%s presents certificate %v, which is not in the log", owner.Name, certificate.SerialNumber)
}

// Entries returns the canonical log.
func (c *Cluster) Entries() [][]byte {
	c.checker.checkLogs()
	return c.checker.entries
}
