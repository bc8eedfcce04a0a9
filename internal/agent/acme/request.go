package acme

import (
	"bytes"
	"crypto/x509"
	"encoding/json"
	"errors"
	"io"
	"mime"
	"net/http"
	"strings"

	"github.com/go-jose/go-jose/v4"

	"github.com/lomafreight/septet/internal/crypto/pki"
)

const (
	maxRequestSize = 32 << 10

	// These resources accept a request that carries its key instead of naming an account.
	newAccountPath        = "/new-account"
	revokeCertificatePath = "/revoke-cert"
)

var (
	signatureAlgorithms = []jose.SignatureAlgorithm{jose.ES256, jose.ES384, jose.EdDSA, jose.RS256}
	macAlgorithms       = []jose.SignatureAlgorithm{jose.HS256, jose.HS384, jose.HS512}
)

// A message is a JWS that has been parsed and not verified.
type message struct {
	signature *jose.JSONWebSignature
	jose.Header
}

// A request is a POST whose signature, nonce and URL have been verified.
type request struct {
	*http.Request
	baseURL string
	// payload is empty in a POST-as-GET.
	payload []byte
	// publicKeyInfo is the key that signed.
	publicKeyInfo []byte
	// binding and account are nil if the request carries its key.
	binding *binding
	account *account
	// accountURL is the account as the request names it.
	accountURL string
	// holdsDiskGuard is set when the request is repeated after errDiskRequired.
	holdsDiskGuard bool
}

func readMessage(writer http.ResponseWriter, httpRequest *http.Request) (*message, error) {
	if httpRequest.Method != http.MethodPost {
		return nil, newProblem(http.StatusMethodNotAllowed, "malformed", "method is %s, expected POST", httpRequest.Method).withHeader("Allow", http.MethodPost)
	}
	if mediaType, _, _ := mime.ParseMediaType(httpRequest.Header.Get("Content-Type")); mediaType != "application/jose+json" {
		return nil, newProblem(http.StatusUnsupportedMediaType, "malformed", "content type is %q, expected application/jose+json", mediaType)
	}
	body, err := io.ReadAll(http.MaxBytesReader(writer, httpRequest.Body, maxRequestSize))
	if err != nil {
		return nil, newMalformedProblem("cannot read a body of at most %d bytes: %v", maxRequestSize, err)
	}
	return parseMessage(body, signatureAlgorithms, httpRequest)
}

// parseMessage parses a JWS for the URL of httpRequest. It accepts only the flattened JSON
// serialization without an unprotected header, as section 6.2 of RFC 8555 requires.
func parseMessage(data []byte, algorithms []jose.SignatureAlgorithm, httpRequest *http.Request) (*message, error) {
	var fields map[string]string
	if err := json.Unmarshal(data, &fields); err != nil || len(fields) != 3 {
		return nil, newMalformedProblem(`expected a JWS with exactly the string fields "protected", "payload" and "signature"`)
	}
	signature, err := jose.ParseSignedCompact(fields["protected"]+"."+fields["payload"]+"."+fields["signature"], algorithms)
	if unexpected, ok := errors.AsType[*jose.ErrUnexpectedSignatureAlgorithm](err); ok {
		failure := newProblem(http.StatusBadRequest, "badSignatureAlgorithm", "%v", unexpected)
		failure.Algorithms = algorithms
		return nil, failure
	} else if err != nil {
		return nil, newMalformedProblem("invalid JWS: %v", err)
	}
	m := &message{signature, signature.Signatures[0].Protected}
	if _, isUnencoded := m.ExtraHeaders["b64"]; isUnencoded || (m.JSONWebKey == nil) == (m.KeyID == "") {
		return nil, newMalformedProblem(`expected a JWS header with exactly one of "jwk" and "kid", and without "b64"`)
	}
	url, _ := m.ExtraHeaders["url"].(string)
	if expected := getBaseURL(httpRequest) + httpRequest.URL.RequestURI(); url != expected {
		return nil, newUnauthorizedProblem("the JWS is for URL %q, expected %q", url, expected)
	}
	return m, nil
}

// encodePublicKey returns the SubjectPublicKeyInfo of a key that the cluster would also certify.
func encodePublicKey(key any) ([]byte, error) {
	publicKeyInfo, err := x509.MarshalPKIXPublicKey(key)
	if err != nil {
		return nil, err
	}
	return publicKeyInfo, pki.CheckPublicKeyInfo(publicKeyInfo)
}

// isSameKey reports whether encodedJWK is the key publicKeyInfo.
func isSameKey(encodedJWK, publicKeyInfo []byte) bool {
	var key jose.JSONWebKey
	if key.UnmarshalJSON(encodedJWK) != nil {
		return false
	}
	encoded, err := encodePublicKey(key.Key)
	return err == nil && bytes.Equal(encoded, publicKeyInfo)
}

// verifyEmbeddedKey verifies m with the key in its header, and returns that key.
func (m *message) verifyEmbeddedKey() (payload, publicKeyInfo []byte, err error) {
	if m.JSONWebKey == nil {
		return nil, nil, newMalformedProblem(`the JWS header has "kid", expected "jwk"`)
	}
	publicKeyInfo, err = encodePublicKey(m.JSONWebKey.Key)
	if err != nil {
		return nil, nil, newProblem(http.StatusBadRequest, "badPublicKey", "%v", err)
	}
	payload, err = m.verifySignature(publicKeyInfo)
	return payload, publicKeyInfo, err
}

func (m *message) verifySignature(publicKeyInfo []byte) (payload []byte, err error) {
	key, err := x509.ParsePKIXPublicKey(publicKeyInfo)
	if err == nil {
		payload, err = m.signature.Verify(key)
	}
	if err != nil {
		return nil, newMalformedProblem("the JWS signature is invalid: %v", err)
	}
	return payload, nil
}

func (s *Server) authenticateRequest(httpRequest *http.Request, m *message) (_ *request, err error) {
	r := &request{Request: httpRequest, baseURL: getBaseURL(httpRequest), accountURL: m.KeyID}
	if path := httpRequest.URL.Path; path == newAccountPath || (path == revokeCertificatePath && m.JSONWebKey != nil) {
		r.payload, r.publicKeyInfo, err = m.verifyEmbeddedKey()
		return r, err
	}
	if m.KeyID == "" {
		return nil, newMalformedProblem(`the JWS header has "jwk", expected "kid"`)
	}
	// The authority in the account's URL is ignored, so accounts survive a change of the listener.
	_, accountPath, _ := strings.Cut(m.KeyID, "/account/")
	keyID, accountID, _ := strings.Cut(accountPath, "/")
	r.binding = s.bindings[keyID]
	if r.binding != nil {
		r.account = r.binding.findAccount(func(a *account) bool { return a.ID == accountID })
	}
	if r.account == nil {
		return nil, newProblem(http.StatusBadRequest, "accountDoesNotExist", "account %q does not exist; register again", m.KeyID)
	}
	r.publicKeyInfo = r.account.PublicKeyInfo
	r.payload, err = m.verifySignature(r.publicKeyInfo)
	if err != nil {
		return nil, err
	}
	r.binding.markAccountUsed(r.account)
	return r, r.account.checkActive()
}

// decodePayload decodes the JSON payload into target. That of a POST-as-GET leaves target as it is.
func (r *request) decodePayload(target any) error {
	if err := json.Unmarshal(r.payload, target); err != nil && len(r.payload) > 0 {
		return newMalformedProblem("invalid payload: %v", err)
	}
	return nil
}
