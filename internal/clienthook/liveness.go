package clienthook

import "context"

// NewAgentClient is client.New without a sender ID, so that the endpoints outlast a restart, a reboot or a move of the agent.
var NewAgentClient func(config any) (client any, err error)

// OnDownMark gives a new *client.Client with SendHeartbeats a callback, which runs whenever the client finds its
// host marked down. The client clears the mark only after the callback and the withdrawals that it starts.
var OnDownMark func(client any, callback func(context.Context))
