package state

import (
	"encoding/binary"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/lomafreight/septet/schema"
)

// A requestFilter holds twice as many requests as the state has expiring records, within these bounds. A host's head may be that of its previous
// certificate, so those of a View must cover two renewals of every instance. They take at most 8 MB. With requestsPerWord, about
// one in 200 unlogged requests passes a full filter.
const minFilterRequests, maxFilterRequests, requestsPerWord = 1 << 10, 1 << 20, 4

// A requestFilter is a Bloom filter of the IDs of the requests that have run since the log had firstIndex entries, until
// the next filter began. One goroutine adds IDs while others read it.
type requestFilter struct {
	firstIndex int64
	words      []atomic.Uint64
	// addedCount is for the goroutine that adds.
	addedCount int
}

// getBits returns the word of id and four of its bits. An author who chooses IDs only causes lookups in the trie.
func (f *requestFilter) getBits(id *schema.Hash) (word *atomic.Uint64, mask uint64) {
	index := uint64(binary.LittleEndian.Uint32(id[:])) * uint64(len(f.words)) >> 32
	return &f.words[index], 1<<(id[4]%64) | 1<<(id[5]%64) | 1<<(id[6]%64) | 1<<(id[7]%64)
}

// recentRequests spares View.FindRequest two walks of the trie for most requests that are not logged. No rule depends on it.
// It has the latest requestFilters, newest first, and then nil. They also have the requests of later
// Views, and those that were refused or rolled back.
type recentRequests [4]*requestFilter

// addRequests takes those of the batch at firstIndex, and the number of expiring records.
func (r *recentRequests) addRequests(firstIndex int64, requests []VerifiedRequest, recordCount int) {
	if r[0] == nil || r[0].addedCount >= len(r[0].words)*requestsPerWord {
		wordCount := min(max(2*recordCount, minFilterRequests), maxFilterRequests) / requestsPerWord
		copy(r[1:], r[:])
		r[0] = &requestFilter{firstIndex: firstIndex, words: make([]atomic.Uint64, wordCount)}
	}
	filter := r[0]
	filter.addedCount += len(requests)
	for group := range slices.Chunk(requests, prefetchCount) {
		var loaded uint64 // The cache misses of loads overlap, and those of atomic writes do not.
		for i := range group {
			word, _ := filter.getBits(&group[i].ID)
			loaded |= word.Load()
		}
		runtime.KeepAlive(loaded)
		for i := range group {
			word, mask := filter.getBits(&group[i].ID)
			word.Or(mask)
		}
	}
}

// mayBeLogged is false only if request has no entry. That cannot precede the log size which its sequence number claims.
func (r *recentRequests) mayBeLogged(request *VerifiedRequest) bool {
	for _, filter := range r {
		if filter == nil {
			break
		}
		if word, mask := filter.getBits(&request.ID); word.Load()&mask == mask {
			return true
		}
		if filter.firstIndex <= schema.SequenceLogSize(request.Sequence) {
			return false
		}
	}
	return true
}
