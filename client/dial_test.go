package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/schema"
)

func TestDialOfALargeServiceTriesRemoteEndpointsAfterLocalOnes(t *testing.T) {
	ctx, cluster := startCluster(t)
	var endpoints []schema.Endpoint
	datacentersByAddress := map[string]string{}
	for index := range 49 {
		endpoint := schema.Endpoint{InstanceName: schema.InstanceName{Service: "web", Instance: fmt.Sprint(index)}, Address: fmt.Sprintf("192.0.2.%d:80", index+1), Datacenter: "r2"}
		if index < 16 {
			endpoint.Datacenter = "r1"
		}
		endpoints, datacentersByAddress[endpoint.Address] = append(endpoints, endpoint), endpoint.Datacenter
	}
	cluster.AddLargeService(endpoints)
	var dialedDatacenters []string
	c := newClient(t, cluster, func(config *client.Config) {
		config.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			if datacenter, isEndpoint := datacentersByAddress[address]; isEndpoint {
				dialedDatacenters = append(dialedDatacenters, datacenter)
				return nil, errors.New("connection refused")
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		}
	})
	_, err := c.Dial(ctx, "web")
	if actual, expected := strings.Join(dialedDatacenters, " "), "r1 r1 r1 r1 r1 r1 r1 r1 r2 r2 r2 r2"; actual != expected {
		t.Errorf("Dial tried the datacenters %q with error %v, expected %q", actual, err, expected)
	}
}
