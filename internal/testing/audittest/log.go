// Package audittest runs the production state machine and log store without consensus, and serves
// the result like a replica. A Log holds every key, so it can also commit what replicas must not.
//
// Invariant: two Logs that get the same calls are equal, which is how a test builds a fork.
package audittest

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"filippo.io/edwards25519"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/crypto/dkg"
	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/log/tiles"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
	"github.com/lomafreight/septet/verify/verifytest"
)

// A Log is a cluster of seven members with one admin. Its methods panic on misuse. Only its handler
// may run concurrently with them.
type Log struct {
	Store   *logstore.Store
	Machine *state.Machine
	// Time is that of the next batch.
	Time schema.Timestamp
	// MaxStateVersion is what the members report in RenewMembers.
	MaxStateVersion uint16

	hash schema.Hash
	// keys holds every signing key that a member has had.
	keys     map[schema.PublicKey]ed25519.PrivateKey
	logKey   edwards25519.Scalar
	secrets  map[schema.MemberID]*dkg.Secrets
	sequence uint64
	// unstored holds the entries since the last Publish.
	unstored [][]byte

	mutex      sync.Mutex
	chain      *verify.Chain
	head       *schema.Head
	snapshot   []byte
	recoveries []schema.RecoveryRecord
}

// NewLog returns a Log that can issue certificates. Its members' addresses are not served.
func NewLog(directory disk.FS, parameters schema.Parameters) *Log {
	l := &Log{Store: testutil.Must(logstore.Open(directory)), Time: 1_800_000_000_000, MaxStateVersion: state.MaxStateVersion, keys: map[schema.PublicKey]ed25519.PrivateKey{}}
	genesis := &schema.Genesis{Domain: "example.test", Time: l.Time, Parameters: parameters}
	genesis.Admins = schema.Admins{Threshold: 1, Keys: []schema.PublicKey{schema.PublicKeyOf(verifytest.DeriveKey("admin"))}}
	for id := schema.MemberID(1); id <= 7; id++ {
		name := fmt.Sprint("r", id)
		genesis.Members = append(genesis.Members, schema.Member{ID: id, Name: name, SigningKey: l.addKey(name), Datacenter: "east", Address: name + ".invalid:7700"})
	}
	machine, first, err := state.New(genesis)
	l.Machine, l.hash, l.unstored = testutil.Must(machine, err), genesis.Hash(), first.Entries
	l.chain = testutil.Must(verify.NewChain(genesis, l.hash))
	l.secrets = map[schema.MemberID]*dkg.Secrets{}
	l.publishAuthority()
	l.RenewMembers()
	grant := schema.Grant{Services: []string{"*"}, Networks: []string{"10.0.0.0/8"}, MaxInstances: 1 << 24, OperationsPerMinute: 1 << 24}
	token := &schema.CreateToken{TokenKey: schema.PublicKeyOf(verifytest.DeriveKey("token")), Group: "all", Lifetime: time.Hour, MaxUses: 1 << 24}
	l.Execute(l.Sign("admin", &schema.SetGroup{Group: "all", Grant: grant}), l.Sign("admin", token))
	l.Publish()
	return l
}

func (l *Log) addKey(label string) schema.PublicKey {
	key := verifytest.DeriveKey(label)
	l.keys[schema.PublicKeyOf(key)] = key
	return schema.PublicKeyOf(key)
}

// GenesisHash returns the trust anchor.
func (l *Log) GenesisHash() schema.Hash { return l.hash }

// GetChain returns the epoch chain.
func (l *Log) GetChain() *verify.Chain { return l.chain }

// ForgetEpochs replaces the epoch chain by an earlier one, whose members then sign the heads.
func (l *Log) ForgetEpochs(earlier *verify.Chain) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.chain = earlier
}

// GetHead returns the head of the last Publish.
func (l *Log) GetHead() *schema.Head { return l.head }

// Sign returns a request by the key that verifytest.DeriveKey gives for author.
func (l *Log) Sign(author string, operation schema.Operation, approvers ...string) *schema.Request {
	request := l.signWithKey(verifytest.DeriveKey(author), operation)
	for _, approver := range approvers {
		request.Approve(l.hash, verifytest.DeriveKey(approver))
	}
	return request
}

// NewSigner returns a function that signs one request of the next batches, on any goroutine.
func (l *Log) NewSigner() func(ed25519.PrivateKey, schema.Operation) *schema.Request {
	view := l.Machine.View()
	l.sequence = schema.NextSequence(l.sequence, view.LogSize())
	sequence := l.sequence
	return func(author ed25519.PrivateKey, operation schema.Operation) *schema.Request {
		return testutil.Must(schema.NewRequestInGeneration(l.hash, view.Seal().Generation, author, sequence, view.Seal().Age+10*time.Minute, operation))
	}
}

func (l *Log) signWithKey(author ed25519.PrivateKey, operation schema.Operation) *schema.Request {
	return l.NewSigner()(author, operation)
}

