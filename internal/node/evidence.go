package node

import (
	"fmt"
	"slices"
	"strings"

	"github.com/lomafreight/septet/internal/disk"
	"github.com/lomafreight/septet/internal/pbft"
	"github.com/lomafreight/septet/internal/protocol"
	"github.com/lomafreight/septet/internal/wire"
)

const evidenceDirectory = "evidence"

// The evidenceStore keeps the first proof of each kind of misbehaviour by each member, in files
// named MEMBER.KIND.
type evidenceStore struct {
	*Node
	directory disk.FS
	stored    []protocol.EvidenceStatus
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
	membership, err := e.chain.Membership(proof.First.Epoch)
	if e.succeeded(err) {
		e.save(membership.ByID(proof.First.Member).Name, "equivocation", wire.Marshal(proof))
	}
}

func (e *evidenceStore) save(member, kind string, proof []byte) {
	file := member + "." + kind
	status := protocol.EvidenceStatus{Member: member, Kind: kind, File: evidenceDirectory + "/" + file}
	if !slices.Contains(e.stored, status) && e.succeeded(disk.WriteFile(e.directory, file, proof, 0o644)) {
		e.stored = append(e.stored, status)
		e.logger.Error("a member is provably faulty", "member", member, "kind", kind, "file", status.File)
	}
}
