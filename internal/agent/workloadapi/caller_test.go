package workloadapi

import (
	"bytes"
	"context"
	"crypto/x509"
	"math/big"
	"net/url"
	"testing"
	"time"

	"github.com/spiffe/go-spiffe/v2/proto/spiffe/workload"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/agent/jwt"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// makeValidState has a certificate, and a bundle with a root, an RSA root and a JWT key.
func makeValidState() State {
	uris := []*url.URL{{Scheme: "spiffe", Host: "septet.internal"}}
	leaf := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: time.Now().Add(time.Hour), URIs: uris}
	bundle := &verify.Bundle{
		Roots:    []verify.Root{{Certificate: &x509.Certificate{Raw: []byte("default"), URIs: uris}}},
		RSARoots: []verify.Root{{Certificate: &x509.Certificate{Raw: []byte("rsa")}, RSAID: 1}},
		JWTKeys:  []schema.JWTKey{{ID: 2, Modulus: bytes.Repeat([]byte{0xff}, 256)}},
	}
	return State{
		Bundle: bundle, Credential: &client.Credential{Certificate: client.Certificate{Leaf: leaf}, Key: client.GenerateSigningKey()},
		RevocationList: &client.RevocationList{Bundle: bundle, Receipt: new(schema.Receipt), RevocationList: &x509.RevocationList{Number: big.NewInt(1)}},
	}
}

func TestCallerGetsTheRSARootsIfAnyOfItsInstancesTrustsThem(t *testing.T) {
	instances := []Instance{{OmitsRevocationList: true}, {OmitsRevocationList: true}}
	for trustingIndex := range instances {
		states := []State{makeValidState(), makeValidState()}
		states[trustingIndex].Bundle = states[trustingIndex].Bundle.WithRSA()
		bundles := [][]byte{testutil.Must(buildBundlesResponse(instances, states)).Bundles["spiffe://septet.internal"]}
		for _, svid := range testutil.Must(buildSVIDResponse(instances, states)).Svids {
			bundles = append(bundles, svid.Bundle)
		}
		if expected := bytes.Repeat([]byte("defaultrsa"), 3); !bytes.Equal(bytes.Join(bundles, nil), expected) {
			t.Errorf("instance %d trusts the RSA roots: the bundles are %q, expected both roots in all three", trustingIndex, bundles)
		}
	}
}

// startJWTServer serves an instance of each service. The request of a JWT for the service "hung" ends only with its timeout.
func startJWTServer(t *testing.T, services ...string) (context.Context, workload.SpiffeWorkloadAPIClient) {
	index := new(Index)
	for order, service := range services {
		instance := makeInstance("a", AnyID, AnyID, makeValidState())
		instance.Name.Service, instance.Order = service, uint64(order)
		index.Update([]Instance{instance}, nil)
	}
	cache := jwt.NewCache(func(_ context.Context, name schema.InstanceName, _ []string) (*blocking.JWT, error) {
		if name.Service == "hung" {
			<-t.Context().Done()
		}
		now := time.Now()
		return &blocking.JWT{Token: name.Service, Key: 2, IssuedAt: now, HeadTime: now, Expiry: now.Add(time.Hour)}, nil
	})
	path := makeSocketPath(t)
	testutil.RequireNoError(t, newTestServerWithCache(t, index, cache, path).EnsureSocket())
	channel := testutil.Must(grpc.NewClient("unix://"+path, grpc.WithTransportCredentials(insecure.NewCredentials())))
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(t.Context(), securityHeader, "true"), 20*time.Second)
	t.Cleanup(func() {
		cancel()
		channel.Close()
	})
	return ctx, workload.NewSpiffeWorkloadAPIClient(channel)
}

func TestFirstJWTDoesNotWaitForTheTimeoutOfAnotherService(t *testing.T) {
	ctx, api := startJWTServer(t, "web", "hung", "billing")
	response, err := api.FetchJWTSVID(ctx, &workload.JWTSVIDRequest{Audience: []string{"reports"}})
	if svids := response.GetSvids(); len(svids) != 2 || svids[0].Svid != "web" || svids[1].Svid != "billing" {
		t.Errorf("response is %v with error %v, expected the JWTs of web and billing", response, err)
	}
}

func TestJWTBundleIsAStandardKeySet(t *testing.T) {
	ctx, api := startJWTServer(t, "web")
	keySet := testutil.Must(testutil.Must(api.FetchJWTBundles(ctx, &workload.JWTBundlesRequest{})).Recv()).Bundles["spiffe://septet.internal"]
	if !bytes.Contains(keySet, []byte(`"kid"`)) || bytes.Contains(keySet, []byte("jwt-svid")) {
		t.Errorf("the key set is %s, expected a key without the use jwt-svid", keySet)
	}
}

func TestCertificateExpiresByTheClockOfTheCluster(t *testing.T) {
	state := makeValidState()
	state.Credential.Leaf.NotAfter = time.Now().Add(-time.Hour)
	for lead, isServed := range map[time.Duration]bool{time.Minute: false, 2 * time.Hour: true} {
		state.ClockLead = lead
		if err := checkCredential(schema.InstanceName{}, state); (err == nil) != isServed {
			t.Errorf("a lead of %v gives error %v, expected none: %t", lead, err, isServed)
		}
	}
}
