// Command grpc runs a gRPC server, and a client that resolves it by name and calls it over mutual TLS.
//
// Start `septet dev`, source its env file, and run `go run ./examples/grpc`.
package main

import (
	"context"
	"fmt"
	"log"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/client/grpcresolver"
	"github.com/lomafreight/septet/client/hostconfig"
	"github.com/lomafreight/septet/schema"
)

func main() {
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	config, err := hostconfig.Load("")
	if err != nil {
		return err
	}
	c, err := client.New(config)
	if err != nil {
		return err
	}
	defer c.Close()

	// One identity serves both ends here: instances of "inventory" accept only each other.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	name := schema.InstanceName{Service: "inventory", Instance: "example"}
	identity, err := c.NewIdentity(client.IdentityConfig{Name: name, Address: listener.Addr().String()})
	if err != nil {
		return err
	}
	if _, err := identity.WaitForCredential(ctx); err != nil {
		return err
	}
	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(identity.ServerTLSConfig("inventory"))))
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	channel, err := grpc.NewClient("septet:///inventory", grpc.WithResolvers(grpcresolver.NewBuilder(c)), grpc.WithNoProxy(),
		grpc.WithTransportCredentials(credentials.NewTLS(identity.ClientTLSConfig("inventory"))))
	if err != nil {
		return err
	}
	defer channel.Close()
	response, err := grpc_health_v1.NewHealthClient(channel).Check(ctx, &grpc_health_v1.HealthCheckRequest{}, grpc.WaitForReady(true))
	if err != nil {
		return err
	}
	fmt.Println(name, "is", response.Status)

	identity.Close()
	_, err = c.Deregister(ctx, name)
	return err
}
