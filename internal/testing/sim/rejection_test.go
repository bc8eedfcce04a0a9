package sim

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	replicapeers "github.com/lomafreight/septet/internal/replica/peers"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/internal/testing/testutil"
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
			timeout := time.Second
			if code == schema.Unavailable {
				timeout += replicapeers.SilenceTimeout
			}
			require(t, cluster.RunUntil(timeout, "the entry replica refuses the request", func() bool { return refusal != nil }))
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

// rejectAtLiars returns the error of a call whose request two liars refuse at once, and submit themselves later.
func rejectAtLiars(t *testing.T, cluster *Cluster, client *Client, operation schema.Operation) (err error) {
	t.Helper()
	cluster.Lie(cluster.Replicas[5:], "false-refusals")
	client.Prefer(cluster.Replicas[5:]...)
	hasEnded := false
	client.Submitter.ExecuteAtLatestHead(client.Lifetime, submit.Request{Build: submit.Fixed(operation)}, func(_ *submit.Result, result error) {
		err, hasEnded = result, true
	})
	require(t, cluster.RunUntil(time.Second, "the call has ended", func() bool { return hasEnded }))
	if cluster.Replicas[5].CountLies("false-refusals")+cluster.Replicas[6].CountLies("false-refusals") == 0 {
		t.Fatal("no liar has received the request")
	}
	return err
}

func TestLiarsCannotCommitARejectedRequestOnceItsCauseHasEnded(t *testing.T) {
	t.Parallel()
	grant := schema.Grant{Services: []string{"web"}, Networks: []string{"10.0.0.0/8"}, MaxInstances: 1, OperationsPerMinute: 60}
	register := func(instance string) *schema.Register {
		return &schema.Register{Name: schema.InstanceName{Service: "web", Instance: instance}, Address: "10.0.0.1:443"}
	}
	// Each function returns the client, and the function that ends the cause of the refusal.
	for code, prepare := range map[schema.RefusalCode]func(*testing.T, *Workload) (*Client, func()){
		schema.Conflict: func(t *testing.T, workload *Workload) (*Client, func()) {
			host := enrollHostileHosts(t, workload, 1)[0]
			require(t, workload.Administer(&schema.SetGroup{Group: "hostile", Grant: grant}))
			require(t, host.Commit(register("held"), host.Key))
			return host, func() { require(t, workload.Commit(&schema.Release{Name: register("held").Name}, host.Key)) }
		},
		schema.Unauthorized: func(t *testing.T, workload *Workload) (*Client, func()) {
			host, token := workload.cluster.NewClient(), workload.cluster.GenerateKey()
			require(t, workload.Administer(&schema.SetGroup{Group: "web", Grant: grant}))
			require(t, workload.Administer(&schema.CreateToken{TokenKey: schema.PublicKeyOf(token), Group: "web", Lifetime: time.Hour, MaxUses: 1}))
			return host, func() {
				require(t, workload.Commit(&schema.Enroll{Host: "late", Datacenter: "dc0", HostKey: schema.PublicKeyOf(host.Key)}, token, host.Key))
			}
		},
	} {
		t.Run(code.String(), func(t *testing.T) {
			cluster, workload := bootIdleCluster(t, schema.LatestStateVersion)
			workload.Avoid(cluster.Replicas[5:]...)
			host, endCause := prepare(t, workload)
			if err := rejectAtLiars(t, cluster, host, register("rejected")); !peers.IsRejected(err, code) {
				t.Fatalf("the error is %v, expected a rejection as %v", err, code)
			}
			endCause()
			require(t, cluster.RunFor(5*time.Second))
			if _, found := cluster.Replicas[0].Node.CommittedView().FindInstance(register("rejected").Name); found {
				t.Error("the request has committed after its rejection")
			}
		})
	}
}

// A liar commits the request after three correct replicas have refused it, and before its cancellation.
func TestRequestThatCommitsBeforeItsCancellationSucceeds(t *testing.T) {
	cluster, workload := bootIdleCluster(t, schema.LatestStateVersion)
	host := enrollHostileHosts(t, workload, 1)[0]
	grant := schema.Grant{Services: []string{"other"}, Networks: []string{"10.0.0.0/8"}, MaxInstances: 1, OperationsPerMinute: 60}
	require(t, workload.Administer(&schema.SetGroup{Group: "hostile", Grant: grant}))
	require(t, host.Commit(&schema.RenewEnrolment{}, host.Key))
	operation := &schema.Register{Name: schema.InstanceName{Service: "web", Instance: "a"}, Address: "10.0.0.1:443"}
	request, err := schema.NewRequest(cluster.Genesis.Hash(), host.Key, schema.NextSequence(0, host.head.Size), host.head.Seal.Age+requestValidity, operation)
	require(t, err)
	refusalCount, hasEnded := 0, false
	host.DropsReply = func(reply protocol.Message) bool {
		if isType[*protocol.Refused](reply) {
			refusalCount++
		}
		return false
	}
	releaseCancellation := holdMessages(cluster, func(_, _ *Replica, message peermsg.Message) bool {
		return slices.ContainsFunc(listForwarded(message), func(request *schema.Request) bool { return isType[*schema.CancelRequest](request.Operation) })
	})
	host.Avoid(cluster.Replicas[0])
	host.Submitter.Execute(host.Lifetime, submit.Request{Signed: request, Signers: []ed25519.PrivateKey{host.Key}}, func(_ *submit.Result, result error) {
		err, hasEnded = result, true
	})
	require(t, cluster.RunUntil(time.Second, "three replicas have refused", func() bool { return refusalCount >= 3 }))
	grant.Services = []string{"web"}
	require(t, workload.Administer(&schema.SetGroup{Group: "hostile", Grant: grant}))
	isCommitted := false
	workload.Call(cluster.Replicas[0], &protocol.Submit{Request: request.Marshal()}, func(reply protocol.Message, _ error) {
		isCommitted = isCommitted || isType[*protocol.Committed](reply)
	})
	require(t, cluster.RunUntil(time.Second, "the kept request commits", func() bool { return isCommitted }))
	releaseCancellation()
	require(t, cluster.RunUntil(5*time.Second, "the call has ended", func() bool { return hasEnded }))
	require(t, err)
}

func listForwarded(message peermsg.Message) (requests []*schema.Request) {
	var encodings [][]byte
	switch message := message.(type) {
	case *peermsg.Forward:
		encodings = message.Requests
	case *peermsg.Watch:
		encodings = message.Requests
	}
	for _, encoded := range encodings {
		requests = append(requests, testutil.Must(schema.ParseRequest(encoded)))
	}
	return requests
}

func TestCallOverAQuotaIsCancelledBeforeItsDeadline(t *testing.T) {
	cluster, workload := bootIdleCluster(t, schema.LatestStateVersion)
	host := enrollHostileHosts(t, workload, 1)[0]
	grant := schema.Grant{Services: []string{"web"}, MaxInstances: 1, OperationsPerMinute: 1}
	require(t, workload.Administer(&schema.SetGroup{Group: "hostile", Grant: grant}))
	require(t, host.Commit(&schema.OpenIncarnation{Process: "first"}, host.Key))
	var err error
	request := submit.Request{Build: submit.Fixed(&schema.OpenIncarnation{Process: "second"})}
	host.Submitter.Execute(host.Lifetime.WithTimeout(8*time.Second), request, func(_ *submit.Result, result error) { err = result })
	require(t, cluster.RunUntil(10*time.Second, "the call has failed", func() bool { return err != nil }))
	if !peers.IsRejected(err, schema.QuotaExceeded) {
		t.Errorf("the error is %v, expected a rejection for the quota", err)
	}
}
