package publication

import (
	"bytes"
	"testing"

	"github.com/lomafreight/septet/internal/base/crl"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

// The server holds every third list. Each list has 1,000 entries, and replaces the oldest one of its predecessor.
func TestPatchFollowsTheChangesSinceABaseThatTheServerHasNotHeld(t *testing.T) {
	const listCount, maxEntryLength = 3*maxStepCount + 31, 24
	log := verifytest.NewLog(7)
	log.PublishAuthority()
	var indexes, serials []int64
	var lists [][]byte
	var latest *Signed
	for serial := range int64(999) {
		serials = append(serials, serial+1)
	}
	for position := range listCount {
		serials = append(serials, serials[len(serials)-1]+1)
		index, der := log.AppendRevocationList(serials[position:]...)
		if indexes, lists = append(indexes, index), append(lists, der); position%3 == 0 {
			latest = New(latest, &schema.Receipt{Index: index}, [][]byte{der}, nil)
		}
	}
	for position, base := range lists {
		reply, distance := latest.BuildReply(protocol.RevocationListQuery{BaseIndex: indexes[position]}).(*protocol.Committed), listCount-1-position
		if actual := testutil.Must(crl.ApplyPatch(base, reply.Signed)); !bytes.Equal(actual, lists[listCount-1]) {
			t.Fatalf("the reply for the base %d lists back yields another list", distance)
		}
		if isKnown := distance <= 3*maxStepCount; crl.IsPatch(reply.Signed) != isKnown || isKnown && len(reply.Signed) > 300+2*maxEntryLength*(distance+2) {
			t.Errorf("the reply for the base %d lists back has %d bytes", distance, len(reply.Signed))
		}
	}
	recovered := New(latest, &schema.Receipt{Index: indexes[1]}, lists[1:2], nil)
	for _, baseIndex := range []int64{0, indexes[0], indexes[2]} {
		if crl.IsPatch(recovered.BuildReply(protocol.RevocationListQuery{BaseIndex: baseIndex}).(*protocol.Committed).Signed) {
			t.Errorf("after a recovery, the base %d gets a patch", baseIndex)
		}
	}
}
