package state

import (
	"bytes"

	"github.com/lomafreight/septet/schema"
)

// ListInstanceNames returns, in no order, the leased instances whose service, host or address is text. An address may lack its
// port, and then ends with the colon. It reads every instance record, so it must not run on the event loop.
func (v *View) ListInstanceNames(text string) (names []schema.InstanceName) {
	substring := []byte(text)
	v.records.Subtree(kindInstance.prefix()).VisitValues(func(value []byte) {
		if !bytes.Contains(value, substring) { // far cheaper than decoding
			return
		}
		record := decodeRecord[instance](value)
		if record.Host != "" && (record.Host == text || record.Name.Service == text || schema.MatchesAddress(text, record.Address)) {
			names = append(names, record.Name)
		}
	})
	return names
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
