package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

// newStaleHeadFault returns the fault of a replica that keeps presenting the current head.
func newStaleHeadFault(cluster *mockcluster.Cluster) mockcluster.Fault {
	var head *schema.Head
	cluster.EditLog(func(log *verifytest.Log) { head = log.Head })
	return func(call mockcluster.Call) {
		call.Serve(func(reply protocol.Message) {
			if chain, isChain := reply.(*protocol.ChainReply); isChain {
				chain.Head = head
			}
			call.Reply(reply)
		})
	}
}

// commitSeals makes the log too long for a client to search it.
func commitSeals(log *verifytest.Log) {
	for range 100 {
		log.Commit()
	}
}

func expectUnknownOutcome(t *testing.T, err error) {
	t.Helper()
	_, isUnknown := errors.AsType[*client.OutcomeUnknownError](err)
	if _, isRejected := errors.AsType[*client.RejectedError](err); !isUnknown || isRejected {
		t.Errorf("error is %v, expected only an unknown outcome", err)
	}
}

func expectRequestCount(t *testing.T, cluster *mockcluster.Cluster, expected int) {
	t.Helper()
	if count := cluster.CountRequests(); count != expected {
		t.Errorf("log has %d requests, expected %d", count, expected)
	}
}

func TestClientsWithOneHeadDoNotShareAReceipt(t *testing.T) {
	ctx, cluster := startCluster(t)
	var shared client.Config
	cluster.EditLog(func(log *verifytest.Log) {
		shared = client.Config{GenesisHash: cluster.GenesisHash, HostKey: client.GenerateSigningKey(), Chain: log.Chain, Head: log.Head}
	})
	for _, address := range []string{"192.0.2.1:80", "192.0.2.2:80", "192.0.2.1:80"} {
		_, err := newClient(t, cluster, func(config *client.Config) { *config = shared }).Register(ctx, webInstance, address)
		testutil.RequireNoError(t, err)
	}
	expectRequestCount(t, cluster, 3)
}

func TestRequestThatExpiresAfterItsCommitIsNotSignedAgain(t *testing.T) {
	t.Parallel()
	for _, isLogLong := range []bool{false, true} {
		for _, isIssue := range []bool{false, true} {
			t.Run(fmt.Sprintf("isLogLong=%t,isIssue=%t", isLogLong, isIssue), func(t *testing.T) {
				ctx, cluster := startCluster(t)
				cluster.SetFault(commitAndRefuse(schema.Unavailable), allMembers...)
				c, results := newInformedClient(t, cluster), make(chan error, 1)
				go func() {
					if isIssue {
						results <- getError(issue(ctx, c, webInstance))
					} else {
						results <- getError(c.Register(ctx, webInstance, "192.0.2.1:80"))
					}
				}()
				waitUntil(ctx, t, "the request commits", func() bool { return cluster.CountRequests() == 1 })
				cluster.EditLog(func(log *verifytest.Log) {
					if isLogLong {
						commitSeals(log)
					}
					log.Age += time.Hour
				})
				cluster.SetFault(nil, allMembers...)
				if err := <-results; isLogLong || isIssue {
					expectUnknownOutcome(t, err)
				} else {
					testutil.RequireNoError(t, err)
				}
				expectRequestCount(t, cluster, 1)
			})
		}
	}
}

func TestRequestThatExpiredBeforeTheCallIsRejected(t *testing.T) {
	ctx, cluster := startCluster(t)
	request, err := newClient(t, cluster).Prepare(ctx, &schema.RefreshShares{}, time.Minute, verifytest.DeriveKey("admin"))
	testutil.RequireNoError(t, err)
	cluster.EditLog(func(log *verifytest.Log) {
		commitSeals(log)
		log.Age += time.Hour
	})
	if _, err := newClient(t, cluster).Submit(ctx, request); !client.IsRejected(err, schema.Expired) {
		t.Errorf("error is %v, expected a rejection as expired", err)
	}
}

func TestTwoStaleReplicasDoNotMakeARequestExpire(t *testing.T) {
	ctx, cluster := startCluster(t)
	cluster.EditLog(func(log *verifytest.Log) { log.Time = schema.TimestampOf(time.Now().Add(-time.Hour)) })
	cluster.SetFault(newStaleHeadFault(cluster), 1, 2)
	cluster.EditLog(func(log *verifytest.Log) {
		commitSeals(log)
		log.Time, log.Age = schema.TimestampOf(time.Now()), log.Age+time.Hour
	})
	c := newClient(t, cluster, func(config *client.Config) { config.Replicas = cluster.Addresses[:1] })
	_, err := c.Register(ctx, webInstance, "192.0.2.1:80")
	testutil.RequireNoError(t, err)
	expectRequestCount(t, cluster, 1)
}

func TestWrongWallClockDoesNotFailRequests(t *testing.T) {
	ctx, cluster := startCluster(t)
	cluster.EditLog(func(log *verifytest.Log) { log.Time = schema.TimestampOf(time.Now().Add(24 * time.Hour)) })
	c := newClient(t, cluster)
	for range 3 {
		_, err := c.Register(ctx, webInstance, "192.0.2.1:80")
		testutil.RequireNoError(t, err)
	}
	expectRequestCount(t, cluster, 3)
}

