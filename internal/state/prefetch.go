package state

import (
	"runtime"
	"slices"

	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// prefetchCount requests have their records loaded together.
const prefetchCount = 32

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
			if o, isIssue := request.Operation.(*schema.Issue); isIssue && o.Incarnation != 0 {
				if cached := indexes.incarnationsByID[o.Incarnation]; cached != nil {
					loaded |= cached.HostKey[0] | byte(indexes.incarnationsByIndex[cached.Index].Status)
				}
			}
		}
	}
	for _, author := range authors {
		if author != nil {
			loaded |= loadFirstBytes(author.Name, author.Group, author.Datacenter) | author.recordKey[0] | author.recordKey[31]
		}
	}
	runtime.KeepAlive(loaded)

	keys := indexes.prefetchKeys[:0]
	for i := range requests {
		if name := getTargetName(&requests[i]); name != nil {
			keys = append(keys, requests[i].getTargetKey(name), makeRequestKey(&requests[i]))
			if _, isRelease := requests[i].Operation.(*schema.Release); isRelease && authors[i] != nil {
				keys = append(keys, makePageKey(authors[i].recordKey, openPageFlag))
			}
		} else if requests[i].Request != nil {
			if o, isEnroll := requests[i].Operation.(*schema.Enroll); isEnroll {
				keys = append(keys, kindPrincipal.hashKey(o.HostKey[:]), kindHost.nameKey(o.Host))
			}
		}
	}
	records.PrefetchValues(keys)
}

// PrefetchInstances loads the records that operations are about into the processor's cache. An operation may be nil.
func (v *View) PrefetchInstances(operations []schema.Operation) {
	records := trie.Reader{Trie: v.records}
	for group := range slices.Chunk(operations, prefetchCount) {
		keys := make([]trie.Key, 0, prefetchCount)
		for _, operation := range group {
			if name := schema.GetTargetName(operation); name != nil {
				keys = append(keys, makeInstanceKey(*name))
			}
		}
		records.PrefetchValues(keys)
	}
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
