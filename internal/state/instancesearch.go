package state

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// An encodedInstance refers to the fields of an encoded instance record. Decoding it would take most of the time of a scan.
type encodedInstance struct {
	service, instance, host, address []byte
	isRevoked                        bool
	leaseEnd                         time.Duration
	latestRequest                    trie.Key
	latestIndex                      int64
	// latestCertificate is zero if there is none.
	latestCertificate issuedCertificate
	extension         []byte
}

func parseInstance(value []byte) (e encodedInstance) {
	e.service, value = cutShortString(value)
	e.instance, value = cutShortString(value)
	e.host, value = cutShortString(value)
	e.address, value = cutShortString(value)
	const leaseEndOffset, certificateLength = 1 + 8, 3 * 8
	const latestRequestOffset = leaseEndOffset + 8 + 8
	const countOffset = latestRequestOffset + len(trie.Key{}) + 8
	readInteger := func(offset int) int64 { return int64(binary.BigEndian.Uint64(value[offset:])) }
	end := countOffset + 1 + int(value[countOffset])*certificateLength
	e.isRevoked, e.leaseEnd, e.extension = value[0] != 0, time.Duration(readInteger(leaseEndOffset))*time.Millisecond, value[end:]
	e.latestRequest, e.latestIndex = trie.Key(value[latestRequestOffset:]), readInteger(countOffset-8)
	if value[countOffset] > 0 {
		e.latestCertificate = issuedCertificate{readInteger(end - 24), schema.Timestamp(readInteger(end - 16)), time.Duration(readInteger(end-8)) * time.Millisecond}
	}
	return e
}

// cutShortString splits input after a string with a length prefix of one byte.
func cutShortString(input []byte) (content, rest []byte) {
	end := 1 + int(input[0])
	return input[1:end], input[end:]
}

// typicalInstanceLength is the capacity of a buffer on the stack that most instance records fit.
const typicalInstanceLength = 512

// readInstance copies the instance record at key into buffer. It returns zero if there is none.
func (v *View) readInstance(buffer []byte, key trie.Key) encodedInstance {
	if value, found := v.records.AppendValue(buffer, key); found {
		return parseInstance(value)
	}
	return encodedInstance{}
}

// visitLeasedInstances calls visit, which must retain nothing, for each instance that a host holds.
func (v *View) visitLeasedInstances(visit func(encoded *encodedInstance, value []byte)) {
	var encoded encodedInstance
	v.records.Subtree(kindInstance.prefix()).VisitValues(func(value []byte) {
		if encoded = parseInstance(value); len(encoded.host) > 0 {
			visit(&encoded, value)
		}
	})
}

// VisitInstanceNames calls visit, which must retain nothing, for each leased instance whose service, host or address is text, in
// no order. An address may lack its port, and then ends with the colon. It reads every instance record, so it must not run on the event loop.
func (v *View) VisitInstanceNames(text string, visit func(service, instance []byte)) {
	prefix := []byte(text)
	v.visitLeasedInstances(func(e *encodedInstance, _ []byte) {
		if string(e.host) == text || string(e.service) == text || bytes.HasPrefix(e.address, prefix) && schema.MatchesAddress(text, string(e.address)) {
			visit(e.service, e.instance)
		}
	})
}

// GetEndpoint returns the endpoint of a leased instance, withdrawn or not. It has only the name if the instance has no address.
func (v *View) GetEndpoint(name schema.InstanceName) schema.Endpoint {
	endpoint := schema.Endpoint{InstanceName: name}
	if record, _ := loadRecord[instance](v.records, makeInstanceKey(name)); record.Address != "" {
		holder, _ := loadHost(v.records, record.Host)
		endpoint.Address, endpoint.Datacenter = record.Address, holder.Datacenter
	}
	return endpoint
}
