package state

import (
	"runtime"

	"github.com/lomafreight/septet/internal/state/registry"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// prefetchCount requests have their records loaded together, and each has up to maxKeysPerRequest.
const prefetchCount, maxKeysPerRequest = 32, 6

// A prefetchSource is a trie.Trie or a recordStore.
type prefetchSource interface {
	recordSource
	PrefetchValues(keys []trie.Key)
}

// prefetchRecords loads what the requests of hosts will read into the processor's cache. It has no
// other effect. Each loop is short, so that its misses overlap. See journal/audit-replay-pipeline.md.
func prefetchRecords(records recordStore, indexes *indexes, requests []VerifiedRequest) {
	var loaded byte
	var authors [prefetchCount]*host
	for i := range requests {
		if request := &requests[i]; request.Request != nil {
			loaded |= request.Author[0] | request.Signature[0] | byte(len(request.Approvals))
			if name := getTargetName(request); name != nil {
				loaded |= loadFirstBytes(name.Service, name.Instance)
			}
		}
	}
	for i := range requests {
		if request := requests[i].Request; request != nil {
			authors[i] = indexes.authors[request.Author]
		}
	}
	for i := range requests {
		if name := getTargetName(&requests[i]); name != nil && indexes.services.isChanging {
			loaded |= byte(indexes.services.getService(name.Service).counts[statusUp].ipv4)
		}
	}
	indexes.services.isChanging = false
	for i := range requests {
		if request := requests[i].Request; request != nil {
			if cached := indexes.incarnationsByID[getIncarnationID(request.Operation)]; cached != nil {
				loaded |= cached.HostKey[0] | byte(indexes.incarnationsByIndex[cached.Index].Status)
			}
		}
	}
	for _, author := range authors {
		if author != nil {
			loaded |= loadFirstBytes(author.Name, author.Group, author.Datacenter) | author.recordKey[0] | author.recordKey[31]
		}
	}
	runtime.KeepAlive(loaded)

	prefetchStoredRecords(records, indexes.recordCache, indexes.supersedingEnd, requests, indexes.prefetchKeys[:])
}

// prefetchStoredRecords is the part of prefetchRecords that reads records, which a dry run needs too. A request whose author has
// seen a log of supersedingEnd entries skips checkNotCancelled. It overwrites the buffer keys.
func prefetchStoredRecords(records prefetchSource, cache *recordCache, supersedingEnd int64, requests []VerifiedRequest, keys []trie.Key) {
	// These are the keys of the records that name an uncached host or incarnation.
	principalKeys, referenceKeys := make([]trie.Key, 0, prefetchCount), make([]trie.Key, 0, prefetchCount)
	keys = keys[:0]
	var previous *schema.Request
	for i := range requests {
		request := &requests[i]
		if request.Request == nil {
			continue
		}
		author := cache.authors[request.Author]
		if name := getTargetName(request); name != nil {
			keys = append(keys, request.getTargetKey(name), makeRequestKey(request))
		}
		switch o := request.Operation.(type) {
		case *schema.Release:
			if author != nil {
				keys = append(keys, makePageKey(author.recordKey, openPageFlag))
			}
		case *schema.Enroll:
			keys = append(keys, kindPrincipal.hashKey(o.HostKey[:]), kindHost.nameKey(o.Host))
			continue
		case *schema.OpenIncarnation:
			referenceKeys = append(referenceKeys, registry.MakeProcessKey(request.Author, o.Process))
		}
		if previous != nil && previous.Author == request.Author { // The requests of one host are mostly adjacent.
			continue
		}
		previous = request.Request
		if author == nil {
			principalKeys = append(principalKeys, kindPrincipal.hashKey(request.Author[:]))
		}
		if id := getIncarnationID(request.Operation); id != 0 && cache.incarnationsByID[id] == nil {
			referenceKeys = append(referenceKeys, makeIncarnationIDKey(id))
		}
		if schema.SequenceLogSize(request.Sequence) < supersedingEnd {
			keys = append(keys, kindKeyActivity.hashKey(request.Author[:]))
		}
	}
	keys = append(append(keys, principalKeys...), referenceKeys...)
	records.PrefetchValues(keys)

	keys = keys[:0]
	for _, key := range principalKeys {
		if author, _ := loadRecord[principal](records, key); author.Role == roleHost {
			keys = append(keys, kindHost.nameKey(author.Name))
		}
	}
	for _, key := range referenceKeys {
		if reference, found := loadRecord[registry.Reference](records, key); found {
			keys = append(keys, registry.MakeIncarnationKey(reference.Index))
		}
	}
	records.PrefetchValues(keys)
}

// getIncarnationID returns the incarnation that a request about an instance names, or 0.
func getIncarnationID(operation schema.Operation) schema.IncarnationID {
	switch o := operation.(type) {
	case *schema.Issue:
		return o.Incarnation
	case *schema.Register:
		return o.Incarnation
	case *schema.Deregister:
		return o.Incarnation
	case *schema.Release:
		return o.Incarnation
	default:
		return 0
	}
}

// PrefetchInstances loads the records that operations are about into the processor's cache.
func (v *View) PrefetchInstances(operations []schema.Operation) {
	keys := make([]trie.Key, 0, len(operations))
	for _, operation := range operations {
		if name := schema.GetTargetName(operation); name != nil {
			keys = append(keys, makeInstanceKey(*name))
		}
	}
	v.records.PrefetchValues(keys)
}

// prefetchRequests loads the parts of requests that their entries hold. Another core has decoded them.
func prefetchRequests(certificates []pendingCertificate) {
	var loaded byte
	for i := range certificates {
		request := certificates[i].request
		loaded |= request.Author[0] | request.Signature[0] | byte(len(request.Approvals))
	}
	for i := range certificates {
		if o, isIssue := certificates[i].request.Operation.(*schema.Issue); isIssue {
			loaded |= loadFirstBytes(o.Name.Service, o.Name.Instance, o.Address)
			if key := o.PublicKeyInfo; len(key) > 0 {
				loaded |= key[0] | key[len(key)-1]
			}
		}
	}
	runtime.KeepAlive(loaded)
}

func loadFirstBytes(values ...string) (loaded byte) {
	for _, value := range values {
		if value != "" {
			loaded |= value[0]
		}
	}
	return loaded
}

// getTargetName returns the instance that a host's request is about, or nil.
func getTargetName(request *VerifiedRequest) *schema.InstanceName {
	if request.Request == nil {
		return nil
	}
	return schema.GetTargetName(request.Operation)
}
