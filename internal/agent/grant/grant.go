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
	readProof(core, scope, state.CheckGrant, env.Then(done, func(grant *schema.Grant) {
		if grant == nil {
			done(nil, errors.New("the host's group has been deleted; join again with a new token"))
		} else {
			done(grant, nil)
		}
	}))
}

// ReadHostName is like Read, and returns the name under which the host of core is enrolled.
func ReadHostName(core *host.Host, scope *sched.Scope, done func(string, error)) {
	readProof(core, scope, state.CheckHostName, done)
}

func readProof[T any](core *host.Host, scope *sched.Scope, checkProof func(*schema.Seal, schema.PublicKey, []byte) (T, error), done func(T, error)) {
	var zero T
	hostKey := schema.PublicKeyOf(core.Submitter.GetHostKey())
	core.Reader.GetHead(scope, env.Then(done, func(head *schema.Head) {
		if version := head.Seal.StateVersion; version < minStateVersion {
			done(zero, fmt.Errorf("the cluster has state version %d, expected at least %d", version, minStateVersion))
			return
		}
		peers.Call(core.Peers, scope, peers.Options{}, &protocol.GetGrant{MinSize: head.Size}, func(reply *protocol.GrantReply) (T, error) {
			if err := core.Reader.VerifyStateHead(&reply.Head, head.Size); err != nil {
				return zero, err
			}
			return checkProof(&reply.Head.Seal, hostKey, reply.Proof)
		}, done)
	}))
}
