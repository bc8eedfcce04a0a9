package state

import (
	"runtime"

	"github.com/lomafreight/septet/schema"
)

// prefetchCount requests have their records loaded together.
const prefetchCount = 32

// prefetchRecords loads the records that the requests of hosts will read into the processor's
// cache. It has no other effect. See journal/audit-replay-pipeline.md.
func prefetchRecords(records recordStore, indexes *indexes, requests []VerifiedRequest) {
	keys := indexes.prefetchKeys[:0]
	var loaded uint64
	for i := range requests {
		if request := requests[i].Request; request != nil {
			if cached := indexes.authors[request.Author]; cached != nil {
				loaded |= uint64(len(cached.Name)) | cached.RevocationSequence | uint64(cached.recordKey[31])
			}
		}
	}
	runtime.KeepAlive(loaded)
	for i := range requests {
		if name := getTargetName(&requests[i]); name != nil {
			keys = append(keys, makeInstanceKey(*name))
		} else if requests[i].Request != nil {
			if o, isEnroll := requests[i].Operation.(*schema.Enroll); isEnroll {
				keys = append(keys, kindPrincipal.hashKey(o.HostKey[:]), kindHost.nameKey(o.Host))
			}
		}
	}
	records.PrefetchValues(keys)
}

// getTargetName returns the instance that a host's request is about, or nil.
func getTargetName(request *VerifiedRequest) *schema.InstanceName {
	if request.Request == nil {
		return nil
	}
	switch o := request.Operation.(type) {
	case *schema.Issue:
		return &o.Name
	case *schema.Register:
		return &o.Name
	case *schema.Deregister:
		return &o.Name
	default:
		return nil
	}
}
