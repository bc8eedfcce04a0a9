package state

import (
	"bytes"

	"github.com/lomafreight/septet/schema"
)

// ListInstanceNames returns, in no order, the leased instances whose service or host has the given name.
// It reads every instance record, so it must not run on the event loop.
func (v *View) ListInstanceNames(serviceOrHost string) (names []schema.InstanceName) {
	substring := []byte(serviceOrHost)
	for _, value := range v.records.Subtree(kindInstance.prefix()).All() {
		if !bytes.Contains(value, substring) { // far cheaper than decoding
			continue
		}
		if record := decodeRecord[instance](value); record.Host == serviceOrHost || record.Host != "" && record.Name.Service == serviceOrHost {
			names = append(names, record.Name)
		}
	}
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
