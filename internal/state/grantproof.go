package state

import (
	"fmt"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// maxGrantProofLength admits three paths and a grant with schema.MaxGrantRules of each kind.
const maxGrantProofLength = 1 << 17

// A grantProof has the hints from which the verifier derives the selection of nodes. They are empty if the key is not a host's.
type grantProof struct {
	hostName, groupName string
	nodes               []byte
}

func (p *grantProof) Wire(c *wire.Codec) {
	c.String(&p.hostName, schema.MaxLabelLength)
	c.String(&p.groupName, schema.MaxLabelLength)
	c.Bytes(&p.nodes, maxGrantProofLength)
}

func selectRecord(key trie.Key) trie.Prefix {
	return trie.NewPrefix(key, trie.KeyBits)
}

func (p *grantProof) makeSelection(hostKey schema.PublicKey) trie.Selection {
	return trie.NewSelection(
		selectRecord(kindPrincipal.hashKey(hostKey[:])), selectRecord(kindHost.nameKey(p.hostName)), selectRecord(kindGroup.nameKey(p.groupName)),
	)
}

// findHostByKey returns a zero record unless hostKey is enrolled.
func findHostByKey(records recordSource, hostKey schema.PublicKey) *host {
	holder := loadPrincipal(records, hostKey)
	if holder.Role != roleHost {
		return new(host)
	}
	record, _ := loadHost(records, holder.Name)
	record.Name = holder.Name
	return record
}

// ProveGrant returns the proof of what hostKey is granted.
func (v *View) ProveGrant(hostKey schema.PublicKey) (encoded []byte, err error) {
	record := findHostByKey(v.records, hostKey)
	proof := grantProof{hostName: record.Name, groupName: record.Group}
	proof.nodes, err = v.records.AppendProof(nil, proof.makeSelection(hostKey), maxGrantProofLength)
	return wire.Marshal(&proof), err
}

// CheckGrant verifies the untrusted result of ProveGrant against a verified seal. The grant is nil if hostKey is not
// enrolled, or its group has been deleted.
func CheckGrant(seal *schema.Seal, hostKey schema.PublicKey, encoded []byte) (*schema.Grant, error) {
	if seal.StateVersion > MaxStateVersion {
		return nil, fmt.Errorf("the cluster has state version %d, expected at most %d: upgrade this program", seal.StateVersion, MaxStateVersion)
	}
	var proof grantProof
	if err := wire.Unmarshal(encoded, &proof); err != nil {
		return nil, err
	}
	records, err := trie.CheckProof(proof.nodes, seal.StateRoot, proof.makeSelection(hostKey))
	if err != nil {
		return nil, err
	}
	record := findHostByKey(records, hostKey)
	if record.Name != proof.hostName || record.Group != proof.groupName {
		return nil, fmt.Errorf("proof is of host %q in group %q, expected those of key %s", proof.hostName, proof.groupName, hostKey)
	}
	granted, found := loadGroup(records, record.Group)
	if !found || granted.Deleted || granted.Generation != record.GroupGeneration {
		return nil, nil
	}
	return &granted.Grant, nil
}

// CheckHostName is like CheckGrant, and returns the name of the host.
func CheckHostName(seal *schema.Seal, hostKey schema.PublicKey, encoded []byte) (string, error) {
	if _, err := CheckGrant(seal, hostKey, encoded); err != nil {
		return "", err
	}
	var proof grantProof
	err := wire.Unmarshal(encoded, &proof)
	return proof.hostName, err
}
