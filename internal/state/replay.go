package state

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/lomafreight/septet/schema"
)

// A ReplayMode says whether a replay checks the requests' signatures and keys.
type ReplayMode bool

// The replay modes.
const (
	// CheckSignatures is for an auditor, who does not trust a quorum.
	CheckSignatures ReplayMode = true
	// SkipSignatures is for entries under a head that a trusted quorum has signed.
	SkipSignatures ReplayMode = false
)

// A ReplayError identifies an entry that the state machine would not have written.
type ReplayError struct {
	Index int64
	// Err is a *schema.Refusal if the entry's request is unauthorized or otherwise invalid.
	Err error
}

func (e *ReplayError) Error() string { return fmt.Sprintf("entry %d: %v", e.Index, e.Err) }
func (e *ReplayError) Unwrap() error { return e.Err }

// A SealedBatch is the entries of one slot, after the part of a replay that needs no state.
type SealedBatch struct {
	encoded [][]byte
	entries []schema.Entry
	// requests is parallel to the leading entries that have a request.
	requests []VerifiedRequest
	// err is about entry len(entries).
	err error
}

// A loggedCertificate is a certificate entry whose TBS hash is right for its index and validity.
type loggedCertificate struct {
	index   int64
	entry   *schema.CertificateEntry
	encoded []byte
}

// PrepareReplay decodes and checks the entries of consecutive slots from firstIndex on, and
// verifies their signatures together. It uses nothing of the View but its genesis, and is safe to
// call concurrently, ahead of the replay, which reports any error.
func (v *View) PrepareReplay(firstIndex int64, slots [][][]byte, mode ReplayMode) []SealedBatch {
	entryCount := 0
	for _, entries := range slots {
		entryCount += len(entries)
	}
	batches, requests := make([]SealedBatch, len(slots)), make([]VerifiedRequest, 0, entryCount)
	for i, entries := range slots {
		batch, first := &batches[i], len(requests)
		batch.encoded, batch.entries = entries, make([]schema.Entry, 0, len(entries))
		for position, encoded := range entries {
			var entry schema.Entry
			entry, batch.err = schema.ParseEntry(encoded)
			if batch.err != nil {
				break
			}
			if request := schema.RequestOf(entry); request != nil && len(requests)-first == position {
				verified := checkSyntax(v.origin.hash, request)
				verified.logged = v.origin.checkCertificate(firstIndex+int64(position), entry, encoded)
				requests = append(requests, verified)
			}
			batch.entries = append(batch.entries, entry)
		}
		batch.requests, firstIndex = requests[first:], firstIndex+int64(len(entries))
	}
	if mode == CheckSignatures {
		new(SignatureCache).checkCryptography(v.origin.hash, requests)
	}
	return batches
}

// checkCertificate returns nil unless entry is a certificate entry with the right TBS hash.
func (o *origin) checkCertificate(index int64, entry schema.Entry, encoded []byte) *loggedCertificate {
	if certificate, isCertificate := entry.(*schema.CertificateEntry); isCertificate {
		if tbs, err := o.profile.EncodeCertificateTBS(index, certificate); err == nil && sha256.Sum256(tbs) == certificate.TBSHash {
			return &loggedCertificate{index, certificate, encoded}
		}
	}
	return nil
}

// Encoded returns the entries as they stand in the log.
func (b *SealedBatch) Encoded() [][]byte { return b.encoded }

// Entries returns the decoded entries. They are complete if the batch replays.
func (b *SealedBatch) Entries() []schema.Entry { return b.entries }

// ReplayGenesis is New for a log whose first batch is entries. Unless it derives exactly those
// bytes, it returns a *ReplayError.
func ReplayGenesis(genesis *schema.Genesis, entries [][]byte) (*Machine, error) {
	machine, result, err := New(genesis)
	if err == nil && !slices.EqualFunc(entries, result.Entries, bytes.Equal) {
		return nil, &ReplayError{0, errors.New("first batch is not the genesis and its seal")}
	}
	return machine, err
}

