package test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/test/harness"
)

func TestBadInputChangesNothing(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	cluster.StartReadyAgent()
	for name, test := range map[string]func(*testing.T, *harness.Cluster){
		"RandomBytesOnEveryPort": testRandomBytesOnEveryPort,
		"InvalidHTTPRequests":    testInvalidHTTPRequests,
		"InvalidCalls":           testInvalidCalls,
		"OversizedFrame":         testOversizedFrame,
	} {
		t.Run(name, func(t *testing.T) {
			cluster := cluster.ForTest(t)
			before := countRequests(t, cluster)
			test(t, cluster)
			if after := countRequests(t, cluster); after != before+1 {
				t.Errorf("the log gained %d requests", after-before-1)
			}
			cluster.WaitForStatus("all members serve", func(status harness.Status) bool { return status.Serving == devcluster.ReplicaCount })
			cluster.WaitForDNS("hello.svc", dns.RcodeSuccess)
		})
	}
}

// countRequests commits one request, and returns how many of hosts and admins the log then holds.
func countRequests(t *testing.T, cluster *harness.Cluster) (count int) {
	receipt, err := cluster.OpenClient().Register(harness.NewContext(t), schema.InstanceName{Service: "marker", Instance: "m"}, "192.0.2.1:1")
	harness.Check(t, err)
	_, entries := cluster.ReadLog(1, receipt.Head.Size)
	for _, encoded := range entries {
		entry, err := schema.ParseEntry(encoded)
		harness.Check(t, err)
		if request := schema.RequestOf(entry); request != nil && cluster.Genesis.Membership().ByKey(request.Author) == nil {
			count++
		}
	}
	return count
}

func testRandomBytesOnEveryPort(t *testing.T, cluster *harness.Cluster) {
	random := rand.NewChaCha8([32]byte{})
	send := func(network, address string, length int) {
		connection, err := net.Dial(network, strings.TrimPrefix(address, "http://"))
		harness.Check(t, err)
		defer connection.Close()
		connection.SetDeadline(time.Now().Add(harness.Timeout))
		_, _ = io.CopyN(connection, random, int64(length)) // The server may close first.
		if stream, ok := connection.(*net.TCPConn); ok {
			_ = stream.CloseWrite()
			if _, err := io.Copy(io.Discard, stream); errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("%s kept a connection open after %d random bytes", address, length)
			}
		}
	}
	addresses := []string{cluster.DNSAddress(), cluster.AgentStatusURL()}
	for number := 1; number <= devcluster.ReplicaCount; number++ {
		addresses = append(addresses, cluster.ReplicaAddress(number), cluster.LogURL(number), cluster.StatusURL(number))
	}
	for _, address := range addresses {
		for _, length := range []int{0, 1, 500, 1 << 20} {
			send("tcp", address, length)
		}
	}
	for length := 1; length < 200; length++ {
		send("udp", cluster.DNSAddress(), length)
	}
}

func testInvalidHTTPRequests(t *testing.T, cluster *harness.Cluster) {
	for _, test := range []struct{ method, url string }{
		{http.MethodPost, cluster.LogURL(1) + "/checkpoint"},
		{http.MethodPut, cluster.LogURL(1) + "/tile/0/000"},
		{http.MethodGet, cluster.LogURL(1) + "/tile/0/x999/x999/999"},
		{http.MethodGet, cluster.LogURL(1) + "/tile/entries/000.p/999"},
		{http.MethodGet, cluster.LogURL(1) + "/tile/-1/abc"},
		{http.MethodGet, cluster.LogURL(1) + "/" + strings.Repeat("a", 100_000)},
		{http.MethodDelete, cluster.StatusURL(1) + "/status.json"},
		{http.MethodPost, cluster.AgentStatusURL() + "/readyz"},
	} {
		request, err := http.NewRequestWithContext(harness.NewContext(t), test.method, test.url, nil)
		harness.Check(t, err)
		response, err := http.DefaultClient.Do(request)
		harness.Check(t, err)
		response.Body.Close()
		if response.StatusCode/100 != 4 {
			t.Errorf("%s %.80s gave %s, expected a 4xx status", test.method, test.url, response.Status)
		}
	}
}

