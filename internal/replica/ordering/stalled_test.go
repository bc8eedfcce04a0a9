package ordering

import (
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/replica/bundle"
	"github.com/lomafreight/septet/schema"
)

func TestStalledRequestIsVerifiedAndLocatedButNeitherPooledNorTimed(t *testing.T) {
	f := newExecutorFixture(t)
	p, requests := f.newBackup(), [][]byte{f.Source.SignEnroll("first").Marshal(), f.Source.SignEnroll("second").Marshal()}
	p.ReceiveStalled(3, schema.Hash{1}, requests)
	f.Clock.RunFor(time.Second)
	for index, digest := range hashRequests(requests) {
		expected := bundle.Location{Bundle: schema.Hash{1}, Index: uint16(index)}
		if known := f.executor.findVerified(digest); known == nil || known.location != expected {
			t.Errorf("request %d is %+v, expected a verified one at %v", index, known, expected)
		}
	}
	if p.pool.Len() != 0 || len(p.watched) != 0 {
		t.Errorf("%d requests are pooled and %d watched, expected none", p.pool.Len(), len(p.watched))
	}
}

func TestStalledRequestsOfOneSenderAreVerifiedWithinItsAllowance(t *testing.T) {
	f := newExecutorFixture(t)
	p, request := f.newBackup(), [][]byte{f.Source.SignEnroll("host").Marshal()}
	for p.waste.AdmitStalled(f.Clock.Now(), 3, 1) {
	}
	var isVerified []bool
	for _, sender := range []schema.MemberID{3, 4} {
		p.ReceiveStalled(sender, schema.Hash{1}, request)
		f.Clock.RunFor(time.Second)
		isVerified = append(isVerified, f.executor.findVerified(hashRequests(request)[0]) != nil)
	}
	if !slices.Equal(isVerified, []bool{false, true}) {
		t.Errorf("the request is verified %v, expected only for the second sender", isVerified)
	}
}