// Replay executes the next slot from its entries, which end with its seal. Unless it derives
// exactly those bytes, it returns a *ReplayError and leaves the Machine unchanged.
func (m *Machine) Replay(entries [][]byte, mode ReplayMode) (*Result, error) {
	batch := &m.view.PrepareReplay(m.view.logSize, [][][]byte{entries}, mode)[0]
	seal, err := batch.getSeal(m.view)
	if err != nil {
		return nil, err
	}
	replayed := m.runTransaction(len(batch.requests), func(t *transaction) { t.replayBatch(batch, seal) })
	result := replayed.computeResult(m.view)
	if err := batch.compareEntries(result); err != nil {
		m.indexes.rollBack()
		return nil, err
	}
	m.indexes.commit()
	m.view = result.View
	return result, nil
}

// getSeal returns the last entry, if the batch is well formed and this package can replay it after base.
func (b *SealedBatch) getSeal(base *View) (*schema.Seal, error) {
	firstIndex, count := base.logSize, int64(len(b.entries))
	if err := base.checkVersionIsKnown(); err != nil {
		return nil, err
	}
	if b.err != nil {
		return nil, &ReplayError{firstIndex + count, b.err}
	}
	if count == 0 {
		return nil, &ReplayError{firstIndex, errors.New("batch is empty, expected at least a seal")}
	}
	seal, isSeal := b.entries[count-1].(*schema.Seal)
	if !isSeal {
		return nil, &ReplayError{firstIndex + count - 1, errors.New("last entry of the batch is not a seal")}
	}
	return seal, nil
}

// checkVersionIsKnown also excuses a difference in the batch that has led to v, since the batch in which
// the admins raise the version may already have effects of the new rules.
func (v *View) checkVersionIsKnown() error {
	if v.seal.StateVersion > MaxStateVersion {
		return fmt.Errorf("log has state version %d, expected at most %d: upgrade this program", v.seal.StateVersion, MaxStateVersion)
	}
	return nil
}

// compareEntries returns an error unless result has exactly the entries of the batch.
func (b *SealedBatch) compareEntries(result *Result) error {
	if position, err := b.findDifference(result); err != nil {
		return cmp.Or[error](result.View.checkVersionIsKnown(), &ReplayError{result.FirstIndex + int64(position), err})
	}
	return nil
}

// findDifference returns the position of the first entry that result does not have, and why.
func (b *SealedBatch) findDifference(result *Result) (int, error) {
	for i, logged := range b.encoded {
		if i < len(result.Outcomes) {
			if outcome := &result.Outcomes[i]; outcome.Refusal != nil {
				return i, outcome.Refusal
			} else if outcome.Duplicate {
				return i, fmt.Errorf("request repeats entry %d", outcome.Index)
			}
		}
		if i == len(result.Entries) {
			return i, errors.New("entry follows the seal of its batch")
		}
		if !bytes.Equal(logged, result.Entries[i]) {
			derived, err := schema.ParseEntry(result.Entries[i])
			if err != nil {
				return i, err
			}
			return i, describeDifference(b.entries[i], derived)
		}
	}
	return 0, nil
}

// describeDifference names the type or the first field in which two entries differ.
func describeDifference(logged, derived schema.Entry) error {
	actual, expected := reflect.ValueOf(logged).Elem(), reflect.ValueOf(derived).Elem()
	if actual.Type() != expected.Type() {
		return fmt.Errorf("type is %s, expected %s", actual.Type().Name(), expected.Type().Name())
	}
	for _, field := range reflect.VisibleFields(actual.Type()) {
		a, e := actual.FieldByIndex(field.Index).Interface(), expected.FieldByIndex(field.Index).Interface()
		if !field.Anonymous && !reflect.DeepEqual(a, e) {
			return fmt.Errorf("%s.%s is %v, expected %v", actual.Type().Name(), field.Name, a, e)
		}
	}
	return fmt.Errorf("%s differs from the derived entry", actual.Type().Name())
}
