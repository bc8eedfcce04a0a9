package names

import "github.com/lomafreight/septet/internal/state/trie"

// GetMirror returns every leaf under the head of status. The TTL of that is 0 unless the resolver is a fresh mirror.
func (b *Blocking) GetMirror() (leaves trie.Trie, status ResolverStatus) {
	view := b.resolver.view.Load()
	status = ResolverStatus{Head: view.head, Err: view.refreshError}
	if view.mirror != nil && view.mirror.IsComplete {
		leaves, status.TTL = view.mirror.Trie, view.getTTL(b.resolver.config.Scheduler.Now())
	}
	return leaves, status
}
