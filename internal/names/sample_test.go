package names_test

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"testing"

	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/testing/namestest"
	"github.com/lomafreight/septet/schema"
)

// makeAdjacentEndpoints returns endpoints at address whose keys branch off the path to target at each
// of its first 12 bits, and then fill a sample.
func makeAdjacentEndpoints(target schema.InstanceName, address string) (endpoints []schema.Endpoint) {
	const prefixLength = 12
	targetKey := nametrie.Key(target)
	missingCounts := append(slices.Repeat([]int{1}, prefixLength), nametrie.SampleSize)
	for number := 0; slices.Max(missingCounts) > 0; number++ {
		name := schema.InstanceName{Service: target.Service, Instance: fmt.Sprint(target.Instance, "-", number)}
		key := nametrie.Key(name)
		commonBits := min(prefixLength, bits.LeadingZeros64(binary.BigEndian.Uint64(key[16:])^binary.BigEndian.Uint64(targetKey[16:])))
		if missingCounts[commonBits] > 0 {
			missingCounts[commonBits]--
			endpoints = append(endpoints, schema.Endpoint{InstanceName: name, Address: address, Datacenter: "dc1"})
		}
	}
	return endpoints
}

func TestChosenInstanceIDsDoNotHideOtherHosts(t *testing.T) {
	const resolverCount, hostileAddress = 200, "10.6.6.6:443"
	f := newFixture(t, names.ResolverConfig{})
	for _, existing := range namestest.MakeEndpoints("web", 3) {
		f.Commit(makeAdjacentEndpoints(existing.InstanceName, hostileAddress)...)
	}
	capturedCount := 0
	for range resolverCount {
		f.resolver, _ = f.NewResolver(names.ResolverConfig{})
		answer, err := f.resolve(webQuery)
		if err != nil {
			t.Fatal(err)
		}
		if !slices.ContainsFunc(answer.Endpoints, func(endpoint schema.Endpoint) bool { return endpoint.Address != hostileAddress }) {
			capturedCount++
		}
		f.resolver.Close()
	}
	// Uniform samples of 32 miss all 3 of 183 instances for 56% of the resolvers.
	t.Logf("%d of %d resolvers get only %s", capturedCount, resolverCount, hostileAddress)
	if capturedCount > resolverCount*3/4 {
		t.Errorf("%d of %d resolvers get only the address of one host, expected at most three quarters", capturedCount, resolverCount)
	}
}
