package acme

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/go-jose/go-jose/v4"
	acmeclient "golang.org/x/crypto/acme"
	"golang.org/x/time/rate"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

func TestOrderIsIssuedForTheBoundInstance(t *testing.T) {
	f := newFixture(t)
	c, key := f.newRegisteredClient(wiki), generateKey()
	created := testutil.Must(c.AuthorizeOrder(t.Context(), acmeclient.DomainIDs("W1."+wikiDNSName, wikiDNSName)))
	for _, url := range created.AuthzURLs {
		testutil.Must(c.WaitAuthorization(t.Context(), url))
	}
	csr := createCSR(key, wikiDNSName, "w1."+wikiDNSName)
	chain, _, err := c.CreateOrderCert(t.Context(), created.FinalizeURL, csr, true)
	f.expectProblem("", err)
	if leaf := testutil.Must(x509.ParseCertificate(chain[0])); leaf.Subject.CommonName != wiki.String() || !key.PublicKey.Equal(leaf.PublicKey) {
		t.Errorf("the certificate is for %s and key %v, expected %s and the CSR's key", leaf.Subject, leaf.PublicKey, wiki)
	}
	_, _, err = c.CreateOrderCert(t.Context(), created.FinalizeURL, csr, true)
	f.expectProblem("orderNotReady", err)
	f.expectProblem("unauthorized", c.RevokeCert(t.Context(), nil, chain[0], 0))
	f.expectProblem("unauthorized", c.RevokeCert(t.Context(), key, chain[0], 0))
}

func TestAccountNeedsABindingForItsOwnKey(t *testing.T) {
	f := newFixture(t)
	c, key := f.newClient(), f.config.BindingKeys[wiki]
	_, err := c.Register(t.Context(), &acmeclient.Account{}, acmeclient.AcceptTOS)
	f.expectProblem("externalAccountRequired", err)
	f.expectProblem("unauthorized", f.registerClient(c, FormatKeyID(billing), key))
	f.expectProblem("unauthorized", f.registerClient(c, "absent.wiki", key))

	otherJWK := testutil.Must(jose.JSONWebKey{Key: generateKey().Public()}.MarshalJSON())
	otherBinding := signMessage(jose.HS256, key, map[jose.HeaderKey]any{"kid": FormatKeyID(wiki), "url": f.url + newAccountPath}, otherJWK)
	payload := testutil.Must(json.Marshal(object{"externalAccountBinding": json.RawMessage(otherBinding)}))
	f.expectProblem("unauthorized", f.postMessage(newAccountPath, f.signRequest(c, newAccountPath, payload)))

	weak := f.newClient()
	weak.Key = testutil.Must(rsa.GenerateKey(rand.Reader, 1024))
	f.expectProblem("badPublicKey", f.registerClient(weak, FormatKeyID(wiki), key))

	f.expectProblem("", f.registerClient(c, FormatKeyID(wiki), key))
	if err := f.registerClient(c, FormatKeyID(billing), f.config.BindingKeys[billing]); !errors.Is(err, acmeclient.ErrAccountAlreadyExists) {
		t.Errorf("a second registration gave %v, expected the first account", err)
	}
}

func TestAccountIsConfinedToItsNamesAndOrders(t *testing.T) {
	f := newFixture(t)
	c := f.newRegisteredClient(wiki)
	for _, names := range [][]string{{wikiDNSName, "billing.svc.example.test"}, {wikiDNSName, "w2." + wikiDNSName}, {"*." + wikiDNSName}, {"w1." + wikiDNSName}} {
		_, err := c.AuthorizeOrder(t.Context(), acmeclient.DomainIDs(names...))
		f.expectProblem("rejectedIdentifier", err)
	}
	_, err := c.AuthorizeOrder(t.Context(), acmeclient.IPIDs("127.0.0.1"))
	f.expectProblem("rejectedIdentifier", err)
	_, err = c.AuthorizeOrder(t.Context(), acmeclient.IPIDs(wikiDNSName))
	f.expectProblem("unsupportedIdentifier", err)

	created := testutil.Must(f.createOrder(c))
	for _, other := range []*acmeclient.Client{f.newRegisteredClient(wiki), f.newRegisteredClient(billing)} {
		_, _, err := other.CreateOrderCert(t.Context(), created.FinalizeURL, createCSR(generateKey(), wikiDNSName), true)
		f.expectProblem("malformed", err)
		path := strings.TrimPrefix(string(c.KID), f.url)
		f.expectProblem("unauthorized", f.postMessage(path, f.signRequest(other, path, []byte(`{"status":"deactivated"}`))))
	}
	unsigned := createCSR(generateKey(), wikiDNSName)
	unsigned[len(unsigned)-1] ^= 1
	for _, csr := range [][]byte{{1}, unsigned, createCSR(c.Key, wikiDNSName), createCSR(generateKey()), createCSR(generateKey(), wikiDNSName, "billing.svc.example.test")} {
		_, _, err := c.CreateOrderCert(t.Context(), created.FinalizeURL, csr, true)
		f.expectProblem("badCSR", err)
	}
	f.expectProblem("", c.RevokeAuthorization(t.Context(), created.AuthzURLs[0]))
	_, _, err = c.CreateOrderCert(t.Context(), created.FinalizeURL, createCSR(generateKey(), wikiDNSName), true)
	f.expectProblem("orderNotReady", err)
}

