package acme

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/go-jose/go-jose/v4"
	acmeclient "golang.org/x/crypto/acme"

	"github.com/lomafreight/septet/internal/testing/testutil"
)

func TestNonceErrorsFollowTheRFC(t *testing.T) {
	f := newFixture(t)
	c := f.newRegisteredClient(wiki)
	for nonce, errorType := range map[string]string{"": "badNonce", "AAAA": "badNonce", "AA==": "malformed", "a+b/": "malformed"} {
		header := map[jose.HeaderKey]any{"url": f.url + "/new-nonce", "kid": c.KID, "nonce": nonce}
		f.expectProblem(errorType, f.postMessage("/new-nonce", signMessage(jose.ES256, c.Key, header, nil)))
	}

	newKey := generateKey()
	oldKey := testutil.Must(jose.JSONWebKey{Key: c.Key.Public()}.MarshalJSON())
	payload := fmt.Appendf(nil, `{"account":%q,"oldKey":%s}`, c.KID, oldKey)
	header := map[jose.HeaderKey]any{"url": f.url + "/key-change", "jwk": jose.JSONWebKey{Key: newKey.Public()}, "nonce": "AAAA"}
	f.expectProblem("malformed", f.postMessage("/key-change", f.signRequest(c, "/key-change", signMessage(jose.ES256, newKey, header, payload))))
	delete(header, "nonce")
	f.expectProblem("", f.postMessage("/key-change", f.signRequest(c, "/key-change", signMessage(jose.ES256, newKey, header, payload))))
}

func TestDeactivatedAccountGetsStatus401(t *testing.T) {
	f := newFixture(t)
	c := f.newRegisteredClient(wiki)
	f.expectProblem("", c.DeactivateReg(t.Context()))
	for _, path := range []string{newAccountPath, "/new-order"} {
		err := f.postMessage(path, f.signRequest(c, path, []byte("{}")))
		f.expectProblem("unauthorized", err)
		if failure, _ := errors.AsType[*acmeclient.Error](err); failure.StatusCode != http.StatusUnauthorized {
			t.Errorf("%s has status %d, expected %d", path, failure.StatusCode, http.StatusUnauthorized)
		}
	}
}

func TestClientBehindAProxyThatTerminatesTLSGetsACertificate(t *testing.T) {
	f := newFixture(t)
	proxy := httptest.NewTLSServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(testutil.Must(url.Parse(f.url)))
		r.SetXForwarded()
	}})
	defer proxy.Close()
	c := f.newClient()
	c.DirectoryURL, c.HTTPClient = proxy.URL+"/directory", proxy.Client()
	f.expectProblem("", f.registerClient(c, FormatKeyID(wiki), f.config.BindingKeys[wiki]))
	order := testutil.Must(f.createOrder(c))
	_, certificateURL, err := c.CreateOrderCert(t.Context(), order.FinalizeURL, createCSR(generateKey(), wikiDNSName), true)
	f.expectProblem("", err)
	for _, location := range []string{string(c.KID), order.URI, order.FinalizeURL, certificateURL} {
		if !strings.HasPrefix(location, proxy.URL+"/") {
			t.Errorf("the URL is %s, expected one below %s", location, proxy.URL)
		}
	}
}
