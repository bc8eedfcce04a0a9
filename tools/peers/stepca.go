package main

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"
)

// stepCAConnectionCount keep-alive connections saturate step-ca. They are opened before timing.
const stepCAConnectionCount = 128

// A stepCA is the client side of one step-ca. Every key is P-256, the default of step-ca.
type stepCA struct {
	url                string
	root, intermediate *x509.Certificate
	provisionerKey     *ecdsa.PrivateKey
}

// A signRequest is the body of /sign, with the key and name that the certificate must have.
type signRequest struct {
	CSR   string `json:"csr"`
	Token string `json:"ott"`
	key   *ecdsa.PrivateKey
	name  string
}

// measureStepCA times two calls. /sign certifies a new key and name, as a Septet request does.
// /renew is the cheapest call: it reissues the certificate of the connection, with the same key.
func (b *benchmark) measureStepCA(ctx context.Context, directory string) error {
	if err := b.cores.getRemainder(1).pinGenerator(ctx); err != nil {
		return err
	}
	ca, err := writeStepCAConfig(directory, b.getPeerAddress(0))
	if err != nil {
		return err
	}
	server, err := b.cores.getNode(0).startServer(filepath.Join(directory, "log"), "env", "STEPPATH="+directory, "step-ca", filepath.Join(directory, "ca.json"))
	if err != nil {
		return err
	}
	defer stopServer(server)
	requests := make([]*signRequest, b.stepCACount+stepCAConnectionCount)
	if _, err := drainBacklog(ctx, len(requests), runtime.GOMAXPROCS(0), func(_ context.Context, _, index int) (err error) {
		requests[index], err = ca.prepareRequest(index)
		return err
	}); err != nil {
		return err
	}
	anonymous := ca.newClient()
	defer anonymous.CloseIdleConnections()
	checkHealth := func(client *http.Client) error {
		_, err := sendRequest(ctx, client, http.MethodGet, ca.url+"/health", nil)
		return err
	}
	if err := waitUntilReady(ctx, server, func() error { return checkHealth(anonymous) }); err != nil {
		return err
	}
	clients, identities := make([]*http.Client, stepCAConnectionCount), requests[b.stepCACount:]
	for i, identity := range identities {
		leaf, err := ca.fetchCertificate(ctx, anonymous, "/sign", identity, identity)
		if err != nil {
			return err
		}
		clients[i] = ca.newClient(tls.Certificate{Certificate: [][]byte{leaf.Raw, ca.intermediate.Raw}, PrivateKey: identity.key})
		defer clients[i].CloseIdleConnections()
		if err := checkHealth(clients[i]); err != nil {
			return err
		}
	}
	for _, path := range []string{"/sign", "/renew"} {
		cpuAtStart := readCPUSeconds(server.PID())
		seconds, err := drainBacklog(ctx, b.stepCACount, len(clients), func(ctx context.Context, worker, index int) (err error) {
			if path == "/sign" {
				_, err = ca.fetchCertificate(ctx, clients[worker], path, requests[index], requests[index])
			} else {
				_, err = ca.fetchCertificate(ctx, clients[worker], path, nil, identities[worker])
			}
			return err
		})
		if err != nil {
			return err
		}
		b.results.addSample("storm step-ca "+path, "s", seconds)
		b.results.addSample("storm step-ca "+path, "per second", float64(b.stepCACount)/seconds)
		b.results.addSample("storm step-ca "+path, "cores busy", (readCPUSeconds(server.PID())-cpuAtStart)/seconds)
	}
	return nil
}

