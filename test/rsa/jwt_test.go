package rsa

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/spiffe/go-spiffe/v2/spiffeid"
	"github.com/spiffe/go-spiffe/v2/svid/jwtsvid"
	"github.com/spiffe/go-spiffe/v2/workloadapi"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/test/harness"
)

// A jwtFixture is a cluster with an agent, whose instances shop/s1 and wiki/w1 select the test.
type jwtFixture struct {
	*workloadapi.Client
	t         *testing.T
	cluster   *harness.Cluster
	issuerURL string
}

func newJWTFixture(t *testing.T, options devcluster.Options) *jwtFixture {
	options.ServesAgentAPIs = true
	cluster, home := harness.StartCluster(t, options), testutil.Must(os.MkdirTemp("", "jwt")) // The path of a socket must be short.
	t.Cleanup(func() { os.RemoveAll(home) })
	address := fmt.Sprint("127.0.0.1:", harness.ReservePorts(t))
	text := strings.Replace(harness.ReadFile(t, cluster.HostConfigPath()), "[agent]\n", fmt.Sprintf("[agent]\nworkload_socket = '%s/workload.sock'\noidc_listen = '%s'\n", home, address), 1)
	for _, service := range []string{"shop", "wiki"} {
		text += fmt.Sprintf("\n[[service]]\nname = '%s'\ninstance = '%s1'\nworkload.user = '%d'\n", service, service[:1], os.Geteuid())
	}
	harness.WriteFile(t, cluster.HostConfigPath(), text)
	cluster.StartReadyAgent()
	f := &jwtFixture{testutil.Must(workloadapi.New(harness.NewContext(t), workloadapi.WithAddr("unix://"+home+"/workload.sock"))), t, cluster, "http://" + address + "/septet"}
	t.Cleanup(func() { f.Close() })
	return f
}

// addKey returns the ID of a new JWT key.
func (f *jwtFixture) addKey() string {
	runSeptet(f.cluster, "rsa", "enable-jwt", addRoot(f.t, f.cluster), "--issuer-url", f.issuerURL).Expect(0)
	var id string
	harness.WaitUntil(f.t, "every member has a share of the key", func() error {
		lines := strings.Split(strings.TrimSpace(runSeptet(f.cluster, "rsa", "list").Stdout), "\n")
		if last := lines[len(lines)-1]; !strings.HasPrefix(last, "JWT key") || strings.Contains(last, "not acknowledged") {
			return errors.New(last)
		}
		id = strings.Fields(lines[len(lines)-1])[2]
		return nil
	})
	return id
}

// waitForCode returns the default JWT-SVID for audience once the call gives the expected code.
func (f *jwtFixture) waitForCode(audience string, expected codes.Code) (svid *jwtsvid.SVID) {
	f.t.Helper()
	harness.WaitUntil(f.t, fmt.Sprint("FetchJWTSVID gives the code ", expected), func() (err error) {
		if svid, err = f.FetchJWTSVID(harness.NewContext(f.t), jwtsvid.Params{Audience: audience}); status.Code(err) != expected {
			return fmt.Errorf("the error is %w", err)
		}
		return nil
	})
	return svid
}

// validateToken returns the errors of the agent, of go-spiffe with the agent's bundles, and of go-oidc.
func (f *jwtFixture) validateToken(token, audience string) []error {
	ctx := harness.NewContext(f.t)
	_, agentErr := f.ValidateJWTSVID(ctx, token, audience)
	_, bundleErr := jwtsvid.ParseAndValidate(token, testutil.Must(f.FetchJWTBundles(ctx)), []string{audience})
	provider, oidcErr := oidc.NewProvider(ctx, f.issuerURL)
	if oidcErr == nil {
		_, oidcErr = provider.Verifier(&oidc.Config{ClientID: audience}).Verify(ctx, token)
	}
	return []error{agentErr, bundleErr, oidcErr}
}

func (f *jwtFixture) waitUntilInvalid(token, audience string) {
	f.t.Helper()
	harness.WaitUntil(f.t, "each verifier rejects the JWT", func() error {
		for index, err := range f.validateToken(token, audience) {
			if err == nil {
				return fmt.Errorf("verifier %d accepts it", index)
			}
		}
		return nil
	})
}

