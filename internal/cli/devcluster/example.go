package devcluster

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/lomafreight/septet/internal/agent/credentials"
)

// ServeExample serves the example service over mutual TLS until the result is closed. Like an
// unmodified workload, it knows only the files that the agent writes.
func (c *Cluster) ServeExample() (io.Closer, error) {
	listener, err := tls.Listen("tcp", c.Address(ExamplePortOffset), &tls.Config{
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			return loadServerConfig(c.Path(ExampleInstance.Service))
		},
	})
	if err != nil {
		return nil, err
	}
	server := &http.Server{
		ReadTimeout: 10 * time.Second,
		ErrorLog:    log.New(io.Discard, "", 0),
		Handler: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			fmt.Fprintf(response, "hello, %s\n", request.TLS.PeerCertificates[0].URIs[0])
		}),
	}
	go func() { _ = server.Serve(listener) }() // It returns when the server is closed.
	return server, nil
}

func loadServerConfig(directory string) (*tls.Config, error) {
	generation := credentials.ResolveGeneration(directory)
	certificate, err := tls.LoadX509KeyPair(filepath.Join(generation, credentials.CertificateFile), filepath.Join(generation, credentials.KeyFile))
	if err != nil {
		return nil, err
	}
	bundle, err := os.ReadFile(filepath.Join(generation, credentials.BundleFile))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(bundle)
	return &tls.Config{Certificates: []tls.Certificate{certificate}, ClientCAs: roots, ClientAuth: tls.RequireAndVerifyClientCert}, err
}
