package state

import (
	"bytes"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

func TestSnapshotResumesAfterBadChunks(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	stale := h.getView()
	h.machine.Execute(1, h.now, h.makeUnsignedIssues(0, 7000))
	restorer, chunkCount := h.newRestorer(), 0
	for ; !restorer.IsComplete(); chunkCount++ {
		if _, err := restorer.Finish(); err == nil {
			t.Fatal("Finish succeeded before the last chunk")
		}
		chunk, _, err := h.getView().EncodeSnapshotChunk(restorer.Cursor())
		h.requireNoError(err)
		staleChunk, _, err := stale.EncodeSnapshotChunk(restorer.Cursor())
		h.requireNoError(err)
		flipped := bytes.Clone(chunk)
		flipped[len(flipped)/2] ^= 1
		for i, bad := range [][]byte{staleChunk, flipped, chunk[:len(chunk)-1], nil} {
			if restorer.AddChunk(bad) == nil {
				t.Fatalf("bad variant %d of chunk %d was accepted", i, chunkCount)
			}
		}
		h.requireNoError(restorer.AddChunk(chunk))
		if restorer.AddChunk(chunk) == nil {
			t.Fatalf("chunk %d was accepted twice", chunkCount)
		}
	}
	if chunkCount < 5 {
		t.Fatalf("snapshot has %d chunks, expected several per trie", chunkCount)
	}
	var err error
	h.follower, err = restorer.Finish()
	h.requireNoError(err)
	h.accept(h.signAsAdmins(&schema.RevokeHost{Host: "h1"}))
}

func TestSnapshotDetectsEveryFlippedByte(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	restorer := h.newRestorer()
	for chunk, err := range h.getView().SnapshotChunks() {
		h.requireNoError(err)
		for i := range chunk {
			flipped := bytes.Clone(chunk)
			flipped[i] ^= 1 << (i % 8)
			if restorer.AddChunk(flipped) == nil {
				t.Fatalf("chunk with byte %d flipped was accepted", i)
			}
		}
		h.requireNoError(restorer.AddChunk(chunk))
	}
}

func TestSnapshotRefusesProvenButTinyChunk(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	chunk := snapshotChunk{last: clusterKey}
	var err error
	chunk.proof, err = h.getView().records.AppendProof(nil, chunk.makeSelection(), maxChunkProofLength)
	h.requireNoError(err)
	if err := h.newRestorer().AddChunk(wire.Marshal(&chunk)); err == nil || !strings.Contains(err.Error(), "chunk ends at") {
		t.Fatalf("error is %v, expected one about the chunk's size", err)
	}
}

// A transfer requests later chunks in advance, and blames a source whose chunk starts at another cursor.
func TestSnapshotRefusesProvenChunkWithAnExtraLeaf(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.machine.Execute(1, h.now, h.makeUnsignedIssues(0, 7000))
	chunk, records := h.getView().findChunk(SnapshotCursor{})
	for key := range records.From(chunk.getNextCursor().first) {
		chunk.last = key
		break
	}
	var err error
	chunk.proof, err = records.AppendProof(nil, chunk.makeSelection(), maxChunkProofLength)
	h.requireNoError(err)
	err = h.newRestorer().AddChunk(wire.Marshal(&chunk))
	if err == nil || !strings.Contains(err.Error(), "chunk ends at") {
		t.Fatalf("error is %v, expected one about the chunk's last key", err)
	}
}

func TestSnapshotRefusesSealedInvalidRecords(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	view, editor := *h.getView(), h.getView().records.Edit()
	editor.Set(makeInstanceKey(makeName("a")), []byte("invalid"))
	view.records = editor.Commit()
	view.seal.StateRoot = view.records.Root()
	h.machine.view = &view
	chunk, _, err := view.EncodeSnapshotChunk(SnapshotCursor{})
	h.requireNoError(err)
	if h.newRestorer().AddChunk(chunk) == nil {
		t.Fatal("chunk with an undecodable record was accepted")
	}
}

func FuzzSnapshotChunk(f *testing.F) {
	h := newHarness(f)
	genuine, _, err := h.getView().EncodeSnapshotChunk(SnapshotCursor{})
	h.requireNoError(err)
	f.Add(genuine)
	initial := h.newRestorer()
	f.Fuzz(func(t *testing.T, chunk []byte) {
		restorer := *initial
		restorer.indexes = newIndexes()
		if restorer.AddChunk(chunk) == nil {
			requireEqual(t, "root after an accepted chunk", restorer.parts[partRecords].Root(), h.getView().Seal().StateRoot)
		}
	})
}
