package replica

import (
	"sync/atomic"

	"github.com/lomafreight/septet/internal/base/fairshare"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/schema"
)

// A clientConnection carries the calls of one connection to its Session, and the replies back.
type clientConnection struct {
	network *network
	conn    *transport.Conn
	share   atomic.Pointer[clientShare]

	// These belong to the loop.
	session      Session
	isEnrolled   bool
	releaseShare func()
}

func (n *network) acceptClient(conn *transport.Conn) transport.Handlers {
	c, opened := &clientConnection{network: n, conn: conn, releaseShare: func() {}}, make(chan struct{})
	n.post(n.clientGate, func() {
		c.joinShare(shareKey{source: fairshare.GetSource(conn.RemoteAddr())})
		c.updateShare()
		c.session = n.inbox.NewSession(conn.PeerKey(), c.sendReply)
		close(opened)
	})
	select {
	case <-opened:
		return transport.Handlers{OnFrame: c.receiveCall, OnClose: func(error) { n.post(n.clientGate, c.closeSession) }}
	case <-n.ctx.Done():
		return transport.Handlers{}
	}
}

func (c *clientConnection) joinShare(key shareKey) {
	c.releaseShare()
	share, release := c.network.clientShares.Acquire(key, newClientShare)
	c.share.Store(share)
	c.releaseShare = release
}

// updateShare runs for each call, since a host enrols on an open connection.
func (c *clientConnection) updateShare() {
	if !c.isEnrolled && c.network.node.CommittedView().MayReadNames(c.conn.PeerKey()) {
		c.isEnrolled = true
		c.joinShare(shareKey{key: c.conn.PeerKey()})
	}
}

func (c *clientConnection) receiveCall(payload []byte) {
	share := c.share.Load()
	share.runInTurn(c.network.ctx, func() {
		var call protocol.Frame
		err := wire.Unmarshal(payload, &call)
		if err != nil {
			c.sendReply(protocol.Frame{CallID: call.CallID, Message: &protocol.Refused{Refusal: *schema.Refuse(schema.Malformed, "%v", err)}})
			return
		}
		leaveGate := share.enterGate(c.network.ctx, call.Message)
		c.network.post(c.network.clientGate, func() {
			defer leaveGate()
			c.updateShare()
			c.session.Handle(call)
		})
	})
}

func (c *clientConnection) sendReply(frame protocol.Frame) {
	switch frame.Message.(type) {
	case *protocol.SyncReply: // only an enrolled key gets one
		c.conn.EnableSampling()
	case *protocol.Refused:
		c.share.Load().chargeRefusal()
	}
	_ = c.conn.Send(encodeReply(frame)) // a failure closes the connection, which the client notices
}

func (c *clientConnection) closeSession() {
	c.session.Close()
	c.releaseShare()
}
