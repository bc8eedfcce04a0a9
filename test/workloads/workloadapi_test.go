//go:build linux

package workloads

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"log"
	"net/http"
	"os"
	"slices"
	"strconv"
	"testing"

	"github.com/spiffe/go-spiffe/v2/proto/spiffe/workload"
	"github.com/spiffe/go-spiffe/v2/spiffeid"
	"github.com/spiffe/go-spiffe/v2/spiffetls/tlsconfig"
	"github.com/spiffe/go-spiffe/v2/svid/x509svid"
	"github.com/spiffe/go-spiffe/v2/workloadapi"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/test/harness"
)

// startWorkloadHost returns a host that maps userID to an instance of ledger, and its socket's URL.
func startWorkloadHost(t *testing.T, cluster *harness.Cluster, instance string, userID int) (h *host, socketURL string) {
	h = joinHost(t, cluster, instance, "dc1")
	h.configureAgent(getManualBlock(t, "workload-config", `user = "ledger"`, "user = '"+strconv.Itoa(userID)+"'", "l1", instance, "/run/septet/", ""))
	h.startAgent()
	// Without root, the tests' user namespace has no second ID, which the agent reports.
	if os.Chown(h.getPath("septet.toml"), userID, -1) == nil {
		h.waitForAgent("")
	} else {
		h.waitForAgent("does not exist in the agent's user namespace")
		h.waitForScript("test -S workload.sock", 0)
	}
	return h, "unix://" + h.getPath("workload.sock")
}

// serveGreeting serves HTTPS on a free loopback port until the test ends, and returns its address.
func serveGreeting(t *testing.T, config *tls.Config) string {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", config)
	harness.Check(t, err)
	server := &http.Server{ErrorLog: log.New(io.Discard, "", 0), Handler: http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(response, "hello")
	})}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { server.Close() })
	return listener.Addr().String()
}

// fetchGreeting makes a request on a new connection, and returns the server's certificate.
func fetchGreeting(transport *http.Transport, authority string) (*x509.Certificate, error) {
	defer transport.CloseIdleConnections()
	response, err := (&http.Client{Transport: transport, Timeout: harness.Timeout}).Get("https://" + authority)
	if err != nil {
		return nil, err
	}
	return response.TLS.PeerCertificates[0], response.Body.Close()
}

func testWorkloadAPIStreamsRenewals(t *testing.T, cluster *harness.Cluster) {
	h, socketURL := startWorkloadHost(t, cluster, "mapped", os.Geteuid())
	source, err := workloadapi.NewX509Source(harness.NewContext(t), workloadapi.WithClientOptions(workloadapi.WithAddr(socketURL)))
	harness.Check(t, err)
	defer source.Close()
	getSVID := func() *x509svid.SVID {
		svid, err := source.GetX509SVID()
		harness.Check(t, err)
		return svid
	}
	ledger := tlsconfig.AuthorizeID(spiffeid.RequireFromString("spiffe://" + devcluster.Domain + "/svc/ledger"))
	address := serveGreeting(t, tlsconfig.MTLSServerConfig(source, source, ledger))
	serials := serialSet{}
	waitForCertificates := func(expectedCount int) {
		harness.WaitUntil(t, "the server presents a renewed SVID", func() error {
			served, err := fetchGreeting(&http.Transport{TLSClientConfig: tlsconfig.MTLSClientConfig(source, source, ledger)}, address)
			harness.Check(t, err)
			return serials.addCertificate(served, expectedCount)
		})
	}
	waitForCertificates(2)

	// The killed agent leaves its socket, which the next one replaces.
	h.agent.Kill()
	h.startReadyAgent()
	waitForCertificates(len(serials) + 1)

	// go-spiffe's own client drops the CRL, so the test reads the messages.
	channel, err := grpc.NewClient(socketURL, grpc.WithTransportCredentials(insecure.NewCredentials()))
	harness.Check(t, err)
	defer channel.Close()
	ctx := metadata.AppendToOutgoingContext(harness.NewContext(t), "workload.spiffe.io", "true")
	stream, err := workload.NewSpiffeWorkloadAPIClient(channel).FetchX509Bundles(ctx, &workload.X509BundlesRequest{})
	harness.Check(t, err)
	revoked := getSVID().Certificates[0].SerialNumber
	h.runAsAdmin("cert", "revoke", "ledger", "--instance", "mapped", "--index", revoked.String(), "--keep-instance").Expect(0)
	for isListed := false; !isListed; {
		response, err := stream.Recv()
		harness.Check(t, err)
		root, err := x509.ParseCertificate(response.Bundles["spiffe://"+devcluster.Domain])
		harness.Check(t, err)
		for _, encoded := range response.Crl {
			list, err := x509.ParseRevocationList(encoded)
			harness.Check(t, err)
			harness.Check(t, list.CheckSignatureFrom(root))
			isListed = slices.ContainsFunc(list.RevokedCertificateEntries, func(entry x509.RevocationListEntry) bool { return entry.SerialNumber.Cmp(revoked) == 0 })
		}
	}
	harness.WaitUntil(t, "the revoked SVID is replaced", func() error {
		if getSVID().Certificates[0].SerialNumber.Cmp(revoked) == 0 {
			return errors.New("the source still has it")
		}
		return nil
	})
}

func testWorkloadAPIDeniesUnmappedCaller(t *testing.T, cluster *harness.Cluster) {
	_, socketURL := startWorkloadHost(t, cluster, "unmapped", os.Geteuid()+1)
	_, svidErr := workloadapi.FetchX509SVID(harness.NewContext(t), workloadapi.WithAddr(socketURL))
	_, bundleErr := workloadapi.FetchX509Bundles(harness.NewContext(t), workloadapi.WithAddr(socketURL))
	if status.Code(svidErr) != codes.PermissionDenied || status.Code(bundleErr) != codes.PermissionDenied {
		t.Errorf("errors are %v and %v, expected PermissionDenied", svidErr, bundleErr)
	}
}
