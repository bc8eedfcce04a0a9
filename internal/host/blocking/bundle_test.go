package blocking

import (
	"context"
	"crypto/x509"
	"errors"
	"math"
	"math/big"
	"path/filepath"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
	"github.com/lomafreight/septet/verify/verifytest"
)

// commitPublication returns a correct replica's reply for a new bundle of two roots.
func commitPublication(t *testing.T, log *verifytest.Log, extraRoots ...schema.ExtraRoot) *protocol.Committed {
	index, encoded, lists := log.AppendBundle(extraRoots...)
	log.Commit()
	base, _, err := pki.Split(lists[0])
	testutil.RequireNoError(t, err)
	parts := protocol.PublicationParts{Bundle: string(encoded), SecondList: string(pki.DiffRevocationLists(base, lists[1]))}
	return &protocol.Committed{Receipt: *log.BuildReceipt(index), Signed: lists[0], Publication: parts}
}

func TestPublicationMustBeCompleteAndUnchanged(t *testing.T) {
	log := verifytest.NewLog(7)
	log.PublishAuthority()
	earlier := commitPublication(t, log)
	valid := commitPublication(t, log, schema.ExtraRoot{Name: "valid", Certificate: log.Chain.Root().Raw, RevocationList: earlier.Signed},
		schema.ExtraRoot{Name: "malformed", Certificate: []byte{1}}, schema.ExtraRoot{Name: "malformed-crl", Certificate: log.Chain.Root().Raw, RevocationList: []byte{1}})
	list, err := verifyPublication(log.Chain, valid.Signed, valid, nil)
	testutil.RequireNoError(t, err)
	if rootCount, listCount := len(list.Bundle.ListCertificates()), len(list.ListAll()); rootCount != 3 || listCount != 3 {
		t.Errorf("the result has %d roots and %d CRLs, expected 3 of each", rootCount, listCount)
	}
	for name, modify := range map[string]func(*protocol.Committed){
		"receipt of the first CRL": func(r *protocol.Committed) { r.Receipt = *log.BuildReceipt(r.Receipt.Index - 2) },
		"no bundle":                func(r *protocol.Committed) { r.Publication.Bundle = "" },
		"earlier bundle":           func(r *protocol.Committed) { r.Publication.Bundle = earlier.Publication.Bundle },
		"earlier first CRL":        func(r *protocol.Committed) { r.Signed = earlier.Signed },
		"no second CRL":            func(r *protocol.Committed) { r.Publication.SecondList = "" },
		"earlier second CRL":       func(r *protocol.Committed) { r.Publication.SecondList = earlier.Publication.SecondList },
		"truncated patch":          func(r *protocol.Committed) { r.Publication.SecondList = "\x00" },
	} {
		reply := *valid
		modify(&reply)
		_, err := verifyPublication(log.Chain, reply.Signed, &reply, []byte(earlier.Publication.Bundle))
		if !errors.Is(err, ErrInvalid) {
			t.Errorf("%s: error is %v, expected ErrInvalid", name, err)
		}
	}
}

func TestBundleOutlastsARestartButNotARecoveryThatDropsIt(t *testing.T) {
	log := verifytest.NewLog(7)
	log.PublishAuthority()
	log.Commit()
	dropped := log.Fork()
	reply := commitPublication(t, dropped)
	config := Config{GenesisHash: log.Chain.GenesisHash(), Replicas: []string{"127.0.0.1:1"}, Chain: log.Chain, StateFile: filepath.Join(t.TempDir(), "state")}
	openClient := func(expectedRootCount int) *Client {
		t.Helper()
		c, err := New(config)
		testutil.RequireNoError(t, err)
		t.Cleanup(c.Close)
		if count := len(c.Bundle().Roots); count != expectedRootCount {
			t.Fatalf("the client starts with %d roots, expected %d", count, expectedRootCount)
		}
		return c
	}
	acceptReply := func(c *Client, reply *protocol.Committed) {
		list, err := c.verifyRevocationList(reply.Signed, reply, nil)
		testutil.RequireNoError(t, err)
		c.revocations.observeFetch(list)
	}
	acceptReply(openClient(1), reply)
	restarted := openClient(2)
	acceptReply(restarted, reply)
	testutil.RequireNoError(t, restarted.applyRecovery(log.Recover(4, 5, 6)))
	index, der := log.AppendRevocationList()
	log.Commit()
	acceptReply(restarted, &protocol.Committed{Receipt: *log.BuildReceipt(index), Signed: der})
	openClient(1)
}

// buildBundle returns a bundle with one root for each ID, whose subject is that ID.
func buildBundle(version int64, ids ...schema.RootID) *verify.Bundle {
	bundle := &verify.Bundle{Version: version}
	for _, id := range ids {
		bundle.Roots = append(bundle.Roots, verify.Root{Certificate: &x509.Certificate{RawSubject: []byte{byte(id)}}, ID: id, Status: schema.RootActive})
	}
	return bundle
}

