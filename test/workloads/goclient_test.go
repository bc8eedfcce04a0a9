//go:build linux

package workloads

import (
	"crypto/tls"
	"errors"
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/test/harness"
)

func testGoClientRenewsAndAuthorizes(t *testing.T, cluster *harness.Cluster) {
	c := cluster.OpenClient()
	startIdentity := func(service string) *client.Identity {
		identity, err := c.NewIdentity(client.IdentityConfig{Name: schema.InstanceName{Service: service, Instance: "go"}})
		harness.Check(t, err)
		_, err = identity.WaitForCredential(harness.NewContext(t))
		harness.Check(t, err)
		return identity
	}
	server, allowed, other := startIdentity("quotes"), startIdentity("portal-web"), startIdentity("reports")
	harness.Check(t, server.SetAddress(serveGreeting(t, server.ServerTLSConfig("portal-*"))))
	newTransport := func(caller *client.Identity, expectedService string) *http.Transport {
		return &http.Transport{DialContext: c.DialContext, TLSClientConfig: caller.ClientTLSConfig(expectedService)}
	}
	transport := newTransport(allowed, "quotes")
	harness.WaitUntil(t, "the endpoint is registered", func() error {
		_, err := fetchGreeting(transport, "quotes")
		return err
	})
	serials := serialSet{}
	harness.WaitUntil(t, "the server renews twice", func() error {
		served, err := fetchGreeting(transport, "quotes")
		harness.Check(t, err)
		return serials.addCertificate(served, 3)
	})
	if _, err := fetchGreeting(newTransport(other, "quotes"), "quotes"); err == nil {
		t.Error("the server accepted the service reports")
	}
	if _, err := fetchGreeting(newTransport(allowed, "billing"), "quotes"); err == nil || !strings.Contains(err.Error(), `peer is service "quotes"`) {
		t.Errorf("error is %v, expected the client to refuse the server's name", err)
	}

	// The cause distinguishes the CRL from the certificate's expiry.
	connection, err := allowed.DialTLS(harness.NewContext(t), "quotes")
	harness.Check(t, err)
	connection.Close()
	// The identity will stop presenting its certificate, so a second server keeps a copy.
	copied, err := server.ServerTLSConfig().GetCertificate(nil)
	harness.Check(t, err)
	copyAddress := serveGreeting(t, &tls.Config{Certificates: []tls.Certificate{*copied}, ClientAuth: tls.RequireAnyClientCert})
	cluster.RunSeptet("instance", "revoke", "quotes", "--instance", "go", "--timeout", harness.Timeout.String()).Expect(0)
	harness.WaitUntil(t, "the client refuses the revoked server", func() error {
		_, err := fetchGreeting(transport, "quotes")
		if !errors.Is(err, client.ErrNoEndpoints) {
			return errors.Join(errors.New("a dial by name still finds an endpoint"), err)
		}
		_, err = fetchGreeting(&http.Transport{TLSClientConfig: allowed.ClientTLSConfig("quotes")}, copyAddress)
		if err == nil || !strings.Contains(err.Error(), "is revoked") {
			return errors.Join(errors.New("a dial by address is not refused for revocation"), err)
		}
		return nil
	})
	_, err = getServerCertificate(connection.RemoteAddr().String(), "quotes")
	if err == nil {
		t.Error("the revoked server still presents its certificate")
	}
}

func testGoExamplesRun(t *testing.T, cluster *harness.Cluster) {
	for example, expected := range map[string]string{"mutualtls": "hello, storefront/example", "grpc": "inventory/example is SERVING"} {
		command := exec.CommandContext(t.Context(), "nice", "go", "run", "-buildvcs=false", "../../examples/"+example)
		command.Env = append(command.Environ(), cluster.Environment()...)
		harness.RunCommand(t, command).Expect(0, expected)
	}
}