func TestRequestIsAuthenticated(t *testing.T) {
	f := newFixture(t)
	c := f.newRegisteredClient(wiki)
	path := strings.TrimPrefix(string(c.KID), f.url)
	valid := f.signRequest(c, path, nil)
	f.expectProblem("unauthorized", f.postMessage("/new-order", valid))
	f.expectProblem("malformed", f.postMessage(path, append([]byte(`{"header":"",`), valid[1:]...)))
	f.expectProblem("malformed", f.postMessage(path, append(bytes.Repeat([]byte(" "), maxRequestSize), valid...)))
	f.expectProblem("", f.postMessage(path, valid))
	f.expectProblem("badNonce", f.postMessage(path, valid))
	f.expectProblem("malformed", f.postMessage(path, f.signRequest(&acmeclient.Client{Key: generateKey(), KID: c.KID}, path, nil)))
	f.expectProblem("badSignatureAlgorithm", f.postMessage(path, signMessage(jose.HS256, f.config.BindingKeys[wiki], nil, nil)))

	outdated := f.signRequest(c, path, nil)
	for range maxNonceCount {
		f.server.Load().nonces.createNonce()
	}
	f.expectProblem("badNonce", f.postMessage(path, outdated))
}

func TestAccountChangesSurviveRestart(t *testing.T) {
	f := newFixture(t)
	rotated, deactivated := f.newRegisteredClient(wiki), f.newRegisteredClient(wiki)
	previous := f.newClient()
	previous.Key, previous.KID = rotated.Key, rotated.KID
	f.expectProblem("malformed", rotated.AccountKeyRollover(t.Context(), deactivated.Key))
	f.expectProblem("", rotated.AccountKeyRollover(t.Context(), generateKey()))
	f.expectProblem("", deactivated.DeactivateReg(t.Context()))
	f.restartServer()
	for c, errorType := range map[*acmeclient.Client]string{rotated: "", previous: "malformed", deactivated: "unauthorized"} {
		_, err := f.createOrder(c)
		f.expectProblem(errorType, err)
	}
}

