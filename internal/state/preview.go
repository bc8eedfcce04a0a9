package state

import (
	"cmp"
	"math"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// PreviewPolicy runs operations, which are valid and set or delete groups and operators, on a local copy of the records that they need.
// It returns the refusal of each, or nil. The zero author, and the key of any admin, stand for the threshold of admins.
func (r *Reader) PreviewPolicy(author schema.PublicKey, operations []schema.Operation) ([]*schema.Refusal, error) {
	current, _, _, err := readRecord[cluster](r, clusterKey)
	if err != nil {
		return nil, err
	}
	current.Admins.Threshold = 1
	if author == (schema.PublicKey{}) {
		author = current.Admins.Keys[0]
	}
	records := &remoteRecords{overlay: &overlay{layers: []*updateLayer{{}}}, reader: r, isLocal: map[trie.Key]bool{}}
	if err := copyRecords[group](records, kindGroup); err != nil {
		return nil, err
	}
	if err := copyRecords[operator](records, kindOperator); err != nil {
		return nil, err
	}
	base := &View{seal: schema.Seal{StateVersion: current.Parameters.StateVersion}, cluster: current}
	t := newTransaction(base, nil, newRecordCache(), records)
	discardedIndexes := newIndexes()
	refusals := make([]*schema.Refusal, len(operations))
	for index, operation := range operations {
		request := &VerifiedRequest{Request: &schema.Request{Author: author, Sequence: math.MaxUint64, Operation: operation}}
		var apply effect
		t.indexes = nil // A replica admits a request by a dry run.
		apply, refusals[index] = t.planOperation(request, nil)
		if records.err != nil {
			return nil, records.err
		}
		if refusals[index] == nil {
			t.indexes = discardedIndexes
			apply()
		}
	}
	return refusals, nil
}

// A remoteRecords reads each record from a Reader when it is first needed, and keeps updates locally.
// A scan yields only the groups and operators, so the effect of a group ends no relay's lease.
type remoteRecords struct {
	*overlay
	reader  *Reader
	isLocal map[trie.Key]bool
	// err is the first error of reader. A record that could not be read seems absent.
	err error
}

func copyRecords[T any, P wire.Pointer[T]](records *remoteRecords, kind recordKind) error {
	return scanRecords(records.reader, kind.prefix(), func(key schema.Hash, record P, _ time.Duration) { records.Store(key, record) })
}

func (r *remoteRecords) Store(key trie.Key, record wire.Message) {
	r.isLocal[key] = true
	r.overlay.Store(key, record)
}

func (r *remoteRecords) Get(key trie.Key) ([]byte, bool) {
	if kind := recordKind(key[0]); r.isLocal[key] || kind == kindGroup || kind == kindOperator {
		return r.overlay.Get(key)
	}
	proven, _, err := r.reader.readChunk(SnapshotCursor{partRecords, key})
	if err != nil {
		r.err = cmp.Or(r.err, err)
		return nil, false
	}
	r.isLocal[key] = true
	for _, subtree := range proven.subtrees {
		if value, found := subtree.Get(key); found {
			r.Set(key, value)
		}
	}
	return r.overlay.Get(key)
}
