package nametrie

import (
	"cmp"
	"slices"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// chunkLength leaves one byte of an address for the position of the chunk.
const chunkLength = schema.MaxAddressLength - 1

// EndpointDetails is what the section Details holds of an endpoint with labels. Its encoding is spread over the addresses
// of several leaves, so that every bound on a number of leaves also bounds their bytes.
type EndpointDetails struct {
	Host string
	schema.Labels
}

// Wire implements the canonical encoding.
func (d *EndpointDetails) Wire(c *wire.Codec) {
	c.String(&d.Host, schema.MaxLabelLength)
	d.Labels.Wire(c)
}

// SplitChunks returns the address of each leaf.
func (d *EndpointDetails) SplitChunks() (addresses []string) {
	for chunk := range slices.Chunk(wire.Marshal(d), chunkLength) {
		addresses = append(addresses, string(append([]byte{byte(len(addresses))}, chunk...)))
	}
	return addresses
}

// MakeUnavailabilityLeaf returns the leaf that a service or alias has, from state version 5 on, while it has endpoints and
// none of them is both healthy and on a live host. Any members are then on hosts that are down.
func MakeUnavailabilityLeaf(name string) Leaf {
	endpoint := schema.Endpoint{InstanceName: schema.InstanceName{Service: name}, Address: emptyDetailsChunk}
	return Leaf{Endpoint: endpoint, Section: Section{Kind: Details}}
}

var emptyDetailsChunk = new(EndpointDetails).SplitChunks()[0]

// IsUnavailable reports whether details, which JoinDetails has returned, include the leaf of MakeUnavailabilityLeaf.
func IsUnavailable(details map[string]*EndpointDetails) bool { return details[""] != nil }

// JoinDetails returns the details by instance, from all the verified leaves of one section Details.
func JoinDetails(leaves []schema.Endpoint) (map[string]*EndpointDetails, error) {
	leaves = slices.SortedFunc(slices.Values(leaves), func(a, b schema.Endpoint) int {
		return cmp.Or(cmp.Compare(a.Instance, b.Instance), cmp.Compare(a.Address, b.Address))
	})
	joined := map[string]*EndpointDetails{}
	var encoded []byte
	for index, leaf := range leaves {
		if encoded = append(encoded, leaf.Address[min(1, len(leaf.Address)):]...); index+1 < len(leaves) && leaves[index+1].Instance == leaf.Instance {
			continue
		}
		joined[leaf.Instance] = new(EndpointDetails)
		if err := wire.Unmarshal(encoded, joined[leaf.Instance]); err != nil {
			return nil, err
		}
		encoded = nil
	}
	return joined, nil
}