func dialReplica(t *testing.T, cluster *harness.Cluster, number int, key ed25519.PrivateKey) *transport.ReplicaConn {
	connection, err := transport.Dial(harness.NewContext(t), cluster.ReplicaAddress(number), key)
	harness.Check(t, err)
	timer := time.AfterFunc(harness.Timeout, connection.Close)
	t.Cleanup(func() { timer.Stop(); connection.Close() })
	return connection
}

// exchangeFrame sends payload and returns the reply that ends the call.
func exchangeFrame(t *testing.T, connection *transport.ReplicaConn, payload []byte) protocol.Message {
	t.Helper()
	harness.Check(t, connection.Send(payload))
	for {
		var frame protocol.Frame
		reply, err := connection.Receive()
		harness.Check(t, err)
		harness.Check(t, wire.Unmarshal(reply, &frame))
		if _, isAccepted := frame.Message.(*protocol.Accepted); !isAccepted {
			return frame.Message
		}
	}
}

func encodeCall(message protocol.Message) []byte {
	return wire.Marshal(&protocol.Frame{CallID: 1, Message: message})
}

func loadKey(t *testing.T, path string) ed25519.PrivateKey {
	key, err := config.LoadPrivateKey(path)
	harness.Check(t, err)
	return key
}

func testInvalidCalls(t *testing.T, cluster *harness.Cluster) {
	hostKey, adminKey, unknownKey := loadKey(t, cluster.Path("host", "host.key")), loadKey(t, cluster.AdminKeyPath(1)), client.GenerateSigningKey()
	head, err := cluster.OpenClient().GetHead(harness.NewContext(t))
	harness.Check(t, err)
	genesis := cluster.Genesis.Hash()
	encodeSubmit := func(genesis schema.Hash, key ed25519.PrivateKey, expiry time.Duration, operation schema.Operation) []byte {
		request, err := schema.NewRequest(genesis, key, schema.NextSequence(0, head.Size), expiry, operation)
		harness.Check(t, err)
		return encodeCall(&protocol.Submit{Request: request.Marshal()})
	}
	expiry, name := head.Seal.Age+10*time.Minute, schema.InstanceName{Service: "billing", Instance: "b1"}
	register := &schema.Register{Name: name, Address: "192.0.2.1:443"}
	valid := encodeSubmit(genesis, hostKey, expiry, register)
	for description, test := range map[string]struct {
		key      ed25519.PrivateKey
		payload  []byte
		expected schema.RefusalCode
	}{
		"undecodable frame":       {hostKey, bytes.Repeat([]byte{0xff}, 40), schema.Malformed},
		"truncated frame":         {hostKey, valid[:len(valid)-1], schema.Malformed},
		"reply as a call":         {hostKey, encodeCall(&protocol.Accepted{}), schema.Malformed},
		"undecodable request":     {hostKey, encodeCall(&protocol.Submit{Request: []byte("request")}), schema.Malformed},
		"undecodable sync":        {hostKey, encodeCall(&protocol.Sync{Payload: []byte("sync")}), schema.Malformed},
		"invalid leaf key":        {hostKey, encodeSubmit(genesis, hostKey, expiry, &schema.Issue{Name: name, PublicKeyInfo: []byte("key")}), schema.Malformed},
		"replica name":            {hostKey, encodeSubmit(genesis, hostKey, expiry, &schema.Deregister{Name: schema.InstanceName{Service: "r1.replica", Instance: "r1"}}), schema.Malformed},
		"modified request":        {hostKey, bytes.Replace(valid, []byte("192.0.2.1"), []byte("192.0.2.9"), 1), schema.Unauthorized},
		"other genesis":           {hostKey, encodeSubmit(schema.Hash{1}, hostKey, expiry, register), schema.Unauthorized},
		"unknown author":          {unknownKey, encodeSubmit(genesis, unknownKey, expiry, register), schema.Unauthorized},
		"admin change by a host":  {hostKey, encodeSubmit(genesis, hostKey, expiry, &schema.RefreshShares{}), schema.Unauthorized},
		"too few admins":          {adminKey, encodeSubmit(genesis, adminKey, expiry, &schema.RefreshShares{}), schema.Unauthorized},
		"sync without enrolment":  {unknownKey, encodeCall(&protocol.Sync{}), schema.Unauthorized},
		"receipt without any key": {nil, encodeCall(&protocol.GetReceipt{}), schema.Unauthorized},
		"expired request":         {hostKey, encodeSubmit(genesis, hostKey, 0, register), schema.Expired},
	} {
		reply := exchangeFrame(t, dialReplica(t, cluster, 1, test.key), test.payload)
		if refused, ok := reply.(*protocol.Refused); !ok || refused.Code != test.expected || refused.Reason == "" {
			t.Errorf("%s: the reply is %T %v, expected a refusal as %s with a reason", description, reply, reply, test.expected)
		}
	}
}

