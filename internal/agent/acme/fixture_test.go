package acme

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"errors"
	"log/slog"
	"math/big"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	acmeclient "golang.org/x/crypto/acme"
	"golang.org/x/time/rate"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

const wikiDNSName = "wiki.svc.example.test"

var (
	wiki    = schema.InstanceName{Service: "wiki", Instance: "w1"}
	billing = schema.InstanceName{Service: "billing", Instance: "b1"}
)

func generateKey() *ecdsa.PrivateKey {
	return testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
}

// A fixture is a Server behind a fixed URL. Its certificates have the instance as their common name.
type fixture struct {
	testing.TB
	config fixtureConfig
	url    string
	server atomic.Pointer[Server]
	// requestTimeout, unless 0, ends a request's context as a disconnection does. The client still gets the response.
	requestTimeout atomic.Int64
}

type fixtureConfig struct {
	Config
	AccountDirectory disk.FS
	BindingKeys      map[schema.InstanceName][]byte
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{TB: t, config: fixtureConfig{Config: Config{
		Genesis: &schema.Genesis{Domain: "example.test", Parameters: schema.DefaultParameters(time.Hour)},
		Issue:   issueTestCertificate, Logger: slog.New(slog.DiscardHandler),
		ListNames: func(name schema.InstanceName) (_, _ []string) {
			return []string{"about-" + name.Service, name.Service}, []string{name.Service + ".example.com", "2001:db8::1"}
		},
	}, AccountDirectory: disk.Directory(t.TempDir()),
		BindingKeys: map[schema.InstanceName][]byte{wiki: bytes.Repeat([]byte{1}, 32), billing: bytes.Repeat([]byte{2}, 32)},
	}}
	f.restartServer()
	t.Cleanup(f.waitForDiskOperation) // It runs before the removal of the account directory.
	listener := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, r *http.Request) {
		if timeout := f.requestTimeout.Load(); timeout != 0 {
			ctx, cancel := context.WithTimeout(r.Context(), time.Duration(timeout))
			defer cancel()
			r = r.WithContext(ctx)
		}
		f.server.Load().ServeHTTP(writer, r)
	}))
	t.Cleanup(listener.Close)
	f.url = listener.URL
	return f
}

func issueTestCertificate(_ context.Context, request blocking.IssueRequest) (*client.Certificate, error) {
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	template.Subject.CommonName, template.DNSNames = request.Name.String(), append(request.Options.Aliases, request.ExtraNames...)
	if request.Options.IsAliasSubject {
		template.Subject.CommonName = request.Options.Aliases[0]
	}
	leaf := testutil.Must(x509.ParseCertificate(testutil.Must(x509.CreateCertificate(rand.Reader, template, template, request.PublicKey, generateKey()))))
	return &client.Certificate{Leaf: leaf, Root: leaf}, nil
}

// restartServer replaces the server with one that has f.config and no rate limit.
func (f *fixture) restartServer() {
	f.config.OpenAccountDirectory = func() (disk.FS, error) { return f.config.AccountDirectory, nil }
	server := NewServer(f.Context(), f.config.Config)
	for name, key := range f.config.BindingKeys {
		testutil.RequireNoError(f, server.SetBindingKey(name, key))
	}
	for _, b := range server.bindings {
		b.limiter.SetLimit(rate.Inf)
	}
	f.server.Store(server)
}

// waitForDiskOperation returns once an operation that has timed out, if any, and its rollback have ended.
func (f *fixture) waitForDiskOperation() {
	for f.server.Load().diskGuard.acquiredAt.Load() != nil {
		time.Sleep(time.Millisecond)
	}
}

func (f *fixture) newClient() *acmeclient.Client {
	retryOnlyBadNonce := func(attempt int, _ *http.Request, response *http.Response) time.Duration {
		if attempt == 1 && response.StatusCode == http.StatusBadRequest {
			return time.Millisecond
		}
		return 0
	}
	return &acmeclient.Client{Key: generateKey(), DirectoryURL: f.url + "/directory", RetryBackoff: retryOnlyBadNonce}
}

func (f *fixture) registerClient(c *acmeclient.Client, keyID string, key []byte) error {
	_, err := c.Register(f.Context(), &acmeclient.Account{ExternalAccountBinding: &acmeclient.ExternalAccountBinding{KID: keyID, Key: key}}, acmeclient.AcceptTOS)
	return err
}

func (f *fixture) newRegisteredClient(name schema.InstanceName) *acmeclient.Client {
	c := f.newClient()
	f.expectProblem("", f.registerClient(c, FormatKeyID(name), f.config.BindingKeys[name]))
	return c
}

func (f *fixture) createOrder(c *acmeclient.Client) (*acmeclient.Order, error) {
	return c.AuthorizeOrder(f.Context(), acmeclient.DomainIDs(wikiDNSName))
}

func createCSR(key crypto.Signer, dnsNames ...string) []byte {
	return testutil.Must(x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{DNSNames: dnsNames}, key))
}

// expectProblem ends the test unless err is a problem of errorType, or nil if that is empty.
func (f *fixture) expectProblem(errorType string, err error) {
	f.Helper()
	failure, isProblem := errors.AsType[*acmeclient.Error](err)
	if (errorType == "" && err != nil) || (errorType != "" && (!isProblem || failure.ProblemType != problemTypePrefix+errorType)) {
		f.Fatalf("error is %v, expected problem type %q", err, errorType)
	}
}

// signMessage returns a flattened JWS with the given protected header.
func signMessage(algorithm jose.SignatureAlgorithm, key any, header map[jose.HeaderKey]any, payload []byte) []byte {
	signer := testutil.Must(jose.NewSigner(jose.SigningKey{Algorithm: algorithm, Key: key}, &jose.SignerOptions{ExtraHeaders: header}))
	var fields map[string]string
	if err := json.Unmarshal([]byte(testutil.Must(signer.Sign(payload)).FullSerialize()), &fields); err != nil {
		panic(err)
	}
	fields["payload"] = base64.RawURLEncoding.EncodeToString(payload)
	return testutil.Must(json.Marshal(fields))
}

// signRequest returns a valid request of c's account for path, or of its key if path needs none.
func (f *fixture) signRequest(c *acmeclient.Client, path string, payload []byte) []byte {
	header := map[jose.HeaderKey]any{"url": f.url + path, "nonce": f.server.Load().nonces.createNonce()}
	if path == newAccountPath {
		header["jwk"] = jose.JSONWebKey{Key: c.Key.Public()}
	} else {
		header["kid"] = c.KID
	}
	return signMessage(jose.ES256, c.Key, header, payload)
}

// postMessage returns the server's problem, if any, as the client package would.
func (f *fixture) postMessage(path string, body []byte) error {
	f.Helper()
	httpRequest, recorder := httptest.NewRequest(http.MethodPost, f.url+path, bytes.NewReader(body)), httptest.NewRecorder()
	httpRequest.Header.Set("Content-Type", "application/jose+json")
	if f.server.Load().ServeHTTP(recorder, httpRequest); recorder.Code < http.StatusBadRequest {
		return nil
	}
	var failure problem
	if err := json.Unmarshal(recorder.Body.Bytes(), &failure); err != nil || recorder.Code >= http.StatusInternalServerError {
		f.Fatalf("response is %d %s, expected a problem document for the client's error", recorder.Code, recorder.Body)
	}
	return &acmeclient.Error{StatusCode: recorder.Code, ProblemType: failure.Type, Detail: failure.Detail}
}
