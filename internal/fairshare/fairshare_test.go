package fairshare

import (
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"testing"
)

func TestSetMatchesAList(t *testing.T) {
	type value struct {
		key, weight int
		entry       Entry[int]
	}
	var set Set[int, *value]
	var values []*value
	var weights [8]int
	random := rand.New(rand.NewPCG(1, 2))
	for step := range 10_000 {
		added := &value{key: random.IntN(len(weights)), weight: 1 + random.IntN(9)}
		added.entry = set.Add(added.key, added, added.weight)
		values = append(values, added)
		weights[added.key] += added.weight
		for len(values) > 1+random.IntN(60) {
			index := random.IntN(len(values))
			set.Remove(&values[index].entry)
			set.Remove(&values[index].entry)
			weights[values[index].key] -= values[index].weight
			values = slices.Delete(values, index, index+1)
		}
		totalWeight := 0
		for key, expected := range weights {
			totalWeight += expected
			if actual := set.GetWeight(key); actual != expected {
				t.Fatalf("step %d: key %d has weight %d, expected %d", step, key, actual, expected)
			}
		}
		oldest, newest := set.FindLargestShare()
		owned := slices.DeleteFunc(slices.Clone(values), func(v *value) bool { return v.key != oldest.key })
		if set.TotalWeight() != totalWeight || weights[oldest.key] != slices.Max(weights[:]) || oldest != owned[0] || newest != owned[len(owned)-1] {
			t.Fatalf("step %d: total weight is %d and the largest share spans %v to %v, with weights %v", step, set.TotalWeight(), oldest, newest, weights)
		}
	}
}

func TestOneSourceEvictsOnlyItsOwnConnections(t *testing.T) {
	var connections Connections
	var evicted []string
	for _, address := range []string{"192.0.2.1:1", "[2001:db8::1]:1", "[2001:db8::2]:1", "[2001:db8::3]:1", "192.0.2.2:1"} {
		connections.Add(net.TCPAddrFromAddrPort(netip.MustParseAddrPort(address)), 3, func() { evicted = append(evicted, address) })
	}
	if expected := []string{"[2001:db8::1]:1", "[2001:db8::2]:1"}; !slices.Equal(evicted, expected) {
		t.Errorf("evicted %v, expected %v", evicted, expected)
	}
}

func TestBudgetLeavesRoomForOneMoreKey(t *testing.T) {
	const capacity = 1100
	for _, keyCount := range []int{1, 10} {
		var budget Budget[int]
		for step := range capacity * keyCount {
			budget.Reserve(step%keyCount, 1, capacity)
		}
		expected := capacity / (keyCount + 1)
		if budget.amounts[0] != expected || !budget.Reserve(keyCount, expected/2, capacity) {
			t.Errorf("%d keys hold %v, expected %d each and room for another key", keyCount, budget.amounts, expected)
		}
		budget.Release(0, expected)
		if len(budget.amounts) != keyCount {
			t.Errorf("amounts are %v after key 0 released everything, expected no entry for it", budget.amounts)
		}
	}
}
