package revocation_test

import (
	"errors"
	"testing"

	"github.com/lomafreight/septet/internal/base/crl"
	"github.com/lomafreight/septet/internal/host/revocation"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

// commitPublication returns a correct replica's reply for a new bundle of two roots.
func commitPublication(t *testing.T, log *verifytest.Log, extraRoots ...schema.ExtraRoot) *protocol.Committed {
	index, encoded, lists := log.AppendBundle(extraRoots...)
	log.Commit()
	second, err := crl.Split(lists[1])
	testutil.RequireNoError(t, err)
	parts := protocol.PublicationParts{Bundle: string(encoded), SecondList: string(crl.EncodePatch(second, crl.Changes{}))}
	return &protocol.Committed{Receipt: *log.BuildReceipt(index), Signed: lists[0], Publication: parts}
}

func TestPublicationMustBeCompleteAndUnchanged(t *testing.T) {
	log := verifytest.NewLog(7)
	log.PublishAuthority()
	earlier := commitPublication(t, log)
	valid := commitPublication(t, log, schema.ExtraRoot{Name: "valid", Certificate: log.Chain.Root().Raw, RevocationList: earlier.Signed},
		schema.ExtraRoot{Name: "malformed", Certificate: []byte{1}}, schema.ExtraRoot{Name: "malformed-crl", Certificate: log.Chain.Root().Raw, RevocationList: []byte{1}})
	list, err := revocation.VerifyPublication(log.Chain, valid.Signed, valid, nil)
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
		_, err := revocation.VerifyPublication(log.Chain, reply.Signed, &reply, []byte(earlier.Publication.Bundle))
		if !errors.Is(err, schema.ErrInvalid) {
			t.Errorf("%s: error is %v, expected ErrInvalid", name, err)
		}
	}
}
