package sim

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

// Each replica refuses such a request as unavailable, as if it lagged. Any key can sign one.
func TestRequestsForAFutureLogDelayNoOtherHostOfTheirRelays(t *testing.T) {
	edits := map[string]func(*schema.Request){
		"sequence":   func(r *schema.Request) { r.Sequence = schema.NextSequence(0, 1<<30) },
		"generation": func(r *schema.Request) { r.Generation = 1 },
	}
	for name, edit := range edits {
		t.Run(name, func(t *testing.T) {
			cluster, quiet := bootWithRelays(t, 0, 0)
			quiet.Interval = 100 * time.Millisecond
			hostile, request := cluster.NewClientIn("dc0"), &schema.Request{Sequence: 1, Expiry: requestValidity}
			edit(request)
			for _, r := range cluster.Relays {
				hostile.floodRelay(r, 32, func(number int) []byte {
					return testutil.Must(schema.NewRequestInGeneration(
						quiet.chain.GenesisHash(), request.Generation, hostile.Key, request.Sequence, request.Expiry, quiet.buildIssue("flood", number))).Marshal()
				})
			}
			require(t, cluster.RunFor(10*time.Second))
			requireUndisturbed(t, quiet, 250*time.Millisecond)
		})
	}
}

func TestReadsOfAFutureStateDelayNoOtherHostOfTheirRelays(t *testing.T) {
	cluster, quiet := bootWithRelays(t, 0, 0)
	quiet.Interval = 100 * time.Millisecond
	hostile, err := cluster.StartWorkloadIn(0, 0)
	require(t, err)
	for _, r := range cluster.Relays {
		connection := hostile.Peers.NewRelay(r.Address).Connect()
		for number := range int64(100) {
			call := &protocol.GetRegistrations{HostKey: schema.PublicKeyOf(hostile.Key), Process: "agent", MinSize: 1<<30 + number}
			hostile.Lifetime.After(time.Duration(number)*100*time.Millisecond, func() { connection.Call(hostile.Lifetime, call, func(protocol.Message, error) {}) })
		}
	}
	require(t, cluster.RunFor(10*time.Second))
	requireUndisturbed(t, quiet, 250*time.Millisecond)
}
