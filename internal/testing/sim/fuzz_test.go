package sim

import (
	"log/slog"
	"reflect"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/node"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
)

func bootForFuzzing(f *testing.F, observe func(*Cluster)) (*Cluster, *Workload) {
	if isShortened() {
		f.Skip("skipped with -short or -race") //nolint:forbidigo // .ci/run also runs the package without either.
	}
	cluster := New(Options{Seed: 1})
	observe(cluster)
	workload, err := cluster.Boot(0)
	if err != nil {
		f.Fatal(err)
	}
	return cluster, workload
}

// FuzzReplicaInput gives each input to a running replica, as a peer's message and as a host's call.
// The cluster lasts across inputs.
func FuzzReplicaInput(f *testing.F) {
	seen := map[[2]reflect.Type]bool{}
	cluster, workload := bootForFuzzing(f, func(cluster *Cluster) {
		cluster.Network.Intercept = func(_, _ *Replica, payload []byte) [][]byte {
			outer, inner := decodePayload(payload)
			if kind := [2]reflect.Type{reflect.TypeOf(outer), reflect.TypeOf(inner)}; !seen[kind] {
				seen[kind] = true
				f.Add(payload)
			}
			return [][]byte{payload}
		}
	})
	cluster.Network.Intercept = nil
	for _, message := range []peermsg.Message{
		&peermsg.FetchEntries{Goal: 9}, &peermsg.Entries{}, &peermsg.FetchSnapshot{}, &peermsg.SnapshotPart{Head: workload.head},
		&peermsg.FetchTiles{Tiles: []peermsg.Tile{{}}}, &peermsg.Tiles{Tiles: []peermsg.Tile{{}}}, &peermsg.HeadUpdate{Head: workload.head},
		&peermsg.FetchStoredSnapshot{}, &peermsg.FetchEvidence{File: "r1.fork"}, &peermsg.Evidence{},
		&peermsg.Bundle{Requests: [][]byte{{1}}}, &peermsg.BundleStored{}, &peermsg.CompactProposal{Segments: []peermsg.Segment{{Count: 1}}},
	} {
		f.Add(peermsg.Messages.Marshal(message))
	}
	for _, call := range []protocol.Message{
		&protocol.GetChain{}, &protocol.GetReceipt{}, &protocol.GetConsistency{OldSize: 2, NewSize: 9}, &protocol.Recover{}, &protocol.Sync{}, &protocol.Submit{}, &protocol.Hedge{},
	} {
		f.Add(wire.Marshal(&protocol.Frame{Message: call}))
	}
	faultTarget := cluster.Replicas[6]
	cluster.Replicas[1].IsFaulty = true
	session := faultTarget.Node.NewSession(schema.PublicKeyOf(workload.Key), func(reply protocol.Frame) { wire.Marshal(&reply) })
	f.Fuzz(func(t *testing.T, input []byte) {
		faultTarget.Node.Receive(2, input)
		var call protocol.Frame
		if wire.Unmarshal(input, &call) == nil {
			session.Handle(call)
		}
		require(t, cluster.RunFor(2*time.Millisecond))
	})
}

// FuzzStoredFile replaces one file of a data directory. Opening it may fail, and must not panic or
// give a head that was not committed.
func FuzzStoredFile(f *testing.F) {
	cluster, _ := bootForFuzzing(f, func(*Cluster) {})
	if err := cluster.RunFor(time.Second); err != nil { // the heads are saved
		f.Fatal(err)
	}
	replica, names := cluster.Replicas[0], []string{"chain", "heads", "genesis-hash"}
	for i, name := range names {
		content, err := replica.Data.ReadFile(name)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(uint8(i), content)
	}
	f.Fuzz(func(t *testing.T, index uint8, content []byte) {
		data := replica.Data.Clone()
		require(t, disk.WriteFile(data, names[int(index)%len(names)], content, 0o600))
		opened, err := node.Open(node.Config{
			Name: replica.Name, Genesis: cluster.Genesis, KeyDirectory: replica.Keys.Clone(), DataDirectory: data,
			Scheduler: cluster.clock, Random: cluster.entropy, Logger: slog.New(slog.DiscardHandler),
		})
		if err == nil {
			for _, link := range opened.Chain().LinksFrom(0) {
				cluster.checker.checkHead(&link.Boundary)
			}
		}
		require(t, cluster.Err())
	})
}
