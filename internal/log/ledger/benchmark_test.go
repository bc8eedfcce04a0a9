package ledger_test

import (
	"flag"
	"fmt"
	"log/slog"
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/testing/audittest"
	"github.com/lomafreight/septet/schema"
)

var instanceCountFlag = flag.Int("instances", 160_000, "number of instances in BenchmarkOpenInsideABurst and BenchmarkStorm")

// issueCertificates adds full batches for the first instanceCount instances, and replays them. Only
// one request of a batch is signed, since replay checks no signature.
func (f *fixture) issueCertificates(instanceCount int) committedState {
	const batchLength = 512
	for first := 0; first < instanceCount; first += batchLength {
		requests, template := make([]*schema.Request, batchLength), f.source.Sign("host", audittest.NewIssue("a", "a", ""))
		for offset := range requests {
			index := first + offset
			requests[offset] = new(*template)
			requests[offset].Operation = audittest.NewIssue(fmt.Sprint("service-", index/4), fmt.Sprint("i", index%4), "10.0.0.1:443")
		}
		f.source.Time += 20
		f.source.Execute(requests...)
	}
	committed := committedState{f.source.Publish(), f.source.Machine.View()}
	f.replayUntil(committed)
	return committed
}

// The snapshot holds every instance, and half of them have renewed since.
func BenchmarkOpenInsideABurst(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(200)) // as in a replica
	f, directory := newFixture(b), disk.Directory(b.TempDir())
	chain := f.source.GetChain()
	openLedger := func() *ledger.Ledger {
		opened, _, err := ledger.Open(directory, chain.Genesis(), slog.New(slog.DiscardHandler))
		f.requireError(err, nil)
		return opened
	}
	f.ledger = openLedger()
	f.requireError(f.ledger.SaveChain(chain), nil)
	f.source.Execute(f.source.SignEnroll("host"))
	f.saveSnapshot(f.issueCertificates(*instanceCountFlag))
	f.requireError(f.ledger.SaveHeads(&ledger.Heads{Committed: f.issueCertificates(*instanceCountFlag / 2).head}), nil)
	f.requireError(f.ledger.Log.Maintain(), nil)
	f.issueCertificates(10_000)
	f.requireError(f.ledger.Close(), nil)
	*f = fixture{TB: b}
	runtime.GC()
	for b.Loop() {
		f.requireError(openLedger().Close(), nil)
	}
}
