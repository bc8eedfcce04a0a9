package keystore

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"slices"
	"testing"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/testing/memdisk"
)

// The input gets a valid checksum, so that it reaches the decoders.
func FuzzKeyDirectory(f *testing.F) {
	store, err := Create(memdisk.New(1), rand.Reader)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(wire.Marshal(&store.Keys))
	err = errors.Join(store.MarkLearner(), store.PrepareRotation(), store.SetPeerAddresses([]string{"r1.test:7700"}))
	if err != nil {
		f.Fatal(err)
	}
	f.Add(wire.Marshal(&store.Keys))
	f.Add(wire.Marshal(&Keys{Signing: store.Signing[:ed25519.SeedSize]}))
	f.Add(wire.Marshal(&Record{Promise: Promise{Generation: 1, MaxSize: 2}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		directory, data := memdisk.New(1), appendChecksum(slices.Clone(encoded))
		err := errors.Join(disk.WriteFile(directory, fileName, data, 0o600), disk.WriteFile(directory, RecordFileName, data, 0o600))
		if err != nil {
			t.Fatal(err)
		}
		if loaded := (&Store{directory: directory}); loaded.LoadRecord() == nil && !bytes.Equal(wire.Marshal(&loaded.Record), encoded) {
			t.Fatalf("record %+v does not encode as %x", loaded.Record, encoded)
		}
		opened, err := Open(directory, rand.Reader)
		if err != nil {
			return
		}
		if !bytes.Equal(wire.Marshal(&opened.Keys), encoded) {
			t.Fatalf("the keys do not encode as %x", encoded)
		}
		if len(opened.Signing) != ed25519.PrivateKeySize || opened.Next != nil && len(opened.Next) != ed25519.PrivateKeySize {
			t.Fatalf("Open accepted keys of %d and %d bytes, with which signing panics", len(opened.Signing), len(opened.Next))
		}
	})
}
