package client_test

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"math/big"
	"net"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

// replayRevocationList makes members go on serving the CRL that is the latest now.
func replayRevocationList(ctx context.Context, t *testing.T, cluster *mockcluster.Cluster, members ...schema.MemberID) {
	list, err := newClient(t, cluster).GetRevocationList(ctx)
	testutil.RequireNoError(t, err)
	cluster.SetFault(serveRevocationList(list.Receipt, list.Raw), members...)
}

// serveRevocationList returns a fault that answers each GetRevocationList with der.
func serveRevocationList(receipt *schema.Receipt, der []byte) mockcluster.Fault {
	return func(call mockcluster.Call) {
		if _, isList := call.Message.(*protocol.GetRevocationList); isList {
			call.Reply(&protocol.Committed{Receipt: *receipt, Signed: der})
		} else {
			call.Serve(call.Reply)
		}
	}
}

func disablePolling(config *client.Config) { config.RevocationInterval = time.Hour }

func waitForRevocation(ctx context.Context, t *testing.T, c *client.Client, serial int64) {
	waitUntil(ctx, t, "the client holds the new CRL", func() bool {
		list, _ := c.RevocationList()
		return list.IsSerialRevoked(serial)
	})
}

func TestTwoReplicasCannotPassAnOldRevocationListForTheLatest(t *testing.T) {
	for name, isAnnounced := range map[string]bool{"state version 1": false, "state version 2": true} {
		t.Run(name, func(t *testing.T) {
			ctx, cluster := startCluster(t)
			if !isAnnounced {
				cluster.OmitAnnouncements()
			}
			replayRevocationList(ctx, t, cluster, 1, 2)
			cluster.Revoke(1000)
			for _, key := range []ed25519.PrivateKey{client.GenerateSigningKey(), nil} {
				list, err := newClient(t, cluster, func(config *client.Config) { config.HostKey = key }).GetRevocationList(ctx)
				if !list.IsSerialRevoked(1000) {
					t.Errorf("the list lacks the revocation, with error %v", err)
				}
			}
			for _, member := range allMembers[4:] {
				cluster.Stop(member)
			}
			_, err := newClient(t, cluster).GetRevocationList(ctx)
			if !errors.Is(err, client.ErrNotFresh) {
				t.Errorf("error without a quorum is %v, expected ErrNotFresh", err)
			}
			_, err = newClient(t, cluster).GetStaleRevocationList(ctx)
			testutil.RequireNoError(t, err)
		})
	}
}

func TestAnnouncedRevocationListIsFetchedWithoutPolling(t *testing.T) {
	ctx, cluster := startCluster(t)
	c := newClient(t, cluster, disablePolling)
	startIdentity(ctx, t, c, client.IdentityConfig{Name: webInstance})
	replayRevocationList(ctx, t, cluster, 1)
	cluster.Revoke(1000)
	waitForRevocation(ctx, t, c, 1000)
}

func TestAnnouncedRevocationListIsFetchedAtTheLimitOfWatches(t *testing.T) {
	const watchCount = names.MaxSelectors
	ctx, cluster := startCluster(t)
	c := newClient(t, cluster, disablePolling)
	testutil.RequireNoError(t, c.StartResolver(ctx))
	watchContext, cancelWatches := context.WithCancel(ctx)
	defer cancelWatches()
	watchErrors := make(chan error, watchCount)
	for range watchCount {
		go func() {
			watchErrors <- c.Watch(watchContext, client.Query{Service: "web"}, func(client.Answer, error) {})
		}()
	}
	err := <-watchErrors
	if !errors.Is(err, client.ErrOverloaded) {
		t.Fatalf("the first watch error is %v, expected ErrOverloaded", err)
	}
	startIdentity(ctx, t, c, client.IdentityConfig{Name: webInstance})
	cluster.Revoke(1000)
	waitForRevocation(ctx, t, c, 1000)
}

// The program exhausts the reserved watches, so watchAnnouncements gets ErrOverloaded and must retry.
func TestAnnouncedRevocationListIsFetchedAfterAFailedWatch(t *testing.T) {
	const watchCount = names.MaxSelectors
	ctx, cluster := startCluster(t)
	c := newClient(t, cluster, disablePolling)
	testutil.RequireNoError(t, c.StartResolver(ctx))
	watchContext, cancelWatches := context.WithCancel(ctx)
	defer cancelWatches()
	reservedQuery := client.Query{Service: names.RevocationListQuery.Service, All: true}
	watchErrors := make(chan error, watchCount)
	for range watchCount {
		go func() { watchErrors <- c.Watch(watchContext, reservedQuery, func(client.Answer, error) {}) }()
	}
	if err := <-watchErrors; !errors.Is(err, client.ErrOverloaded) {
		t.Fatalf("the first watch error is %v, expected ErrOverloaded", err)
	}
	startIdentity(ctx, t, c, client.IdentityConfig{Name: webInstance})
	cancelWatches()
	cluster.Revoke(1000)
	waitForRevocation(ctx, t, c, 1000)
}

