package sim

import (
	"math"
	"slices"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// MakeHostileCall sends one call that no correct client would send. Nothing that it asks for is
// authorized, except for requests that are already in the log, so a new entry is a violation.
func (c *Client) MakeHostileCall(to *Replica) {
	random, entries := c.cluster.Random, c.cluster.Entries()
	drawInteger := func() int64 {
		return []int64{0, 1, random.Int64N(int64(len(entries)) + 1), random.Int64(), math.MaxInt64}[random.IntN(5)]
	}
	var calls []protocol.Message
	loggedIndex := random.IntN(len(entries) + 1)
	if loggedIndex < len(entries) {
		entry, _ := schema.ParseEntry(entries[loggedIndex])
		if logged, isCertificate := entry.(*schema.CertificateEntry); isCertificate {
			altered := logged.Request.Marshal()
			altered[random.IntN(len(altered))] ^= 1 << random.IntN(8)
			calls = append(calls, &protocol.Submit{Request: logged.Request.Marshal()}, &protocol.Submit{Request: altered})
		}
	}
	operations := []schema.Operation{
		&schema.RefreshShares{},
		&schema.RotateSigningKey{NewKey: schema.PublicKeyOf(c.Key)},
		&schema.RenewTransport{Member: to.Name, TransportKey: schema.PublicKeyOf(c.Key), MaxStateVersion: 1},
		&schema.Register{Name: schema.InstanceName{Service: to.Name + schema.ReplicaSuffix, Instance: "hostile"}, Address: "10.0.0.1:1"},
	}
	request, err := schema.NewRequest(c.chain.GenesisHash(), c.Key, uint64(drawInteger()), requestValidity, operations[random.IntN(len(operations))])
	if !c.cluster.require(err) {
		return
	}
	calls = append(calls,
		&protocol.Submit{Request: request.Marshal()},
		&protocol.Submit{Request: slices.Repeat([]byte{1}, random.IntN(schema.MaxRequestLength))},
		&protocol.Sync{Payload: wire.Marshal(&names.SyncRequest{Nonce: new(schema.Hash), Size: drawInteger(), Held: new(names.HeldSelection)})},
		&protocol.Sync{Payload: request.Marshal()},
		&protocol.GetChain{Epoch: uint64(drawInteger())},
		&protocol.GetReceipt{Index: drawInteger()},
		&protocol.GetConsistency{OldSize: drawInteger(), NewSize: drawInteger()},
		&protocol.GetRevocationList{},
		&protocol.PrepareRecovery{Kept: &schema.TreeProof{Tree: schema.Tree{Size: drawInteger()}}},
		&protocol.SignRecovery{Plan: schema.RecoveryPlan{Generation: 1, Epoch: c.chain.Epoch(), Kept: schema.Tree{Size: drawInteger()}}},
		&protocol.Cancel{},
		&protocol.Accepted{},
	)
	call := calls[random.IntN(len(calls))]
	c.Call(to, call, func(reply protocol.Message, _ error) {
		committed, isCommitted := reply.(*protocol.Committed)
		if _, isSubmit := call.(*protocol.Submit); isSubmit && isCommitted && !to.IsFaulty && committed.Receipt.Index != int64(loggedIndex) {
			c.cluster.violate("%s committed a hostile request at index %d", to.Name, committed.Receipt.Index)
		}
	})
}
