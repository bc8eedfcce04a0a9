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

// MakeUnavailabilityLeaf returns the leaf that an alias has, from state version 5 on, while it has endpoints and
// none of them is both healthy and on a live host. Name has schema.AliasPrefix.
func MakeUnavailabilityLeaf(name string) Leaf {
	endpoint := schema.Endpoint{InstanceName: schema.InstanceName{Service: name}, Address: emptyDetailsChunk}
	return Leaf{Endpoint: endpoint, Section: Section{Kind: Details}}
}

var emptyDetailsChunk = new(EndpointDetails).SplitChunks()[0]

// DownFlag is the address of the leaf in Details that a member has, from state version 5 on, while its host is down.
// No chunk has that position.
const DownFlag = "\xff"

// ListDownMembers returns the instances with a DownFlag, from all the verified leaves of one section Details.
func ListDownMembers(leaves []schema.Endpoint) map[string]bool {
	isDown := map[string]bool{}
	for _, leaf := range leaves {
		if leaf.Address == DownFlag {
			isDown[leaf.Instance] = true
		}
	}
	return isDown
}

// JoinDetails returns the details by instance, from all the verified leaves of one section Details.
func JoinDetails(leaves []schema.Endpoint) (map[string]*EndpointDetails, error) {
	leaves = slices.DeleteFunc(slices.Clone(leaves), func(leaf schema.Endpoint) bool { return leaf.Address == DownFlag })
	slices.SortFunc(leaves, func(a, b schema.Endpoint) int {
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
