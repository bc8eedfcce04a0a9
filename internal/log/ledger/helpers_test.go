package ledger_test

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/internal/testing/audittest"
	"github.com/lomafreight/septet/internal/testing/memdisk"
	"github.com/lomafreight/septet/schema"
)

const retention = 90 * 24 * time.Hour

// A fixture is a Ledger, and the log of a cluster from which it can be filled.
type fixture struct {
	testing.TB
	source *audittest.Log
	disk   *memdisk.Disk
	ledger *ledger.Ledger
}

// A committedState is a head of the source with its state.
type committedState struct {
	head *schema.Head
	view *state.View
}

func newFixture(tb testing.TB) *fixture {
	tb.Helper()
	parameters := schema.DefaultParameters(6 * time.Hour)
	parameters.Retention = retention
	f := &fixture{TB: tb, source: audittest.NewLog(memdisk.New(1), parameters), disk: memdisk.New(2)}
	f.restartLedger()
	return f
}

func (f *fixture) requireError(err, expected error) {
	f.Helper()
	if !errors.Is(err, expected) {
		f.Fatalf("error is %v, expected %v", err, expected)
	}
}

func (f *fixture) restartLedger() *ledger.Stored {
	f.Helper()
	f.disk.Crash()
	opened, stored, err := ledger.Open(f.disk, f.source.GetChain().Genesis(), slog.New(slog.DiscardHandler))
	f.requireError(err, nil)
	f.requireError(opened.SaveChain(f.source.GetChain()), nil)
	f.ledger = opened
	return stored
}

// enrollHosts adds hostCount batches of one request to the source.
func (f *fixture) enrollHosts(hostCount int) committedState {
	for range hostCount {
		f.source.Time++
		f.source.Execute(f.source.SignEnroll(fmt.Sprint("host-", f.source.Machine.View().LogSize())))
	}
	return committedState{f.source.Publish(), f.source.Machine.View()}
}

func (f *fixture) readEntriesUntil(head *schema.Head) [][]byte {
	f.Helper()
	entries, err := f.source.Store.ReadEntries(f.ledger.Log.Size(), head.Size, math.MaxInt)
	f.requireError(err, nil)
	return entries
}

func (f *fixture) replayUntil(committed committedState) {
	f.Helper()
	_, err := f.ledger.Replay(f.readEntriesUntil(committed.head), nil, committed.head.Tree)
	f.requireError(err, nil)
}

func (f *fixture) saveSnapshot(committed committedState) {
	f.Helper()
	f.requireError(f.ledger.SaveSnapshot(committed.head, committed.view), nil)
}

func (f *fixture) encodeSnapshot(committed committedState) []byte {
	f.Helper()
	var snapshot bytes.Buffer
	f.requireError(ledger.WriteSnapshot(&snapshot, committed.head, committed.view), nil)
	return snapshot.Bytes()
}

func (f *fixture) installSnapshot(committed committedState) {
	f.Helper()
	head, machine, err := ledger.ReadSnapshot(bytes.NewReader(f.encodeSnapshot(committed)), f.source.GetChain())
	f.requireError(err, nil)
	edge, err := f.source.Store.ExportEdge(head.Size)
	f.requireError(err, nil)
	_, err = f.ledger.Install(head, edge, machine)
	f.requireError(err, nil)
}

func (f *fixture) fillTiles() {
	f.Helper()
	for _, tile := range f.ledger.Log.NextMissing(math.MaxInt) {
		data, err := f.source.Store.ReadTile(tile)
		f.requireError(err, nil)
		f.requireError(f.ledger.Log.Fill(tile, data), nil)
	}
	f.requireError(f.ledger.Log.Maintain(), nil)
}

func (f *fixture) listPastNeeds(age, currentRetention time.Duration) []ledger.AgeRange {
	f.Helper()
	needs, err := f.ledger.ListSnapshotNeeds(f.source.GetChain(), age, currentRetention)
	f.requireError(err, nil)
	return needs.Past
}

func (f *fixture) requireRetainedLog(expected bool, situation string) {
	f.Helper()
	if holds := f.ledger.HoldsRetainedLog(); holds != expected {
		f.Fatalf("HoldsRetainedLog is %v %s, expected %v", holds, situation, expected)
	}
}
