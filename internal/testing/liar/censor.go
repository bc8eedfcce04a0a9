package liar

import (
	"slices"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
)

// getRequests returns the requests that a message asks the recipient to order, or nil.
func getRequests(p *packet) *[][]byte {
	switch message := p.message.(type) {
	case *peermsg.Forward:
		return &message.Requests
	case *peermsg.Bundle:
		return &message.Requests
	case *peermsg.Watch:
		return &message.Requests
	}
	return nil
}

// newCensor returns a behaviour that hides requests from the node, so that it leads well for all
// others. The sender that isCensored gets is zero for a client.
func newCensor(summary string, isCensored func(l *Liar, sender schema.MemberID, request *schema.Request) bool) *behaviour {
	matches := func(l *Liar, sender schema.MemberID, encoded []byte) bool {
		request, err := schema.ParseRequest(encoded)
		return err == nil && isCensored(l, sender, request)
	}
	return &behaviour{
		summary: summary,
		onReceive: func(l *Liar, p *packet) bool {
			requests := getRequests(p)
			if requests == nil {
				return false
			}
			count := len(*requests)
			*requests = slices.DeleteFunc(*requests, func(encoded []byte) bool { return matches(l, p.peer, encoded) })
			return len(*requests) < count
		},
		onCall: forFrame(func(s *Session, f *frame, call *protocol.Submit) bool {
			return matches(s.liar, 0, call.Request) && f.drop()
		}),
	}
}

func (l *Liar) isFromCensoredHost(_ schema.MemberID, request *schema.Request) bool {
	if _, isIssue := request.Operation.(*schema.Issue); isIssue && l.memory.censoredHost == (schema.PublicKey{}) {
		l.memory.censoredHost = request.Author
	}
	return request.Author == l.memory.censoredHost
}

// isFromCensoredDatacenter remembers the author, since its requests may arrive sooner through other members.
func (l *Liar) isFromCensoredDatacenter(sender schema.MemberID, request *schema.Request) bool {
	membership := l.getMembership()
	self, entry := membership.ByID(l.directory.Self), membership.ByID(sender)
	index := slices.IndexFunc(membership.Members, func(m schema.Member) bool { return self != nil && m.Datacenter != self.Datacenter })
	if index >= 0 && entry != nil && entry.Datacenter == membership.Members[index].Datacenter {
		l.memory.censoredAuthors = appendBounded(l.memory.censoredAuthors, request.Author)
	}
	return slices.Contains(l.memory.censoredAuthors, request.Author)
}

func (l *Liar) isRenewal(_ schema.MemberID, request *schema.Request) bool {
	renewal, isRenewal := request.Operation.(*schema.RenewTransport)
	return isRenewal && renewal.Member != l.config.Name
}
