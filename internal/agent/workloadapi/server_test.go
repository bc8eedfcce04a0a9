package workloadapi

import (
	"context"
	"crypto/x509"
	"errors"
	"math/big"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/spiffe/go-spiffe/v2/proto/spiffe/workload"
	spiffeclient "github.com/spiffe/go-spiffe/v2/workloadapi"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// makeSocketPath returns a path that is shorter than those of t.TempDir.
func makeSocketPath(t *testing.T) string {
	directory := testutil.Must(os.MkdirTemp("", "septet"))
	t.Cleanup(func() { os.RemoveAll(directory) })
	return filepath.Join(directory, "socket")
}

func startServer(t *testing.T, instances ...Instance) (path string) {
	path = makeSocketPath(t)
	listener, result := testutil.Must(Listen(path)), make(chan error)
	getInstances := func() ([]Instance, <-chan struct{}) { return instances, nil }
	go func() { result <- Serve(t.Context(), listener, getInstances) }()
	t.Cleanup(func() {
		if err := <-result; err != nil {
			t.Error(err)
		}
	})
	return path
}

func makeInstance(id string, userID, groupID int, state State) Instance {
	return Instance{schema.InstanceName{Service: "web", Instance: id}, userID, groupID, func() (State, <-chan struct{}) { return state, nil }}
}

func TestCallerGetsOnlyItsUsableCertificates(t *testing.T) {
	cluster := mockcluster.Start(t, time.Hour)
	c := testutil.Must(client.New(client.Config{GenesisHash: cluster.GenesisHash, Replicas: cluster.Addresses, HostKey: client.GenerateSigningKey()}))
	defer c.Close()
	issueCredential := func() *client.Credential {
		key := testutil.Must(client.GenerateKey(""))
		request := client.IssueRequest{Name: schema.InstanceName{Service: "web", Instance: "a"}, PublicKey: key.Public()}
		return &client.Credential{Certificate: *testutil.Must(c.Issue(t.Context(), request)), Key: key}
	}
	valid, expired, revoked := State{Credential: issueCredential()}, State{Credential: issueCredential()}, State{Credential: issueCredential()}
	valid.Bundle = c.Bundle()
	expired.Credential.Leaf.NotAfter = time.Now().Add(-time.Second)
	cluster.Revoke(revoked.Credential.Receipt.Index)
	revoked.RevocationList = testutil.Must(c.GetRevocationList(t.Context()))
	withLongList := State{Bundle: c.Bundle(), Credential: valid.Credential, RevocationList: &client.RevocationList{Bundle: c.Bundle(), RevocationList: &x509.RevocationList{Raw: make([]byte, maxResponseSize)}}}
	failed := State{Err: errors.New("not granted")}

	user, group := os.Geteuid(), os.Getegid()
	for name, test := range map[string]struct {
		instances     []Instance
		expectedCode  codes.Code
		expectedHints []string
	}{
		"selection": {[]Instance{
			makeInstance("other-user", user+1, group, valid), makeInstance("other-group", user, group+1, valid),
			makeInstance("user", user, AnyID, valid), makeInstance("group", AnyID, group, valid), makeInstance("both", user, group, valid),
		}, codes.OK, []string{"web/user", "web/group", "web/both"}},
		"omission": {[]Instance{
			makeInstance("expired", user, group, expired), makeInstance("revoked", user, group, revoked),
			makeInstance("failed", user, group, failed), makeInstance("valid", user, group, valid),
		}, codes.OK, []string{"web/valid"}},
		"long CRL":      {[]Instance{makeInstance("a", user, group, withLongList)}, codes.OK, []string{"web/a"}},
		"unmapped":      {[]Instance{makeInstance("a", user+1, AnyID, valid)}, codes.PermissionDenied, nil},
		"revoked":       {[]Instance{makeInstance("a", user, group, revoked)}, codes.PermissionDenied, nil},
		"expired":       {[]Instance{makeInstance("a", user, group, expired)}, codes.Unavailable, nil},
		"later pending": {[]Instance{makeInstance("default", user, group, valid), makeInstance("a", user, group, State{IsPending: true})}, codes.OK, []string{"web/default"}},
		"pending":       {[]Instance{makeInstance("default", user, group, State{IsPending: true}), makeInstance("a", user, group, valid)}, codes.Unavailable, nil},
	} {
		svids, err := spiffeclient.FetchX509SVIDs(t.Context(), spiffeclient.WithAddr("unix://"+startServer(t, test.instances...)))
		var hints []string
		for _, svid := range svids {
			hints = append(hints, svid.Hint)
		}
		if status.Code(err) != test.expectedCode || !slices.Equal(hints, test.expectedHints) {
			t.Errorf("%s: result is %q with error %v, expected %q with code %v", name, hints, err, test.expectedHints, test.expectedCode)
		}
	}
}

func TestOpenStreamEndsWhenItsCertificateExpires(t *testing.T) {
	leaf := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: time.Now().Add(500 * time.Millisecond), URIs: []*url.URL{{}}}
	state := State{Bundle: new(verify.Bundle), Credential: &client.Credential{Certificate: client.Certificate{Leaf: leaf, Root: leaf}, Key: client.GenerateSigningKey()}}
	channel := testutil.Must(grpc.NewClient("unix://"+startServer(t, makeInstance("a", AnyID, AnyID, state)), grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer channel.Close()
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(t.Context(), securityHeader, "true"), time.Minute)
	defer cancel()
	stream, err := workload.NewSpiffeWorkloadAPIClient(channel).FetchX509SVID(ctx, &workload.X509SVIDRequest{})
	for err == nil {
		_, err = stream.Recv()
	}
	if status.Code(err) != codes.Unavailable {
		t.Errorf("error is %v, expected Unavailable", err)
	}
}

func TestRequestNeedsTheSecurityHeader(t *testing.T) {
	channel := testutil.Must(grpc.NewClient("unix://"+startServer(t, makeInstance("a", os.Geteuid(), AnyID, State{})), grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer channel.Close()
	_, err := testutil.Must(workload.NewSpiffeWorkloadAPIClient(channel).FetchX509SVID(t.Context(), &workload.X509SVIDRequest{})).Recv()
	if status.Code(err) != codes.InvalidArgument {
		t.Errorf("error is %v, expected InvalidArgument", err)
	}
}

func TestUnmappedCallersCannotDisplaceAWorkload(t *testing.T) {
	l := &callerListener{connectionCounts: map[int]int{}}
	var release func()
	for userID := range maxConnectionsPerUser {
		release = l.reserveConnection(&caller{userID: userID})
	}
	if l.reserveConnection(&caller{userID: 1000}) != nil || l.reserveConnection(&caller{hasInstance: true}) == nil {
		t.Error("expected a full budget for unmapped callers, and none used for the workload")
	}
	release()
	release()
	if l.reserveConnection(&caller{}) == nil || l.reserveConnection(&caller{}) != nil {
		t.Error("expected one connection to be released")
	}
}

func TestListenReplacesOnlyAnUnusedSocket(t *testing.T) {
	path := makeSocketPath(t)
	first := testutil.Must(Listen(path))
	if mode := testutil.Must(os.Stat(path)).Mode().Perm(); mode != 0o666 {
		t.Errorf("mode is %o, expected 666", mode)
	}
	if _, err := Listen(path); err == nil {
		t.Error("Listen replaced a socket in use")
	}
	first.SetUnlinkOnClose(false)
	first.Close()
	testutil.Must(Listen(path)).Close()
	testutil.Must(os.Create(path)).Close()
	if _, err := Listen(path); err == nil {
		t.Error("Listen replaced a regular file")
	}
}

func TestRevokedCallerGetsTheBundleAndItsRevocationList(t *testing.T) {
	cluster := mockcluster.Start(t, time.Hour)
	c := testutil.Must(client.New(client.Config{GenesisHash: cluster.GenesisHash, Replicas: cluster.Addresses, HostKey: client.GenerateSigningKey()}))
	defer c.Close()
	request := client.IssueRequest{Name: schema.InstanceName{Service: "web", Instance: "a"}, PublicKey: testutil.Must(client.GenerateKey("")).Public()}
	credential := &client.Credential{Certificate: *testutil.Must(c.Issue(t.Context(), request))}
	cluster.Revoke(credential.Receipt.Index)
	list := testutil.Must(c.GetRevocationList(t.Context()))
	for name, held := range map[string]*client.Credential{"before a restart": credential, "after a restart": nil} {
		response, err := buildBundlesResponse(nil, []State{{Credential: held, RevocationList: list, Bundle: list.Bundle}})
		if err != nil || !slices.Equal(response.Bundles[credential.Root.URIs[0].String()], credential.Root.Raw) || len(response.Crl) != 1 {
			t.Errorf("%s: response is %v with error %v, expected the root and its CRL", name, response, err)
		}
	}
	restored := &client.RevocationList{RevocationList: list.RevocationList, Bundle: list.Bundle}
	if _, err := buildBundlesResponse(nil, []State{{RevocationList: restored, Bundle: list.Bundle}}); status.Code(err) != codes.Unavailable {
		t.Errorf("with a restored CRL and no credential the error is %v, expected Unavailable", err)
	}
}