func TestIssueWithoutItsBundleDoesNotClaimToBeUnsent(t *testing.T) {
	ctx, cluster := startCluster(t)
	c := newClient(t, cluster)
	cluster.EditLog(func(log *verifytest.Log) { log.BundleVersion, _, _ = log.AppendBundle() })
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cluster.SetFault(func(call mockcluster.Call) {
		if _, isFetch := call.Message.(*protocol.GetRevocationList); isFetch {
			cancel()
		} else {
			call.Serve(call.Reply)
		}
	}, allMembers...)
	expectUnknownOutcome(t, getError(issue(ctx, c, webInstance)))
	expectRequestCount(t, cluster, 1)
}

func TestCallThatEndsAfterASupersededRequestDoesNotClaimToBeUnsent(t *testing.T) {
	ctx, cluster := startCluster(t)
	c := newInformedClient(t, cluster)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cluster.SetFault(func(call mockcluster.Call) {
		if _, isSubmit := call.Message.(*protocol.Submit); isSubmit {
			call.Reply(mockcluster.Refuse(schema.Superseded, "always"))
		} else if _, isPoll := call.Message.(*protocol.GetChain); isPoll {
			cancel()
		}
	}, allMembers...)
	expectUnknownOutcome(t, getError(c.Register(ctx, webInstance, "192.0.2.1:80")))
}

func TestSupersededRequestIsSignedAgainUntilItCommits(t *testing.T) {
	ctx, cluster := startCluster(t)
	const supersededCount = 8
	var requests sync.Map
	var requestCount atomic.Int64
	cluster.SetFault(onSubmit(func(call mockcluster.Call) {
		submit, _ := call.Message.(*protocol.Submit)
		number, isKnown := requests.LoadOrStore(string(submit.Request), requestCount.Load())
		if !isKnown {
			requestCount.Add(1)
		}
		if number == any(int64(supersededCount)) {
			call.Serve(call.Reply)
			return
		}
		go func() {
			cluster.EditLog(func(*verifytest.Log) {})
			call.Reply(mockcluster.Refuse(schema.Superseded, "a concurrent call has committed"))
		}()
	}), allMembers...)
	_, err := issue(ctx, newInformedClient(t, cluster), webInstance)
	testutil.RequireNoError(t, err)
	expectRequestCount(t, cluster, 1)
}

// shortValidity lets a head become too old within a test.
const shortValidity = 2 * time.Second

// ageHead has the log grow for shortValidity, by too much to be searched. The wall clock suggests that the earlier head is recent.
func ageHead(cluster *mockcluster.Cluster) {
	time.Sleep(shortValidity)
	cluster.EditLog(func(log *verifytest.Log) {
		commitSeals(log)
		log.Age += 2 * shortValidity
	})
}

func TestStaleReplicaDoesNotFailAClientWhoseClockIsBehind(t *testing.T) {
	ctx, cluster := startCluster(t)
	c := newClient(t, cluster, func(config *client.Config) { config.Validity, config.Replicas = shortValidity, cluster.Addresses[:1] })
	cluster.EditLog(func(log *verifytest.Log) { log.Time = schema.TimestampOf(time.Now()) })
	testutil.RequireNoError(t, getError(c.Register(ctx, webInstance, "192.0.2.1:80")))
	cluster.EditLog(func(log *verifytest.Log) { log.Time = schema.TimestampOf(time.Now().Add(shortValidity)) })
	cluster.SetFault(newStaleHeadFault(cluster), 1, 2)
	ageHead(cluster)
	testutil.RequireNoError(t, getError(c.Register(ctx, webInstance, "192.0.2.2:80")))
	expectRequestCount(t, cluster, 2)
}

func TestClientSignsNothingWhileItsOldHeadIsUnconfirmed(t *testing.T) {
	ctx, cluster := startCluster(t)
	cluster.EditLog(func(log *verifytest.Log) { log.Time = schema.TimestampOf(time.Now().Add(-time.Hour)) })
	cluster.SetFault(newStaleHeadFault(cluster), 1)
	cluster.SetFault(func(mockcluster.Call) {}, allMembers[1:]...)
	cluster.EditLog(func(log *verifytest.Log) {
		commitSeals(log)
		log.Time, log.Age = schema.TimestampOf(time.Now()), log.Age+time.Hour
	})
	c := newClient(t, cluster, func(config *client.Config) { config.Replicas = cluster.Addresses[:1] })
	_, err := c.Register(newContext(t, 3*time.Second), webInstance, "192.0.2.1:80")
	_, isUnavailable := errors.AsType[*client.UnavailableError](err)
	if _, isUnknown := errors.AsType[*client.OutcomeUnknownError](err); isUnknown || !isUnavailable {
		t.Errorf("error during the partition is %v, expected only an *UnavailableError", err)
	}
	cluster.SetFault(nil, allMembers[1:]...)
	testutil.RequireNoError(t, getError(c.Register(ctx, webInstance, "192.0.2.1:80")))
	expectRequestCount(t, cluster, 1)
}

func TestClientWithAWrongClockNeedsOnlyOneReplicaWhoseLogAdvances(t *testing.T) {
	ctx, cluster := startCluster(t)
	cluster.EditLog(func(log *verifytest.Log) { log.Time = schema.TimestampOf(time.Now().Add(24 * time.Hour)) })
	c, results := newRefusedClient(t, cluster, cluster.Addresses[1:]), make(chan error, 1)
	go func() { results <- getError(c.Register(ctx, webInstance, "192.0.2.1:80")) }()
	for {
		select {
		case err := <-results:
			testutil.RequireNoError(t, err)
			return
		case <-time.After(time.Second):
			cluster.EditLog(func(log *verifytest.Log) { log.Age += time.Second })
		}
	}
}
