package sim

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// rejectSecondInstance has a host with a quota of one instance register two at once through r2, and then release
// the one that has committed. It returns the request that execution has refused, which the state now accepts.
func rejectSecondInstance(t *testing.T, cluster *Cluster, host *Client) (rejected *schema.Request) {
	t.Helper()
	var committed *schema.Register
	for _, instance := range []string{"a", "b"} {
		operation := &schema.Register{Name: schema.InstanceName{Service: "single", Instance: instance}, Address: "10.0.0.1:443"}
		request, err := schema.NewRequest(cluster.Genesis.Hash(), host.Key, schema.NextSequence(0, host.head.Size), host.head.Seal.Age+requestValidity, operation)
		require(t, err)
		host.Call(cluster.Replicas[1], &protocol.Submit{Request: request.Marshal()}, func(reply protocol.Message, err error) {
			if isType[*protocol.Committed](reply) {
				committed = operation
			} else if err != nil || isType[*protocol.Refused](reply) {
				rejected = request
			}
		})
	}
	require(t, cluster.RunUntil(5*time.Second, "one request commits and one is refused", func() bool { return committed != nil && rejected != nil }))
	require(t, host.Commit(&schema.Release{Name: committed.Name}, host.Key))
	return rejected
}

func TestRejectedRequestCommitsOnlyIfItsAuthorSubmitsItAgain(t *testing.T) {
	t.Parallel()
	// Each fault returns the function that ends it.
	for name, startFault := range map[string]func(*Cluster) func(){
		"a backup reads the Watch before the decision": func(cluster *Cluster) func() {
			return holdMessages(cluster, func(_, to *Replica, _ peermsg.Message) bool { return to == cluster.Replicas[6] })
		},
		"the Watch arrives after the decision": func(cluster *Cluster) func() {
			return holdMessages(cluster, func(_, _ *Replica, message peermsg.Message) bool {
				_, isWatch := message.(*peermsg.Watch)
				return isWatch
			})
		},
		"a Forward is late": func(cluster *Cluster) func() {
			return holdMessages(cluster, func(from, _ *Replica, message peermsg.Message) bool {
				_, isForward := message.(*peermsg.Forward)
				return isForward && from == cluster.Replicas[6]
			})
		},
		"a backup fetches the entries": func(cluster *Cluster) func() {
			cluster.Network.Intercept = func(_, to *Replica, payload []byte) [][]byte {
				message, _ := decodePayload(payload)
				if _, isWatch := message.(*peermsg.Watch); to == cluster.Replicas[6] && !isWatch {
					return nil
				}
				return [][]byte{payload}
			}
			return func() { cluster.Network.Intercept = nil }
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, workload := bootIdleCluster(t, schema.LatestStateVersion)
			host := enrollHostileHosts(t, workload, 1)[0]
			grant := schema.Grant{Services: []string{"single"}, Networks: []string{"10.0.0.0/8"}, MaxInstances: 1, OperationsPerMinute: 60}
			require(t, workload.Administer(&schema.SetGroup{Group: "hostile", Grant: grant}))
			require(t, cluster.RunFor(time.Second))
			endFault := startFault(cluster)
			rejected := rejectSecondInstance(t, cluster, host)
			endFault()
			require(t, cluster.RunFor(5*time.Second))
			isLogged := func() bool {
				_, isFound := cluster.Replicas[0].Node.CommittedView().FindRequest(&state.VerifiedRequest{Request: rejected, ID: rejected.ID(cluster.Genesis.Hash())})
				return isFound
			}
			if isLogged() {
				t.Fatal("the request has committed after its refusal")
			}
			host.Call(cluster.Replicas[6], &protocol.Submit{Request: rejected.Marshal()}, func(protocol.Message, error) {})
			require(t, cluster.RunUntil(time.Second, "the request commits when it is submitted again", isLogged))
			if view := cluster.Replicas[1].Node.Status().View; view != 0 {
				t.Errorf("the view is %d, expected 0", view)
			}
		})
	}
}

