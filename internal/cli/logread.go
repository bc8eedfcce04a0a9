package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/log/audit"
	"github.com/lomafreight/septet/internal/log/logclient"
	"github.com/lomafreight/septet/schema"
)

// readReceipt returns the verified receipt of the entry whose index is the text of an argument.
func readReceipt(ctx context.Context, source *logclient.Client, argument string) (*logclient.Tree, *schema.Receipt, error) {
	index, err := config.ParseIndex(argument)
	if err != nil {
		return nil, nil, invalidInput(err)
	}
	tree, _, err := source.OpenLatest(ctx, nil, 0)
	if err != nil {
		return nil, nil, err
	}
	if index >= tree.Head.Size {
		return nil, nil, &exitError{exitNotFound, fmt.Errorf("entry %d does not exist: the sources have %d entries", index, tree.Head.Size)}
	}
	receipt, err := tree.ReadReceipt(ctx, index)
	if pruned, isPruned := errors.AsType[*logclient.PrunedError](err); isPruned && logclient.IsPrunedByAll(err) {
		err = &exitError{exitNotFound, fmt.Errorf("entry %d is pruned: the source retains the entries from index %d on; "+
			"its receipt still verifies, and a mirror or an auditor's `septet log search` may have it", index, pruned.FirstIndex)}
	}
	return tree, receipt, err
}

func newLogGetCommand() *cobra.Command {
	return newSourceCommand(&cobra.Command{
		Use:     "get INDEX",
		Short:   "Print one verified entry",
		Long:    "INDEX is decimal. A certificate's serial number is its index in hexadecimal: give it as serial=0259,\n0x259 or 02:59. The exit code is 5 for an entry that is pruned or does not exist yet.",
		Example: "  septet log get 4711 --log r1.example.net:7701",
		Args:    cobra.ExactArgs(1),
	}, func(command *cobra.Command, source *logclient.Client, arguments []string) error {
		tree, receipt, err := readReceipt(command.Context(), source, arguments[0])
		if err != nil {
			return err
		}
		entry, err := tree.Chain.VerifyReceipt(receipt)
		if err != nil {
			return err
		}
		description := describeEntry(source.GenesisHash(), receipt, entry)
		return printResult(command, description, description.format())
	})
}

func newLogProveCommand() *cobra.Command {
	return newSourceCommand(&cobra.Command{
		Use:     "prove INDEX",
		Short:   "Print the receipt of one entry under the latest checkpoint, as a C2SP tlog-proof",
		Example: "  septet log prove 4711 --log r1.example.net:7701 > receipt.tlog-proof",
		Args:    cobra.ExactArgs(1),
	}, func(command *cobra.Command, source *logclient.Client, arguments []string) error {
		tree, receipt, err := readReceipt(command.Context(), source, arguments[0])
		if err != nil {
			return err
		}
		tree, err = source.OpenCheckpoint(command.Context(), tree.Chain, receipt.Index+1)
		if err != nil {
			return err
		}
		receipt, err = tree.ReadReceipt(command.Context(), receipt.Index)
		if err != nil {
			return err
		}
		text, err := tree.Chain.FormatReceipt(receipt)
		if err != nil {
			return err
		}
		return printResult(command, struct {
			Index int64 `json:"index"`
			schema.Tree
			Proof   schema.Proof `json:"proof"`
			Receipt string       `json:"receipt"`
		}{receipt.Index, receipt.Head.Tree, receipt.Proof, string(text)}, string(text))
	})
}

func newLogConsistencyCommand() *cobra.Command {
	return newSourceCommand(&cobra.Command{
		Use:   "consistency OLD [NEW]",
		Short: "Prove that one tree is a prefix of another",
		Long: "Each argument is a tree size, or a checkpoint or receipt file. NEW defaults to the latest head.\n" +
			"Pruning does not affect the proof. The exit code is 1 if a file's tree is not in the log;\n" +
			"`septet audit --head FILE` then writes the evidence.",
		Example: "  septet log consistency ./b1/receipt.tlog-proof --log r1.example.net:7701",
		Args:    cobra.RangeArgs(1, 2),
	}, func(command *cobra.Command, source *logclient.Client, arguments []string) error {
		ctx := command.Context()
		tree, _, err := source.OpenLatest(ctx, nil, 0)
		if err != nil {
			return err
		}
		trees := [2]schema.Tree{1: tree.Head.Tree}
		for i, argument := range arguments {
			trees[i], err = resolveTree(ctx, tree, argument)
			if err != nil {
				return err
			}
		}
		if trees[0].Size > trees[1].Size {
			return invalidInputf("OLD has size %d, expected at most the size %d of NEW", trees[0].Size, trees[1].Size)
		}
		proof, err := tree.ProveConsistency(ctx, trees[0].Size, trees[1].Size)
		if err != nil {
			return err
		}
		text := fmt.Sprintf("old\tsize %d\troot %v\nnew\tsize %d\troot %v\n", trees[0].Size, trees[0].Root, trees[1].Size, trees[1].Root)
		for _, hash := range proof {
			text += fmt.Sprintf("proof\t%v\n", hash)
		}
		return printResult(command, struct {
			Old   schema.Tree  `json:"old"`
			New   schema.Tree  `json:"new"`
			Proof schema.Proof `json:"proof"`
		}{trees[0], trees[1], append(schema.Proof{}, proof...)}, text+"consistent\n")
	})
}

// resolveTree returns the prefix of tree that argument names by its size or by a file.
func resolveTree(ctx context.Context, tree *logclient.Tree, argument string) (prefix schema.Tree, err error) {
	prefix.Size, err = strconv.ParseInt(argument, 10, 64)
	isFile := err != nil
	if isFile {
		text, err := audit.ReadHeadFile(argument)
		if err != nil {
			return prefix, invalidInputf("%s is neither a tree size nor a checkpoint or receipt: %w", argument, err)
		}
		checkpoint, _ := audit.ParseHeadFile(text) // ReadHeadFile has parsed it
		if checkpoint.Origin != tree.Chain.Origin() {
			return prefix, invalidInputf("%s has origin %q, expected %q", argument, checkpoint.Origin, tree.Chain.Origin())
		}
		prefix = checkpoint.Tree
	}
	switch {
	case prefix.Size < 1:
		return prefix, invalidInputf("tree size is %d, expected at least 1", prefix.Size)
	case prefix.Size > tree.Head.Size:
		return prefix, &exitError{exitNotFound, fmt.Errorf("tree of size %d does not exist: the source has %d entries", prefix.Size, tree.Head.Size)}
	case isFile:
		return prefix, tree.CheckPrefix(ctx, prefix)
	}
	prefix.Root, err = tree.GetRoot(ctx, prefix.Size)
	return prefix, err
}
