// Package encodings checks that every encoding fits where it is stored or sent, from the Wire methods and the call sites.
package encodings

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/crypto/issuer"
	"github.com/lomafreight/septet/internal/log/audit"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/internal/replica/liveness"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/testing/wiretest"
	"github.com/lomafreight/septet/schema"
)

const (
	// envelopeLength covers the call ID, the tags and the length prefix around a message.
	envelopeLength = 16
	payloadLength  = transport.MaxPeerPayloadLength - envelopeLength
	callLength     = protocol.MaxCallLength - envelopeLength
	replyLength    = protocol.MaxReplyLength - envelopeLength
)

// A container holds the encoding of each of messages.
type container struct {
	name      string
	maxLength int
	messages  []wire.Message
}

func listVariants[M wire.Message](union *wire.Union[M]) (variants []wire.Message) {
	for _, variant := range union.NewVariants() {
		variants = append(variants, variant)
	}
	return variants
}

var containers = []container{
	{"a message between replicas", transport.MaxPeerPayloadLength - 1, listVariants(peermsg.Messages)},
	{"the payload of such a message", payloadLength, slices.Concat(
		listVariants(issuer.Messages), listVariants(liveness.Messages), []wire.Message{&names.PeerMessage{}, &pbft.Envelope{}},
	)},
	{"a consensus message", pbft.MaxMessageLength, []wire.Message{&pbft.Envelope{}}},
	{"a proposal", pbft.MaxPayloadLength, []wire.Message{&state.Batch{}}},
	{"a checkpoint's proof", pbft.MaxProofLength, []wire.Message{&schema.Head{}}},
	{"HelloReply.NewestVote", 1024, []wire.Message{&pbft.Vote{}}},
	{"a call", callLength, []wire.Message{
		&names.SyncRequest{}, &protocol.OfferLinks{}, &protocol.PrepareRecovery{}, &protocol.SignRecovery{}, &protocol.StoreHistoryPage{}, &protocol.HeartbeatColumn{},
		&protocol.GetKeyAccounts{}, &protocol.RelayedSubmit{}, &state.SnapshotCursor{},
	}},
	{"a reply", replyLength, []wire.Message{
		&names.SyncReply{}, &protocol.ChainReply{}, &protocol.ConsistencyReply{}, &protocol.RecoveriesReply{}, &protocol.RecoveryStatus{}, &protocol.Rejection{},
	}},
	{"a log entry", schema.MaxEntryLength, []wire.Message{&schema.HistoryPage{}}},
	{"a request", schema.MaxRequestLength, []wire.Message{&schema.Request{}}},
	{"Committed.Publication", replyLength, []wire.Message{&schema.Bundle{}}},
	{"a datagram", heartbeat.MaxDatagramLength, []wire.Message{&protocol.DialProbe{}, &protocol.DialAnswer{}, &protocol.DialRequest{}, &protocol.DialResponse{}}},
	{"a leaf of a delta.Partial", math.MaxUint16, []wire.Message{&nametrie.Leaf{}}},
	{"a record of the auditor's index", math.MaxUint16, []wire.Message{&audit.Record{}}},
}

// limitingFunctions names, for each type whose largest encoding exceeds its container, the function that keeps it within.
var limitingFunctions = map[string]string{
	"peermsg.Bundle": "fillWindow", "peermsg.Forward": "fillWindow", "peermsg.CompactProposal": "proposeBatch", "state.Batch": "proposeBatch",
	"peermsg.HeadUpdate": "ListLinks", "peermsg.HelloReply": "ListLinks", "protocol.OfferLinks": "NewOffer", "schema.Request": "encodeRequest",
	"peermsg.Entries": "SplitReply", "peermsg.Tiles": "SplitReply", "peermsg.SnapshotPart": "SplitReply", "names.SyncRequest": "sendFrame",
	"peermsg.FetchTiles": "requestFrom", // It leaves the data of each tile empty.
	// The contents of these envelopes have their own row.
	"peermsg.Consensus": "", "peermsg.Signing": "", "peermsg.RSASigning": "", "peermsg.Freshness": "", "peermsg.Liveness": "", "peermsg.LivenessV3": "",
}

// checkedElsewhere names the test or the function for the unexported types, and for the calls whose message is an interface.
var checkedElsewhere = map[string]string{
	"dkg.payload": "TestEveryStepFitsInARequest", "pbft.record": "TestEveryRecordFitsInTheWAL", "logstore.edge": "TestEveryEdgeFitsInMaxEdgeLength",
	"rsaissuer.message": "TestEveryRSAMessageFitsInAPayload", "rsaissuer.shareReply": "TestEveryRSAMessageFitsInAPayload",
	"transport.announcement": "TestEveryHandshakeMessageFits", "transport.greeting": "TestEveryHandshakeMessageFits", "wire.Message/transport": "TestEveryHandshakeMessageFits",
	"schema.versionedEntry": "TestEveryEntryFitsInABundle", "registry.pageProof": "TestEveryPageFitsInAReply", "state.grantProof": "TestEveryGrantProofFitsInAReply",
	"state.cluster": "TestEveryRecordFitsInASnapshotChunk", "state.snapshotChunk": "TestEveryRecordFitsInASnapshotChunk", "wire.Message/state": "TestEveryRecordFitsInASnapshotChunk",
	"state.group": "TestEveryRecordFitsInASnapshotChunk", "state.keyState": "TestEveryKeyStateFitsWithoutItsRetiredRoots", "protocol.Frame": "EncodeReply",
	"peermsg.Message": "TestEveryEncodingFitsInItsContainer", "issuer.Message": "TestEveryEncodingFitsInItsContainer",
	"wire.Message/liveness": "TestEveryEncodingFitsInItsContainer",
}

