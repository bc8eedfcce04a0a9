package state

import (
	"github.com/lomafreight/septet/internal/trie"
	"github.com/lomafreight/septet/schema"
)

// prefetchCount requests have their records loaded together.
const prefetchCount = 32

// prefetchRecords loads the records that the requests of hosts will read and change into the
// processor's cache. It has no other effect. See journal/audit-replay-pipeline.md.
func prefetchRecords(records *trie.Editor, requests []VerifiedRequest) {
	var buffer [2 * prefetchCount]trie.Key
	keys := buffer[:0]
	for i := range requests {
		if name := getTargetName(&requests[i]); name != nil {
			keys = append(keys, kindPrincipal.hashKey(requests[i].Author[:]), makeInstanceKey(*name))
		}
	}
	values := records.GetMany(keys)
	keys = buffer[:0]
	for i := 0; i < len(values); i += 2 {
		if values[i] != nil {
			keys = append(keys, kindHost.nameKey(decodeRecord[principal](values[i]).Name))
		}
	}
	records.GetMany(keys)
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
