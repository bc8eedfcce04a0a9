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
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// MaxStateVersion is the highest version of the rules that this package implements.
const MaxStateVersion = schema.LatestStateVersion

// A Machine executes consecutive slots in two stages, Run and Seal. Those may overlap each other, but not
// themselves. Every other method requires that each batch which has run is sealed. Views are safe for concurrent use.
type Machine struct {
	// view is the state after the last Seal.
	view    *View
	indexes *indexes
	// recent holds the batches that were not sealed when the last one ran, and that one.
	recent []*UnsealedBatch
	// mergedRecords is the state trie before recent.
	mergedRecords trie.Trie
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
	// ExceedsBatchLimit reports that the request was refused because of those before it in the batch, and not by the state.
	ExceedsBatchLimit bool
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
	return m, m.executeTransaction(func(t *transaction) {
		t.seal.Time = genesis.Time
		t.applyGenesis()
		t.storeSingletons()
	}), nil
}

// View returns the state after the last sealed slot.
func (m *Machine) View() *View { return m.view }

// Execute is Run, without a maxAge, and Seal.
func (m *Machine) Execute(proposer schema.MemberID, time schema.Timestamp, requests []VerifiedRequest) *Result {
	return m.Seal(m.Run(proposer, time, 0, requests))
}

// Run applies the rules to the next slot, and hashes nothing. A batch whose proposer is not a member, such as the
// null batch, leaves time and age as they are. The caller must stop at a state version above MaxStateVersion.
// MaxAge is that of the Batch.
func (m *Machine) Run(proposer schema.MemberID, date schema.Timestamp, maxAge time.Duration, requests []VerifiedRequest) *UnsealedBatch {
	batch := m.runTransaction(len(requests), func(t *transaction) { t.runSlot(proposer, date, maxAge, requests) })
	m.commitTransaction(batch)
	return batch
}

// Seal derives the tries and the entries of the oldest batch that has run and is not sealed.
func (m *Machine) Seal(batch *UnsealedBatch) *Result {
	result := batch.computeResult(m.view)
	m.view = result.View
	batch.sealedView.Store(result.View)
	return result
}

// GetRunVersion returns the state version under which the next batch runs. It may overlap Seal.
func (m *Machine) GetRunVersion() uint16 {
	return m.dropSealedBatches().cluster.Parameters.StateVersion
}

// dropSealedBatches returns the state after the last batch that has run, which may lack its tries and roots.
func (m *Machine) dropSealedBatches() *View {
	for len(m.recent) > 0 {
		sealed := m.recent[0].sealedView.Load()
		if sealed == nil {
			return m.recent[len(m.recent)-1].view
		}
		m.recent[0].releaseBuffers()
		m.mergedRecords, m.recent = sealed.records, slices.Delete(m.recent, 0, 1)
	}
	m.mergedRecords = m.view.records // no Seal is running
	return m.view
}

// runTransaction calls run, for about requestCount requests. The caller must then commit the batch or roll back the indexes.
func (m *Machine) runTransaction(requestCount int, run func(*transaction)) *UnsealedBatch {
	base, batch := m.dropSealedBatches(), newUnsealedBatch()
	batch.recordUpdates.grow(2 * requestCount)
	records := newOverlay(m.mergedRecords)
	for _, earlier := range m.recent {
		records.layers = append(records.layers, &earlier.recordUpdates)
	}
	records.layers = append(records.layers, &batch.recordUpdates)
	batch.transaction = newTransaction(base, m.indexes, m.indexes.recordCache, records)
	batch.transaction.names, batch.transaction.pendingCertificates = batch.names, batch.pendingCertificates
	run(batch.transaction)
	batch.view = batch.transaction.buildView()
	return batch
}

func (m *Machine) commitTransaction(batch *UnsealedBatch) {
	m.indexes.commit()
	batch.transaction.records = nil // or each batch would retain the layers of all before it
	m.recent = append(m.recent, batch)
}

// executeTransaction is Execute for a batch without requests.
func (m *Machine) executeTransaction(run func(*transaction)) *Result {
	batch := m.runTransaction(0, run)
	m.commitTransaction(batch)
	return m.Seal(batch)
}
