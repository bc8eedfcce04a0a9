// Command mutualtls runs two services that find each other by name and talk over mutual TLS, with
// certificates that renew themselves.
//
// Start `septet dev`, source its env file, and run `go run ./examples/mutualtls`.
package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/client/hostconfig"
	"github.com/lomafreight/septet/schema"
)

func main() {
	config, err := hostconfig.Load("")
	if err == nil {
		err = run(config, os.Stdout)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func run(config client.Config, output io.Writer) error {
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	c, err := client.New(config)
	if err != nil {
		return err
	}
	defer c.Close()

	// The server registers its address and accepts only the service "storefront".
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer listener.Close()
	serverName := schema.InstanceName{Service: "greeter", Instance: "example"}
	serverIdentity, err := startIdentity(ctx, c, client.IdentityConfig{Name: serverName, Address: listener.Addr().String()})
	if err != nil {
		return err
	}
	go func() {
		_ = http.Serve(tls.NewListener(listener, serverIdentity.ServerTLSConfig("storefront")), http.HandlerFunc(greetCaller))
	}()

	// The caller needs no address, and accepts only the service "greeter".
	callerIdentity, err := startIdentity(ctx, c, client.IdentityConfig{Name: schema.InstanceName{Service: "storefront", Instance: "example"}})
	if err != nil {
		return err
	}
	tlsConfig := callerIdentity.ClientTLSConfig("greeter")
	caller := &http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{DialContext: c.DialContext, TLSClientConfig: tlsConfig}}
	// The URL's host is the server name, greeter.svc.<domain>. A server with virtual hosts refuses any other.
	response, err := caller.Get("https://" + tlsConfig.ServerName + "/")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if _, err := io.Copy(output, response.Body); err != nil {
		return err
	}

	serverIdentity.Close()
	_, err = c.Deregister(ctx, serverName)
	return err
}

func startIdentity(ctx context.Context, c *client.Client, config client.IdentityConfig) (*client.Identity, error) {
	identity, err := c.NewIdentity(config)
	if err == nil {
		_, err = identity.WaitForCredential(ctx)
	}
	return identity, err
}

func greetCaller(w http.ResponseWriter, r *http.Request) {
	name, err := client.ParseInstanceName(r.TLS.PeerCertificates[0])
	if err != nil {
		http.Error(w, err.Error(), http.StatusForbidden)
		return
	}
	fmt.Fprintln(w, "hello,", name)
}
