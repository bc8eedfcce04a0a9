package cli

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

// A joinResponse is how a replica treats the host's initial key.
type joinResponse struct {
	enrollRefusal *schema.Refusal
	servesReads   bool
}

func (r joinResponse) buildFault(key schema.PublicKey, delay time.Duration) mockcluster.Fault {
	return func(call mockcluster.Call) {
		sendReply := func(reply protocol.Message) { time.AfterFunc(delay, func() { call.Reply(reply) }) }
		switch message := call.Message.(type) {
		case *protocol.Submit:
			if enroll, isEnroll := testutil.Must(schema.ParseRequest(message.Request)).Operation.(*schema.Enroll); isEnroll && enroll.HostKey == key {
				sendReply(&protocol.Refused{Refusal: *r.enrollRefusal})
				return
			}
		case *protocol.GetReceipt:
			if !r.servesReads {
				sendReply(mockcluster.Refuse(schema.Unauthorized, "the key is not enrolled"))
				return
			}
		}
		call.Serve(call.Reply)
	}
}

// setTwoLiars gives lyingFault to r1 and to the first other replica that receives a request, and correctFault to the rest.
func setTwoLiars(cluster *mockcluster.Cluster, lyingFault, correctFault mockcluster.Fault) {
	cluster.SetFault(lyingFault, 1)
	var secondLiar schema.MemberID
	for id := schema.MemberID(2); id <= mockcluster.MemberCount; id++ {
		cluster.SetFault(func(call mockcluster.Call) {
			if _, isSubmit := call.Message.(*protocol.Submit); isSubmit && secondLiar == 0 {
				secondLiar = id
			}
			if id == secondLiar {
				lyingFault(call)
			} else {
				correctFault(call)
			}
		}, id)
	}
}

func TestTwoLiarsDoNotDecideWhetherAJoinReplacesTheKey(t *testing.T) {
	retired, enrolled := schema.Refuse(schema.Conflict, "the key is retired and cannot be registered again"), schema.Refuse(schema.Conflict, "the key is already enrolled")
	for name, test := range map[string]struct {
		correct, lying joinResponse
		isReplaced     bool
	}{
		"liars give another reason":   {joinResponse{retired, false}, joinResponse{enrolled, false}, true},
		"liars serve the retired key": {joinResponse{retired, false}, joinResponse{retired, true}, true},
		"liars report forwarding":     {joinResponse{retired, false}, joinResponse{protocol.MarkForwarded(new(*retired)), false}, true},
		"liars deny an enrolled key":  {joinResponse{enrolled, true}, joinResponse{retired, false}, false},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startClusterWithHost(t)
			key := testutil.Must(config.LoadPrivateKey("host.key"))
			var token *client.Token
			cluster.EditLog(func(log *verifytest.Log) {
				token = client.NewToken(client.GenerateSigningKey(), log.Chain, log.Head.Tree)
			})
			writeSecretFile(t, "join.token", []byte(testutil.Must(token.Encode())))
			setTwoLiars(cluster, test.lying.buildFault(schema.PublicKeyOf(key), 0), test.correct.buildFault(schema.PublicKeyOf(key), 200*time.Millisecond))
			expectedCode := exitRejected
			if test.isReplaced {
				expectedCode = 0
			}
			runCommandLine(t, "host join --token join.token --name h1 --datacenter r1 --timeout 1m", expectedCode, "")
			if isReplaced := !key.Equal(testutil.Must(config.LoadPrivateKey("host.key"))); isReplaced != test.isReplaced {
				t.Errorf("isReplaced is %t for host.key, expected %t", isReplaced, test.isReplaced)
			}
		})
	}
}
