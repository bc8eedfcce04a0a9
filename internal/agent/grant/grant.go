// Package grant reads what the host is granted, with a proof. It needs the records of package state, which the host layer must not import.
package grant

import (
	"errors"
	"fmt"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// minStateVersion is the first with namespaces and incarnations.
const minStateVersion = 4

// Read returns the grant of the host of core, under a head that is not older than the call. It dials every member.
func Read(core *host.Host, scope *sched.Scope, done func(*schema.Grant, error)) {
	hostKey := schema.PublicKeyOf(core.Submitter.GetHostKey())
	core.Reader.GetHead(scope, env.Then(done, func(head *schema.Head) {
		if version := head.Seal.StateVersion; version < minStateVersion {
			done(nil, fmt.Errorf("the cluster has state version %d, expected at least %d", version, minStateVersion))
			return
		}
		peers.Call(core.Peers, scope, peers.Options{}, &protocol.GetGrant{MinSize: head.Size}, func(reply *protocol.GrantReply) (*schema.Grant, error) {
			if err := core.Reader.VerifyStateHead(&reply.Head, head.Size); err != nil {
				return nil, err
			}
			return state.CheckGrant(&reply.Head.Seal, hostKey, reply.Proof)
		}, env.Then(done, func(grant *schema.Grant) {
			if grant == nil {
				done(nil, errors.New("the host's group has been deleted; join again with a new token"))
			} else {
				done(grant, nil)
			}
		}))
	}))
}
