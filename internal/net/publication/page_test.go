package publication

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/crl"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

// A changingList is a server whose list gains and loses random entries.
type changingList struct {
	*Signed
	random *rand.Rand
	// all has the entries that may be listed.
	all      crl.Parts
	isListed []bool
}

const entryLength = 22

func newChangingList(entryCount int) *changingList {
	log, serials := verifytest.NewLog(7), make([]int64, entryCount)
	log.PublishAuthority()
	for index := range serials {
		serials[index] = 1<<20 + int64(index)
	}
	_, der := log.AppendRevocationList(serials...)
	return &changingList{random: rand.New(rand.NewPCG(1, 2)), all: testutil.Must(crl.Split(der)), isListed: make([]bool, entryCount)}
}

func (l *changingList) publishChanges(changeCount int) {
	for range changeCount {
		index := l.random.IntN(len(l.isListed))
		l.isListed[index] = l.random.IntN(8) > 0
	}
	parts := l.all
	parts.Entries = nil
	for index, entry := range slices.Collect(slices.Chunk(l.all.Entries, entryLength)) {
		if l.isListed[index] {
			parts.Entries = append(parts.Entries, entry...)
		}
	}
	l.Signed = New(l.Signed, &schema.Receipt{Index: l.GetIndex() + 1}, [][]byte{parts.Join()}, nil)
}

// The list changes 8 times during each page, so the download lasts far longer than the server retains changes.
func TestPagesOfChangingListsLeadToTheLatest(t *testing.T) {
	for _, hasBase := range []bool{false, true} {
		server := newChangingList(30_000)
		server.publishChanges(30_000)
		var base Base
		if hasBase {
			base = Base{server.GetIndex(), server.first.Entries}
		}
		server.publishChanges(30_000)
		var now time.Duration
		for {
			if reply, isWhole := server.BuildReply(protocol.RevocationListQuery{BaseIndex: base.Index}).(*protocol.Committed); isWhole {
				if der := testutil.Must(base.Entries.ApplyPatch(reply.Signed)); !bytes.Equal(der, server.Lists[0]) || now == 0 {
					t.Fatalf("hasBase=%t: the pages of %v yield another list", hasBase, now)
				}
				break
			}
			assembly := NewAssembly(base)
			var result *Base
			for ; result == nil; now += time.Second {
				page := server.BuildPage(assembly.BuildQuery(0))
				if length := len(page.Removed) + len(page.Added); length > protocol.MinPageLength || now > 40*time.Second {
					t.Fatalf("hasBase=%t: a page has %d bytes after %v", hasBase, length, now)
				}
				result = testutil.Must(assembly.ApplyPage(page, now))
				for range 8 {
					server.publishChanges(20)
				}
			}
			base = *result
		}
	}
}

func TestEarlierProgramGetsALongListWhole(t *testing.T) {
	server, call := newChangingList(10_000), new(protocol.GetRevocationList)
	server.publishChanges(10_000)
	if reply, isLong := server.BuildReply(call.Query).(*protocol.LongRevocationList); !isLong || reply.Length != int64(len(server.first.Entries)) {
		t.Errorf("the reply is %+v, expected the length %d", reply, len(server.first.Entries))
	}
	protocol.RequireWholeReply(call)
	if reply, isWhole := server.BuildReply(call.Query).(*protocol.Committed); !isWhole || !bytes.Equal(reply.Signed, server.Lists[0]) {
		t.Error("the reply to an earlier program lacks the list")
	}
}
