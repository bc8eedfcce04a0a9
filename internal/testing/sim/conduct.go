package sim

import (
	"bytes"
	"math"
	"slices"
	"strings"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/log/evidence"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
)

// A voteKey is a position at which a key may sign one digest.
type voteKey struct {
	signer schema.PublicKey
	domain schema.Hash
	pbft.Statement
}

// checkMessage checks what an honest replica signs. A fork needs several faults at once, so these
// checks fail in far more runs than the comparison of logs.
func (k *checker) checkMessage(sender *process, payload []byte) {
	if sender.replica.IsFaulty || bytes.Equal(payload, sender.lastPayload) {
		return
	}
	sender.lastPayload = payload
	message, err := peermsg.Messages.Unmarshal(payload)
	if !k.cluster.require(err) {
		return
	}
	name := sender.replica.Name
	switch message := message.(type) {
	case *peermsg.Consensus:
		envelope, err := pbft.DecodeMessage(message.Payload)
		k.cluster.require(err)
		switch inner := envelope.Message.(type) {
		case *pbft.Vote:
			k.checkVote(sender, inner)
		case *pbft.Proposal:
			k.checkVote(sender, &inner.Vote)
		case *pbft.ViewChange:
			k.checkVote(sender, &inner.Vote)
		}
	case *peermsg.CompactProposal:
		k.checkVote(sender, &message.Vote)
	case *peermsg.Cosign:
		k.checkVoter(sender, "cosignature", message.Size)
		if size := sender.node.Log().Size(); message.Size > size {
			k.cluster.violate("%s cosigns size %d with %d durable entries", name, message.Size, size)
		}
		sender.replica.observeCosignature(message.Size)
	case *peermsg.Freshness:
		var inner names.PeerMessage
		if k.cluster.require(wire.Unmarshal(message.Payload, &inner)) && inner.Attestation != nil {
			k.checkVoter(sender, "attestation", math.MaxInt64)
			// A key attests only for heads from the boundary that put it in force.
			attested := max(inner.Attestation.Size, findFirstSizeOfKey(sender))
			if cosigned := sender.replica.cosignedSize; attested < cosigned && sender.replica.cosignedGeneration == sender.node.Chain().Generation() {
				k.cluster.violate("%s attests size %d after it has cosigned size %d", name, inner.Attestation.Size, cosigned)
			}
		}
	}
}

func findFirstSizeOfKey(p *process) int64 {
	key, chain := schema.PublicKeyOf(p.directory.SigningKey), p.node.Chain()
	for _, link := range chain.LinksFrom(0) {
		if link.Next.ByKey(key) != nil && chain.Genesis().Membership().ByKey(key) == nil {
			return link.GetStartSize()
		}
	}
	return 0
}

func (k *checker) checkVote(sender *process, vote *pbft.Vote) {
	if vote.Member != sender.directory.Self {
		return // relayed
	}
	k.checkVoter(sender, "vote", math.MaxInt64)
	membership, err := sender.node.Chain().Membership(vote.Epoch)
	if !k.cluster.require(err) {
		return
	}
	key := voteKey{membership.ByID(vote.Member).SigningKey, sender.node.Chain().GetSigningDomainAt(vote.Epoch), vote.Statement}
	key.Digest = schema.Hash{}
	if digest, found := k.votes[key]; found && digest != vote.Digest {
		k.cluster.violate("%s signs a second %v for slot %d in view %d of epoch %d", sender.replica.Name, vote.Phase, vote.Slot, vote.View, vote.Epoch)
	}
	k.votes[key] = vote.Digest
}

func (r *Replica) observeCosignature(size int64) {
	if generation := r.Node.Chain().Generation(); generation != r.cosignedGeneration {
		r.cosignedGeneration, r.cosignedSize = generation, 0
	}
	r.cosignedSize = max(r.cosignedSize, size)
}

// A signedPlan is a recovery that a replica has signed after its cosignature of cosignedSize.
type signedPlan struct {
	*schema.RecoveryPlan
	cosignedSize int64
}

// observePromise records that replica has signed plan.
func (k *checker) observePromise(replica *Replica, plan *schema.RecoveryPlan) {
	replica.signedPlans = append(replica.signedPlans, signedPlan{plan, replica.cosignedSize})
}

// mayComplete reports whether no head shows that a quorum has gone on without signing plan.
func (k *checker) mayComplete(plan *schema.RecoveryPlan) bool {
	k.checkLogs()
	return !slices.ContainsFunc(k.branches, func(b *branch) bool {
		return b.committedSize > plan.GetMaxSize() || b.committedSize > 0 && b.getGeneration() > plan.ParentGeneration
	})
}

// checkVoter checks that a replica keeps its promises, and that after a wipe of its disk it has rotated its key or is named by a later recovery.
// Despite a promise it may send a cosignature again that it had sent before.
func (k *checker) checkVoter(sender *process, subject string, size int64) {
	r, chain := sender.replica, sender.node.Chain()
	for _, plan := range r.signedPlans {
		if plan.Generation > chain.Generation() && size > plan.cosignedSize && k.mayComplete(plan.RecoveryPlan) {
			k.cluster.violate("%s signs a %s in generation %d after it has signed generation %d", r.Name, subject, chain.Generation(), plan.Generation)
		}
	}
	isRecovered := func(recovery *schema.SignedRecovery) bool {
		approval := k.findApproval(&recovery.Plan)
		return approval != nil && approval.approvedAt >= r.wipedAt &&
			slices.ContainsFunc(approval.Learners, func(l schema.RecoveredLearner) bool { return l.Member == sender.directory.Self })
	}
	if r.forgetfulKey == schema.PublicKeyOf(sender.directory.SigningKey) && !slices.ContainsFunc(chain.ListRecoveries(), isRecovered) {
		k.cluster.violate("%s signs a %s with the key whose votes it has lost", r.Name, subject)
	}
}

const evidenceDirectory = "evidence"

func isEvidencePath(path string) bool { return strings.HasPrefix(path, evidenceDirectory+"/") }

// CheckEvidence verifies every proof that a running replica holds, as `septet evidence verify` does,
// and returns the findings. A proof against an honest replica is a violation.
func (c *Cluster) CheckEvidence() (findings []*evidence.Finding) {
	for _, holder := range c.Replicas {
		if holder.Node == nil {
			continue
		}
		directory, err := holder.Data.Sub(evidenceDirectory)
		if !c.require(err) {
			continue
		}
		for _, stored := range holder.Node.Status().Evidence {
			data, err := directory.ReadFile(stored.Member + "." + stored.Kind)
			if !c.require(err) {
				continue
			}
			finding, err := evidence.Verify(data, c.Genesis.Hash())
			if !c.require(err) {
				continue
			}
			findings = append(findings, finding)
			for _, accused := range c.Replicas {
				if accused.Name == stored.Member && !accused.IsFaulty {
					c.violate("%s holds evidence against the honest %s: %s", holder.Name, accused.Name, finding.Summary)
				}
			}
		}
	}
	return findings
}