func newOfflineClient(t *testing.T, log *verifytest.Log) *Client {
	c, err := New(Config{GenesisHash: log.Chain.GenesisHash(), Replicas: []string{"127.0.0.1:1"}, Chain: log.Chain})
	testutil.RequireNoError(t, err)
	t.Cleanup(c.Close)
	return c
}

func TestRenewalIsDueOnceTheRootHasLeftTheBundle(t *testing.T) {
	c := newOfflineClient(t, verifytest.NewLog(7))
	list := &RevocationList{RevocationList: new(x509.RevocationList), Bundle: buildBundle(100, 1, 3)}
	for root, expected := range map[schema.RootID]bool{0: true, 1: false, 2: true, 3: false, 4: false} {
		identity := &Identity{client: c, root: root, renewalBootTime: math.MaxInt64, renewalTime: time.Now().Add(time.Hour)}
		if isDue := identity.isRenewalDue(list); isDue != expected {
			t.Errorf("root %d: isRenewalDue is %t, expected %t", root, isDue, expected)
		}
	}
}

func TestIdentityTrustsTheLaterBundle(t *testing.T) {
	for name, test := range map[string]struct {
		held, stored  *verify.Bundle
		isHeldTrusted bool
	}{
		"initial bundle":           {buildBundle(0, 0), buildBundle(40, 0, 1), false},
		"stale bundle":             {buildBundle(20, 0), buildBundle(40, 0, 1), false},
		"later bundle":             {buildBundle(60, 0, 1), buildBundle(40, 0), true},
		"evicted root":             {buildBundle(60, 1, 2), buildBundle(40, 0, 1), true},
		"nil Bundle, known root":   {buildBundle(20, 0), nil, true},
		"nil Bundle, evicted root": {buildBundle(60, 1, 2), nil, true},
		"nil Bundle, unknown root": {buildBundle(20), nil, false},
	} {
		identity := &Identity{client: newOfflineClient(t, verifytest.NewLog(7))}
		identity.client.trust.bundle.Store(test.held)
		leaf := &x509.Certificate{RawIssuer: []byte{0}, SerialNumber: big.NewInt(50)}
		selected := identity.SelectBundle(&Credential{Certificate: Certificate{Leaf: leaf, Bundle: test.stored}})
		if isHeldTrusted := selected == test.held; isHeldTrusted != test.isHeldTrusted {
			t.Errorf("%s: isHeldTrusted is %t, expected %t", name, isHeldTrusted, test.isHeldTrusted)
		}
	}
}

func TestIdentityDistrustsAStoredBundleThatARecoveryHasDropped(t *testing.T) {
	log := verifytest.NewLog(7)
	log.PublishAuthority()
	log.Commit()
	reply := commitPublication(t, log.Fork())
	stored := testutil.Must(verifyPublication(log.Chain, reply.Signed, reply, nil)).Bundle
	credential := &Credential{Certificate: Certificate{Leaf: &x509.Certificate{RawIssuer: log.Chain.Root().RawSubject}, Bundle: stored}}
	identity := &Identity{client: newOfflineClient(t, log)}
	testutil.RequireNoError(t, identity.client.applyRecovery(log.Recover(4, 5, 6)))
	if version := identity.SelectBundle(credential).Version; version != 0 {
		t.Errorf("the trusted bundle has version %d, expected 0", version)
	}
}

func TestWaitForCredentialSkipsACredentialOfARetiredRoot(t *testing.T) {
	withRetiredRoot := buildBundle(100, 0, 1, 2)
	withRetiredRoot.Roots[0].Status, withRetiredRoot.Roots[1].Status = schema.RootRetired, schema.RootRetiring
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for name, test := range map[string]struct {
		bundle     *verify.Bundle
		issuerID   byte
		isReturned bool
	}{
		"retired root":            {withRetiredRoot, 0, false},
		"retiring root":           {withRetiredRoot, 1, true},
		"active root":             {withRetiredRoot, 2, true},
		"evicted root":            {buildBundle(100, 2, 3), 1, false},
		"bundle before that root": {buildBundle(20, 2, 3), 4, true},
	} {
		leaf := &x509.Certificate{RawIssuer: []byte{test.issuerID}, SerialNumber: big.NewInt(50), NotAfter: time.Now().Add(time.Hour)}
		identity := &Identity{client: newOfflineClient(t, verifytest.NewLog(7)), credential: &Credential{Certificate: Certificate{Leaf: leaf}}}
		identity.client.revocations.list = &RevocationList{RevocationList: new(x509.RevocationList), Bundle: test.bundle}
		if _, err := identity.WaitForCredential(ctx); (err == nil) != test.isReturned {
			t.Errorf("%s: error is %v, expected a credential: %t", name, err, test.isReturned)
		}
	}
}
