package dataloss

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/test/harness"
)

// Under load one head commits several batches, so a mirror can end between a certificate and the head of its receipt.
func TestKeptCertificateWithADroppedHeadIsVerifiedAndRevoked(t *testing.T) {
	t.Parallel()
	cluster, mirrorPath, ctx := harness.StartCluster(t, devcluster.Options{}), t.TempDir(), harness.NewContext(t)
	keptDirectory := cluster.IssueCertificate("billing", "kept")
	cluster.RunSeptet("log", "mirror", mirrorPath, "--log", cluster.LogURL(1)).Expect(0)
	lostDirectory := cluster.IssueCertificate("billing", "lost")
	goClient, receiptPath := cluster.OpenClient(), filepath.Join(keptDirectory, credentials.ReceiptFile)
	chain, err := goClient.GetChain(ctx)
	harness.Check(t, err)
	original, err := credentials.LoadReceipt(receiptPath, chain)
	harness.Check(t, err)
	lost, err := credentials.LoadReceipt(filepath.Join(lostDirectory, credentials.ReceiptFile), chain)
	harness.Check(t, err)
	harness.WaitUntil(t, "a receipt has a head that the mirror lacks", func() error {
		receipt, _, err := goClient.GetReceipt(ctx, original.Index)
		harness.Check(t, err)
		if receipt.Head.Size < lost.Head.Size {
			return fmt.Errorf("its head has size %d, expected at least %d", receipt.Head.Size, lost.Head.Size)
		}
		text, err := chain.FormatReceipt(receipt)
		harness.Check(t, err)
		return os.WriteFile(receiptPath, text, 0o600)
	})

	restoreReplicas(t, cluster, mirrorPath, 1, 2, 3, 4, 5, 6, 7)
	cluster.RunSeptet("recover", "--accept-loss", timeoutFlag).Expect(0, "LOSE the entries")
	waitForOutput(t, cluster, "verified", "cert", "verify", keptDirectory)
	cluster.RunSeptet("cert", "verify", lostDirectory).Expect(1, "an admin recovery has dropped it")
	cluster.RunSeptet("cert", "revoke", keptDirectory).Expect(0)
	harness.WaitUntil(t, "the certificate is revoked", func() error { return cluster.RunSeptet("cert", "verify", keptDirectory).Match(1, "is revoked") })
}
