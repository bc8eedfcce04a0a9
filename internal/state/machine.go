// Package state is the deterministic state machine that turns ordered requests into log entries.
//
// All state is in two persistent Merkle tries, whose roots each seal carries: the name trie of
// endpoints, and the state trie of everything else. The machine's indexes are rebuilt from them.
//
// Invariants: state is a pure function of the log, so a refused request changes nothing and Replay
// derives the same bytes as Execute. Every batch appends exactly one seal, as its last entry.
// Nothing depends on a clock, on randomness or on map order. Wall time only dates certificates and
// CRLs; everything that expires does so in log age.
package state

import (
	"fmt"
	"sync"

	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// MaxStateVersion is the highest version of the rules that this package implements.
const MaxStateVersion = schema.LatestStateVersion

// minParallelEntries is the size from which a batch is sealed on three goroutines. Slots execute one at a
// time, so their duration bounds a storm's rate. See journal/burst-roofline.md.
const minParallelEntries = 64

// A Machine executes consecutive slots. It is not safe for concurrent use; its Views are.
type Machine struct {
	view    *View
	indexes *indexes
	// The editors keep their buffers from one batch to the next.
	recordEditor, nameEditor trie.Editor
}

// A Result is what one slot produced.
type Result struct {
	// FirstIndex is the log index of Entries[0].
	FirstIndex int64
	// Entries ends with the seal.
	Entries [][]byte
	// Outcomes has one element per request.
	Outcomes []Outcome
	View     *View
}

// An Outcome says what became of one request.
type Outcome struct {
	// Refusal is nil if the request is in the log.
	Refusal *schema.Refusal
	// Index is that of the request's entry.
	Index int64
	// Duplicate reports that an earlier copy of the request made the entry.
	Duplicate bool
	// IsCostly reports that the refusal counts towards MaxCostlyRefusals.
	IsCostly bool
	// EncodedCertificate is set for a new certificate entry. A replay may leave it zero.
	EncodedCertificate
}

// origin holds what the genesis fixes for the life of the log.
type origin struct {
	genesis *schema.Genesis
	hash    schema.Hash
	profile *pki.Profile
}

func newOrigin(genesis *schema.Genesis) (*origin, error) {
	if err := genesis.Validate(); err != nil {
		return nil, fmt.Errorf("genesis: %w", err)
	}
	if genesis.Time < 0 || genesis.Time > maxBatchTime {
		return nil, fmt.Errorf("genesis time is %d ms, expected 0 to %d", genesis.Time, maxBatchTime)
	}
	return &origin{genesis, genesis.Hash(), pki.NewProfile(genesis)}, nil
}

// New returns a Machine that has executed slot 0, whose entries are the genesis and a seal. It
// retains genesis.
func New(genesis *schema.Genesis) (*Machine, *Result, error) {
	origin, err := newOrigin(genesis)
	if err != nil {
		return nil, nil, err
	}
	m := &Machine{view: &View{origin: origin, cluster: new(cluster), ceremony: new(ceremony)}, indexes: newIndexes()}
	return m, m.commit(m.runTransaction(func(t *transaction) {
		t.seal.Time = genesis.Time
		t.applyGenesis()
		t.storeSingletons()
	})), nil
}

// View returns the state after the last slot.
func (m *Machine) View() *View { return m.view }

// Execute runs the next slot. A batch whose proposer is not a member, such as the null batch,
// leaves time and age as they are. The caller must stop at a View whose state version exceeds
// MaxStateVersion.
func (m *Machine) Execute(proposer schema.MemberID, time schema.Timestamp, requests []VerifiedRequest) *Result {
	return m.commit(m.runTransaction(func(t *transaction) { t.runSlot(proposer, time, requests) }))
}

// runTransaction calls run and seals the batch. The caller must then commit it or roll back the indexes.
func (m *Machine) runTransaction(run func(*transaction)) *Result {
	m.recordEditor.Reset(m.view.records)
	m.nameEditor.Reset(m.view.names)
	t := newTransaction(m.view, m.indexes, m.indexes.recordCache, &m.recordEditor, &m.nameEditor)
	run(t)
	var records, names trie.Trie
	var helpers sync.WaitGroup
	for _, task := range []func(){t.encodePendingCertificates, func() { names = m.nameEditor.Commit() }} {
		if len(t.entries)+t.updatedEndpointCount < minParallelEntries {
			task()
		} else {
			helpers.Go(task)
		}
	}
	records = m.recordEditor.Commit()
	helpers.Wait()
	result := t.appendSeal(records.Root(), names.Root())
	result.View.records, result.View.names = records, names
	return result
}

func (m *Machine) commit(result *Result) *Result {
	m.indexes.commit()
	m.view = result.View
	return result
}
