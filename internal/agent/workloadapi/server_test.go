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
	"github.com/lomafreight/septet/internal/agent/jwt"
	"github.com/lomafreight/septet/internal/agent/unixsocket"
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

func newTestServer(t *testing.T, index *Index, path string) *unixsocket.Server {
	return newTestServerWithCache(t, index, nil, path)
}

func newTestServerWithCache(t *testing.T, index *Index, jwts *jwt.Cache, path string) *unixsocket.Server {
	api := NewServer(index, jwts)
	t.Cleanup(api.Stop)
	server := unixsocket.NewServer(unixsocket.Config{
		Path: path, OpenDirectory: func() (*os.Root, error) { return os.OpenRoot(filepath.Dir(path)) },
		IsKnown: index.HasInstance, MaxConnectionsPerUser: MaxConnectionsPerUser, Serve: api.Serve,
	})
	t.Cleanup(server.Close)
	return server
}

// startServer serves instances in their order.
func startServer(t *testing.T, instances ...Instance) (path string) {
	for order := range instances {
		instances[order].Order = uint64(order)
	}
	path, index := makeSocketPath(t), new(Index)
	index.Update(instances, nil)
	testutil.RequireNoError(t, newTestServer(t, index, path).EnsureSocket())
	return path
}

func makeInstance(id string, userID, groupID int, state State) Instance {
	return Instance{Name: schema.InstanceName{Service: "web", Instance: id}, UserID: userID, GroupID: groupID, GetState: func() (State, <-chan struct{}) { return state, nil }}
}

func omitRevocationList(instance Instance) Instance {
	instance.OmitsRevocationList = true
	return instance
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
	valid.RevocationList = revoked.RevocationList
	withoutList := State{Bundle: c.Bundle(), Credential: valid.Credential}
	withLongList := State{Bundle: c.Bundle(), Credential: valid.Credential, RevocationList: &client.RevocationList{Bundle: c.Bundle(), RevocationList: &x509.RevocationList{Number: big.NewInt(1), Raw: make([]byte, maxResponseSize)}}}
	failed := State{Err: errors.New("not granted")}
	retiredBundle := &verify.Bundle{Roots: []verify.Root{{Certificate: valid.Credential.Root, Status: schema.RootRetired}}}
	retired := State{Bundle: retiredBundle, Credential: valid.Credential, RevocationList: &client.RevocationList{Bundle: retiredBundle, RevocationList: valid.RevocationList.RevocationList}}
	retiredAndRefused := retired
	retiredAndRefused.Err = &client.RejectedError{Refusal: *schema.Refuse(schema.Unauthorized, "instance web/a is revoked")}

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
			makeInstance("default", user, group, valid), makeInstance("expired", user, group, expired), makeInstance("revoked", user, group, revoked),
			makeInstance("failed", user, group, failed), makeInstance("valid", user, group, valid),
		}, codes.OK, []string{"web/default", "web/valid"}},
		"long CRL":                     {[]Instance{makeInstance("a", user, group, withLongList)}, codes.ResourceExhausted, nil},
		"omitted CRL":                  {[]Instance{omitRevocationList(makeInstance("a", user, group, withLongList))}, codes.OK, []string{"web/a"}},
		"CRL that only one omits":      {[]Instance{omitRevocationList(makeInstance("a", user, group, withLongList)), makeInstance("b", user, group, withLongList)}, codes.ResourceExhausted, nil},
		"no CRL":                       {[]Instance{makeInstance("a", user, group, withoutList)}, codes.Unavailable, nil},
		"unmapped":                     {[]Instance{makeInstance("a", user+1, AnyID, valid)}, codes.PermissionDenied, nil},
		"revoked":                      {[]Instance{makeInstance("a", user, group, revoked)}, codes.PermissionDenied, nil},
		"expired":                      {[]Instance{makeInstance("a", user, group, expired)}, codes.Unavailable, nil},
		"retired root":                 {[]Instance{makeInstance("a", user, group, retired)}, codes.Unavailable, nil},
		"revoked under a retired root": {[]Instance{makeInstance("a", user, group, retiredAndRefused)}, codes.PermissionDenied, nil},
		"pending default":              {[]Instance{makeInstance("default", user, group, State{}), makeInstance("a", user, group, valid)}, codes.Unavailable, nil},
		"failed default":               {[]Instance{makeInstance("default", user, AnyID, failed), makeInstance("a", user, group, valid)}, codes.Unavailable, nil},
		"expired default":              {[]Instance{makeInstance("default", AnyID, group, expired), makeInstance("a", user, group, valid)}, codes.Unavailable, nil},
		"revoked default":              {[]Instance{makeInstance("default", user, group, revoked), makeInstance("a", user, group, valid)}, codes.PermissionDenied, nil},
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
	channel := testutil.Must(grpc.NewClient("unix://"+startServer(t, omitRevocationList(makeInstance("a", AnyID, AnyID, state))), grpc.WithTransportCredentials(insecure.NewCredentials())))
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