func testOversizedFrame(t *testing.T, cluster *harness.Cluster) {
	// Package transport refuses to send such a frame, so the test speaks TLS itself.
	connection, err := tls.Dial("tcp", cluster.ReplicaAddress(1), &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"septet-client/1"}})
	harness.Check(t, err)
	defer connection.Close()
	connection.SetDeadline(time.Now().Add(harness.Timeout))
	_, err = connection.Write(binary.BigEndian.AppendUint32(nil, 1<<30))
	harness.Check(t, err)
	if reply, _ := io.ReadAll(connection); !bytes.Contains(reply, []byte("too large")) {
		t.Errorf("the reply to a frame of 1 GiB is %q, expected a refusal that names the cause", reply)
	}
}

func TestReplayedRequestUndoesNothing(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	ctx, host, hostKey := harness.NewContext(t), cluster.OpenClient(), loadKey(t, cluster.Path("host", "host.key"))
	name := schema.InstanceName{Service: "billing", Instance: "b1"}
	delayed, err := host.Prepare(ctx, &schema.Register{Name: name, Address: "192.0.2.1:443"}, time.Hour/2, hostKey)
	harness.Check(t, err)
	committed, err := host.Prepare(ctx, &schema.Register{Name: name, Address: "192.0.2.2:443"}, time.Hour/2, hostKey)
	harness.Check(t, err)
	original, err := host.Submit(ctx, committed)
	harness.Check(t, err)
	removal, err := host.Deregister(ctx, name)
	harness.Check(t, err)
	for number := 1; number <= devcluster.ReplicaCount; number++ {
		cluster.ReadLog(number, removal.Head.Size)
		connection := dialReplica(t, cluster, number, hostKey)
		switch reply := exchangeFrame(t, connection, encodeCall(&protocol.Submit{Request: committed.Marshal()})).(type) {
		case *protocol.Committed:
			if reply.Receipt.Index != original.Index {
				t.Errorf("r%d committed a replay at index %d, expected the original index %d", number, reply.Receipt.Index, original.Index)
			}
		case *protocol.Refused:
			if reply.Code != schema.Superseded {
				t.Errorf("r%d refused a replay as %v, expected superseded", number, &reply.Refusal)
			}
		}
		reply := exchangeFrame(t, connection, encodeCall(&protocol.Submit{Request: delayed.Marshal()}))
		if refused, ok := reply.(*protocol.Refused); !ok || refused.Code != schema.Superseded {
			t.Errorf("r%d answered a delayed request with %T %v, expected superseded", number, reply, reply)
		}
	}
	cluster.RunSeptet("name", "lookup", "billing").Expect(exitNotFound)
}
