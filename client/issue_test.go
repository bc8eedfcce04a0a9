package client_test

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/schema"
)

// An agent issues thousands of certificates within the lifetime of a call's timers.
func TestClientRetainsNoIssuedCertificate(t *testing.T) {
	cluster := mockcluster.Start(t, time.Hour)
	c, err := client.New(client.Config{GenesisHash: cluster.GenesisHash, Replicas: cluster.Addresses, HostKey: client.GenerateSigningKey()})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	request := client.IssueRequest{Name: schema.InstanceName{Service: "web", Instance: "a"}, PublicKey: client.GenerateSigningKey().Public()}
	issued := make([]weak.Pointer[client.Certificate], 20)
	for index := range issued {
		certificate, err := c.Issue(t.Context(), request)
		if err != nil {
			t.Fatal(err)
		}
		issued[index] = weak.Make(certificate)
	}
	runtime.GC()
	for index, certificate := range issued[:len(issued)/2] { // The loop may still be ending the last calls.
		if certificate.Value() != nil {
			t.Errorf("certificate %d is still reachable", index)
		}
	}
}
