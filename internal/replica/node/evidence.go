package node

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/log/evidence"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

const (
	evidenceDirectory  = "evidence"
	evidenceMode       = 0o644
	inspectionInterval = 100 * time.Millisecond
)

// The evidenceStore keeps the first proof of each kind of misbehaviour by each member, in files
// named MEMBER.KIND.
type evidenceStore struct {
	*Node
	directory      disk.FS
	stored         []protocol.EvidenceStatus
	nextInspection time.Duration
	// contents holds each stored file. damaged lists the files that did not verify at start, which
	// stay on disk until a peer's copy or a new proof replaces them.
	contents map[string][]byte
	damaged  []string
}

func (e *evidenceStore) open() (err error) {
	if e.directory, err = e.config.DataDirectory.Sub(evidenceDirectory); err != nil {
		return fmt.Errorf("open evidence: %w", err)
	}
	files, err := e.directory.List()
	e.contents = map[string][]byte{}
	for _, file := range files {
		if strings.Index(file, ".") <= 0 {
			continue
		}
		data, err := e.directory.ReadFile(file)
		if err == nil {
			_, err = evidence.Verify(data, e.chain.GenesisHash())
		}
		if err != nil {
			e.ledger.ReportDamage(evidenceDirectory+"/"+file, err)
			e.damaged = append(e.damaged, file)
			e.listFile(file) // damage must not end the alert
		} else {
			e.addFile(file, data)
		}
	}
	return err
}

func (e *evidenceStore) listFile(file string) {
	member, kind, _ := strings.Cut(file, ".")
	if status := (protocol.EvidenceStatus{Member: member, Kind: kind, File: evidenceDirectory + "/" + file}); !slices.Contains(e.stored, status) {
		e.stored = append(e.stored, status)
	}
}

func (e *evidenceStore) addFile(file string, data []byte) {
	e.listFile(file)
	e.contents[file] = data
	e.damaged = slices.DeleteFunc(e.damaged, func(other string) bool { return other == file })
}

// scrub rewrites the files that differ from memory, and asks the peers for a damaged one.
func (e *evidenceStore) scrub() error {
	for _, file := range slices.Sorted(maps.Keys(e.contents)) {
		scrubFile := func() (bool, error) { return disk.ScrubFile(e.directory, file, e.contents[file], evidenceMode) }
		if err := e.ledger.RunScrub(evidenceDirectory+"/"+file, scrubFile); err != nil {
			return err
		}
	}
	if len(e.damaged) > 0 {
		e.peers.broadcast(&FetchEvidence{File: e.damaged[0]})
		e.damaged = append(e.damaged[1:], e.damaged[0]) // the next pass asks for another
	}
	return nil
}

func (e *evidenceStore) serveFile(to *peer, request *FetchEvidence) {
	if data := e.contents[request.File]; data != nil && len(data) <= maxFetchBytes {
		e.syncServer.enqueueReply(to.ID, func() Message { return &Evidence{data} })
	}
}

// receiveFile verifies at most one file from each peer per scrub pass.
func (e *evidenceStore) receiveFile(from *peer, reply *Evidence) {
	if len(e.damaged) == 0 || !e.isDue(&from.nextEvidence, scrubPassPause/2) {
		return
	}
	genesis := e.chain.GenesisHash()
	var finding *evidence.Finding
	var err error
	e.scheduler.Go(sched.Bulk, func() { finding, err = evidence.Verify(reply.Data, genesis) }, func() {
		if e.peers.reportFault(from, err); err == nil {
			e.saveFinding(finding, func() []byte { return reply.Data })
		}
	})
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
	if e.adminRecovery.store.ExplainsCosignatures(head) {
		return // correct members have cosigned both branches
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
	if finding, err := proof.Verify(e.chain); err == nil {
		e.saveFinding(finding, func() []byte { return evidence.Marshal(e.chain, proof) })
	}
}

// saveFinding writes a file for each culprit that has none of the finding's kind.
func (e *evidenceStore) saveFinding(finding *evidence.Finding, encodeFile func() []byte) {
	culprits := finding.Culprits
	if len(culprits) == 0 {
		culprits = []schema.Member{{Name: "unknown"}} // a fork across epochs
	}
	for _, culprit := range culprits {
		file := culprit.Name + "." + string(finding.Kind)
		if e.contents[file] != nil {
			continue
		}
		if data := encodeFile(); e.succeeded(disk.WriteFile(e.directory, file, data, evidenceMode)) {
			e.addFile(file, data)
			e.logger.Error("a member is provably faulty", "member", culprit.Name, "kind", finding.Kind, "file", evidenceDirectory+"/"+file)
		}
	}
}