func TestCurrentRevocationListIsNotFetchedAgain(t *testing.T) {
	ctx, cluster := startCluster(t)
	c := newClient(t, cluster, func(config *client.Config) { config.RevocationInterval = 10 * time.Millisecond })
	startIdentity(ctx, t, c, client.IdentityConfig{Name: webInstance})
	countFetchesAfterSyncs := func() int {
		syncCount := cluster.CountCalls(&protocol.Sync{})
		waitUntil(ctx, t, "two more syncs have confirmed the CRL", func() bool {
			_, isCurrent := c.RevocationList()
			return isCurrent && cluster.CountCalls(&protocol.Sync{}) >= syncCount+2
		})
		return cluster.CountCalls(&protocol.GetRevocationList{})
	}
	if before, after := countFetchesAfterSyncs(), countFetchesAfterSyncs(); after != before {
		t.Errorf("the current CRL was fetched %d more times, expected 0", after-before)
	}
	cluster.OmitAnnouncements()
	cluster.Revoke(1000)
	waitForRevocation(ctx, t, c, 1000)
}

func isServedToARevokedHost(message protocol.Message) bool {
	switch message.(type) {
	case *protocol.GetRevocationList, *protocol.GetChain:
		return true
	default:
		return false
	}
}

func TestRevokedHostStopsPresentingItsCertificate(t *testing.T) {
	ctx, cluster := startCluster(t)
	c := newClient(t, cluster, disablePolling)
	identity := startIdentity(ctx, t, c, client.IdentityConfig{Name: webInstance})
	cluster.SetFault(func(call mockcluster.Call) {}, allMembers...)
	serial := identity.Credential().Receipt.Index
	cluster.Revoke(serial)
	cluster.SetFault(func(call mockcluster.Call) {
		if isServedToARevokedHost(call.Message) {
			call.Serve(call.Reply)
		} else {
			call.Reply(mockcluster.Refuse(schema.Unauthorized, "the key is revoked"))
		}
	}, allMembers...)
	waitForRevocation(ctx, t, c, serial)
	_, err := identity.ServerTLSConfig().GetCertificate(new(tls.ClientHelloInfo))
	testutil.ExpectErrorText(t, err, "web/a is revoked")
	_, err = identity.WaitForCredential(ctx)
	testutil.ExpectErrorText(t, err, "the key is revoked")
}

func TestRevokedHostGetsTheRevocationListFromAQuorum(t *testing.T) {
	ctx, cluster := startCluster(t)
	c := newClient(t, cluster, disablePolling)
	serial := startIdentity(ctx, t, c, client.IdentityConfig{Name: webInstance}).Credential().Receipt.Index
	old, err := c.GetRevocationList(ctx)
	testutil.RequireNoError(t, err)
	cluster.SetFault(func(mockcluster.Call) {}, allMembers...)
	cluster.Revoke(serial)
	var hasReplied atomic.Bool
	cluster.SetFault(func(call mockcluster.Call) {
		switch _, isList := call.Message.(*protocol.GetRevocationList); {
		case isList && !hasReplied.Swap(true): // The first replica that the host asks is behind.
			call.Reply(&protocol.Committed{Receipt: *old.Receipt, Signed: old.Raw})
		case isServedToARevokedHost(call.Message):
			call.Serve(call.Reply)
		default:
			call.Reply(mockcluster.Refuse(schema.Unauthorized, "the key is revoked"))
		}
	}, allMembers...)
	waitForRevocation(ctx, t, c, serial)
}

func TestRestoredRevocationListThatTheLogHasLostIsReplaced(t *testing.T) {
	ctx, cluster := startCluster(t)
	c := newClient(t, cluster, func(config *client.Config) { config.RevocationInterval = 100 * time.Millisecond })
	current, err := c.GetRevocationList(ctx)
	testutil.RequireNoError(t, err)
	lost := *current.RevocationList
	lost.Number = big.NewInt(1000)
	testutil.RequireNoError(t, c.RestoreRevocationList(&lost))
	startIdentity(ctx, t, c, client.IdentityConfig{Name: webInstance})
	cluster.Revoke(999)
	waitForRevocation(ctx, t, c, 999)
}

