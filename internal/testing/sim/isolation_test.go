package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
)

// enrollHostileHosts returns count hosts that may each make 60 operations a minute on the service "hostile".
func enrollHostileHosts(t *testing.T, w *Workload, count int) (hosts []*Client) {
	t.Helper()
	token := w.cluster.GenerateKey()
	require(t, w.Administer(&schema.SetGroup{Group: "hostile", Grant: schema.Grant{Services: []string{"hostile"}, MaxInstances: 1, OperationsPerMinute: 60}}))
	require(t, w.Administer(&schema.CreateToken{TokenKey: schema.PublicKeyOf(token), Group: "hostile", Lifetime: time.Hour, MaxUses: uint32(count)}))
	for index := range count {
		host := w.cluster.NewClient()
		require(t, host.Commit(&schema.Enroll{Host: fmt.Sprint("hostile-", index), Datacenter: "dc0", HostKey: schema.PublicKeyOf(host.Key)}, token, host.Key))
		hosts = append(hosts, host)
	}
	return hosts
}

// signDeregistrations returns count distinct requests with one sequence number, for instanceCount instances.
func signDeregistrations(t *testing.T, host *Client, count, instanceCount int) (requests [][]byte) {
	t.Helper()
	for index := range count {
		name := schema.InstanceName{Service: "hostile", Instance: fmt.Sprint(schema.PublicKeyOf(host.Key).String()[:8], "-", index%instanceCount)}
		expiry := host.head.Seal.Age + requestValidity + time.Duration(index)*time.Millisecond
		request, err := schema.NewRequest(host.chain.GenesisHash(), host.Key, schema.NextSequence(0, host.head.Size), expiry, &schema.Deregister{Name: name})
		require(t, err)
		requests = append(requests, request.Marshal())
	}
	return requests
}

// submitOnNewConnection returns the replies, which the caller reads after running the cluster.
func submitOnNewConnection(to *Replica, key schema.PublicKey, requests ...[]byte) (replies *[]protocol.Message) {
	replies = new([]protocol.Message)
	session := to.Node.NewSession(key, func(frame protocol.Frame) { *replies = append(*replies, frame.Message) })
	for id, request := range requests {
		session.Handle(protocol.Frame{CallID: uint64(id), Message: &protocol.Submit{Request: request}})
	}
	return replies
}

func TestTenWastefulHostsDelayNobodyAndDeposeNoLeader(t *testing.T) {
	const requestCount, maxLatency = 1000, 150 * time.Millisecond
	for _, test := range []struct {
		name          string
		instanceCount int
		isAnonymous   bool
	}{
		{"conflicting", 1, false},
		{"above the quota", requestCount, false},
		{"conflicting and anonymous", 1, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			cluster, workload := bootCluster(t)
			for _, host := range enrollHostileHosts(t, workload, 10) {
				key := schema.PublicKeyOf(host.Key)
				if test.isAnonymous {
					key = schema.PublicKey{}
				}
				requests := signDeregistrations(t, host, requestCount, test.instanceCount)
				for _, replica := range cluster.Replicas {
					submitOnNewConnection(replica, key, requests...)
				}
			}
			workload.Interval, workload.MaxLatency = time.Second/30, 0
			require(t, cluster.RunFor(500*time.Millisecond))
			wastedCount := cluster.Replicas[0].Node.Stats().WastedRequests
			require(t, cluster.RunFor(500*time.Millisecond))
			require(t, workload.Drain(10*time.Second))
			viewChangeCount := cluster.Replicas[0].Node.Stats().ViewChanges
			t.Logf("slowest certificate %v, %d wasted requests in the first 500 ms, %d view changes", workload.MaxLatency, wastedCount, viewChangeCount)
			// Seven replicas have 32 requests in flight each, and a slot takes over 20 ms. Each of the
			// 600 requests within the quotas allows one more at each replica.
			const maxWastedCount = 7 * (32*25 + 600)
			if workload.MaxLatency > maxLatency || viewChangeCount > 0 || wastedCount > maxWastedCount {
				t.Errorf("expected at most %v, at most %d wasted requests and no view change", maxLatency, maxWastedCount)
			}
		})
	}
}

func TestConnectionsOfOneHostShareOneBacklogLimit(t *testing.T) {
	cluster, workload := bootCluster(t)
	key, replica := schema.PublicKeyOf(enrollHostileHosts(t, workload, 1)[0].Key), cluster.Replicas[0]
	// Overlapping slices of random bytes are distinct requests that share their memory.
	const countPerConnection = 2200
	buffer := make([]byte, schema.MaxRequestLength+4*countPerConnection)
	_, err := cluster.entropy.Read(buffer)
	require(t, err)
	var replies *[]protocol.Message
	for range 4 {
		var requests [][]byte
		for range countPerConnection {
			requests, buffer = append(requests, buffer[:schema.MaxRequestLength]), buffer[1:]
		}
		replies = submitOnNewConnection(replica, key, requests...)
	}
	if !isType[*protocol.Refused]((*replies)[0]) {
		t.Errorf("fourth connection of the host got %+v, expected a refusal", (*replies)[0])
	}
	replies = submitOnNewConnection(replica, schema.PublicKeyOf(workload.Key), buffer)
	if !isType[*protocol.Accepted]((*replies)[0]) {
		t.Errorf("another host got %+v, expected its request to be queued", (*replies)[0])
	}
}

