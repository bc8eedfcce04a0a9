package clienthook

import "context"

var (
	// IsConfirmingList reports whether a *client.Client is waiting, for a bounded time, until a quorum confirms its first CRL.
	IsConfirmingList func(client any) bool
	// WatchListState calls callback at once, and whenever the client's CRL or IsConfirmingList changes, until ctx ends.
	WatchListState func(ctx context.Context, client any, callback func())
)
