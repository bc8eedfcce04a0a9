package ingress

import (
	"bytes"

	"github.com/lomafreight/septet/internal/consensus/admission"
)

// All calls for one request take one turn, but each costs a reply, and a relayed one a signature if it is refused.
// So each source may add maxDuplicates calls to a submission. See journal/relay-shares.md.
const maxDuplicates = 8

// A duplicateSource is the share of an account or of a relay, or else one connection of an unenrolled key. Within
// a relay's share, the keys in the request are a source of their own, which the relay's other hosts cannot use up.
// Those are the author's, and that of an enrolling host, whose token is the author.
type duplicateSource struct {
	share      admission.Payer
	connection *Client
	isParty    bool
}

func (w *waiter) getDuplicateSource(encoded []byte) duplicateSource {
	source := duplicateSource{share: getShare(w.payer), isParty: bytes.Contains(encoded, w.key[:])}
	if source.share.Account == unenrolledAccount {
		source.connection = w.client
	}
	return source
}

// countDuplicate reports whether the source of w may add another call to s. A cancelled call keeps counting.
func (s *submission) countDuplicate(w *waiter) bool {
	source := w.getDuplicateSource(s.Encoded)
	if s.duplicateCounts[source] == maxDuplicates {
		return false
	}
	if s.duplicateCounts == nil {
		s.duplicateCounts = map[duplicateSource]int{}
	}
	s.duplicateCounts[source]++
	return true
}
