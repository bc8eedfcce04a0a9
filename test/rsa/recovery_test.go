package rsa

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/testing/history"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/test/harness"
	"github.com/lomafreight/septet/test/scenario"
)

// recordIssue gets a certificate with extra names.
func recordIssue(t *testing.T, cluster *harness.Cluster, instance string, issuer schema.IssuerKind) (*client.Certificate, *history.Event) {
	event := &history.Event{Kind: history.KindIssue, Start: history.Now(), Service: "shop", Instance: instance}
	certificate, err := cluster.OpenClient().Issue(harness.NewContext(t), client.IssueRequest{
		Name: schema.InstanceName{Service: event.Service, Instance: instance}, PublicKey: client.GenerateSigningKey().Public(),
		Issuer: issuer, ExtraNames: []string{"127.0.0.1", "shop.example.test"},
	})
	harness.Check(t, err)
	event.End, event.Data = history.Now(), wire.Marshal(certificate.Receipt)
	event.Certificate, event.PublicKeyInfo = certificate.Leaf.Raw, certificate.Leaf.RawSubjectPublicKeyInfo
	return certificate, event
}

// checkHistory gives events, a lookup, the chain and the whole log to the independent checker.
func checkHistory(t *testing.T, cluster *harness.Cluster, events ...*history.Event) *history.Report {
	observer, start := cluster.OpenClient(), history.Now()
	answer := testutil.Must(observer.Resolve(harness.NewContext(t), client.Query{Service: "probe", All: true}))
	head, lookup := answer.Head, &history.Event{Kind: history.KindLookup, HeadID: 1, Start: start, End: history.Now(), Service: "probe", Endpoints: map[string]string{}}
	for _, endpoint := range answer.Endpoints {
		lookup.Endpoints[endpoint.Instance] = endpoint.Address
	}
	chain := testutil.Must(observer.GetChain(harness.NewContext(t)))
	_, entries := cluster.ReadLog(2, head.Size)
	genesisHash := cluster.Genesis.Hash()
	record := &history.Record{Header: history.Header{Recorder: "test", GenesisHash: genesisHash[:]}, Events: append([]*history.Event{
		{Kind: history.KindChain, Data: chain.Marshal()}, {Kind: history.KindHead, HeadID: 1, Start: start, End: lookup.End, Data: wire.Marshal(head)}, lookup,
	}, events...)}
	return testutil.Must(history.Check([]*history.Record{record}, history.Options{Log: entries}))
}

func TestRSARootOutlastsAnAdminRecovery(t *testing.T) {
	cluster := scenario.StartCluster(t, scenario.Options{})
	grantExtraNames(cluster.Cluster, "--network=192.0.2.0/24") // The probe registers there.
	dealing := addRoot(t, cluster.Cluster)
	runSeptet(cluster.Cluster, "rsa", "certify", dealing).Expect(0)
	waitForRoots(t, cluster.Cluster, "is active", "7 members have a share")
	first, before := recordIssue(t, cluster.Cluster, "before", schema.IssuerRSA)

	lost := []int{1, 4, 6}
	cluster.BeginOutage()
	cluster.KillReplicas(lost...)
	for _, number := range lost {
		harness.Check(t, os.RemoveAll(cluster.ReplicaPath(number, "data")))
	}
	cluster.StartReplicas(lost...)
	request := filepath.Join(t.TempDir(), "recovery.pem")
	harness.WaitUntil(t, "the recovery is planned", func() error { return cluster.RunSeptet("recover", "--out", request).Match(0) })
	harness.WaitUntil(t, "the recovery is accepted", func() error { return cluster.RunSeptet("request", "submit", request).Match(0, "generation 1") })
	cluster.EndOutage(scenario.AllReplicas...)
	runSeptet(cluster.Cluster, "rsa", "add", dealing).Expect(exitInvalidInput, "before the recovery") // A recovery can drop a key's fingerprint.

	// Without two others, nothing is signed unless the three recovered members sign.
	waitForRoots(t, cluster.Cluster, "is active", "7 members have a share")
	cluster.KillReplicas(3, 5)
	second, after := recordIssue(t, cluster.Cluster, "after", schema.IssuerRSA)
	harness.Check(t, second.Leaf.CheckSignatureFrom(first.Root))
	cluster.StartReplicas(3, 5)
	cluster.Verify()

	report, text := checkHistory(t, cluster.Cluster, before, after), new(strings.Builder)
	if report.WriteText(text); len(report.ListViolated()) > 0 || report.Results[history.Answers].CheckCount == 0 {
		t.Errorf("the checker reports:\n%s", text)
	}
	after.Certificate[len(after.Certificate)-1] ^= 1
	if examples := checkHistory(t, cluster.Cluster, after).Results[history.Issuance].Examples; len(examples) != 1 || !strings.Contains(examples[0], "has not signed") {
		t.Errorf("the checker reports %q for a wrong RSA signature", examples)
	}
}
