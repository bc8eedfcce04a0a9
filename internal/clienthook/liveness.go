package clienthook

import (
	"context"

	"github.com/lomafreight/septet/schema"
)

// NewAgentClient is client.New for the agent with the ID sender.
var NewAgentClient func(config any, sender schema.SenderID) (client any, err error)

// OnDownMark gives a new *client.Client with SendHeartbeats a callback, which runs whenever the client finds its
// host marked down. The client clears the mark only after the callback and the withdrawals that it starts.
var OnDownMark func(client any, callback func(context.Context))
