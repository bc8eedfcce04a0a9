package peers

import (
	"reflect"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// A relay can serve a host's other requests and withhold one, whose timeouts are shorter than the delay of the fallback.
// So the wait of a request that has timed out counts for the next one with the same subject.

// A requestSubject is the same for a request and for its retries, which are signed anew.
type requestSubject struct {
	operationType reflect.Type
	// instance is zero for an operation on the host.
	instance schema.InstanceName
}

func getRequestSubject(submit *protocol.RelayedSubmit) (subject requestSubject) {
	request, err := schema.ParseRequest(submit.Request)
	if err != nil {
		return subject
	}
	switch subject.operationType = reflect.TypeOf(request.Operation); operation := request.Operation.(type) {
	case *schema.Issue:
		subject.instance = operation.Name
	case *schema.IssueJWT:
		subject.instance = operation.Name
	case *schema.Register:
		subject.instance = operation.Name
	case *schema.Deregister:
		subject.instance = operation.Name
	case *schema.Release:
		subject.instance = operation.Name
	}
	return subject
}

// takeWaitStart returns the start of the first unserved request with the subject of submit, which may be nil, or else now.
func (h *relayHealth) takeWaitStart(submit *protocol.RelayedSubmit, now time.Duration) time.Duration {
	if submit == nil || len(h.unservedSince) == 0 {
		return now
	}
	subject := getRequestSubject(submit)
	if since := h.unservedSince[subject]; since != nil {
		delete(h.unservedSince, subject)
		return *since
	}
	return now
}

// recordUnservedRequest keeps the start of the wait of a request that has timed out, for maxBypassDuration.
func (s *Set) recordUnservedRequest(submit *protocol.RelayedSubmit, waitStart time.Duration) {
	h, subject := &s.relays.relayHealth, getRequestSubject(submit)
	if h.unservedSince == nil {
		h.unservedSince = map[requestSubject]*time.Duration{}
	}
	h.unservedSince[subject] = &waitStart
	s.env.After(maxBypassDuration, func() {
		if h.unservedSince[subject] == &waitStart {
			delete(h.unservedSince, subject)
		}
	})
}
