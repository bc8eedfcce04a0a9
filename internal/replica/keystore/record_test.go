package keystore

import (
	"bytes"
	"crypto/rand"
	"reflect"
	"slices"
	"testing"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/testing/memdisk"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

func TestRecordSurvivesPowerLossAndAFlippedBitAndIsScrubbed(t *testing.T) {
	directory := memdisk.New(1)
	store := testutil.Must(Create(directory, rand.Reader))
	expected := Record{
		Control:     StoredControl{Record: &schema.ControlRecord{LastMemberID: 9, KeyState: []byte("keys")}, Generation: 1, Size: 2},
		Promise:     Promise{Generation: 3, PlanDigest: schema.Hash{4}, MaxSize: 5, Members: []schema.MemberList{{{ID: 7}}}},
		UnknownSize: UnknownSize{Key: store.Identity, Generation: 6},
	}
	requireStored := func() {
		t.Helper()
		opened := testutil.Must(Open(directory, rand.Reader))
		if err := opened.LoadRecord(); err != nil || !bytes.Equal(wire.Marshal(&opened.Record), wire.Marshal(&expected)) {
			t.Fatalf("LoadRecord gives %+v and %v, expected %+v", opened.Record, err, expected)
		}
	}
	testutil.RequireNoError(t, store.SetRecord(expected))
	directory.Crash()
	testutil.RequireNoError(t, directory.FlipBit(RecordFileName, 20))
	requireStored()

	testutil.RequireNoError(t, directory.FlipBit(RecordFileName, 100))
	if opened := testutil.Must(Open(directory, rand.Reader)); opened.LoadRecord() == nil || !reflect.DeepEqual(opened.Record, Record{}) {
		t.Fatalf("a corrupt file gives %+v, expected an error and the zero record", opened.Record)
	}
	if wasDamaged, err := store.Scrub(); !wasDamaged || err != nil {
		t.Fatalf("Scrub returned %v and %v, expected true", wasDamaged, err)
	}
	requireStored()
}

func TestSizeMarkOfAnEarlierReleaseIsReadAndSurvivesATornAdvance(t *testing.T) {
	for seed := range uint64(50) {
		directory, earlier, later := memdisk.New(seed), SizeMark{Size: 7, PeakSealTime: 8}, SizeMark{Size: 9, Root: [32]byte{1}}
		testutil.RequireNoError(t, disk.WriteFile(directory, LogSizeFileName, slices.Repeat(appendChecksum(wire.Marshal(rootlessMark{&earlier})), 2), 0o600))
		file := SizeFile{Directory: directory, Name: LogSizeFileName}
		if mark, err := file.Read(); mark != earlier || err != nil {
			t.Fatalf("Read returned %+v and %v, expected %+v", mark, err, earlier)
		}
		testutil.RequireNoError(t, file.Advance(later))
		directory.Crash()
		if mark, err := file.Read(); mark != earlier && mark != later || err != nil {
			t.Fatalf("seed %d: Read returned %+v and %v, expected one of the two marks", seed, mark, err)
		}
	}
}
