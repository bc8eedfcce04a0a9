package agent

import (
	"crypto/tls"
	"crypto/x509"
	"sync/atomic"
	"testing"

	"github.com/lomafreight/septet/client"
)

func TestProbePresentsTheIntermediates(t *testing.T) {
	credential := &client.Credential{Key: client.GenerateSigningKey()}
	credential.Leaf, credential.Intermediates = &x509.Certificate{Raw: []byte("leaf")}, []*x509.Certificate{{Raw: []byte("intermediate")}}
	request := &tls.CertificateRequestInfo{Version: tls.VersionTLS13, SignatureSchemes: []tls.SignatureScheme{tls.Ed25519}}
	certificate, err := newProbeTransport(credential, new(atomic.Bool)).TLSClientConfig.GetClientCertificate(request)
	if err != nil || len(certificate.Certificate) != 2 {
		t.Errorf("the chain is %q with error %v, expected the leaf and its intermediate", certificate.Certificate, err)
	}
}
