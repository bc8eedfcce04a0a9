package fairshare

import (
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"testing"
)

func TestConnectionsMatchAList(t *testing.T) {
	type entry struct {
		source byte
		remove func()
	}
	const maxCount = 20
	var connections Connections
	var entries []*entry
	random := rand.New(rand.NewPCG(1, 2))
	for step := range 10_000 {
		var counts [8]int
		for _, open := range entries {
			counts[open.source]++
		}
		added := &entry{source: byte(random.IntN(1 + random.IntN(len(counts))))}
		expected := append(slices.Clone(entries), added)
		if largestCount := slices.Max(counts[:]); len(entries) == maxCount && counts[added.source]+1 >= largestCount {
			expected = slices.Clone(entries)
		} else if len(entries) == maxCount {
			index := slices.IndexFunc(entries, func(e *entry) bool { return counts[e.source] == largestCount })
			for later := index; later < len(entries); later++ {
				if entries[later].source == entries[index].source {
					index = later
				}
			}
			expected = slices.Delete(expected, index, index+1)
		}
		added.remove = connections.TryAdd(&net.TCPAddr{IP: net.IPv4(192, 0, 2, added.source)}, maxCount, func() {
			entries = slices.DeleteFunc(entries, func(e *entry) bool { return e == added })
		})
		if added.remove != nil {
			entries = append(entries, added)
		}
		if !slices.Equal(entries, expected) || connections.Len() != len(expected) {
			t.Fatalf("step %d: wrong eviction or refusal for source %d, with counts %v", step, added.source, counts)
		}
		if index := random.IntN(2 * maxCount); index < len(entries) {
			entries[index].remove()
			entries[index].remove()
			entries = slices.Delete(entries, index, index+1)
		}
	}
}

func TestRegistryKeepsAValueWhileItHasUsers(t *testing.T) {
	var registry Registry[string, *int]
	create := func() *int { return new(int) }
	first, releaseFirst := registry.Acquire("a", create)
	_, releaseSecond := registry.Acquire("a", create)
	releaseFirst()
	third, releaseThird := registry.Acquire("a", create)
	other, _ := registry.Acquire("b", create)
	releaseSecond()
	releaseThird()
	if third != first || other == first || len(registry.entries) != 1 {
		t.Errorf("values are %p, %p and %p with %d entries, expected the first two equal and 1 entry", first, third, other, len(registry.entries))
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