func TestLeaderThatHasForgottenARefusalDropsALateCopy(t *testing.T) {
	cluster, workload := bootIdleCluster(t, schema.LatestStateVersion)
	host := enrollHostileHosts(t, workload, 1)[0]
	grant := schema.Grant{Services: []string{"single"}, Networks: []string{"10.0.0.0/8"}, MaxInstances: 1, OperationsPerMinute: 60}
	require(t, workload.Administer(&schema.SetGroup{Group: "hostile", Grant: grant}))
	require(t, cluster.RunFor(time.Second))
	deliverCopies := holdMessages(cluster, func(from, _ *Replica, message peermsg.Message) bool {
		return from == cluster.Replicas[6] && isType[*peermsg.Forward](message)
	})
	rejected := rejectSecondInstance(t, cluster, host)
	crashAll(cluster.Replicas[:6]...)
	startAll(cluster.Replicas[:6]...)
	require(t, cluster.WaitUntilServing(time.Minute, cluster.Replicas...))
	deliverCopies()
	require(t, cluster.RunFor(5*time.Second))
	if _, isLogged := cluster.Replicas[0].Node.CommittedView().FindRequest(&state.VerifiedRequest{Request: rejected, ID: rejected.ID(cluster.Genesis.Hash())}); isLogged {
		t.Error("the request has committed after its refusal")
	}
}

// A client reports a rejection only if no replica gives such a refusal, since the held copies may still commit.
func TestRefusalOfAForwardedRequestSaysSo(t *testing.T) {
	t.Parallel()
	for code, applyFault := range map[schema.RefusalCode]func(*testing.T, *Cluster, *Workload){
		schema.Unavailable:  func(_ *testing.T, cluster *Cluster, _ *Workload) { crashAll(cluster.Replicas[1:4]...) },
		schema.Unauthorized: func(t *testing.T, _ *Cluster, workload *Workload) { replaceAdmins(t, workload) },
	} {
		t.Run(code.String(), func(t *testing.T) {
			cluster, workload := bootIdleCluster(t, schema.LatestStateVersion)
			entry, head := cluster.Replicas[6], workload.head
			holdMessages(cluster, func(from, _ *Replica, message peermsg.Message) bool {
				return from == entry && (isType[*peermsg.Forward](message) || isType[*peermsg.Watch](message))
			})
			operation := &schema.SetAdmins{Admins: schema.Admins{Threshold: 1, Keys: []schema.PublicKey{schema.PublicKeyOf(cluster.AdminKeys[0])}}}
			request, err := schema.NewRequest(cluster.Genesis.Hash(), cluster.AdminKeys[0], schema.NextSequence(0, head.Size), head.Seal.Age+requestValidity, operation)
			require(t, err)
			request.Approve(cluster.Genesis.Hash(), cluster.AdminKeys[1])
			var refusal *schema.Refusal
			// A Call would time out first: an announcement that arrives after its sender's crash counts for peers.SilenceTimeout.
			entry.Node.NewSession(schema.PublicKeyOf(workload.Key), func(frame protocol.Frame) {
				if refused, isRefused := frame.Message.(*protocol.Refused); isRefused {
					refusal = &refused.Refusal
				}
			}).Handle(protocol.Frame{CallID: 1, Message: &protocol.Submit{Request: request.Marshal()}})
			require(t, cluster.RunFor(100*time.Millisecond))
			applyFault(t, cluster, workload)
			require(t, cluster.RunUntil(10*time.Second, "the entry replica refuses the request", func() bool { return refusal != nil }))
			if refusal.Code != code || !protocol.IsForwarded(refusal) {
				t.Errorf("the refusal is %q, expected %v for a forwarded request", refusal, code)
			}
		})
	}
}

// holdMessages keeps the messages between replicas that isHeld selects, and returns a function that delivers them in order.
func holdMessages(cluster *Cluster, isHeld func(from, to *Replica, message peermsg.Message) bool) func() {
	var deliveries []func()
	cluster.Network.Intercept = func(from, to *Replica, payload []byte) [][]byte {
		if message, _ := peermsg.Messages.Unmarshal(payload); !isHeld(from, to, message) {
			return [][]byte{payload}
		}
		deliveries = append(deliveries, func() { to.Node.Receive(from.process.directory.Self, payload) })
		return nil
	}
	return func() {
		cluster.Network.Intercept = nil
		for index, deliver := range deliveries {
			cluster.After(time.Duration(index)*time.Millisecond, deliver)
		}
	}
}
