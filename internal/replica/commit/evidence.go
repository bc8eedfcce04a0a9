package commit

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
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/env"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/replica/peers"
	"github.com/lomafreight/septet/schema"
)

const (
	// EvidenceDirectory is the subdirectory of the data directory that holds the proofs.
	EvidenceDirectory  = "evidence"
	evidenceMode       = 0o644
	inspectionInterval = 100 * time.Millisecond
)

// EvidenceConfig holds the inputs of an EvidenceStore.
type EvidenceConfig struct {
	env.Env
	Peers interface {
		Broadcast(message peermsg.Message)
		ReportFault(id schema.MemberID, err error)
	}
	Committer *Committer
	// EnqueueReply sends a reply within the serving rate of the peer.
	EnqueueReply func(to schema.MemberID, buildReply func() peermsg.Message)
	// ExplainsCosignatures reports whether an admin recovery let correct members cosign head.
	ExplainsCosignatures func(head *schema.Head) bool
}

// The EvidenceStore keeps the first proof of each kind of misbehaviour by each member, in files
// named MEMBER.KIND.
type EvidenceStore struct {
	EvidenceConfig
	directory      disk.FS
	stored         []protocol.EvidenceStatus
	nextInspection time.Duration
	// contents holds each stored file. damaged lists the files that did not verify at start, which
	// stay on disk until a peer's copy or a new proof replaces them.
	contents      map[string][]byte
	damaged       []string
	verifications peers.Throttle
}

// Open verifies the evidence in dataDirectory.
func (e *EvidenceStore) Open(config EvidenceConfig, dataDirectory disk.FS) (err error) {
	e.EvidenceConfig = config
	e.directory, err = dataDirectory.Sub(EvidenceDirectory)
	if err != nil {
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
			_, err = evidence.Verify(data, e.GetChain().GenesisHash())
		}
		if err != nil {
			e.Ledger.ReportDamage(EvidenceDirectory+"/"+file, err)
			e.damaged = append(e.damaged, file)
			e.listFile(file) // damage must not end the alert
		} else {
			e.addFile(file, data)
		}
	}
	return err
}

// ListFiles describes the stored proofs. The caller must not modify the result.
func (e *EvidenceStore) ListFiles() []protocol.EvidenceStatus { return e.stored }

func (e *EvidenceStore) listFile(file string) {
	member, kind, _ := strings.Cut(file, ".")
	if status := (protocol.EvidenceStatus{Member: member, Kind: kind, File: EvidenceDirectory + "/" + file}); !slices.Contains(e.stored, status) {
		e.stored = append(e.stored, status)
	}
}

func (e *EvidenceStore) addFile(file string, data []byte) {
	e.listFile(file)
	e.contents[file] = data
	e.damaged = slices.DeleteFunc(e.damaged, func(other string) bool { return other == file })
}

// Scrub rewrites the files that differ from memory, and asks the peers for a damaged one.
func (e *EvidenceStore) Scrub() error {
	for _, file := range slices.Sorted(maps.Keys(e.contents)) {
		scrubFile := func() (bool, error) { return disk.ScrubFile(e.directory, file, e.contents[file], evidenceMode) }
		if err := e.Ledger.RunScrub(EvidenceDirectory+"/"+file, scrubFile); err != nil {
			return err
		}
	}
	if len(e.damaged) > 0 {
		e.Peers.Broadcast(&peermsg.FetchEvidence{File: e.damaged[0]})
		e.damaged = append(e.damaged[1:], e.damaged[0]) // the next pass asks for another
	}
	return nil
}

// ServeFile sends the requested file, if it is stored and fits a reply.
func (e *EvidenceStore) ServeFile(to *peers.Peer, request *peermsg.FetchEvidence) {
	if data := e.contents[request.File]; data != nil && len(data) <= peermsg.MaxFetchBytes {
		e.EnqueueReply(to.ID, func() peermsg.Message { return &peermsg.Evidence{Data: data} })
	}
}

// ReceiveFile verifies at most one file from each peer per scrub pass.
func (e *EvidenceStore) ReceiveFile(from *peers.Peer, reply *peermsg.Evidence) {
	if len(e.damaged) == 0 || !e.verifications.Allow(from.ID, e.Scheduler.Now(), env.ScrubPassPause/2) {
		return
	}
	genesis := e.GetChain().GenesisHash()
	var finding *evidence.Finding
	var err error
	e.Scheduler.Go(sched.Bulk, func() { finding, err = evidence.Verify(reply.Data, genesis) }, func() {
		e.Peers.ReportFault(from.ID, err)
		if err == nil {
			e.saveFinding(finding, func() []byte { return reply.Data })
		}
	})
}

// SaveEquivocation stores proof if it verifies.
func (e *EvidenceStore) SaveEquivocation(proof *pbft.Equivocation) {
	e.saveIfValid(&evidence.Equivocation{Equivocation: *proof})
}

// InspectHead keeps the cosignatures of an untrusted head that contradicts the committed one.
// It reads the log, so it inspects only as many heads as inspectionInterval allows.
func (e *EvidenceStore) InspectHead(head *schema.Head) {
	committed := e.Committer.GetHead()
	if head.Size > ledger.GetHeadSize(committed) || committed == nil || head.Tree == committed.Tree || !e.IsDue(&e.nextInspection, inspectionInterval) {
		return
	}
	if e.ExplainsCosignatures(head) {
		return // correct members have cosigned both branches
	}
	prefix, err := e.Ledger.Log.TreeAt(head.Size)
	if err != nil || prefix.Hash == head.Root {
		return
	}
	if proof, err := e.Ledger.Log.ProveConsistency(head.Size, committed.Size); err == nil {
		e.saveIfValid(&evidence.Conflict{Committed: *committed, Other: *head, PrefixRoot: prefix.Hash, PrefixProof: proof})
	}
}

func (e *EvidenceStore) saveIfValid(proof evidence.Proof) {
	if finding, err := proof.Verify(e.GetChain()); err == nil {
		e.saveFinding(finding, func() []byte { return evidence.Marshal(e.GetChain(), proof) })
	}
}

// saveFinding writes a file for each culprit that has none of the finding's kind.
func (e *EvidenceStore) saveFinding(finding *evidence.Finding, encodeFile func() []byte) {
	culprits := finding.Culprits
	if len(culprits) == 0 {
		culprits = []schema.Member{{Name: "unknown"}} // a fork across epochs
	}
	for _, culprit := range culprits {
		file := culprit.Name + "." + string(finding.Kind)
		if e.contents[file] != nil {
			continue
		}
		data := encodeFile()
		if !e.StopOnError(disk.WriteFile(e.directory, file, data, evidenceMode)) {
			e.addFile(file, data)
			e.Logger.Error("a member is provably faulty", "member", culprit.Name, "kind", finding.Kind, "file", EvidenceDirectory+"/"+file)
		}
	}
}