func TestUnenrolledKeysDoNotTakeEveryLogRead(t *testing.T) {
	cluster, workload := bootCluster(t)
	readOnNewConnection := func(key schema.PublicKey) (isRefused bool) {
		session := cluster.Replicas[0].Node.NewSession(key, func(frame protocol.Frame) { isRefused = isType[*protocol.Refused](frame.Message) })
		session.Handle(protocol.Frame{Message: &protocol.GetConsistency{OldSize: 1, NewSize: 2}})
		return isRefused
	}
	for range 1000 {
		readOnNewConnection(schema.PublicKey{})
	}
	if !readOnNewConnection(schema.PublicKey{}) || readOnNewConnection(schema.PublicKeyOf(workload.Key)) {
		t.Error("expected a refusal for another unenrolled key, and none for a host")
	}
}

func TestRequestDoesNotWaitBehindTheBacklogOfItsFirstSubmitter(t *testing.T) {
	cluster, workload := bootCluster(t)
	hosts, replica := enrollHostileHosts(t, workload, 2), cluster.Replicas[3]
	request := signDeregistrations(t, hosts[1], 1, 1)[0]
	submitOnNewConnection(replica, schema.PublicKeyOf(hosts[0].Key), append(signDeregistrations(t, hosts[0], 2000, 1), request)...)
	require(t, cluster.RunFor(100*time.Millisecond))
	replies := submitOnNewConnection(replica, schema.PublicKeyOf(hosts[1].Key), request)
	require(t, cluster.RunUntil(150*time.Millisecond, "the author has a receipt", func() bool {
		return isType[*protocol.Committed]((*replies)[len(*replies)-1])
	}))
}

func isTransportRenewal(encoded []byte) bool {
	request, err := schema.ParseRequest(encoded)
	return err == nil && isType[*schema.RenewTransport](request.Operation)
}

// The leader drops one member's Forward and Watch messages, and proposes what the others forward just before it is
// overdue. So whenever the member broadcasts its renewal, the others are timing its service requests.
func TestOverdueServiceRequestsDoNotDelayTheTransportRenewal(t *testing.T) {
	const (
		lifetime                          = 30 * time.Second
		pollInterval, watchRepeatInterval = 100 * time.Millisecond, 300 * time.Millisecond
		maxDelay                          = 220 * time.Millisecond
		// The leader proposes no watched request during guardInterval before a broadcast of the renewal.
		guardInterval = 150 * time.Millisecond
	)
	skipIfShortened(t)
	t.Parallel()
	cluster := New(Options{Seed: *seedFlag, Parameters: schema.DefaultParameters(lifetime)})
	workload, err := cluster.Boot(0)
	require(t, err)
	leader, member := findLeader(t, cluster), cluster.Replicas[6]
	certificate := member.process.certificate
	dueAt := cluster.Now() + certificate.NotAfter.Sub(member.getWallTime()) - lifetime/2 - lifetime/10*6/7
	require(t, cluster.RunFor(dueAt-cluster.Now()-3*time.Second))

	nextBroadcast := dueAt.Truncate(pollInterval) + pollInterval
	cluster.Network.Intercept = func(from, to *Replica, payload []byte) [][]byte {
		message, _ := decodePayload(payload)
		watch, isWatch := message.(*peermsg.Watch)
		switch isForward := isType[*peermsg.Forward](message) || isType[*peermsg.Bundle](message); {
		case to != leader || !isForward && (!isWatch || from != member):
			return [][]byte{payload}
		case isWatch && slices.ContainsFunc(watch.Requests, isTransportRenewal):
			nextBroadcast = (cluster.Now() + watchRepeatInterval + pollInterval - 1).Truncate(pollInterval)
		case from != member:
			delay, sender := maxDelay, from.process.directory.Self
			if remaining := nextBroadcast - cluster.Now(); remaining > maxDelay {
				delay = min(delay, remaining-guardInterval)
			}
			cluster.After(delay, func() { leader.Node.Receive(sender, payload) })
		}
		return nil
	}
	sched.Every(cluster.clock, 11*time.Millisecond, func() { workload.FloodRegistrations(member, 1) })
	require(t, cluster.RunUntil(dueAt+2*time.Second-cluster.Now(), "the certificate is renewed", func() bool { return member.process.certificate != certificate }))
}