func TestHostThatIsRevokedDuringAnOutageFetchesTheRevocationList(t *testing.T) {
	ctx, cluster := startCluster(t)
	c := newClient(t, cluster, disablePolling)
	serial := startIdentity(ctx, t, c, client.IdentityConfig{Name: webInstance}).Credential().Receipt.Index
	refuseOtherCalls := func(code schema.RefusalCode) {
		cluster.SetFault(func(call mockcluster.Call) {
			if isServedToARevokedHost(call.Message) {
				call.Serve(call.Reply)
			} else {
				call.Reply(mockcluster.Refuse(code, "refused"))
			}
		}, allMembers...)
	}
	refuseOtherCalls(schema.Unavailable)
	watchContext, cancel := context.WithCancel(ctx)
	defer cancel()
	_ = c.Watch(watchContext, client.Query{Service: "web"}, func(_ client.Answer, err error) {
		if errors.Is(err, client.ErrNotFresh) {
			cancel()
		}
	})
	cluster.Revoke(serial)
	refuseOtherCalls(schema.Unauthorized)
	waitForRevocation(ctx, t, c, serial)
}

func setListReply(cluster *mockcluster.Cluster, reply protocol.Message) {
	cluster.SetFault(func(call mockcluster.Call) {
		if _, isList := call.Message.(*protocol.GetRevocationList); isList {
			call.Reply(reply)
		} else {
			call.Serve(call.Reply)
		}
	}, allMembers...)
}

// serveRotatedBundle logs a bundle of two roots, and makes all members serve its CRLs.
func serveRotatedBundle(cluster *mockcluster.Cluster) {
	var publication *protocol.Committed
	cluster.EditLog(func(log *verifytest.Log) {
		index, bundle, lists := log.AppendBundle()
		log.Commit()
		parts := protocol.PublicationParts{Bundle: string(bundle), SecondList: string(lists[1])}
		publication = &protocol.Committed{Receipt: *log.BuildReceipt(index), Signed: lists[0], Publication: parts}
	})
	setListReply(cluster, publication)
}

func TestPollWithoutAQuorumKeepsTheStoredBundle(t *testing.T) {
	ctx, cluster := startCluster(t)
	stateFile := filepath.Join(t.TempDir(), "state")
	useStateFile := func(config *client.Config) { config.StateFile, config.HostKey = stateFile, nil }
	serveRotatedBundle(cluster)
	_, err := newClient(t, cluster, useStateFile).GetStaleRevocationList(ctx)
	testutil.RequireNoError(t, err)

	setListReply(cluster, mockcluster.Refuse(schema.Unavailable, "no quorum"))
	cluster.SetFault(nil, 1) // It serves the CRL from before the bundle.
	pollContext, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, err = newClient(t, cluster, useStateFile).GetRevocationList(pollContext)
	if count := len(newClient(t, cluster, useStateFile).Bundle().Roots); err == nil || count != 2 {
		t.Errorf("error is %v and the state file has %d roots, expected an error and 2 roots", err, count)
	}
}

func TestClientKeepsALaterBundleInASharedStateFile(t *testing.T) {
	ctx, cluster := startCluster(t)
	stateFile := filepath.Join(t.TempDir(), "state")
	useStateFile := func(config *client.Config) { config.StateFile, config.HostKey = stateFile, nil }
	outdated := newClient(t, cluster, useStateFile)
	serveRotatedBundle(cluster)
	_, err := newClient(t, cluster, useStateFile).GetStaleRevocationList(ctx)
	testutil.RequireNoError(t, err)

	_, err = outdated.GetHead(ctx)
	testutil.RequireNoError(t, err)
	outdated.Close()
	if count := len(newClient(t, cluster, useStateFile).Bundle().Roots); count != 2 {
		t.Errorf("the state file has %d roots, expected 2", count)
	}
}

func TestWaitForCredentialAwaitsTheLatestRevocationList(t *testing.T) {
	for name, isAnnounced := range map[string]bool{"state version 1": false, "state version 2": true} {
		t.Run(name, func(t *testing.T) {
			ctx, cluster := startCluster(t)
			if !isAnnounced {
				cluster.OmitAnnouncements()
			}
			stored := startIdentity(ctx, t, newClient(t, cluster), client.IdentityConfig{Name: webInstance}).Credential()
			replayRevocationList(ctx, t, cluster, 1, 2)
			cluster.Revoke(1000)
			c := newClient(t, cluster, disablePolling, func(config *client.Config) { config.Replicas = cluster.Addresses[:2] })
			startIdentity(ctx, t, c, client.IdentityConfig{Name: webInstance, Stored: stored})
			if list, _ := c.RevocationList(); !list.IsSerialRevoked(1000) {
				t.Error("WaitForCredential has returned with a CRL that lacks serial number 1000")
			}
		})
	}
}

