package nametrie

import (
	"bytes"
	"testing"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

func encodeEndpoint(service, instance, address, datacenter string) []byte {
	return wire.Marshal(&schema.Endpoint{InstanceName: schema.InstanceName{Service: service, Instance: instance}, Address: address, Datacenter: datacenter})
}

var referenceValue = encodeEndpoint("billing", "7d9f8c6b5a-x2k4q", "10.1.0.7:8443", "east")

var packedCases = []struct {
	value  []byte
	length int
}{
	{encodeEndpoint("billing", "7d9f8c6b5a-x2k4q", "10.1.0.8:8443", "east"), 5},
	{encodeEndpoint("billing", "7d9f8c6b5a-p9z7m", "10.1.0.8:8443", "east"), 17},
	{encodeEndpoint("billing", "b2", "[2001:db8::1]:443", "west"), 25},
	{encodeEndpoint("billing", "b2", "[::ffff:10.0.0.1]:8443", "east"), 19},
	{encodeEndpoint("billing", "b2", "10.1.0.8:08443", "east"), 18},
	{encodeEndpoint("r1.replica", "r1", "r1.example:7700", ""), 29},
	{append(encodeEndpoint("billing", "b2", "", "east"), 1, 1, 'a'), 8},
	{encodeEndpoint("Billing", "", "", ""), 15},
	{encodeEndpoint("billing", "b2", "10.01.0.8:8443", "east"), 18},
	{encodeEndpoint("billing", "b2", "10.1.0.256:8443", "east"), 19},
	{encodeEndpoint("billing", "b2", "10.1.0.8:443", "east"), 9},
	{nil, 3},
}

func TestPackedValueLengths(t *testing.T) {
	for _, test := range packedCases {
		if packed := (LeafCodec{}).AppendPacked(nil, test.value, referenceValue); len(packed) != test.length {
			t.Errorf("%q is packed in %d bytes, expected %d", test.value, len(packed), test.length)
		}
	}
}

func FuzzPackedValue(f *testing.F) {
	for _, test := range packedCases {
		f.Add(test.value, referenceValue)
		f.Add(referenceValue, test.value)
	}
	f.Fuzz(func(t *testing.T, value, reference []byte) {
		var expected Leaf
		parsed, isParsed := ParseLeaf(string(value))
		if wire.Unmarshal(value, &expected) == nil && (!isParsed || parsed != expected) {
			t.Fatalf("%q is parsed as %+v (%t), expected %+v", value, parsed, isParsed, expected)
		}
		var codec LeafCodec
		value = value[:min(len(value), 4096)]
		_, _, _, _ = codec.AppendUnpacked(nil, value, reference) // must not panic
		packed := append(codec.AppendPacked(nil, value, reference), "next"...)
		decoded, _, rest, err := codec.AppendUnpacked(nil, packed, reference)
		if err != nil || !bytes.Equal(decoded, value) || string(rest) != "next" {
			t.Fatalf("value is %q before %q with error %v, expected %q", decoded, rest, err, value)
		}
		_, _, _, err = codec.AppendUnpacked(nil, packed[:len(packed)-len(rest)-1], reference)
		if err == nil {
			t.Fatalf("truncated encoding of %q is accepted", value)
		}
	})
}
