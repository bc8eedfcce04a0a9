package mockcluster

import (
	"fmt"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/crl"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

// Refuse returns the reply that refuses a call.
func Refuse(code schema.RefusalCode, reason string) protocol.Message {
	return &protocol.Refused{Refusal: *schema.Refuse(code, "%s", reason)}
}

// RefuseAfterForwarding returns the fault of a replica that refuses each operation of type O with code, and
// reports that it has forwarded the request. The client then has a rejection with an unknown outcome.
func RefuseAfterForwarding[O schema.Operation](code schema.RefusalCode) Fault {
	return func(call Call) {
		if submit, isSubmit := call.Message.(*protocol.Submit); isSubmit {
			if request, err := schema.ParseRequest(submit.Request); err == nil {
				if _, isRefused := request.Operation.(O); isRefused {
					call.Reply(&protocol.Refused{Refusal: *protocol.MarkForwarded(schema.Refuse(code, "refused at admission"))})
					return
				}
			}
		}
		call.Serve(call.Reply)
	}
}

func (c *Cluster) serveCall(id schema.MemberID, session *names.Session, message protocol.Message, reply func(protocol.Message)) {
	switch call := message.(type) {
	case *protocol.GetChain:
		links := c.log.Chain.LinksFrom(call.Epoch)
		chain := &protocol.ChainReply{Links: links[:min(len(links), protocol.MaxLinksPerReply)], Head: c.log.Head}
		if call.WithGenesis {
			chain.Genesis = c.log.Chain.Genesis()
		}
		reply(chain)
	case *protocol.GetStatus:
		reply(&protocol.StatusReply{JSON: fmt.Appendf(nil, `{"name":"r%d","size":%d}`, id, c.log.Head.Size)})
	case *protocol.Submit:
		reply(&protocol.Accepted{})
		reply(c.submit(call.Request))
	case *protocol.GetReceipt:
		if call.Index >= c.log.Head.Size {
			reply(Refuse(schema.NotFound, "index is beyond the head"))
			return
		}
		reply(c.newCommitted(logged{index: call.Index}))
	case *protocol.GetConsistency:
		reply(&protocol.ConsistencyReply{Proof: c.log.ProveConsistency(call.OldSize, call.NewSize)})
	case *protocol.GetRegistrations:
		reply(c.proveRegistrations(call))
	case *protocol.Heartbeat:
		reply(c.acknowledgeHeartbeat(call))
	case *protocol.GetRevocationList:
		reply(c.buildListReply(call.Query))
	case *protocol.Sync:
		session.HandleSync(call.Payload, func(payload []byte, refusal *schema.Refusal) {
			if refusal != nil {
				reply(&protocol.Refused{Refusal: *refusal})
			} else {
				reply(&protocol.SyncReply{Payload: payload})
			}
		})
	}
}

func (c *Cluster) newCommitted(entry logged) protocol.Message {
	return &protocol.Committed{Receipt: *c.log.BuildReceipt(entry.index), Signed: entry.signed}
}

func (c *Cluster) submit(encoded []byte) protocol.Message {
	request, err := schema.ParseRequest(encoded)
	if err != nil {
		return Refuse(schema.Malformed, err.Error())
	}
	id := request.ID(c.GenesisHash)
	if request.Expiry < c.log.Age { // Like the state, it forgets a committed request then.
		return Refuse(schema.Expired, "the request has expired")
	}
	if original, found := c.committed[id]; found {
		return c.newCommitted(original)
	}
	if !c.apply(request) {
		return Refuse(schema.Superseded, "a later request has committed")
	}
	var entry logged
	if _, isIssue := request.Operation.(*schema.Issue); isIssue {
		c.log.Time = schema.TimestampOf(time.Now())
		entry.index, entry.signed = c.log.AppendCertificate(request)
	} else {
		entry.index = c.log.Append(&schema.ChangeEntry{Request: *request})
	}
	c.committed[id] = entry
	c.commit()
	return c.newCommitted(entry)
}

// apply updates the name trie. It returns false if the request is superseded.
func (c *Cluster) apply(request *schema.Request) bool {
	endpoint, isRemoval := schema.Endpoint{Datacenter: c.datacenters[request.Author]}, false
	var options *schema.EndpointOptions
	switch operation := request.Operation.(type) {
	case *schema.Issue:
		endpoint.InstanceName, endpoint.Address, options = operation.Name, operation.Address, operation.Options
	case *schema.Register:
		endpoint.InstanceName, endpoint.Address, options = operation.Name, operation.Address, operation.Options
	case *schema.Deregister:
		endpoint.InstanceName, isRemoval = operation.Name, true
	case *schema.OpenIncarnation:
		return c.openIncarnation(request.Author, operation)
	case *schema.Enroll:
		c.datacenters[operation.HostKey] = operation.Datacenter
		return true
	default:
		c.updateRegistration(request.Operation)
		return true
	}
	if request.Sequence <= c.sequences[endpoint.InstanceName] {
		return false
	}
	c.sequences[endpoint.InstanceName] = request.Sequence
	c.updateRegistration(request.Operation)
	if !isRemoval && endpoint.Address == "" {
		return true
	}
	member, withdrawn := &nametrie.Leaf{Endpoint: endpoint}, &nametrie.Leaf{Endpoint: endpoint, Section: nametrie.Section{Kind: nametrie.Withdrawn}}
	editor := c.nameTrie.Edit()
	editor.Delete(member.GetKey())
	editor.Delete(withdrawn.GetKey())
	if options.Get().IsUnhealthy {
		editor.Set(withdrawn.GetKey(), wire.Marshal(withdrawn))
	} else if !isRemoval {
		editor.Set(member.GetKey(), wire.Marshal(member))
	}
	c.nameTrie = editor.Commit()
	return true
}

// AddLargeService commits endpoints as members and in the sections of their datacenters. Further sections get local ones too.
func (c *Cluster) AddLargeService(endpoints []schema.Endpoint, sections ...nametrie.Section) {
	c.EditLog(func(*verifytest.Log) {
		editor := c.nameTrie.Edit()
		for _, endpoint := range endpoints {
			for _, section := range append(sections, nametrie.Section{}) {
				for _, leaf := range []*nametrie.Leaf{{Endpoint: endpoint, Section: section}, {Endpoint: endpoint, Section: section.GetLocal(endpoint.Datacenter)}} {
					editor.Set(leaf.GetKey(), wire.Marshal(leaf))
				}
			}
		}
		c.nameTrie = editor.Commit()
	})
}

func (c *Cluster) appendRevocationList(indexes ...int64) {
	c.revocationList.index, c.revocationList.signed = c.log.AppendRevocationList(slices.Sorted(slices.Values(indexes))...)
	c.revocationLists[c.revocationList.index], _ = crl.Split(c.revocationList.signed)
	if !c.omitsAnnouncements {
		editor, endpoint := c.nameTrie.Edit(), nametrie.MakeRevocationListEndpoint(c.revocationList.index)
		editor.Set(nametrie.Key(endpoint.InstanceName), wire.Marshal(endpoint))
		c.nameTrie = editor.Commit()
	}
}

// OmitAnnouncements removes the index of the latest CRL from the name trie, as under state version 1.
func (c *Cluster) OmitAnnouncements() {
	c.runOnLoop(func() {
		editor := c.nameTrie.Edit()
		editor.Delete(nametrie.Key(nametrie.MakeRevocationListEndpoint(0).InstanceName))
		c.nameTrie, c.omitsAnnouncements = editor.Commit(), true
		c.commit()
	})
}

func (c *Cluster) commit() {
	c.log.NameRoot, c.log.StateRoot = c.nameTrie.Root(), c.records.Root()
	head := c.log.Commit()
	for _, r := range c.replicas {
		r.names.SetHead(head, c.nameTrie)
	}
}

// buildListReply has a patch if the caller holds an earlier CRL of the cluster.
func (c *Cluster) buildListReply(query protocol.RevocationListQuery) protocol.Message {
	list := c.revocationList
	if base, isKnown := c.revocationLists[query.BaseIndex]; isKnown {
		target := c.revocationLists[list.index]
		list.signed = crl.EncodePatch(target, crl.Compare(base.Entries, target.Entries))
	}
	return c.newCommitted(list)
}
