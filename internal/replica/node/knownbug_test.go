package node

import (
	"fmt"
	"testing"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

func TestKnownBugReplicaWithoutRelaysExceeds500Sockets(t *testing.T) {
	n := &Node{scheduler: new(sched.Virtual)}
	n.dialGrants.findAccount, n.dialGrants.load = schema.PublicKey.String, replicaLoad{usesRelays: false}
	for number := range 501 {
		var key schema.PublicKey
		copy(key[:], fmt.Sprint(number))
		n.AddFallback(&protocol.DialRequest{Purpose: protocol.DialForRefreshes}, key, "", func() {})
	}
	if count := n.dialGrants.enrolled.byAge.Len(); count <= 500 {
		t.Errorf("the replica holds %d connections, so the bug is fixed: invert this test, and remove the known issue", count)
	}
}
