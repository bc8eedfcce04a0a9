package names

import "context"

// ResolveOnce is Resolve for an occasional query. It does not count as a use of the name, so the next
// sync evicts a name that nobody else uses.
func (b *Blocking) ResolveOnce(ctx context.Context, query Query) (Answer, error) {
	usedAt := int64(b.resolver.config.Scheduler.Now() - presentIdleTimeout)
	if cached := b.resolver.view.Load().records[query.normalize()]; cached != nil {
		usedAt = cached.usedAt.Load()
	}
	answer, err := b.Resolve(ctx, query)
	if cached := b.resolver.view.Load().records[query.normalize()]; cached != nil {
		cached.usedAt.Store(usedAt)
	}
	return answer, err
}
