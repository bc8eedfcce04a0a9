package names

import (
	"maps"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

const (
	// retention is how long a server keeps a superseded version of the trie, and a member an unused selection.
	retention = 3 * MaxStaleness
	// sharedRetention is how long a replica counts on the other members to keep them.
	sharedRetention = retention - MaxStaleness
)

// A versionStore holds every recent version of the trie by root, so that a resolver that is late or comes
// from another replica needs no larger reply. Sessions hold no version, so an idle one retains no trie nodes.
type versionStore struct {
	scheduler sched.Scheduler
	// current is the version of the server's head.
	current  trie.Trie
	versions map[schema.Hash]storedVersion
}

type storedVersion struct {
	nameTrie trie.Trie
	storedAt time.Duration
}

func newVersionStore(scheduler sched.Scheduler) *versionStore {
	s := &versionStore{scheduler: scheduler, versions: map[schema.Hash]storedVersion{}}
	sched.Every(scheduler, time.Second, func() {
		now := scheduler.Now()
		maps.DeleteFunc(s.versions, func(_ schema.Hash, version storedVersion) bool { return now-version.storedAt > retention })
	})
	return s
}

func (s *versionStore) addVersion(nameTrie trie.Trie) {
	s.versions[nameTrie.Root()] = storedVersion{nameTrie, s.scheduler.Now()}
}

func (s *versionStore) setCurrent(nameTrie trie.Trie) {
	s.addVersion(s.current)
	s.current = nameTrie
}

// findVersion returns the version with root, if it has been current or was added within maxAge.
func (s *versionStore) findVersion(root schema.Hash, maxAge time.Duration) (nameTrie trie.Trie, found bool) {
	if root == s.current.Root() {
		return s.current, true
	}
	version, found := s.versions[root]
	if !found || s.scheduler.Now()-version.storedAt > maxAge {
		return trie.Trie{}, false
	}
	return version.nameTrie, true
}