func TestWaitForCredentialEndsWithoutAQuorumAndResumesWithOne(t *testing.T) {
	ctx, cluster := startCluster(t)
	stored := startIdentity(ctx, t, newClient(t, cluster), client.IdentityConfig{Name: webInstance}).Credential()
	cluster.Revoke(1000)
	cluster.SetFault(func(call mockcluster.Call) { call.Reply(mockcluster.Refuse(schema.Unavailable, "no quorum")) }, allMembers...)
	c := newClient(t, cluster, disablePolling)
	startIdentity(ctx, t, c, client.IdentityConfig{Name: webInstance, Stored: stored})

	cluster.SetFault(func(call mockcluster.Call) {
		if _, isList := call.Message.(*protocol.GetRevocationList); isList { // The certificate arrives first.
			call.Serve(func(reply protocol.Message) { time.AfterFunc(time.Second, func() { call.Reply(reply) }) })
		} else {
			call.Serve(call.Reply)
		}
	}, allMembers...)
	startIdentity(ctx, t, c, client.IdentityConfig{Name: schema.InstanceName{Service: "web", Instance: "b"}})
	if list, _ := c.RevocationList(); !list.IsSerialRevoked(1000) {
		t.Error("WaitForCredential has returned a new certificate with a CRL that lacks serial number 1000")
	}
}

// newClientWithLastReplica returns a client of which only the seventh and later dials are answered. The first stalledCount complete their handshakes.
func newClientWithLastReplica(t *testing.T, stalledCount int) *client.Client {
	_, cluster := startCluster(t)
	var dialCount atomic.Int32
	return newClient(t, cluster, func(config *client.Config) {
		config.Replicas = cluster.Addresses
		config.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			number := int(dialCount.Add(1))
			if number > stalledCount && number < len(allMembers) {
				<-ctx.Done()
			}
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			if number <= stalledCount && err == nil {
				conn = &stallingConn{Conn: conn}
			}
			return conn, err
		}
	})
}

// A stallingConn discards what follows the client's two flights of the handshake.
type stallingConn struct {
	net.Conn
	writeCount atomic.Int32
}

func (c *stallingConn) Write(data []byte) (int, error) {
	if c.writeCount.Add(1) > 2 {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestStaleReadsDialEveryReplicaWithinTheTimeoutOfACommand(t *testing.T) {
	for name, stalledCount := range map[string]int{"GetStaleRevocationList": 0, "after three handshakes": 3} {
		t.Run(name, func(t *testing.T) {
			c := newClientWithLastReplica(t, stalledCount)
			testutil.RequireNoError(t, getError(c.GetStaleRevocationList(newContext(t, 8*time.Second))))
		})
	}
	t.Run("GetChain", func(t *testing.T) { // `septet cert root` needs the rest of its 8 s for the CRL.
		c := newClientWithLastReplica(t, 0)
		testutil.RequireNoError(t, getError(c.GetChain(newContext(t, 6*time.Second))))
	})
}

// A slowConn reads one byte every 10 ms once isSlow is set.
type slowConn struct {
	net.Conn
	isSlow *atomic.Bool
}

func (c slowConn) Read(buffer []byte) (int, error) {
	if c.isSlow.Load() {
		time.Sleep(10 * time.Millisecond)
	}
	return c.Conn.Read(buffer[:1])
}

func TestStaleRevocationListIsNotHedgedEarlyWhileAReplyArrives(t *testing.T) {
	ctx, cluster := startCluster(t)
	var isSlow atomic.Bool
	var slowDialCount atomic.Int32
	c := newClient(t, cluster, func(config *client.Config) {
		config.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			if isSlow.Load() {
				slowDialCount.Add(1)
			}
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			return slowConn{conn, &isSlow}, err
		}
	})
	testutil.Must(c.GetStaleRevocationList(ctx))
	isSlow.Store(true)
	_, _ = c.GetStaleRevocationList(newContext(t, 2*time.Second))
	if count := slowDialCount.Load(); count > 2 { // One hedge is due after 1.5 s, and a pause of the process may cause another.
		t.Errorf("the client dialled %d further replicas, expected at most 2", count)
	}
}
