package client_test

import (
	"context"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

// testTimeout only ends a test that would otherwise hang.
const testTimeout = time.Minute

var (
	webInstance = schema.InstanceName{Service: "web", Instance: "a"}
	allMembers  = []schema.MemberID{1, 2, 3, 4, 5, 6, 7}
)

// startCluster marks the test as parallel and returns a context with testTimeout.
func startCluster(t *testing.T) (context.Context, *mockcluster.Cluster) {
	t.Parallel()
	return newContext(t, testTimeout), mockcluster.Start(t, time.Hour)
}

func newContext(t *testing.T, timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	return ctx
}

// newClient returns a client with a new host key whose home replica is r1.
func newClient(t *testing.T, cluster *mockcluster.Cluster, edits ...func(*client.Config)) *client.Client {
	config := client.Config{GenesisHash: cluster.GenesisHash, Replicas: cluster.Addresses, HostKey: client.GenerateSigningKey(), Datacenter: "r1"}
	for _, edit := range edits {
		edit(&config)
	}
	c, err := client.New(config)
	testutil.RequireNoError(t, err)
	t.Cleanup(c.Close)
	return c
}

// newInformedClient is newClient for a client that has a chain and a head but no connection.
func newInformedClient(t *testing.T, cluster *mockcluster.Cluster) *client.Client {
	return newClient(t, cluster, func(config *client.Config) {
		cluster.EditLog(func(log *verifytest.Log) { config.Chain, config.Head = log.Chain, log.Head })
	})
}

func issue(ctx context.Context, c *client.Client, name schema.InstanceName) (*client.Certificate, error) {
	return c.Issue(ctx, client.IssueRequest{Name: name, PublicKey: client.GenerateSigningKey().Public()})
}

func waitUntil(ctx context.Context, t *testing.T, description string, condition func() bool) {
	t.Helper()
	for !condition() {
		if ctx.Err() != nil {
			t.Fatalf("timeout while waiting until %s", description)
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func TestNewRejectsInvalidConfig(t *testing.T) {
	hash, replicas := schema.Hash{1}, []string{"127.0.0.1:1"}
	for expectedText, config := range map[string]client.Config{
		"GenesisHash is not set": {Replicas: replicas},
		"neither Replicas":       {GenesisHash: hash},
		"not host:port":          {GenesisHash: hash, Replicas: []string{"r1"}},
		"HostKey has 3 bytes":    {GenesisHash: hash, Replicas: replicas, HostKey: []byte{1, 2, 3}},
		"validity is 2h":         {GenesisHash: hash, Replicas: replicas, Validity: 2 * time.Hour},
		"genesis hash of Chain":  {GenesisHash: hash, Chain: verifytest.NewLog(4).Chain},
	} {
		_, err := client.New(config)
		testutil.ExpectErrorText(t, err, expectedText)
	}
}

func TestIssueFromKeyOrCSR(t *testing.T) {
	ctx, cluster := startCluster(t)
	c := newClient(t, cluster)
	for _, keyType := range []string{"p256", "p384", "rsa2048", "ed25519"} {
		key, err := client.GenerateKey(keyType)
		testutil.RequireNoError(t, err)
		der, err := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{}, key)
		testutil.RequireNoError(t, err)
		csr, err := x509.ParseCertificateRequest(der)
		testutil.RequireNoError(t, err)
		certificate, err := c.Issue(ctx, client.IssueRequest{Name: webInstance, CSR: csr})
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, certificate.Leaf.CheckSignatureFrom(certificate.Root))
		if name, err := client.ParseInstanceName(certificate.Leaf); name != webInstance {
			t.Errorf("certificate names %v (%v), expected %v", name, err, webInstance)
		}
		csr.Signature[10] ^= 1
		_, err = c.Issue(ctx, client.IssueRequest{Name: webInstance, CSR: csr})
		testutil.ExpectErrorText(t, err, "does not prove possession")
	}
	foreign := testutil.Must(x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{DNSNames: []string{"foreign.test"}}, client.GenerateSigningKey()))
	_, err := c.Issue(ctx, client.IssueRequest{Name: webInstance, CSR: testutil.Must(x509.ParseCertificateRequest(foreign))})
	testutil.ExpectErrorText(t, err, `the DNS name "foreign.test"`)
	_, err = c.Issue(ctx, client.IssueRequest{Name: webInstance})
	testutil.ExpectErrorText(t, err, "exactly one of")
	_, err = issue(ctx, c, schema.InstanceName{Service: "Web_", Instance: "a"})
	testutil.ExpectErrorText(t, err, "not a DNS label")
	_, err = c.Register(ctx, webInstance, "localhost:80")
	testutil.ExpectErrorText(t, err, "not IP:port")
	if count := cluster.CountRequests(); count != 4 {
		t.Errorf("log has %d requests, expected 4", count)
	}
}

func TestStaleClientSignsAgain(t *testing.T) {
	ctx, cluster := startCluster(t)
	superseded, expired := newInformedClient(t, cluster), newInformedClient(t, cluster)
	_, err := newClient(t, cluster).Register(ctx, webInstance, "192.0.2.1:80")
	testutil.RequireNoError(t, err)
	_, err = superseded.Deregister(ctx, webInstance)
	testutil.RequireNoError(t, err)
	cluster.EditLog(func(log *verifytest.Log) { log.Age += time.Hour })
	_, err = expired.Register(ctx, webInstance, "192.0.2.2:80")
	testutil.RequireNoError(t, err)
	if count := cluster.CountRequests(); count != 3 {
		t.Errorf("log has %d requests, expected 3", count)
	}
}

func TestSubmitReturnsTheOriginalEntry(t *testing.T) {
	ctx, cluster := startCluster(t)
	admin := newClient(t, cluster, func(config *client.Config) { config.HostKey = nil })
	request, err := admin.Prepare(ctx, &schema.RefreshShares{}, 24*time.Hour, verifytest.DeriveKey("admin"))
	testutil.RequireNoError(t, err)
	first, err := admin.Submit(ctx, request)
	testutil.RequireNoError(t, err)
	request.Approve(cluster.GenesisHash, verifytest.DeriveKey("second admin"))
	second, err := admin.Submit(ctx, request)
	testutil.RequireNoError(t, err)
	_, entry, err := admin.GetReceipt(ctx, first.Index)
	testutil.RequireNoError(t, err)
	if first.Index != second.Index || schema.RequestOf(entry).ID(cluster.GenesisHash) != request.ID(cluster.GenesisHash) {
		t.Errorf("indexes are %d and %d, expected the request at one index", first.Index, second.Index)
	}
	if _, _, err := admin.GetReceipt(ctx, 1<<40); !client.IsRejected(err, schema.NotFound) {
		t.Errorf("error is %v, expected NotFound", err)
	}
	if _, err := issue(ctx, admin, webInstance); !errors.Is(err, client.ErrNoHostKey) {
		t.Errorf("error is %v, expected ErrNoHostKey", err)
	}
}

func TestClientFollowsKeysAndAddresses(t *testing.T) {
	ctx, cluster := startCluster(t)
	stateFile := filepath.Join(t.TempDir(), "state", "chain")
	withStateFile := func(config *client.Config) { config.StateFile = stateFile }
	running := newClient(t, cluster, withStateFile)
	for _, id := range allMembers {
		_, err := issue(ctx, running, webInstance)
		testutil.RequireNoError(t, err)
		cluster.Move(id)
	}
	running.Close()

	// No configured address answers any more, and the state file is 200 epochs behind.
	cluster.EditLog(func(log *verifytest.Log) {
		for range 200 {
			log.EndEpoch(func(*schema.Membership) {})
		}
	})
	restarted := newClient(t, cluster, withStateFile)
	_, err := issue(ctx, restarted, webInstance)
	testutil.RequireNoError(t, err)
	restarted.Close()
	if _, err := issue(ctx, restarted, webInstance); !errors.Is(err, client.ErrClosed) {
		t.Errorf("error after Close is %v, expected ErrClosed", err)
	}

	testutil.RequireNoError(t, os.WriteFile(stateFile, []byte("corrupt"), 0o600))
	_, err = issue(ctx, newClient(t, cluster, withStateFile, func(config *client.Config) { config.Replicas = []string{cluster.Move(1)} }), webInstance)
	testutil.RequireNoError(t, err)
}

func TestClientRefusesAnotherCluster(t *testing.T) {
	_, cluster := startCluster(t)
	c := newClient(t, cluster, func(config *client.Config) { config.GenesisHash[0] ^= 1 })
	_, err := issue(newContext(t, 2*time.Second), c, webInstance)
	testutil.ExpectErrorText(t, err, "genesis hash is "+cluster.GenesisHash.String())
	if count := cluster.CountCalls(&protocol.Submit{}); count != 0 {
		t.Errorf("replicas received %d requests, expected none", count)
	}
}

func TestGetStatusReportsEachMember(t *testing.T) {
	ctx, cluster := startCluster(t)
	cluster.Stop(2)
	cluster.Stop(3)
	cluster.Stop(4)
	c := newClient(t, cluster)
	statuses, err := c.GetStatus(ctx)
	testutil.RequireNoError(t, err)
	for _, status := range statuses {
		isStopped := status.Member.ID >= 2 && status.Member.ID <= 4
		if isStopped != (status.Err != nil) || (!isStopped && status.Status.Name != status.Member.Name) {
			t.Errorf("status of %s is %+v with error %v", status.Member.Name, status.Status, status.Err)
		}
	}
	if status, err := c.Recover(ctx, "r5", &schema.Recovery{}); err != nil || status.Name != "r5" {
		t.Errorf("Recover gives %+v and %v, expected the status of r5", status, err)
	}
}

func TestEnrollChecksThePinnedTree(t *testing.T) {
	ctx, cluster := startCluster(t)
	created, err := newClient(t, cluster).CreateToken(ctx, "web", time.Hour, 1, verifytest.DeriveKey("admin"))
	testutil.RequireNoError(t, err)
	text, err := created.Encode()
	testutil.RequireNoError(t, err)
	token, err := client.ParseToken("\ufeff " + text[:40] + "\r\n" + text[40:] + "\n")
	testutil.RequireNoError(t, err)
	c := newClient(t, cluster, func(config *client.Config) { config.GenesisHash, config.Replicas = token.GenesisHash, token.Replicas })
	_, err = c.Enroll(ctx, token, "host")
	testutil.RequireNoError(t, err)
	_, err = c.RotateHostKey(ctx, client.GenerateSigningKey())
	testutil.RequireNoError(t, err)

	token.Tree.Root[0] ^= 1
	_, err = newClient(t, cluster).Enroll(ctx, token, "other")
	testutil.ExpectErrorText(t, err, "check the head that the token pins")
	_, err = client.ParseToken(text[:len(text)-4])
	testutil.ExpectErrorText(t, err, "truncated or altered")
}

func FuzzParseToken(f *testing.F) {
	log := verifytest.NewLog(4)
	text, err := client.NewToken(verifytest.DeriveKey("token"), log.Chain, log.Head.Tree).Encode()
	testutil.RequireNoError(f, err)
	f.Add(text)
	f.Fuzz(func(t *testing.T, text string) {
		if token, err := client.ParseToken(text); err == nil {
			_, err := token.Encode()
			testutil.RequireNoError(t, err)
		}
	})
}
