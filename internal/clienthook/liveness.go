package clienthook

import "context"

// OnDownMark gives a new *client.Client with SendHeartbeats a callback, which runs whenever the client finds its
// host marked down. The client clears the mark only after the callback and the withdrawals that it starts.
var OnDownMark func(client any, callback func(context.Context))
