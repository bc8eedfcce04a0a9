package node

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/disk"
	"github.com/lomafreight/septet/internal/evidence"
	"github.com/lomafreight/septet/internal/pbft"
	"github.com/lomafreight/septet/internal/protocol"
	"github.com/lomafreight/septet/schema"
)

const (
	evidenceDirectory  = "evidence"
	inspectionInterval = 100 * time.Millisecond
)

// The evidenceStore keeps the first proof of each kind of misbehaviour by each member, in files
// named MEMBER.KIND.
type evidenceStore struct {
	*Node
	directory      disk.FS
	stored         []protocol.EvidenceStatus
	nextInspection time.Duration
}

func (e *evidenceStore) open() (err error) {
	if e.directory, err = e.config.DataDirectory.Sub(evidenceDirectory); err != nil {
		return fmt.Errorf("open evidence: %w", err)
	}
	files, err := e.directory.List()
	for _, file := range files {
		if member, kind, found := strings.Cut(file, "."); found && member != "" {
			e.stored = append(e.stored, protocol.EvidenceStatus{Member: member, Kind: kind, File: evidenceDirectory + "/" + file})
		}
	}
	return err
}

func (e *evidenceStore) saveEquivocation(proof *pbft.Equivocation) {
	e.saveIfValid(&evidence.Equivocation{Equivocation: *proof})
}

// inspectHead keeps the cosignatures of an untrusted head that contradicts the committed one.
// It reads the log, so it inspects only as many heads as inspectionInterval allows.
func (e *evidenceStore) inspectHead(head *schema.Head) {
	committed := e.committer.head
	if head.Size > getHeadSize(committed) || committed == nil || head.Tree == committed.Tree || !e.isDue(&e.nextInspection, inspectionInterval) {
		return
	}
	prefix, err := e.ledger.Log.TreeAt(head.Size)
	if err != nil || prefix.Hash == head.Root {
		return
	}
	if proof, err := e.ledger.Log.ProveConsistency(head.Size, committed.Size); err == nil {
		e.saveIfValid(&evidence.Conflict{Committed: *committed, Other: *head, PrefixRoot: prefix.Hash, PrefixProof: proof})
	}
}

func (e *evidenceStore) saveIfValid(proof evidence.Proof) {
	finding, err := proof.Verify(e.chain)
	if err != nil {
		return
	}
	culprits := finding.Culprits
	if len(culprits) == 0 {
		culprits = []schema.Member{{Name: "unknown"}} // a fork across epochs
	}
	for _, culprit := range culprits {
		file := culprit.Name + "." + string(finding.Kind)
		status := protocol.EvidenceStatus{Member: culprit.Name, Kind: string(finding.Kind), File: evidenceDirectory + "/" + file}
		if !slices.Contains(e.stored, status) && e.succeeded(disk.WriteFile(e.directory, file, evidence.Marshal(e.chain, proof), 0o644)) {
			e.stored = append(e.stored, status)
			e.logger.Error("a member is provably faulty", "member", culprit.Name, "kind", finding.Kind, "file", status.File)
		}
	}
}
