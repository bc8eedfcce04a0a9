package sim

import (
	"bytes"
	"crypto/sha256"
	"crypto/x509"
	"sort"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/schema"
)

const checkInterval = 20 * time.Millisecond

// The checker holds the one log that every replica must be a prefix of, and compares with it
// everything that clients accept.
type checker struct {
	cluster *Cluster
	entries [][]byte
	hashes  []tlog.Hash
	// commits records when each committed size was first seen, in order.
	commits []commit
	// votes holds the digest of every vote that an honest member has sent, under its statement without one.
	votes map[voteKey]schema.Hash
	// recoveries are those that the admins have signed, and branches what they have dropped.
	recoveries []signedRecovery
	branches   []*droppedBranch
}

type commit struct {
	time time.Duration
	size int64
}

// checkLogs compares the new entries of each running replica with the canonical log.
func (k *checker) checkLogs() {
	for _, replica := range k.cluster.Replicas {
		if replica.Node == nil {
			continue
		}
		p, log := replica.process, replica.Node.Log()
		for size := log.Size(); p.checkedSize < size && !p.isOnDroppedBranch; p.checkedSize++ {
			entry, err := log.ReadEntry(p.checkedSize)
			switch known := int64(len(k.entries)); {
			case err != nil || p.checkedSize > known:
				// A snapshot has skipped the entry, or it is pruned or awaits repair.
			case p.checkedSize == known:
				k.appendEntry(entry)
			case bytes.Equal(entry, k.entries[p.checkedSize]):
			case k.isDroppedEntry(p.checkedSize, entry):
				p.isOnDroppedBranch = true
			case k.dropBranch(p.checkedSize):
				k.appendEntry(entry)
			default:
				k.cluster.violate("fork: %s has another entry at index %d", replica.Name, p.checkedSize)
				return
			}
		}
		if !p.isOnDroppedBranch {
			k.observeCommit(replica.Node.CommittedSize())
		}
		if !replica.hasBeenLearner {
			replica.hasBeenLearner = replica.Node.Status().LearnerMark != nil
		}
	}
}

func (k *checker) appendEntry(entry []byte) {
	hashes, err := tlog.StoredHashes(int64(len(k.entries)), entry, k)
	k.cluster.require(err)
	k.entries, k.hashes = append(k.entries, bytes.Clone(entry)), append(k.hashes, hashes...)
}

// ReadHashes implements tlog.HashReader.
func (k *checker) ReadHashes(indexes []int64) (hashes []tlog.Hash, _ error) {
	for _, index := range indexes {
		hashes = append(hashes, k.hashes[index])
	}
	return hashes, nil
}

func (k *checker) observeCommit(size int64) {
	if size > k.getCommittedSize(k.cluster.Now()) {
		k.commits = append(k.commits, commit{k.cluster.Now(), size})
	}
}

// getCommittedSize returns the largest size that was known to be committed at a time.
func (k *checker) getCommittedSize(at time.Duration) int64 {
	count := sort.Search(len(k.commits), func(i int) bool { return k.commits[i].time > at })
	if count == 0 {
		return 0
	}
	return k.commits[count-1].size
}

// checkHead checks a head that a client has accepted: it must be a prefix of the canonical log or of a dropped branch.
func (k *checker) checkHead(head *schema.Head) {
	if !k.containsTree(head.Tree) {
		k.checkLogs()
	}
	if k.findDroppedBranch(head.Tree) != nil {
		return
	}
	if head.Size > int64(len(k.entries)) {
		k.cluster.violate("a client accepted a head of size %d, but no replica had more than %d entries", head.Size, len(k.entries))
	} else if root, err := tlog.TreeHash(head.Size, k); k.cluster.require(err) && root != head.Root {
		k.cluster.violate("fork: a client accepted another head of size %d", head.Size)
	}
	k.observeCommit(head.Size)
}

// checkFreshness checks that an answer includes everything committed MaxStaleness ago.
func (k *checker) checkFreshness(answer names.Answer) {
	if branch := k.findDroppedBranch(answer.Head.Tree); branch != nil && k.cluster.Now() > branch.droppedAt+names.MaxStaleness {
		k.cluster.violate("stale lookup: its head of size %d was dropped at %v", answer.Head.Size, branch.droppedAt)
	}
	if required := k.getCommittedSize(k.cluster.Now() - names.MaxStaleness); answer.Head.Size < required {
		k.cluster.violate("stale lookup: its head has size %d, but %d was committed %v ago", answer.Head.Size, required, names.MaxStaleness)
	}
}

// checkTransportCertificate checks that a certificate which a replica presents is in the log.
func (k *checker) checkTransportCertificate(owner *Replica, certificate *x509.Certificate) {
	k.checkLogs()
	if index := certificate.SerialNumber.Int64(); index < int64(len(k.entries)) {
		entry, _ := schema.ParseEntry(k.entries[index])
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
