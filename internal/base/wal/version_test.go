package wal

import (
	"bytes"
	"testing"
)

// A program of format version 1 treats any other first frame as corruption and replaces the file, so
// starting it on all replicas would erase committed entries.
func TestFirstFrameKeepsTheVersionRecordOfFormat1(t *testing.T) {
	records, _ := fixedSalt.parseFrame(fixedSalt.generateNext().encodeFile([]byte("header"), nil), 0)
	if len(records) != 2 || !bytes.Equal(records[0], []byte{formatVersion}) {
		t.Fatalf("first frame has records %x, expected two, of which the first is the byte %d", records, formatVersion)
	}
}
