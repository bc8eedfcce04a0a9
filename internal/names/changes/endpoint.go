package changes

import (
	"bytes"
	"net/netip"

	"github.com/lomafreight/septet/schema"
)

// appendEndpoint appends the instance, the address and the datacenter of a leaf. The address is a binary
// IP address and port, or else an empty string and then the text.
func appendEndpoint(output, value []byte) []byte {
	// Every member does this for every resolver, and wire.Unmarshal would be most of the cost.
	leaf := decoder{input: value[1:]}
	_, instance, text, datacenter := leaf.readString(), leaf.readString(), leaf.readString(), leaf.readString()
	output = appendString(output, instance)
	var buffer [64]byte
	address, err := netip.ParseAddrPort(string(text))
	if err == nil && bytes.Equal(address.AppendTo(buffer[:0]), text) {
		packed, _ := address.AppendBinary(buffer[:0])
		output = appendString(output, packed)
	} else {
		output = appendString(append(output, 0), text)
	}
	return appendString(output, datacenter)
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
