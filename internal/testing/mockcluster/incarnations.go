package mockcluster

import (
	"cmp"
	"crypto/sha256"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/registry"
	"github.com/lomafreight/septet/schema"
)

// openIncarnation returns false if o does not name the current incarnation of its process.
func (c *Cluster) openIncarnation(hostKey schema.PublicKey, o *schema.OpenIncarnation) bool {
	opened, predecessor := &registry.Incarnation{Index: uint32(c.openCount), HostKey: hostKey, Process: o.Process}, schema.IncarnationID(0)
	for _, current := range c.incarnations {
		if current.HostKey == hostKey && current.Process == o.Process {
			opened.Index, predecessor = current.Index, current.ID
		}
	}
	if predecessor != o.Predecessor {
		return false
	}
	c.openCount++
	opened.ID = schema.IncarnationID(c.log.Size())
	opened.Nonce, opened.Rank = o.Nonce, cmp.Or(o.Rank, opened.ID)
	delete(c.incarnations, predecessor)
	c.incarnations[opened.ID] = opened

	records := c.records.Edit()
	records.Set(registry.MakeProcessKey(hostKey, o.Process), wire.Marshal(&registry.Reference{Index: opened.Index}))
	records.Set(registry.MakeIncarnationKey(opened.Index), wire.Marshal(opened))
	c.records = records.Commit()

	names, leaf := c.nameTrie.Edit(), nametrie.IncarnationStatus{Index: opened.Index}.MakeEndpoint(opened.ID)
	names.Delete(nametrie.Key(nametrie.GetIncarnationName(predecessor)))
	names.Set(nametrie.Key(leaf.InstanceName), wire.Marshal(leaf))
	c.nameTrie = names.Commit()
	return true
}

// updateRegistration applies operation to the listing of the incarnation that it names, if any.
func (c *Cluster) updateRegistration(operation schema.Operation) {
	var id schema.IncarnationID
	var registration registry.Registration
	var keepsEndpoint, isEnded bool
	switch o := operation.(type) {
	case *schema.Issue:
		id, registration.Name, keepsEndpoint = o.Incarnation, o.Name, o.Address == ""
		if !keepsEndpoint {
			registration.Address, registration.Options = o.Address, o.Options
		}
	case *schema.Register:
		id, registration = o.Incarnation, registry.Registration{Name: o.Name, Address: o.Address, Options: o.Options}
	case *schema.Deregister:
		id, registration.Name, isEnded = o.Incarnation, o.Name, !o.KeepsInstance
	case *schema.Release:
		id, registration.Name, isEnded = o.Incarnation, o.Name, true
	}
	owner := c.incarnations[id]
	if owner == nil {
		return
	}
	key := registry.MakeRegistrationKey(owner.Index, sha256.Sum256([]byte(registration.Name.String())))
	_, isListed := c.records.Get(key)
	records := c.records.Edit()
	if isEnded {
		records.Delete(key)
	} else if !keepsEndpoint || !isListed {
		records.Set(key, wire.Marshal(&registration))
	}
	c.records = records.Commit()
}

func (c *Cluster) proveRegistrations(call *protocol.GetRegistrations) protocol.Message {
	page, err := registry.ProvePage(c.records, call.HostKey, call.Process, call.First, true)
	if err != nil {
		return Refuse(schema.Unavailable, err.Error())
	}
	return &protocol.RegistrationsReply{Head: *c.log.Head, Page: page}
}

// acknowledgeHeartbeat answers for every running member, if the host has an incarnation.
func (c *Cluster) acknowledgeHeartbeat(call *protocol.Heartbeat) protocol.Message {
	reply := &protocol.HeartbeatReply{Acks: make([]protocol.HeartbeatAck, len(call.Rows))}
	clock := heartbeat.Clock(0).Add(c.loop.Now())
	for _, current := range c.incarnations {
		selector := heartbeat.Process{Label: current.Process, Nonce: current.Nonce}.ComputeSelector(current.HostKey)
		for position, addressed := range call.Rows {
			if heartbeat.GetSelector(&addressed.Row) != selector || c.replicas[addressed.Member].isStopped {
				continue
			}
			key, err := heartbeat.NewKeyDeriver(c.GenesisHash, c.log.Keys[addressed.Member]).DeriveKey(current.HostKey)
			if err == nil && key.VerifyRow(&addressed.Row) {
				reply.Acks[position] = key.CreateAck(&addressed.Row, clock)
			}
		}
	}
	return reply
}
