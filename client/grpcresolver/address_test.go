package grpcresolver_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/client/grpcresolver"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

func newLocalClient(t *testing.T, cluster *mockcluster.Cluster) *client.Client {
	c := testutil.Must(client.New(client.Config{GenesisHash: cluster.GenesisHash, Replicas: cluster.Addresses, HostKey: client.GenerateSigningKey(), Datacenter: "r1"}))
	t.Cleanup(c.Close)
	return c
}

func TestChannelSendsTheServerName(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c, listener := newLocalClient(t, mockcluster.Start(t, time.Hour)), testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	identity := testutil.Must(c.NewIdentity(client.IdentityConfig{Name: schema.InstanceName{Service: "web", Instance: "a"}, Address: listener.Addr().String()}))
	credential := testutil.Must(identity.WaitForCredential(ctx))
	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(&tls.Config{GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		if hello.ServerName != credential.Leaf.DNSNames[0] {
			return nil, fmt.Errorf("no certificate for %q", hello.ServerName)
		}
		return identity.ServerTLSConfig().GetCertificate(hello)
	}})))
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	roots := x509.NewCertPool()
	roots.AddCert(credential.Root)
	for name, config := range map[string]*tls.Config{"identity": identity.ClientTLSConfig("web"), "stock": {RootCAs: roots}} {
		channel := testutil.Must(grpc.NewClient("septet:///web", grpc.WithResolvers(grpcresolver.NewBuilder(c)), grpc.WithNoProxy(), grpc.WithTransportCredentials(credentials.NewTLS(config))))
		if _, err := grpc_health_v1.NewHealthClient(channel).Check(ctx, &grpc_health_v1.HealthCheckRequest{}); err != nil {
			t.Errorf("%s configuration: %v", name, err)
		}
		channel.Close()
	}
}

func TestChannelOfALargeServiceDialsALocalEndpointFirst(t *testing.T) {
	cluster := mockcluster.Start(t, time.Hour)
	var endpoints []schema.Endpoint
	for number := range 901 {
		endpoints = append(endpoints, schema.Endpoint{InstanceName: schema.InstanceName{Service: "web", Instance: fmt.Sprint(number)}, Address: fmt.Sprint("192.0.2.1:", number+1), Datacenter: "r2"})
	}
	endpoints[0].Datacenter = "r1"
	cluster.AddLargeService(endpoints)
	for range 5 {
		dialed := make(chan string, len(endpoints))
		channel := testutil.Must(grpc.NewClient("septet:///web", grpc.WithResolvers(grpcresolver.NewBuilder(newLocalClient(t, cluster))), grpc.WithTransportCredentials(credentials.NewTLS(nil)),
			grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
				dialed <- address
				<-ctx.Done()
				return nil, ctx.Err()
			})))
		channel.Connect()
		if first := <-dialed; first != endpoints[0].Address {
			t.Errorf("the first dial is to %s, expected %s", first, endpoints[0].Address)
		}
		channel.Close()
	}
}
