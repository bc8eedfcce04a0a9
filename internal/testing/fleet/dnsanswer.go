package fleet

import (
	"errors"
	"fmt"
	"slices"

	"golang.org/x/net/dns/dnsmessage"
)

const (
	maxResponseSize = 1232
	// MaxCompleteSize is the size of the largest service for which DNS returns every endpoint.
	MaxCompleteSize = 48
)

// errRefused reports SERVFAIL, which is how an agent refuses to answer from stale data.
var errRefused = errors.New("SERVFAIL")

// A dnsQuery is an encoded A query for one service. Its first two bytes are the message ID.
type dnsQuery struct {
	name   dnsmessage.Name
	packet []byte
}

func newDNSQuery(service, domain string) (*dnsQuery, error) {
	name, err := dnsmessage.NewName(service + ".svc." + domain + ".")
	if err != nil {
		return nil, err
	}
	option := dnsmessage.Resource{Body: new(dnsmessage.OPTResource)}
	if err := option.Header.SetEDNS0(maxResponseSize, dnsmessage.RCodeSuccess, false); err != nil {
		return nil, err
	}
	packet, err := (&dnsmessage.Message{
		Questions:   []dnsmessage.Question{{Name: name, Type: dnsmessage.TypeA, Class: dnsmessage.ClassINET}},
		Additionals: []dnsmessage.Resource{option},
	}).Pack()
	return &dnsQuery{name, packet}, err
}

// parseResponse appends getAddressOffset of each address in a response to offsets. NXDOMAIN has none.
func (q *dnsQuery) parseResponse(packet []byte, offsets []int) ([]int, error) {
	var parser dnsmessage.Parser
	header, err := parser.Start(packet)
	switch {
	case err != nil:
		return nil, err
	case header.RCode == dnsmessage.RCodeServerFailure:
		return nil, errRefused
	case header.Truncated || (header.RCode != dnsmessage.RCodeSuccess && header.RCode != dnsmessage.RCodeNameError):
		return nil, fmt.Errorf("response has the code %v and TC %v", header.RCode, header.Truncated)
	}
	if err := parser.SkipAllQuestions(); err != nil {
		return nil, err
	}
	for {
		record, err := parser.AnswerHeader()
		if errors.Is(err, dnsmessage.ErrSectionDone) {
			return offsets, nil
		} else if err != nil {
			return nil, err
		}
		address, err := parser.AResource()
		if err != nil {
			return nil, fmt.Errorf("record of type %v: %w", record.Type, err)
		}
		offset, ok := getAddressOffset(address.A)
		if !ok || record.Name != q.name {
			return nil, fmt.Errorf("record %s has the address %v, which was never registered", record.Name.String(), address.A)
		}
		offsets = append(offsets, offset)
	}
}

// checkOffsets checks that the addresses are distinct and of the service. If the fleet is complete,
// a small service must have all its addresses, and a large one at least one. It sorts offsets.
func (p *plan) checkOffsets(service int, offsets []int, isComplete bool) error {
	first, size := p.serviceStarts[service], p.serviceStarts[service+1]-p.serviceStarts[service]
	slices.Sort(offsets)
	for i, offset := range offsets {
		if (offset-first)&(addressCount-1) >= size || (i > 0 && offsets[i-1] == offset) {
			return fmt.Errorf("address of %s was not registered or is repeated", getAddress(offset))
		}
	}
	if isComplete && (len(offsets) == 0 || (size <= MaxCompleteSize && len(offsets) != size)) {
		return fmt.Errorf("answer has %d of %d addresses", len(offsets), size)
	}
	return nil
}
