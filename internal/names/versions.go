package names

import (
	"maps"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// retention is how long a server keeps a superseded version of the trie.
const retention = 3 * MaxStaleness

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

// findVersion returns the version with root, or the empty trie.
func (s *versionStore) findVersion(root schema.Hash) trie.Trie {
	if root == s.current.Root() {
		return s.current
	}
	return s.versions[root].nameTrie
}