// writeStepCAConfig writes ca.json and its keys. Badger syncs each write, and requests are not logged.
func writeStepCAConfig(directory, address string) (*stepCA, error) {
	root, rootKey, err := createAuthority(directory, "root", nil, nil)
	if err != nil {
		return nil, err
	}
	ca := &stepCA{url: "https://" + address, root: root}
	ca.intermediate, _, err = createAuthority(directory, "intermediate", root, rootKey)
	if err != nil {
		return nil, err
	}
	ca.provisionerKey, err = ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	point, err := ca.provisionerKey.PublicKey.Bytes()
	if err != nil {
		return nil, err
	}
	settings := fmt.Appendf(nil, `{"root": %q, "crt": %q, "key": %q, "address": %q, "dnsNames": ["127.0.0.1"],
		"db": {"type": "badgerv2", "dataSource": %q},
		"authority": {"disableIssuedAtCheck": true, "provisioners": [{"type": "JWK", "name": "peers",
			"key": {"kty": "EC", "crv": "P-256", "use": "sig", "alg": "ES256", "kid": "peers", "x": %q, "y": %q}}]}}`,
		filepath.Join(directory, "root.crt"), filepath.Join(directory, "intermediate.crt"), filepath.Join(directory, "intermediate.key"),
		address, filepath.Join(directory, "db"), encodeBase64(point[1:33]), encodeBase64(point[33:]))
	return ca, os.WriteFile(filepath.Join(directory, "ca.json"), settings, 0o600)
}

// createAuthority writes name.crt and name.key. The certificate is self-signed if parent is nil.
func createAuthority(directory, name string, parent *x509.Certificate, parentKey *ecdsa.PrivateKey) (*x509.Certificate, *ecdsa.PrivateKey, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().AddDate(1, 0, 0),
		IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	}
	if parent == nil {
		parent, parentKey = template, key
	}
	der, createErr := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), parentKey)
	keyDER, marshalErr := x509.MarshalECPrivateKey(key)
	certificate, parseErr := x509.ParseCertificate(der)
	return certificate, key, errors.Join(createErr, marshalErr, parseErr,
		os.WriteFile(filepath.Join(directory, name+".crt"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o600),
		os.WriteFile(filepath.Join(directory, name+".key"), pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: keyDER}), 0o600))
}

func encodeBase64(data []byte) string { return base64.RawURLEncoding.EncodeToString(data) }

// prepareRequest generates a key, and signs its CSR and one-time token.
func (ca *stepCA) prepareRequest(index int) (*signRequest, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	name := fmt.Sprintf("i%d.svc.example.test", index)
	csr, csrErr := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{Subject: pkix.Name{CommonName: name}, DNSNames: []string{name}}, key)
	claims, claimsErr := json.Marshal(map[string]any{
		"iss": "peers", "aud": ca.url + "/1.0/sign", "sub": name, "sans": []string{name}, "jti": rand.Text(), "exp": time.Now().Add(time.Hour).Unix(),
	})
	token := encodeBase64([]byte(`{"alg":"ES256","kid":"peers","typ":"JWT"}`)) + "." + encodeBase64(claims)
	digest := sha256.Sum256([]byte(token))
	r, s, signErr := ecdsa.Sign(rand.Reader, ca.provisionerKey, digest[:])
	if err := errors.Join(csrErr, claimsErr, signErr); err != nil {
		return nil, err
	}
	token += "." + encodeBase64(append(r.FillBytes(make([]byte, 32)), s.FillBytes(make([]byte, 32))...))
	return &signRequest{CSR: string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE REQUEST", Bytes: csr})), Token: token, key: key, name: name}, nil
}

// newClient returns an HTTP/1.1 client with keep-alive.
func (ca *stepCA) newClient(certificates ...tls.Certificate) *http.Client {
	roots := x509.NewCertPool()
	roots.AddCert(ca.root)
	return &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, Certificates: certificates}}, Timeout: time.Minute}
}

// fetchCertificate posts body, and verifies the signature, key and name of the certificate.
func (ca *stepCA) fetchCertificate(ctx context.Context, client *http.Client, path string, body, expected *signRequest) (*x509.Certificate, error) {
	var response struct{ Crt string }
	if err := postJSON(ctx, client, ca.url+path, body, &response); err != nil {
		return nil, err
	}
	block, _ := pem.Decode([]byte(response.Crt))
	if block == nil {
		return nil, fmt.Errorf("%s returned no certificate", path)
	}
	leaf, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return nil, err
	}
	if !expected.key.PublicKey.Equal(leaf.PublicKey) || !slices.Equal(leaf.DNSNames, []string{expected.name}) {
		return nil, fmt.Errorf("certificate for %q does not have the key and name of %s", leaf.DNSNames, expected.name)
	}
	return leaf, leaf.CheckSignatureFrom(ca.intermediate)
}