func TestReplacedKeyOrInvalidFileEndsOnlyThoseAccounts(t *testing.T) {
	for name, change := range map[string]func(*fixture){
		"key": func(f *fixture) { f.config.BindingKeys[wiki] = bytes.Repeat([]byte{3}, 32) },
		"file": func(f *fixture) {
			f.expectProblem("", disk.WriteFile(f.config.AccountDirectory, "w1.wiki.accounts", []byte{accountFileVersion + 1}, 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			ended, retained := f.newRegisteredClient(wiki), f.newRegisteredClient(billing)
			change(f)
			f.restartServer()
			_, err := f.createOrder(ended)
			f.expectProblem("accountDoesNotExist", err)
			testutil.Must(retained.GetReg(t.Context(), ""))
			testutil.Must(f.createOrder(f.newRegisteredClient(wiki)))
		})
	}
}

func TestAccountsAndOrdersAreBounded(t *testing.T) {
	f := newFixture(t)
	used, idle := f.newRegisteredClient(wiki), f.newRegisteredClient(wiki)
	first := testutil.Must(f.createOrder(used))
	for range maxAccountCount - 1 {
		testutil.Must(f.createOrder(f.newRegisteredClient(wiki)))
	}
	_, err := used.GetOrder(t.Context(), first.URI)
	f.expectProblem("malformed", err)
	_, err = f.createOrder(idle)
	f.expectProblem("accountDoesNotExist", err)

	f.server.Load().bindings[FormatKeyID(wiki)].limiter = rate.NewLimiter(0, 0)
	_, err = f.createOrder(used)
	f.expectProblem("rateLimited", err)
	f.newRegisteredClient(billing)
}

func TestRestartKeepsTheEvictionOrderOfAccounts(t *testing.T) {
	f := newFixture(t)
	used, idle := f.newRegisteredClient(wiki), f.newRegisteredClient(wiki)
	testutil.Must(f.createOrder(used))
	f.restartServer()
	for range maxAccountCount - 1 {
		f.newRegisteredClient(wiki)
	}
	_, err := f.createOrder(used)
	f.expectProblem("", err)
	_, err = f.createOrder(idle)
	f.expectProblem("accountDoesNotExist", err)
}

func TestSlowIssuanceIsPolledAndItsFailureIsReported(t *testing.T) {
	f := newFixture(t)
	release := make(chan struct{})
	f.config.Issue = func(context.Context, blocking.IssueRequest) (*client.Certificate, error) {
		<-release
		return nil, client.ErrNoQuorum
	}
	f.restartServer()
	c := f.newRegisteredClient(wiki)
	created := testutil.Must(f.createOrder(c))
	path := strings.TrimPrefix(created.FinalizeURL, f.url)
	f.expectProblem("", f.postMessage(path, f.signRequest(c, path, encodeFinalization(createCSR(generateKey(), wikiDNSName)))))
	if status := testutil.Must(c.GetOrder(t.Context(), created.URI)).Status; status != statusProcessing {
		t.Errorf("the order is %s, expected processing", status)
	}
	close(release)
	_, err := c.WaitOrder(t.Context(), created.URI)
	if failure := testutil.Must(c.GetOrder(t.Context(), created.URI)).Error; err == nil || failure == nil || failure.Detail != client.ErrNoQuorum.Error() {
		t.Errorf("the order has error %v, expected %v", failure, client.ErrNoQuorum)
	}
}

func TestServiceNameLongerThanACommonNameCanBeOrdered(t *testing.T) {
	f, name := newFixture(t), schema.InstanceName{Service: strings.Repeat("x", 55), Instance: "a"}
	f.config.BindingKeys[name] = bytes.Repeat([]byte{3}, 32)
	f.restartServer()
	c, dnsName := f.newRegisteredClient(name), schema.ServiceDNSName(f.config.Genesis.Domain, name.Service)
	requestCertificate := func(names ...string) error {
		created, err := c.AuthorizeOrder(t.Context(), acmeclient.DomainIDs(names...))
		if err == nil {
			_, _, err = c.CreateOrderCert(t.Context(), created.FinalizeURL, createCSR(generateKey(), names...), true)
		}
		return err
	}
	f.expectProblem("", requestCertificate(dnsName))
	// Under this profile a client would renew under a name that it has not ordered.
	f.config.Genesis.Parameters.StateVersion = 1
	f.restartServer()
	f.expectProblem("rejectedIdentifier", requestCertificate(dnsName))
	f.expectProblem("", requestCertificate(name.Service, dnsName))
}

func TestDirectoryAndNonceAllowPostAsGet(t *testing.T) {
	f := newFixture(t)
	c := f.newRegisteredClient(wiki)
	for path, expectedText := range map[string]string{"/directory": f.url + "/new-order", "/new-nonce": "{}"} {
		response, err := http.Post(f.url+path, "application/jose+json", bytes.NewReader(f.signRequest(c, path, nil)))
		f.expectProblem("", err)
		body := testutil.Must(io.ReadAll(response.Body))
		response.Body.Close()
		if response.StatusCode != http.StatusOK || response.Header.Get("Replay-Nonce") == "" || !strings.Contains(string(body), expectedText) {
			t.Errorf("POST %s gives %s, %v and %s, expected a nonce and %q", path, response.Status, response.Header, body, expectedText)
		}
	}
}

func TestRejectionWithAnUnknownOutcomeIsUnauthorized(t *testing.T) {
	f := newFixture(t)
	f.config.Issue = func(context.Context, blocking.IssueRequest) (*client.Certificate, error) {
		rejection := &client.RejectedError{Refusal: *schema.Refuse(schema.Unauthorized, "the group does not grant the service")}
		return nil, &client.OutcomeUnknownError{Request: new(schema.Request), Cause: new(client.UnavailableError), Rejection: rejection}
	}
	f.restartServer()
	c := f.newRegisteredClient(wiki)
	_, _, err := c.CreateOrderCert(t.Context(), testutil.Must(f.createOrder(c)).FinalizeURL, createCSR(generateKey(), wikiDNSName), true)
	f.expectProblem("unauthorized", err)
}
