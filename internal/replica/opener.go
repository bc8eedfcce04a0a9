package replica

import (
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/node"
	"github.com/lomafreight/septet/schema"
)

// An Opener opens the node of a process. Test tools supply their own, to intercept its traffic.
type Opener func(node.Config) (*node.Node, Inbox, error)

// An Inbox takes what peers and clients send to a node. It is called on the loop.
type Inbox struct {
	Receive    func(from schema.MemberID, payload []byte)
	NewSession func(key schema.PublicKey, send func(protocol.Frame)) Session
}

// A Session takes the calls of one client, as a node.Session does.
type Session interface {
	Handle(call protocol.Frame)
	Close()
}

func openNode(config node.Config) (*node.Node, Inbox, error) {
	opened, err := node.Open(config)
	newSession := func(key schema.PublicKey, send func(protocol.Frame)) Session { return opened.NewSession(key, send) }
	return opened, Inbox{Receive: opened.Receive, NewSession: newSession}, err
}
