package node

import (
	"crypto/ed25519"

	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/internal/replica/liveness"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
)

func (n *Node) startLiveness() *liveness.Detector {
	return liveness.Start(liveness.Config{
		Scheduler: n.scheduler, Logger: n.logger, Random: n.config.Random, Genesis: n.chain.GenesisHash(),
		GetView: n.committer.GetView, Submit: n.intake.SubmitOwn,
		GetSigningKey: func() ed25519.PrivateKey { return n.keys.Signing },
		IsInQuorum:    func() bool { return n.mayVote() && n.hasQuorum() },
		Send: func(to schema.MemberID, payload []byte) {
			n.peers.SendOn(transport.LaneBulk, to, &peermsg.Liveness{Payload: payload})
		},
	})
}
