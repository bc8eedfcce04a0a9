package workloadapi

import (
	"crypto/x509"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

// This is an expected failure: it passes only while the bug shows. A workload should get a CRL of any length.
// See journal/bugs/connectors/workload-api-omits-long-crl.md.
func TestKnownBugResponsesOmitALongRevocationList(t *testing.T) {
	cluster := mockcluster.Start(t, time.Hour)
	c := testutil.Must(client.New(client.Config{GenesisHash: cluster.GenesisHash, Replicas: cluster.Addresses, HostKey: client.GenerateSigningKey()}))
	defer c.Close()
	key, name := testutil.Must(client.GenerateKey("")), schema.InstanceName{Service: "web", Instance: "a"}
	certificate := testutil.Must(c.Issue(t.Context(), client.IssueRequest{Name: name, PublicKey: key.Public()}))
	for length, expectedCount := range map[int]int{MaxRevocationListSize: 1, maxResponseSize: 0} {
		list := &client.RevocationList{Bundle: c.Bundle(), RevocationList: &x509.RevocationList{Raw: make([]byte, length)}}
		states := []State{{Bundle: c.Bundle(), Credential: &client.Credential{Certificate: *certificate, Key: key}, RevocationList: list}}
		svids, bundles := testutil.Must(buildSVIDResponse([]Instance{{Name: name}}, states)), testutil.Must(buildBundlesResponse(nil, states))
		if len(svids.Crl) != expectedCount || len(bundles.Crl) != expectedCount {
			t.Errorf("the responses have %d and %d CRLs of %d bytes, expected %d; if the bug is fixed, invert this test, and remove the known issue",
				len(svids.Crl), len(bundles.Crl), length, expectedCount)
		}
	}
}
