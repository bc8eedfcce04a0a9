package client_test

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

// A replica forwards a MarkHostUp and then refuses it if a registration has cleared the mark meanwhile.
func TestMarkThatAnotherRequestHasClearedGivesNoWarning(t *testing.T) {
	ctx, cluster := startCluster(t)
	hostKey := client.GenerateSigningKey()
	mark := &schema.Register{Name: nametrie.GetDownHostName(schema.PublicKeyOf(hostKey)), Address: "192.0.2.1:80"}
	testutil.RequireNoError(t, getError(newClient(t, cluster).Execute(ctx, mark, hostKey)))
	refuseCall, requests, repeated := mockcluster.RefuseAfterForwarding[*schema.MarkHostUp](schema.Conflict), map[string]bool{}, make(chan struct{})
	cluster.SetFault(func(call mockcluster.Call) {
		if submit, isSubmit := call.Message.(*protocol.Submit); isSubmit && !requests[string(submit.Request)] {
			if requests[string(submit.Request)] = true; len(requests) == 2 {
				close(repeated)
			}
		}
		refuseCall(call)
	}, allMembers...)
	var output bytes.Buffer
	config := client.Config{GenesisHash: cluster.GenesisHash, Replicas: cluster.Addresses, HostKey: hostKey, SendHeartbeats: true}
	config.Logger = slog.New(slog.NewTextHandler(&output, nil))
	c := testutil.Must(blocking.NewForAgent(blocking.Config(config)))
	defer c.Close()
	select {
	case <-repeated:
	case <-ctx.Done():
		t.Fatal("the client has sent no second MarkHostUp")
	}
	c.Close()
	if strings.Contains(output.String(), "cannot be restored") {
		t.Errorf("the client has logged %q, expected no warning", output.String())
	}
}