func TestJWTSVIDsWithGoSPIFFEAndGoOIDC(t *testing.T) {
	t.Parallel()
	f := newJWTFixture(t, devcluster.Options{})
	cluster, ctx := f.cluster, harness.NewContext(t)
	f.waitForCode("reports", codes.FailedPrecondition)
	firstKey := f.addKey()
	f.waitForCode("reports", codes.PermissionDenied)
	grantExtraNames(cluster, "--issuer=jwt")
	first := f.waitForCode("reports", codes.OK)
	harness.Check(t, errors.Join(f.validateToken(first.Marshal(), "reports")...))
	f.waitUntilInvalid(first.Marshal(), "billing")
	f.waitForCode(`a"b`, codes.InvalidArgument)

	wikiID := spiffeid.RequireFromString("spiffe://" + devcluster.Domain + "/svc/wiki")
	all := testutil.Must(f.FetchJWTSVIDs(ctx, jwtsvid.Params{Audience: "reports"}))
	if len(all) != 2 || all[0].Marshal() != first.Marshal() || all[1].ID != wikiID || all[1].Hint != "wiki/w1" {
		t.Errorf("the JWT-SVIDs are %v, expected the cached one of shop and one of wiki", all)
	}
	if wiki := testutil.Must(f.FetchJWTSVID(ctx, jwtsvid.Params{Audience: "reports", Subject: wikiID})); wiki.ID != wikiID {
		t.Errorf("the subject is %s, expected %s", wiki.ID, wikiID)
	}
	if _, err := f.FetchJWTSVID(ctx, jwtsvid.Params{Audience: "reports", Subject: spiffeid.RequireFromString(wikiID.String() + "2")}); status.Code(err) != codes.PermissionDenied {
		t.Errorf("another identity gives the error %v, expected PermissionDenied", err)
	}
	shopParts, wikiParts := strings.Split(first.Marshal(), "."), strings.Split(all[1].Marshal(), ".")
	f.waitUntilInvalid(strings.Join([]string{shopParts[0], wikiParts[1], shopParts[2]}, "."), "reports")

	// The log has the JWT and not its signature.
	_, entries := cluster.ReadLog(2, testutil.Must(cluster.OpenClient().GetHead(ctx)).Size)
	if bytes.Contains(bytes.Join(entries, nil), testutil.Must(base64.RawURLEncoding.DecodeString(shopParts[2]))) {
		t.Error("the log has the signature")
	}
	auditPath := t.TempDir()
	harness.WaitUntil(t, "the auditor shows the JWT", func() error {
		return harness.Run(t, cluster.Executable, "audit", "--once", "--dir", auditPath, "--genesis-hash", cluster.Genesis.Hash().String(), "--log", cluster.LogURL(2),
			"--watch", "wiki").Match(exitAlert, `got a JWT with the audiences ["reports"] for instance w1 of wiki`)
	})
	harness.Run(t, cluster.Executable, "log", "search", "--dir", auditPath, "--operation", "IssueJWT").Expect(0, "shop", "dev-host", "reports")

	secondKey := f.addKey()
	runSeptet(cluster, "rsa", "activate", secondKey).Expect(0)
	waitForRoots(t, cluster, "is retiring")
	harness.Check(t, errors.Join(f.validateToken(first.Marshal(), "reports")...))
	runSeptet(cluster, "rsa", "retire", firstKey).Expect(0)
	f.waitUntilInvalid(first.Marshal(), "reports")
	cluster.KillReplicas(3, 5)
	harness.Check(t, errors.Join(f.validateToken(f.waitForCode("reports", codes.OK).Marshal(), "reports")...))

	runSeptet(cluster, "instance", "revoke", "shop", "--instance", "s1").Expect(0)
	f.waitForCode("reports", codes.PermissionDenied)
}

func TestJWTThroughRelaysAndNoSignatureForAChosenBlinding(t *testing.T) {
	t.Parallel()
	f := newJWTFixture(t, devcluster.Options{RelayCount: 1})
	grantExtraNames(f.cluster, "--issuer=jwt")
	operation := &schema.IssueJWT{Name: schema.InstanceName{Service: "shop", Instance: "s1"}, Audiences: []string{"reports"}, Blinding: bytes.Repeat([]byte{1}, 256)}
	testutil.Must(fmt.Sscan(f.addKey(), &operation.Key))
	harness.Check(t, errors.Join(f.validateToken(f.waitForCode("reports", codes.OK).Marshal(), "reports")...))

	hostKey := testutil.Must(config.LoadPrivateKey(testutil.Must(config.LoadHost(f.cluster.HostConfigPath())).HostKeyFile))
	harness.WaitUntil(t, "the members refuse to sign", func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if _, err := f.cluster.OpenClient().Execute(ctx, operation, hostKey); !strings.Contains(fmt.Sprint(err), "has no valid proof") {
			return fmt.Errorf("the error is %w", err)
		}
		return nil
	})
}
