package names

import (
	"cmp"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// retention is how long a server keeps a superseded version of the trie.
const retention = 3 * MaxStaleness

// A versionStore holds the trie of every recent batch, so that a resolver that is late or comes from another
// server needs no larger reply. Sessions hold no version, so an idle one retains no trie nodes.
type versionStore struct {
	scheduler sched.Scheduler
	// versions ascends by size. Current is that of the server's head, or nil.
	versions []*version
	current  *version
}

// A version is the name trie after the log's first size entries.
type version struct {
	size     int64
	root     schema.Hash
	nameTrie trie.Trie
	// supersededAt is 0 until the server's head is larger.
	supersededAt time.Duration
	// step leads here from the previous version. It is nil until a mirror needs it.
	step *sharedStep
}

func newVersionStore(scheduler sched.Scheduler) *versionStore {
	s := &versionStore{scheduler: scheduler}
	sched.Every(scheduler, time.Second, s.dropExpired)
	return s
}

func (s *versionStore) dropExpired() {
	now := s.scheduler.Now()
	s.versions = slices.DeleteFunc(s.versions, func(v *version) bool {
		if v.supersededAt == 0 && s.current != nil && v.size < s.current.size {
			v.supersededAt = now
		}
		return v.supersededAt > 0 && now-v.supersededAt >= retention
	})
}

func (s *versionStore) findIndex(size int64) (index int, found bool) {
	return slices.BinarySearchFunc(s.versions, size, func(v *version, size int64) int { return cmp.Compare(v.size, size) })
}

func (s *versionStore) addVersion(size int64, nameTrie trie.Trie) *version {
	index, found := s.findIndex(size)
	added := &version{size: size, root: nameTrie.Root(), nameTrie: nameTrie}
	switch {
	case !found:
		s.versions = slices.Insert(s.versions, index, added)
	case s.versions[index].root != added.root:
		s.versions[index] = added
	}
	return s.versions[index]
}

// findVersion returns the index of a version with root, preferably that of size, or -1.
func (s *versionStore) findVersion(size int64, root schema.Hash) int {
	if index, found := s.findIndex(size); found && s.versions[index].root == root {
		return index
	}
	return slices.IndexFunc(s.versions, func(v *version) bool { return v.root == root })
}

// findTrie is findVersion for the trie, which is empty if there is none.
func (s *versionStore) findTrie(size int64, root schema.Hash) trie.Trie {
	if index := s.findVersion(size, root); index >= 0 {
		return s.versions[index].nameTrie
	}
	return trie.Trie{}
}

// listSteps returns the steps from the version with size and root to the current one.
func (s *versionStore) listSteps(size int64, root schema.Hash) (steps []*sharedStep, found bool) {
	index := s.findVersion(size, root)
	if index < 0 || s.versions[index].size > s.current.size {
		return nil, false
	}
	for ; s.versions[index] != s.current; index++ {
		base, next := s.versions[index], s.versions[index+1]
		if next.step == nil || next.step.oldSize != base.size || next.step.baseRoot != base.root {
			next.step = &sharedStep{oldSize: base.size, baseRoot: base.root, tries: [2]trie.Trie{base.nameTrie, next.nameTrie}, step: step{Size: next.size}}
		}
		steps = append(steps, next.step)
	}
	return steps, true
}
