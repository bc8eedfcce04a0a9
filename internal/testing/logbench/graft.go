package main

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// graftHistory gives a stopped test replica a history of size entries. It appends generated entries
// and a seal of the unchanged state, cosigns that head with the members' keys and saves its
// snapshot. The result is the same on every replica that had the same log, and a cluster runs on
// it. An audit fails at the first generated entry.
func graftHistory(directory disk.Directory, genesisPath string, keyDirectories []string, size, keptCount int64) (err error) {
	genesis, err := config.LoadGenesis(genesisPath)
	if err != nil {
		return err
	}
	opened, stored, err := ledger.Open(directory, &genesis.Genesis, slog.Default())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, opened.Close()) }()
	log, view := opened.Log, stored.Batches[len(stored.Batches)-1].View
	for load := newWorkload(log.Size()); load.size < size; {
		var entries [][]byte
		for len(entries) < 100_000 && load.size < size {
			entries = load.appendBatch(entries, 1)
		}
		if _, err := log.Append(entries); err != nil {
			return err
		}
		if err := errors.Join(log.Maintain(), log.Prune(min(log.Size()-1, max(0, size-keptCount)))); err != nil {
			return err
		}
	}

	head := &schema.Head{Seal: view.Seal()}
	head.Seal.Slot++
	tree, err := log.Append([][]byte{schema.MarshalEntry(&head.Seal)})
	if err != nil {
		return err
	}
	head.Tree = schema.Tree{Size: tree.N, Root: tree.Hash}
	head.SealProof, err = log.ProveInclusion(tree.N-1, tree.N)
	if err != nil {
		return err
	}
	if err := cosignHead(head, stored.Chain, keyDirectories); err != nil {
		return err
	}
	fmt.Printf("grafted: size %d, root %v\n", tree.N, tree.Hash)
	return errors.Join(opened.SaveSnapshot(head, view), opened.SaveHeads(&ledger.Heads{Committed: head}))
}

func cosignHead(head *schema.Head, chain *verify.Chain, keyDirectories []string) error {
	message := head.CosignatureMessage(chain.Origin(), head.Seal.CosignatureTime())
	for _, path := range keyDirectories {
		keys, err := keystore.Open(disk.Directory(path), rand.Reader)
		if err != nil {
			return err
		}
		member := chain.Latest().ByKey(schema.PublicKeyOf(keys.Signing))
		if member == nil {
			return fmt.Errorf("the key in %s is not a member's", path)
		}
		head.Cosignatures = append(head.Cosignatures, schema.Cosignature{Member: member.ID, Signature: schema.Sign(keys.Signing, message)})
	}
	slices.SortFunc(head.Cosignatures, func(a, b schema.Cosignature) int { return cmp.Compare(a.Member, b.Member) })
	return chain.VerifyHead(head)
}