func TestChangeWakesOnlyTheCallersThatItSelects(t *testing.T) {
	var index Index
	index.Update([]Instance{makeInstance("a", 1, AnyID, State{})}, nil)
	for _, test := range []struct {
		userID, groupID int
		expected        bool
	}{{2, AnyID, false}, {1, 11, false}, {AnyID, 11, false}, {1, 10, true}, {AnyID, 10, true}, {1, AnyID, true}} {
		other := makeInstance("other", test.userID, test.groupID, State{})
		for _, update := range []func(){func() { index.Update([]Instance{other}, nil) }, func() { index.Update(nil, []schema.InstanceName{other.Name}) }} {
			_, changes := index.watchInstances(unixsocket.Caller{UserID: 1, GroupID: 10})
			update()
			isWoken := slices.ContainsFunc(changes, func(changed <-chan struct{}) bool {
				select {
				case <-changed:
					return true
				default:
					return false
				}
			})
			if isWoken != test.expected {
				t.Errorf("%+v: the stream is woken: %t", test, isWoken)
			}
		}
	}
}

func TestBundlesResponseHasTheWholeRevocationListOrIsRefused(t *testing.T) {
	leaf := &x509.Certificate{URIs: []*url.URL{{}}}
	for length, expectedCode := range map[int]codes.Code{MaxRevocationListSize: codes.OK, maxResponseSize: codes.ResourceExhausted} {
		list := &client.RevocationList{Bundle: new(verify.Bundle), RevocationList: &x509.RevocationList{Raw: make([]byte, length)}}
		states := []State{{Bundle: list.Bundle, Credential: &client.Credential{Certificate: client.Certificate{Leaf: leaf}}, RevocationList: list}}
		if response, err := buildBundlesResponse(make([]Instance, 1), states); status.Code(err) != expectedCode || err == nil && len(response.Crl) != 1 {
			t.Errorf("a CRL of %d bytes gives error %v, expected code %v and no response without it", length, err, expectedCode)
		}
		if response, err := buildBundlesResponse([]Instance{{OmitsRevocationList: true}}, states); err != nil || response.Crl != nil {
			t.Errorf("an omitted CRL of %d bytes gives error %v, expected a response without it", length, err)
		}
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
		response, err := buildBundlesResponse(make([]Instance, 1), []State{{Credential: held, RevocationList: list, Bundle: list.Bundle}})
		if err != nil || !slices.Equal(response.Bundles[credential.Root.URIs[0].String()], credential.Root.Raw) || len(response.Crl) != 1 {
			t.Errorf("%s: response is %v with error %v, expected the root and its CRL", name, response, err)
		}
	}
	restored := &client.RevocationList{RevocationList: list.RevocationList, Bundle: list.Bundle}
	if _, err := buildBundlesResponse(make([]Instance, 1), []State{{RevocationList: restored, Bundle: list.Bundle}}); status.Code(err) != codes.Unavailable {
		t.Errorf("with a restored CRL and no credential the error is %v, expected Unavailable", err)
	}
}
