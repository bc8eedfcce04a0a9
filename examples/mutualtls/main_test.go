package main

import (
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
)

func TestExampleGreetsTheCaller(t *testing.T) {
	cluster := mockcluster.Start(t, time.Hour)
	var output strings.Builder
	err := run(client.Config{GenesisHash: cluster.GenesisHash, Replicas: cluster.Addresses, HostKey: client.GenerateSigningKey()}, &output)
	if expected := "hello, storefront/example\n"; err != nil || output.String() != expected {
		t.Errorf("output is %q with error %v, expected %q", output.String(), err, expected)
	}
}
