package state

import (
	"context"
	"errors"
	"fmt"
	"runtime"

	"github.com/lomafreight/septet/internal/base/pipeline"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/nametrie"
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
	parts   [partCount]trie.Trie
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
	indexes := newIndexes()
	indexes.age = seal.Age
	return &Restorer{origin: origin, seal: seal, logSize: logSize, indexes: indexes}, nil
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
	chunk, err := parseChunk(encoded, r.cursor)
	if err != nil {
		return err
	}
	proven, err := r.proveChunk(chunk)
	if err == nil {
		r.appendChunk(proven)
	}
	return err
}

// AddRemainingChunks is AddChunk until IsComplete, with the verification on all cores. It makes no call
// of readChunk after the last chunk.
func (r *Restorer) AddRemainingChunks(readChunk func() ([]byte, error)) error {
	cursor := r.cursor
	chunks := func(yield func(*snapshotChunk, error) bool) {
		for !cursor.IsEnd() {
			var chunk *snapshotChunk
			encoded, err := readChunk()
			if err == nil {
				chunk, err = parseChunk(encoded, cursor)
			}
			if !yield(chunk, err) || err != nil {
				return
			}
			cursor = chunk.getNextCursor()
		}
	}
	proveChunk := func(_ context.Context, chunk *snapshotChunk) (*provenChunk, error) { return r.proveChunk(chunk) }
	for proven, err := range pipeline.MapOrdered(context.Background(), 2*runtime.GOMAXPROCS(0), chunks, proveChunk) {
		if err != nil {
			return err
		}
		r.appendChunk(proven)
	}
	return nil
}

func parseChunk(encoded []byte, expected SnapshotCursor) (*snapshotChunk, error) {
	chunk := new(snapshotChunk)
	if err := wire.Unmarshal(encoded, chunk); err != nil {
		return nil, err
	}
	if expected.IsEnd() || chunk.cursor != expected {
		return nil, fmt.Errorf("snapshot chunk starts at key %x of part %d, expected key %x of part %d",
			chunk.cursor.first, chunk.cursor.part, expected.first, expected.part)
	}
	return chunk, nil
}

// A provenChunk holds the subtrees of a chunk in key order, and those of its records that the indexes need.
type provenChunk struct {
	subtrees   []trie.Trie
	records    []restoredRecord
	nextCursor SnapshotCursor
}

func (r *Restorer) appendChunk(proven *provenChunk) {
	part := &r.parts[r.cursor.part]
	*part = part.Append(proven.subtrees...)
	r.indexes.addRecords(proven.records)
	r.cursor = proven.nextCursor
}

// proveChunk reads only the seal, so it may run concurrently with any method.
func (r *Restorer) proveChunk(chunk *snapshotChunk) (*provenChunk, error) {
	proven, err := checkChunk(chunk, [partCount]schema.Hash{r.seal.StateRoot, r.seal.NameRoot}[chunk.cursor.part])
	if err != nil {
		return nil, fmt.Errorf("snapshot chunk at key %x of part %d: %w", chunk.cursor.first, chunk.cursor.part, err)
	}
	return proven, nil
}

// checkChunk also checks the structure and the encoding of what root covers, which keeps an auditor
// from crashing on a state that a colluding quorum has sealed.
func checkChunk(chunk *snapshotChunk, root schema.Hash) (*provenChunk, error) {
	selection := chunk.makeSelection()
	partial, err := trie.CheckProof(chunk.proof, root, selection)
	if err != nil {
		return nil, err
	}
	proven := &provenChunk{nextCursor: chunk.getNextCursor()}
	content, expectedLast := 0, makeMaxKey()
	for _, prefix := range selection.Prefixes() {
		subtree, isProven := partial.Select(prefix)
		if !isProven {
			return nil, fmt.Errorf("prefix %v is not proven", prefix)
		}
		if err := subtree.CheckStructure(); err != nil {
			return nil, err
		}
		for key, value := range subtree.All() {
			if err := proven.decodeLeaf(chunk.cursor.part, key, value); err != nil {
				return nil, fmt.Errorf("key %x: %w", key, err)
			}
			isFull := content >= minChunkContent
			content += len(key) + len(value)
			if !isFull && content >= minChunkContent {
				expectedLast = key
			}
		}
		proven.subtrees = append(proven.subtrees, subtree)
	}
	if chunk.last != expectedLast {
		return nil, fmt.Errorf("chunk ends at key %x after %d bytes, expected the first leaf that reaches %d, or the end of the trie", chunk.last, content, minChunkContent)
	}
	return proven, nil
}

func (p *provenChunk) decodeLeaf(part uint8, key trie.Key, value []byte) error {
	if part == partNames {
		return wire.Unmarshal(value, new(nametrie.Leaf))
	}
	record := newRecord(recordKind(key[0]))
	if record == nil {
		return fmt.Errorf("record kind %d is unknown", key[0])
	}
	if expiring, expires := record.(expiringRecord); expires {
		p.records = append(p.records, restoredRecord{key, expiring})
	}
	return wire.Unmarshal(value, record)
}

// Finish returns the Machine, once IsComplete. The Restorer must not be used afterwards.
func (r *Restorer) Finish() (*Machine, error) {
	if !r.IsComplete() {
		return nil, errors.New("snapshot is incomplete")
	}
	view := &View{origin: r.origin, seal: r.seal, logSize: r.logSize, records: r.parts[partRecords], names: r.parts[partNames]}
	if view.records.Root() != r.seal.StateRoot || view.names.Root() != r.seal.NameRoot {
		return nil, errors.New("snapshot does not have the roots of its seal")
	}
	view.cluster, _ = loadRecord[cluster](view.records, clusterKey)
	view.ceremony, _ = loadRecord[ceremony](view.records, ceremonyKey)
	if err := view.checkCluster(); err != nil {
		return nil, fmt.Errorf("snapshot: %w", err)
	}
	var err error
	if view.publication, err = view.deriveLatestPublication(); err != nil {
		return nil, fmt.Errorf("snapshot: encode the CRL at index %d: %w", view.cluster.RevocationList.Index, err)
	}
	view.endpointCount = r.indexes.services.endpointCount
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
	if roots := c.getRoots(); !roots.isConsistent() || (roots.Bundle.Version == 0) != (len(roots.Bundle.Roots) == 0) || roots.Rotation != nil && (c.Root == nil || c.Membership.Authority == nil) {
		return errors.New("the roots, their statuses and the rotation do not match")
	}
	pending := schema.Membership{Members: c.Pending.applyTo(c.Membership.Members)}
	if len(c.Replicas) != len(c.Membership.Members) || len(pending.Members) != len(c.Replicas)-len(c.Pending.Remove)+len(c.Pending.Add) {
		return errors.New("replica records or the pending change do not match the membership")
	}
	return pending.Validate()
}