// SignEnroll returns the request that enrols a host, whose key is derived from its name.
func (l *Log) SignEnroll(host string) *schema.Request {
	return l.Sign("token", &schema.Enroll{Host: host, Datacenter: "east", HostKey: schema.PublicKeyOf(verifytest.DeriveKey(host))}, host)
}

// RenewMembers gives every member a new transport certificate.
func (l *Log) RenewMembers() {
	var requests []*schema.Request
	for _, member := range l.chain.Latest().Members {
		renewal := &schema.RenewTransport{Member: member.Name, TransportKey: l.addKey("transport"), MaxStateVersion: l.MaxStateVersion}
		requests = append(requests, l.signWithKey(l.keys[member.SigningKey], renewal))
	}
	l.Execute(requests...)
}

// RotateKey ends the epoch with a new signing key for the member at a position from 0.
func (l *Log) RotateKey(position int) {
	label := fmt.Sprint("key of slot ", l.Machine.View().Seal().Slot, " at ", l.Time)
	request := l.signWithKey(l.keys[l.chain.Latest().Members[position].SigningKey], &schema.RotateSigningKey{NewKey: l.addKey(label)})
	request.Approve(l.hash, verifytest.DeriveKey(label))
	l.Execute(request)
}

// Execute runs one batch without checking signatures, and requires that it accepts every request.
// It returns the new entries, which the caller may modify until the next Publish.
func (l *Log) Execute(requests ...*schema.Request) [][]byte {
	verified := make([]state.VerifiedRequest, len(requests))
	for i, request := range requests {
		verified[i] = state.VerifiedRequest{Request: request, ID: request.ID(l.hash)}
	}
	result := l.Machine.Execute(1, l.Time, verified)
	for _, outcome := range result.Outcomes {
		if outcome.Refusal != nil {
			panic("audittest: " + outcome.Refusal.Error())
		}
	}
	l.unstored = append(l.unstored, result.Entries...)
	entries := l.unstored[len(l.unstored)-len(result.Entries):]
	if result.View.EndsEpoch() {
		l.Publish()
	}
	return entries
}

// Publish stores the executed batches and serves their head, which the first five members cosign.
func (l *Log) Publish() *schema.Head {
	tree := testutil.Must(l.Store.Append(l.unstored))
	testutil.Must(0, l.Store.Maintain())
	seal, _ := testutil.Must(schema.ParseEntry(l.unstored[len(l.unstored)-1])).(*schema.Seal)
	head := &schema.Head{Tree: schema.Tree{Size: tree.N, Root: tree.Hash}, Seal: *seal, SealProof: testutil.Must(l.Store.ProveInclusion(tree.N-1, tree.N))}
	for _, member := range l.chain.Latest().Members[:5] {
		signature := schema.Sign(l.keys[member.SigningKey], head.CosignatureMessage(l.chain.Origin(), seal.CosignatureTime()))
		head.Cosignatures = append(head.Cosignatures, schema.Cosignature{Member: member.ID, Signature: signature})
	}
	if authority := l.chain.Latest().Authority; authority != nil {
		head.OriginSignature = new(signWithScalar(&l.logKey, authority.LogKey[:], head.NoteText(l.chain.Origin())))
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.head, l.unstored = head, nil
	if l.chain.IsBoundary(seal) {
		l.chain = testutil.Must(l.chain.Extend([]schema.EpochLink{{Boundary: *head, Next: *l.Machine.View().Membership()}}))
	}
	return head
}

// SaveSnapshot serves the state of the last Publish as the replay start.
func (l *Log) SaveSnapshot() {
	snapshot := l.GetVersion().Snapshot
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.snapshot = snapshot
}

// NewHandler returns the equivalent of a replica's log listener.
func (l *Log) NewHandler() http.Handler {
	getPublished := func() (*verify.Chain, *schema.Head, []byte) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return l.chain, l.head, l.snapshot
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/chain/{epoch}", func(w http.ResponseWriter, r *http.Request) {
		chain, head, _ := getPublished()
		epoch, _ := strconv.ParseUint(r.PathValue("epoch"), 10, 64)
		_, _ = w.Write(wire.Marshal(buildChainReply(chain, head, epoch)))
	})
	mux.HandleFunc("/recoveries", func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(wire.Marshal(l.buildRecoveriesReply(0))) })
	mux.HandleFunc("/first-index", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, l.Store.FirstIndex()) })
	mux.HandleFunc("/snapshot", func(w http.ResponseWriter, r *http.Request) {
		if _, _, snapshot := getPublished(); snapshot != nil {
			http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(snapshot))
		} else {
			http.NotFound(w, r)
		}
	})
	mux.Handle("/", tiles.NewHandler(tiles.Config{Store: l.Store, CommittedSize: l.Store.Size, Checkpoint: func() []byte {
		chain, head, _ := getPublished()
		return testutil.Must(chain.FormatCheckpoint(head))
	}}))
	return mux
}