// withoutContainer holds the types that are only hashed, compared, cut into pieces, or written to a file or an HTTP response.
var withoutContainer = strings.Fields(`
	acme.accountFile audit.savedState audit.segmentHeader crl.patch dkg.ceremonyHeader dkg.dealing dkg.dealingBody evidence.file
	keystore.DataMark keystore.Keys keystore.Record keystore.SizeMark ledger.Heads ledger.RecoveryRecords ledger.SignedPublication
	logstore.checkpoint nametrie.EndpointDetails pbft.NewView pbft.ViewChange protocol.EvictedRecoveries registry.Reference
	schema.Admins schema.ControlRecord schema.ControlReport schema.ExecutionReport schema.Genesis schema.IncarnationPoll schema.IssueJWT schema.MemberID
	schema.Membership schema.Recovery schema.RecoveryPlan schema.Refusal schema.SilencePoll schema.SilenceVote schema.Tree
	schema.requestBody state.recordedRevocation trust.storedTrust verify.storedChain wire.Message/keystore wire.Message/replica`)

func getTypeName(message wire.Message) string {
	return strings.TrimPrefix(fmt.Sprintf("%T", message), "*")
}

func TestEveryEncodingFitsInItsContainer(t *testing.T) {
	t.Parallel()
	isLimitNeeded := map[string]bool{}
	for _, c := range containers {
		for _, message := range c.messages {
			name, length := getTypeName(message), wiretest.Measure(message).Length
			isLimitNeeded[name] = isLimitNeeded[name] || length > c.maxLength
			if _, isLimited := limitingFunctions[name]; length > c.maxLength && !isLimited {
				t.Errorf("the largest %s has %d bytes, and %s holds %d: lower its maxima, or check its length and add it to limitingFunctions", name, length, c.name, c.maxLength)
			}
		}
	}
	for name := range limitingFunctions {
		if !isLimitNeeded[name] {
			t.Errorf("%s is in limitingFunctions, expected only types that can exceed a container", name)
		}
	}
}

func TestLinksOfAnySizeFitInAHelloReply(t *testing.T) {
	t.Parallel()
	omittedLength := (protocol.MaxLinksPerReply - peermsg.MaxLinksPerUpdate) * wiretest.Measure(&schema.EpochLink{}).Length
	if length := wiretest.Measure(&peermsg.HelloReply{}).Length - omittedLength; length > payloadLength {
		t.Errorf("a HelloReply with %d links has up to %d bytes, expected at most %d", peermsg.MaxLinksPerUpdate, length, payloadLength)
	}
}

func TestEntriesOfAnyBatchFitInAFetch(t *testing.T) {
	t.Parallel()
	addedLength := envelopeLength + wiretest.Measure(&schema.CertificateEntry{}).Length - wiretest.Measure(&schema.Request{}).Length
	derivedCount := state.MaxBatchEntries - state.MaxBatchRequests
	if length := state.MaxBatchLength + state.MaxBatchRequests*addedLength + derivedCount*schema.MaxEntryLength; length > peermsg.MaxBatchBytes {
		t.Errorf("the entries of a batch have up to %d bytes, expected at most %d", length, peermsg.MaxBatchBytes)
	}
}

func TestNoMessageDecodesToListsLargerThanAPayload(t *testing.T) {
	t.Parallel()
	messages := []wire.Message{&protocol.Frame{}, &protocol.RunReply{}}
	for _, c := range containers {
		messages = append(messages, c.messages...)
	}
	for _, message := range messages {
		if listBytes := wiretest.Measure(message).ListBytes; listBytes > transport.MaxPeerPayloadLength {
			t.Errorf("the lists of a %T take up to %d bytes, expected at most %d: call LimitElements", message, listBytes, transport.MaxPeerPayloadLength)
		}
	}
}

func TestEveryTypeOfAPanickingEncoderIsChecked(t *testing.T) {
	t.Parallel()
	calls := findPanickingCalls(t)
	if len(calls["protocol.Frame"]) == 0 {
		t.Fatal("found no call that encodes a protocol.Frame, expected that of EncodeReply")
	}
	checked := slices.AppendSeq(slices.Clone(withoutContainer), maps.Keys(checkedElsewhere))
	for _, c := range containers {
		for _, message := range c.messages {
			checked = append(checked, getTypeName(message))
		}
	}
	for name, positions := range calls {
		if !slices.Contains(checked, name) {
			t.Errorf("%v encodes a %s, and panics if that is too long: use wire.Encode, or add the type to a table of this file", positions, name)
		}
	}
	sources := readSources(t)
	for _, function := range slices.AppendSeq(slices.Collect(maps.Values(checkedElsewhere)), maps.Values(limitingFunctions)) {
		if function != "" && !strings.Contains(sources, "func "+function+"(") && !strings.Contains(sources, ") "+function+"(") {
			t.Errorf("a table names the function %s, which does not exist", function)
		}
	}
}
