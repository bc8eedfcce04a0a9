package sim

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

func TestEdgeAndBundleAboveThePayloadLimitAreTransferred(t *testing.T) {
	cluster := newCluster(t)
	workload, err := cluster.Boot(0)
	require(t, err)
	grant := schema.Grant{MaxInstances: 1, OperationsPerMinute: 1}
	for i := range schema.MaxGrantRules {
		grant.Services = append(grant.Services, fmt.Sprintf("s%062d", i))
		grant.Networks = append(grant.Networks, fmt.Sprintf("fd00:1111:2222:3333:4444:5555:6666:%x/128", 0x1000+i))
	}
	// Entries of 27 KiB fill most of the first bundle and of the second, which is the edge.
	const finalSize = 2*logstore.TileWidth - 40
	for len(cluster.Entries()) < finalSize {
		pendingCount := 16
		for i := range pendingCount {
			workload.Submit(&schema.SetGroup{Group: fmt.Sprint("group-", i), Grant: grant}, cluster.AdminKeys[:2], func(*Submission) { pendingCount-- })
		}
		require(t, cluster.RunUntil(10*time.Second, "the groups are set", func() bool { return pendingCount == 0 }))
	}
	require(t, cluster.RunFor(2*time.Second)) // full bundles move to their own files

	faultTarget := cluster.Replicas[3]
	faultTarget.Crash()
	for _, path := range faultTarget.Data.ListPaths() {
		if strings.HasPrefix(path, "snapshots/") || strings.HasPrefix(path, "log/entries/") {
			for range 8 { // one flipped bit may leave the decompressed entries unchanged
				_ = faultTarget.Data.FlipBit(path, -1) // fails only for an empty file
			}
		}
	}
	faultTarget.Start()
	require(t, cluster.RunUntil(5*time.Second, "a snapshot is installed", func() bool { return faultTarget.Node.Stats().SnapshotsInstalled == 1 }))
	require(t, cluster.RunUntil(15*time.Second, "the bundles are repaired", func() bool {
		_, err := faultTarget.Node.Log().ReadEntries(0, finalSize, 1<<30)
		return err == nil
	}))
}

func TestLargeAnonymousRequestsDoNotFillTheBacklog(t *testing.T) {
	cluster, workload := bootCluster(t)
	var lastReply protocol.Message
	submitRequests := func(key schema.PublicKey, firstID, count uint64) {
		session := cluster.Replicas[0].Node.NewSession(key, func(frame protocol.Frame) { lastReply = frame.Message })
		for id := firstID; id < firstID+count; id++ {
			request := binary.BigEndian.AppendUint64(make([]byte, schema.MaxRequestLength-8, schema.MaxRequestLength), id)
			session.Handle(protocol.Frame{CallID: id, Message: &protocol.Submit{Request: request}})
		}
	}
	requireAccepted := func(sender string) {
		if _, isAccepted := lastReply.(*protocol.Accepted); !isAccepted {
			t.Fatalf("%s got %+v, expected its request to be queued", sender, lastReply)
		}
	}
	for connection := range uint64(7) {
		submitRequests(schema.PublicKey{}, connection*1000, 1000)
	}
	submitRequests(schema.PublicKeyOf(workload.Key), 7000, 1)
	requireAccepted("an enrolled host")
	require(t, cluster.RunFor(time.Second))
	submitRequests(schema.PublicKey{}, 0, 1000)
	requireAccepted("an anonymous client after the flood")
}
