package changes

import (
	"net/netip"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// appendEndpoint appends the instance, the address and the datacenter of a leaf. The address is a binary
// IP address and port, or else an empty string and then the text.
func appendEndpoint(output, value []byte) []byte {
	var endpoint schema.Endpoint
	if err := wire.Unmarshal(value, &endpoint); err != nil {
		panic(err) // The state machine has encoded the leaf.
	}
	output = appendString(output, endpoint.Instance)
	var buffer [64]byte
	address, err := netip.ParseAddrPort(endpoint.Address)
	if err == nil && string(address.AppendTo(buffer[:0])) == endpoint.Address {
		packed, _ := address.AppendBinary(buffer[:0])
		output = appendString(output, packed)
	} else {
		output = appendString(append(output, 0), endpoint.Address)
	}
	return appendString(output, endpoint.Datacenter)
}

func appendString[T string | []byte](output []byte, value T) []byte {
	return append(append(output, byte(len(value))), value...)
}

func (d *decoder) readEndpoint(service string) schema.Endpoint {
	endpoint := schema.Endpoint{InstanceName: schema.InstanceName{Service: service, Instance: string(d.readString())}}
	packed := d.readString()
	if len(packed) == 0 {
		endpoint.Address = string(d.readString())
	} else {
		var address netip.AddrPort
		d.require(address.UnmarshalBinary(packed) == nil)
		endpoint.Address = address.String()
	}
	endpoint.Datacenter = string(d.readString())
	return endpoint
}
