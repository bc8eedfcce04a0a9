package node

import (
	"time"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/replica/peers"
	"github.com/lomafreight/septet/schema"
)

// Receive handles a payload from an authenticated peer.
func (n *Node) Receive(from schema.MemberID, payload []byte) {
	sender := n.peers.Find(from)
	if sender == nil || n.failed || n.peers.IsMuted(sender) {
		return
	}
	message, err := peermsg.Messages.Unmarshal(payload)
	if err == nil {
		err = n.dispatchMessage(sender, message)
	}
	n.peers.ReportFault(sender.ID, err)
}

// ComputeReadDelay returns how long the Network is to leave a peer unread after a payload of length bytes.
func (n *Node) ComputeReadDelay(from schema.MemberID, length int) time.Duration {
	return n.peers.ComputeReadDelay(from, length)
}

func (n *Node) dispatchMessage(from *peers.Peer, message peermsg.Message) error {
	switch message := message.(type) {
	case *peermsg.Hello:
		n.answerHello(from, message)
	case *peermsg.HelloReply:
		return n.startup.receiveHelloReply(from, message)
	case *peermsg.Announce:
		n.receiveAnnounce(from, message)
	case *peermsg.HeadUpdate:
		n.followPeerHead(from.ID, message.Head)
		return peers.IgnoreUnknownEpoch(n.receiveHeadUpdate(message))
	default:
		if from.Announced.Generation == n.chain.Generation() { // the others do not verify, and their sender is not at fault
			return n.dispatchWithinGeneration(from, message)
		}
	}
	return nil
}

func (n *Node) dispatchWithinGeneration(from *peers.Peer, message peermsg.Message) error {
	switch message := message.(type) {
	case *peermsg.Published:
		n.publisher.ReceivePublished(from.ID, &message.Head)
	case *peermsg.StoreCheckpoint:
		n.publisher.ReceiveStorageRequest(from.ID, &message.Head)
	case *peermsg.CheckpointStored:
		n.publisher.ReceiveStoredSize(from.ID, message.Size)
	case *peermsg.Cosign:
		n.committer.ReceiveCosign(from, message)
	case *peermsg.ControlReport:
		n.stopOnError(n.recovery.ReceiveControlReport(schema.ControlReport{Member: from.ID, Size: message.Size, Signature: message.Signature}))
	case *peermsg.Forward:
		n.proposer.ReceiveForward(from.ID, message)
	case *peermsg.Bundle:
		n.bundles.ReceiveBundle(from.ID, message)
	case *peermsg.BundleStored:
		n.bundles.ReceiveAcknowledgement(from.ID, message.Digest)
	case *peermsg.CompactProposal:
		return n.consensus.ReceiveCompact(from.ID, message)
	case *peermsg.Watch:
		n.proposer.ReceiveWatch(from.ID, message)
	case *peermsg.Consensus:
		return n.consensus.Receive(from.ID, message.Payload)
	case *peermsg.Signing:
		return n.signer.Receive(from.ID, message.Payload)
	case *peermsg.RSASigning:
		return n.signer.ReceiveRSA(from.ID, message.Payload)
	case *peermsg.Freshness:
		return n.names.Receive(from.ID, message.Payload)
	case *peermsg.Liveness:
		return n.liveness.Receive(from.ID, message.Payload)
	case *peermsg.LivenessV3:
		return nil
	case *peermsg.FetchEvidence:
		n.evidence.ServeFile(from, message)
	case *peermsg.Evidence:
		n.evidence.ReceiveFile(from, message)
	case *peermsg.Fragment:
		reply, err := from.AddFragment(message)
		if reply == nil {
			return err
		}
		return n.dispatchWithinGeneration(from, reply)
	default:
		return n.syncer.Receive(from.ID, message)
	}
	return nil
}

// ExpandProposal returns the consensus message that compact stands for on this replica.
func (n *Node) ExpandProposal(compact *peermsg.CompactProposal) pbft.Message {
	return n.bundles.ExpandProposal(compact)
}

// ProposeRequests proposes requests without the leader's admission and pacing, and reports whether it did.
// It is for package liar.
func (n *Node) ProposeRequests(requests [][]byte) bool { return n.proposer.ProposeRequests(requests) }

// GetViewLeaderName returns the leader of the current view, which need not have started. It is for package liar.
func (n *Node) GetViewLeaderName() string { return n.proposer.GetViewLeaderName() }

// SetChannel reports a change of the connection to a peer.
func (n *Node) SetChannel(id schema.MemberID, channel protocol.Channel) {
	changed := n.peers.Find(id)
	if changed == nil || n.failed {
		return
	}
	wasDown := changed.Channel == protocol.ChannelDown
	changed.SetChannel(channel)
	n.signer.SetPeerConnected(id, channel != protocol.ChannelDown)
	switch {
	case channel == protocol.ChannelDown:
		n.consensus.ReportPeerDown(id)
	case wasDown:
		n.announceTo(id)
		n.startup.sendHello(changed)
	}
}
