package harness

import (
	"bytes"
	"fmt"
	"regexp"

	"filippo.io/torchwood"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/client"
)

// GetLogVerifier returns the log key that `septet log policy` prints.
func (c *Cluster) GetLogVerifier() note.Verifier {
	c.t.Helper()
	policy := c.RunSeptet("log", "policy").Expect(0, "\nlog ").Stdout
	verifier, err := note.NewVerifier(regexp.MustCompile(`(?m)^log (\S+)`).FindStringSubmatch(policy)[1])
	Check(c.t, err)
	return verifier
}

// ReadLog returns a replica's checkpoint and every entry under it, once it has at least minSize
// entries. It reads and verifies with torchwood, which shares no code with Septet's own client.
func (c *Cluster) ReadLog(replicaNumber int, minSize int64) (tree tlog.Tree, entries [][]byte) {
	c.t.Helper()
	ctx, verifiers := NewContext(c.t), note.VerifierList(c.GetLogVerifier())
	fetcher, err := torchwood.NewTileFetcher(c.LogURL(replicaNumber))
	Check(c.t, err)
	WaitUntil(c.t, "the replica serves a checkpoint", func() error {
		text, err := fetcher.ReadEndpoint(ctx, "checkpoint")
		if err != nil {
			return err
		}
		opened, err := note.Open(text, verifiers)
		Check(c.t, err)
		checkpoint, err := torchwood.ParseCheckpoint(opened.Text)
		Check(c.t, err)
		tree = checkpoint.Tree
		if tree.N < minSize {
			return fmt.Errorf("checkpoint has size %d, expected at least %d", tree.N, minSize)
		}
		return nil
	})
	reader, err := torchwood.NewClient(fetcher)
	Check(c.t, err)
	// An iteration stops before the partial bundle unless it starts there.
	for int64(len(entries)) < tree.N {
		for _, entry := range reader.Entries(ctx, tree, int64(len(entries))) {
			entries = append(entries, bytes.Clone(entry))
		}
		Check(c.t, reader.Err())
	}
	return tree, entries
}

// CheckReceipts checks that a replica's log has each certificate's entry at its index, and that
// the head of each receipt is a prefix of that log.
func (c *Cluster) CheckReceipts(replicaNumber int, certificates []*client.Certificate) {
	c.t.Helper()
	var minSize int64
	for _, certificate := range certificates {
		minSize = max(minSize, certificate.Receipt.Head.Size)
	}
	_, entries := c.ReadLog(replicaNumber, minSize)
	var storedHashes []tlog.Hash
	reader := tlog.HashReaderFunc(func(indexes []int64) (hashes []tlog.Hash, _ error) {
		for _, index := range indexes {
			hashes = append(hashes, storedHashes[index])
		}
		return hashes, nil
	})
	for index, entry := range entries {
		hashes, err := tlog.StoredHashes(int64(index), entry, reader)
		Check(c.t, err)
		storedHashes = append(storedHashes, hashes...)
	}
	for _, certificate := range certificates {
		receipt := certificate.Receipt
		root, err := tlog.TreeHash(receipt.Head.Size, reader)
		Check(c.t, err)
		if !bytes.Equal(entries[receipt.Index], receipt.Entry) || root != receipt.Head.Root {
			c.t.Fatalf("the log of r%d contradicts the receipt for index %d at size %d", replicaNumber, receipt.Index, receipt.Head.Size)
		}
	}
}
