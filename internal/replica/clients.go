package replica

import (
	"github.com/lomafreight/septet/internal/base/fairshare"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/internal/replica/ingress"
)

// A clientConnection carries the calls of one connection to its Session, and the replies back.
type clientConnection struct {
	network *network
	conn    *transport.Conn

	// These belong to the loop.
	session              Session
	replies              *protocol.Packer
	share                *clientShare
	releaseShare         func()
	isEnrolled, isClosed bool
	// syncPriority is that of the last sync, and so of its reply.
	syncPriority fairshare.Priority
}

func (n *network) acceptClient(conn *transport.Conn) transport.Handlers {
	removeFallback := func() {}
	if ticket := conn.GetFallbackTicket(); ticket != nil {
		if removeFallback = n.node.AddFallback(ticket, conn.PeerKey(), conn.GetAccount(), conn.Close); removeFallback == nil {
			conn.Close()
			return transport.Handlers{}
		}
	}
	c := &clientConnection{network: n, conn: conn, releaseShare: func() {}}
	c.replies = protocol.NewReplyPacker(n.loop, c.sendFrame)
	resumeReads := conn.PauseReads()
	n.loop.PostForClient(fairshare.PriorityConnection, conn.GetAccount(), func() {
		c.updateShare()
		c.session = n.inbox.NewSession(conn.PeerKey(), c.sendReply)
		resumeReads()
	})
	return transport.Handlers{OnFrame: c.receiveCall, OnClose: func(error) {
		removeFallback()
		n.loop.PostForClient(fairshare.PriorityConnection, conn.GetAccount(), c.closeSession)
	}}
}

// updateShare runs for each call, since a host enrols on an open connection. Until then the account is the
// source address, because anyone can create keys.
func (c *clientConnection) updateShare() {
	if c.isEnrolled {
		return
	}
	view := c.network.node.CommittedView()
	c.isEnrolled = view.MayReadNames(c.conn.PeerKey())
	if c.isEnrolled {
		c.conn.SetAccount(string(ingress.GetAccount(view, c.conn.PeerKey())))
	}
	if c.isEnrolled || c.share == nil {
		c.releaseShare()
		account := c.conn.GetAccount()
		c.share, c.releaseShare = c.network.clientShares.Acquire(account, func() *clientShare { return newClientShare(c.network.loop, account) })
	}
}

func (c *clientConnection) receiveCall(payload []byte) {
	var call protocol.Frame
	err := wire.Unmarshal(payload, &call)
	if err != nil {
		call.Message = nil // it may be a partial run
	}
	length := len(payload)
	c.conn.RetainFrame(length)
	c.network.loop.PostForClient(getCallPriority(call.Message), c.conn.GetAccount(), func() {
		c.share.runCall(func() {
			for _, call := range c.replies.UnpackCalls(call) {
				c.handleCall(call, err)
			}
			c.conn.ReleaseFrame(length)
		})
	})
}

func getCallPriority(call protocol.Message) fairshare.Priority {
	switch call := call.(type) {
	case *protocol.Sync:
		return names.GetSyncPriority(call.Payload)
	case *protocol.Heartbeat, *protocol.HeartbeatColumn:
		return fairshare.PriorityRefresh
	case *protocol.Submit, *protocol.Hedge, *protocol.RelayedSubmit, *protocol.Cancel, *protocol.Run:
		return fairshare.PriorityRequest
	default:
		return fairshare.PriorityQuery
	}
}

func (c *clientConnection) handleCall(call protocol.Frame, decodeErr error) {
	if c.isClosed {
		return
	}
	refusal := c.conn.CheckStateVersion(c.network.node.CommittedView().Seal().StateVersion)
	if refusal == nil && decodeErr != nil {
		refusal = protocol.RefuseUndecodable(decodeErr)
	}
	if refusal != nil {
		c.sendReply(protocol.Frame{CallID: call.CallID, Message: &protocol.Refused{Refusal: *refusal}})
		return
	}
	if _, isSync := call.Message.(*protocol.Sync); isSync {
		c.syncPriority = getCallPriority(call.Message)
	}
	if c.conn.CheckStateVersion(protocol.PagedRepliesVersion) != nil {
		protocol.RequireWholeReply(call.Message)
	}
	c.updateShare()
	c.session.Handle(call)
}

func (c *clientConnection) sendReply(frame protocol.Frame) {
	switch frame.Message.(type) {
	case *protocol.SignedRefusal, *protocol.Refused:
		c.chargeRefusal()
	}
	c.replies.Send(frame)
}

// chargeRefusal exempts a granted relay, whose pause would stop all its hosts. Package ingress bounds its refused requests.
func (c *clientConnection) chargeRefusal() {
	if !c.network.node.IsRelay(c.conn.PeerKey()) {
		c.share.chargeRefusal()
	}
}

func (c *clientConnection) sendFrame(frame protocol.Frame) {
	priority := fairshare.PriorityQuery
	switch frame.Message.(type) {
	case *protocol.HeartbeatReply:
		priority = fairshare.PriorityRefresh
	case *protocol.SyncReply:
		priority = c.syncPriority
		c.conn.EnableSampling(c.share.account) // only an enrolled key gets one
	case *protocol.Committed, *protocol.RunReply:
		priority = fairshare.PriorityRequest
	}
	_ = c.conn.SendWithPriority(protocol.EncodeReply(frame), priority) // a failure closes the connection, which the client notices
}

func (c *clientConnection) closeSession() {
	c.isClosed = true
	c.session.Close()
	c.releaseShare()
}
