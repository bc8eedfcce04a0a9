package names

import (
	"crypto/sha256"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names/changes"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// A sharedSelection is one that a replica has defined at the members. It is immutable.
type sharedSelection struct {
	trie.Selection
	id uint64
}

func hashSelection(selection trie.Selection) schema.Hash {
	return sha256.Sum256(wire.Marshal(&HeldSelection{selection.Sample(), selection.Selectors()}))
}

// makeDefinition returns the Definition of s for a member that has parent, which may be nil.
func (s *sharedSelection) makeDefinition(parent *sharedSelection) Definition {
	if parent == nil || parent.Sample() != s.Sample() {
		return Definition{ID: s.id, Sample: s.Sample(), Add: s.Selectors()}
	}
	return Definition{
		ID: s.id, ParentID: parent.id,
		Add: s.Update(nil, parent.Selectors()).Selectors(), Remove: parent.Update(nil, s.Selectors()).Selectors(),
	}
}

// A selectionTable holds the selections that one replica has defined at a member.
type selectionTable struct {
	entries map[uint64]*tableEntry
	// size is the sum of the entries' sizes.
	size         int
	nextExpiryAt time.Duration
}

type tableEntry struct {
	selection trie.Selection
	hash      schema.Hash
	usedAt    time.Duration
}

// getSize returns the entry's memory in selectors.
func (e *tableEntry) getSize() int { return len(e.selection.Selectors()) + 4 }

// addDefinition ignores a definition that it cannot apply. A query then reports its ID as missing.
func (t *selectionTable) addDefinition(definition *Definition, now time.Duration) {
	parent := t.entries[definition.ParentID]
	if definition.ParentID == 0 {
		parent = &tableEntry{selection: trie.NewSelection(definition.Sample)}
	}
	if parent == nil || t.entries[definition.ID] != nil {
		return
	}
	t.removeEntry(definition.ParentID)
	selection := parent.selection.Update(definition.Add, definition.Remove)
	if changes.IsSupported(selection) && t.size < maxStoredSelectors {
		entry := &tableEntry{selection, hashSelection(selection), now}
		t.entries[definition.ID], t.size = entry, t.size+entry.getSize()
	}
}

func (t *selectionTable) removeEntry(id uint64) {
	if entry := t.entries[id]; entry != nil {
		t.size -= entry.getSize()
		delete(t.entries, id)
	}
}

// applyRequest adds the request's definitions, and returns the IDs of the queries' selections that are missing.
func (t *selectionTable) applyRequest(request *DigestRequest, now time.Duration) (missingIDs []uint64) {
	if now >= t.nextExpiryAt {
		t.nextExpiryAt = now + time.Second
		for id, entry := range t.entries {
			if now-entry.usedAt > retention {
				t.removeEntry(id)
			}
		}
	}
	for index := range request.Definitions {
		t.addDefinition(&request.Definitions[index], now)
	}
	for _, query := range request.Queries {
		if entry := t.entries[query.SelectionID]; entry != nil {
			entry.usedAt = now
		} else {
			missingIDs = append(missingIDs, query.SelectionID)
		}
	}
	return missingIDs
}
