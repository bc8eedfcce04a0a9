package state

import (
	"errors"
	"fmt"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// A Restorer builds a Machine from untrusted snapshot chunks. It retains only leaves that it has
// proven against the seal, so its memory is bounded by the true state. It is not safe for
// concurrent use.
type Restorer struct {
	origin  *origin
	seal    schema.Seal
	logSize int64
	cursor  SnapshotCursor
	parts   [partCount]*trie.Editor
	indexes *indexes
}

// NewRestorer returns a Restorer of the state after seal, the last of logSize entries. The caller
// takes both from a head that it has verified.
func NewRestorer(genesis *schema.Genesis, seal schema.Seal, logSize int64) (*Restorer, error) {
	origin, err := newOrigin(genesis)
	if err != nil {
		return nil, err
	}
	if seal.StateVersion > MaxStateVersion {
		return nil, fmt.Errorf("snapshot has state version %d, expected at most %d: upgrade this program", seal.StateVersion, MaxStateVersion)
	}
	if logSize < 2 || seal.Time > maxBatchTime {
		return nil, fmt.Errorf("no seal has log size %d and time %d ms", logSize, seal.Time)
	}
	parts := [partCount]*trie.Editor{trie.Trie{}.Edit(), trie.Trie{}.Edit()}
	return &Restorer{origin: origin, seal: seal, logSize: logSize, parts: parts, indexes: newIndexes()}, nil
}

// Cursor returns the position of the next chunk.
func (r *Restorer) Cursor() SnapshotCursor { return r.cursor }

// IsComplete reports whether every chunk has been added.
func (r *Restorer) IsComplete() bool { return r.cursor.IsEnd() }

// FindParameters returns the parameters in the state, which the first chunk holds.
func (r *Restorer) FindParameters() (parameters schema.Parameters, found bool) {
	record, found := loadRecord[cluster](r.parts[partRecords], clusterKey)
	return record.Parameters, found
}

// AddChunk verifies and adds the chunk at Cursor. After an error the Restorer is unchanged, and
// the caller can ask another source for the same chunk.
func (r *Restorer) AddChunk(encoded []byte) error {
	var chunk snapshotChunk
	if err := wire.Unmarshal(encoded, &chunk); err != nil {
		return err
	}
	if r.IsComplete() || chunk.cursor != r.cursor {
		return fmt.Errorf("snapshot chunk starts at key %x of part %d, expected key %x of part %d",
			chunk.cursor.first, chunk.cursor.part, r.cursor.first, r.cursor.part)
	}
	subtrees, err := r.checkChunk(&chunk)
	if err != nil {
		return fmt.Errorf("snapshot chunk at key %x of part %d: %w", r.cursor.first, r.cursor.part, err)
	}
	for _, subtree := range subtrees {
		for key, value := range subtree.All() {
			r.parts[r.cursor.part].Set(key, value)
			if r.cursor.part == partRecords {
				r.indexes.addRecord(key, value)
			}
		}
	}
	r.parts[r.cursor.part].Commit() // spreads the hashing over the chunks
	r.cursor = chunk.getNextCursor()
	return nil
}

// checkChunk returns the proven leaves of chunk.
func (r *Restorer) checkChunk(chunk *snapshotChunk) ([]trie.Trie, error) {
	root := [partCount]schema.Hash{r.seal.StateRoot, r.seal.NameRoot}[r.cursor.part]
	selection := chunk.makeSelection()
	partial, err := trie.CheckDelta(trie.Partial{}, chunk.proof, root, selection)
	if err != nil {
		return nil, err
	}
	var subtrees []trie.Trie
	content, expectedLast := 0, makeMaxKey()
	for _, selector := range selection.Selectors() {
		subtree, _, proven := partial.Select(selector)
		if !proven {
			return nil, fmt.Errorf("prefix %v is not proven", selector.Prefix)
		}
		for key, value := range subtree.All() {
			if err := checkLeaf(r.cursor.part, key, value); err != nil {
				return nil, fmt.Errorf("key %x: %w", key, err)
			}
			isFull := content >= minChunkContent
			content += len(key) + len(value)
			if !isFull && content >= minChunkContent {
				expectedLast = key
			}
		}
		subtrees = append(subtrees, subtree)
	}
	if chunk.last != expectedLast {
		return nil, fmt.Errorf("chunk ends at key %x after %d bytes, expected the first leaf that reaches %d, or the end of the trie", chunk.last, content, minChunkContent)
	}
	return subtrees, nil
}

// checkLeaf keeps an auditor from crashing on a state that a colluding quorum has sealed.
func checkLeaf(part uint8, key trie.Key, value []byte) error {
	if part == partNames {
		return wire.Unmarshal(value, new(schema.Endpoint))
	}
	record := newRecord(recordKind(key[0]))
	if record == nil {
		return fmt.Errorf("record kind %d is unknown", key[0])
	}
	return wire.Unmarshal(value, record)
}

// Finish returns the Machine, once IsComplete. The Restorer must not be used afterwards.
func (r *Restorer) Finish() (*Machine, error) {
	if !r.IsComplete() {
		return nil, errors.New("snapshot is incomplete")
	}
	view := &View{origin: r.origin, seal: r.seal, logSize: r.logSize, records: r.parts[partRecords].Commit(), names: r.parts[partNames].Commit()}
	if view.records.Root() != r.seal.StateRoot || view.names.Root() != r.seal.NameRoot {
		return nil, errors.New("snapshot does not have the roots of its seal")
	}
	view.cluster, _ = loadRecord[cluster](view.records, clusterKey)
	view.ceremony, _ = loadRecord[ceremony](view.records, ceremonyKey)
	if err := view.checkCluster(); err != nil {
		return nil, fmt.Errorf("snapshot: %w", err)
	}
	if list := view.cluster.RevocationList; list != nil {
		var err error
		view.revocationListTBS, err = r.origin.profile.EncodeRevocationListTBS(list.Index, &list.Entry, listRevocations(view.records.Edit()))
		if err != nil {
			return nil, fmt.Errorf("snapshot: encode the CRL at index %d: %w", list.Index, err)
		}
	}
	return &Machine{view: view, indexes: r.indexes}, nil
}

// checkCluster checks the cluster record against itself and the seal.
func (v *View) checkCluster() error {
	c := v.cluster
	if err := errors.Join(c.Membership.Validate(), c.Parameters.Validate()); err != nil {
		return err
	}
	if c.Membership.Digest(v.origin.hash) != v.seal.MembershipDigest || c.Parameters.StateVersion != v.seal.StateVersion {
		return errors.New("membership or state version differs from the seal")
	}
	if (c.Root == nil) != (v.ceremony.Active == nil) {
		return errors.New("only one of the root entry and the active sharing exists")
	}
	pending := schema.Membership{Members: c.Pending.applyTo(c.Membership.Members)}
	if len(c.Replicas) != len(c.Membership.Members) || len(pending.Members) != len(c.Replicas)-len(c.Pending.Remove)+len(c.Pending.Add) {
		return errors.New("replica records or the pending change do not match the membership")
	}
	return pending.Validate()
}
