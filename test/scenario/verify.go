package scenario

import (
	"bytes"
	"regexp"
	"slices"
	"strconv"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/test/harness"
)

var acceptedCertificateLine = regexp.MustCompile(`accepted peer certificate.* index=(\d+) tbs_hash=(\S+)`)

// Verify ends the load and checks the invariants of the package. Every member must be running.
// It returns the parsed entries of the log.
func (c *Cluster) Verify() []schema.Entry {
	c.t.Helper()
	members, certificates := c.verifyMembers()
	for _, number := range members {
		c.CheckReceipts(number, certificates)
	}
	accepted := c.listAcceptedCertificates()
	var entries []schema.Entry
	_, encodedEntries := c.ReadLog(members[0], c.GetStatus().Size)
	for _, encoded := range encodedEntries {
		entry, err := schema.ParseEntry(encoded)
		harness.Check(c.t, err)
		entries = append(entries, entry)
	}
	for certificate := range accepted {
		logged, isCertificate := entries[min(certificate.index, len(entries)-1)].(*schema.CertificateEntry)
		if !isCertificate || logged.TBSHash.String() != certificate.tbsHash {
			c.t.Errorf("a replica accepted certificate %d with TBS hash %s, which is not in the log", certificate.index, certificate.tbsHash)
		}
	}
	return entries
}

// VerifyPruned is Verify for a log without its old entries. It checks each receipt's head by a
// consistency proof.
func (c *Cluster) VerifyPruned() {
	c.t.Helper()
	_, certificates := c.verifyMembers()
	observer, ctx := c.OpenClient(), harness.NewContext(c.t)
	head, err := observer.GetHead(ctx)
	harness.Check(c.t, err)
	for _, certificate := range certificates {
		_, err := observer.GetConsistencyProof(ctx, certificate.Receipt.Head.Tree, head.Tree)
		harness.Check(c.t, err)
	}
}

// verifyMembers ends the load once the members are healthy, and makes the checks that read no entries.
func (c *Cluster) verifyMembers() (members []int, certificates []*client.Certificate) {
	c.t.Helper()
	members = listMembers(c.GetStatus())
	c.EndOutage(members...)
	c.probe.stop()
	certificates = c.load.Stop()

	chain, err := c.OpenClient().GetChain(harness.NewContext(c.t))
	harness.Check(c.t, err)
	for _, certificate := range certificates {
		_, err := chain.VerifyCertificate(certificate.Leaf.Raw, certificate.Receipt, nil)
		harness.Check(c.t, err)
		if !bytes.Equal(certificate.Root.Raw, chain.Root().Raw) {
			c.t.Fatalf("the root has changed since certificate %d", certificate.Receipt.Index)
		}
	}
	for _, number := range members {
		status, err := c.GetReplicaStatus(number)
		harness.Check(c.t, err)
		for _, evidence := range status.Evidence {
			if !slices.Contains(c.liars, evidence.Member) {
				c.t.Errorf("%s holds evidence of %s against the honest member %s", status.Name, evidence.Kind, evidence.Member)
			}
		}
	}
	c.t.Logf("%d certificates and %d registrations in %d epochs", len(certificates), len(c.probe.commitTimes), chain.Epoch()+1)
	return members, certificates
}

type acceptedCertificate struct {
	index   int
	tbsHash string
}

// listAcceptedCertificates returns what any replica, a former member too, accepted from a peer.
func (c *Cluster) listAcceptedCertificates() map[acceptedCertificate]bool {
	c.t.Helper()
	accepted := map[acceptedCertificate]bool{}
	for number := 1; number <= devcluster.MaxReplicaNumber; number++ {
		if process := c.Replica(number); process != nil {
			for _, match := range acceptedCertificateLine.FindAllStringSubmatch(harness.ReadFile(c.t, process.LogPath), -1) {
				index, err := strconv.Atoi(match[1])
				harness.Check(c.t, err)
				accepted[acceptedCertificate{index, match[2]}] = true
			}
		}
	}
	if len(accepted) < devcluster.ReplicaCount {
		c.t.Fatalf("the replicas report %d peer certificates, expected at least %d", len(accepted), devcluster.ReplicaCount)
	}
	return accepted
}
