package audit

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/log/evidence"
	"github.com/lomafreight/septet/internal/log/logclient"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/verify"
)

const evidenceName = "evidence"

var errUnproven = errors.New("no misbehaviour is proven")

// reportProof verifies and stores proof. A false cosignature is within the faults that the cluster
// tolerates, so only the other kinds give ErrMisbehaviour.
func (a *Auditor) reportProof(chain *verify.Chain, proof evidence.Proof) error {
	finding, err := proof.Verify(chain)
	if err != nil {
		return fmt.Errorf("%w: %w", errUnproven, err)
	}
	// One file per kind and first culprit bounds what a faulty member can make the auditor store.
	name := string(finding.Kind)
	if finding.Kind == evidence.KindFalseCosignature {
		name = finding.Culprits[0].Name + "." + name
	}
	directory, err := a.directory.Sub(evidenceName)
	if err == nil {
		err = disk.WriteFile(directory, name, evidence.Marshal(chain, proof), 0o644)
	}
	if err != nil {
		return fmt.Errorf("%w, but the evidence cannot be stored: %s: %w", ErrMisbehaviour, finding.Summary, err)
	}
	return a.reportFinding(finding, name)
}

func (a *Auditor) reportFinding(finding *evidence.Finding, name string) error {
	path := filepath.Join(a.Directory, evidenceName, name)
	a.OnEvent(&Misbehaviour{*finding, path})
	if finding.Kind == evidence.KindFalseCosignature {
		return nil
	}
	return fmt.Errorf("%w: check %s with `septet evidence verify`", ErrMisbehaviour, path)
}

// checkStoredEvidence reports an earlier finding again, so that a restart does not clear an alarm.
func (a *Auditor) checkStoredEvidence() error {
	directory, err := a.directory.Sub(evidenceName)
	if err != nil {
		return err
	}
	names, err := directory.List()
	if err != nil {
		return err
	}
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return strings.Contains(name, ".") }) {
		data, err := directory.ReadFile(name)
		if err != nil {
			return err
		}
		finding, err := evidence.Verify(data, a.Client.GenesisHash())
		if err != nil {
			return fmt.Errorf("stored evidence %s: %w", name, err)
		}
		if err := a.reportFinding(finding, name); err != nil {
			return err
		}
	}
	return a.checkStoredLoss()
}

// reportReplayError proves that entries, which follow the Auditor's view, are invalid. It returns
// any other cause, such as an unknown state version, unchanged.
func (a *Auditor) reportReplayError(ctx context.Context, tree *logclient.Tree, entries [][]byte, cause error) error {
	if _, isInvalid := errors.AsType[*state.ReplayError](cause); !isInvalid {
		return cause
	}
	proof, err := a.proveInvalidBatch(ctx, tree, entries)
	if err == nil {
		err = a.reportProof(tree.Chain, proof)
	}
	if errors.Is(err, ErrMisbehaviour) {
		return err
	}
	// The cause is certain, since the entries were verified against the head.
	return fmt.Errorf("%w by %v, but no evidence was written: %v", ErrMisbehaviour, cause, err) //nolint:errorlint // the error must match no other class
}

func (a *Auditor) proveInvalidBatch(ctx context.Context, tree *logclient.Tree, entries [][]byte) (*evidence.InvalidBatch, error) {
	proof := &evidence.InvalidBatch{Head: *tree.Head, Entries: entries}
	if a.view != nil {
		image, err := a.view.BuildImage()
		if err != nil {
			return nil, err
		}
		proof.State = &image
	}
	for index := max(0, a.getSize()-1); index < a.getSize()+int64(len(entries)); index++ {
		inclusion, err := tree.ProveInclusion(ctx, index)
		if err != nil {
			return nil, err
		}
		proof.Proofs = append(proof.Proofs, inclusion)
	}
	return proof, nil
}
