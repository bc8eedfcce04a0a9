package clienthook

import "context"

// CloseAndWait closes a *client.Client. After the timeout of Close, it waits for the remaining writes until ctx ends.
// A command needs that, since its exit would abort them.
var CloseAndWait func(ctx context.Context, client any)
