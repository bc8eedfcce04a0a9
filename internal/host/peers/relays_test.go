package peers

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
)

func TestHostsSpreadEvenlyOverNearRelaysAndKeepRemoteOnes(t *testing.T) {
	const hostCount, relaysPerDatacenter = 4000, 10
	var relays []Relay
	for index := range 3 * relaysPerDatacenter {
		relays = append(relays, Relay{fmt.Sprintf("10.0.0.%d:7750", index), fmt.Sprint("dc", index%3), fmt.Sprint("relay-", index)})
	}
	counts := [3]map[Relay]int{{}, {}, {}}
	for number := range uint64(hostCount) {
		key := ed25519.PrivateKey(binary.BigEndian.AppendUint64(make([]byte, ed25519.PrivateKeySize-8), number))
		set := &Set{config: Config{Datacenter: "dc0", GetHostKey: func() ed25519.PrivateKey { return key }}}
		ranked, pattern := set.rankRelays(relays), ""
		for rank, relay := range ranked {
			if pattern += map[bool]string{true: "L", false: "R"}[relay.Datacenter == "dc0"]; rank < len(counts) {
				counts[rank][relay]++
			}
		}
		if pattern != "LLRLRLRL" {
			t.Fatalf("local and remote relays have the order %s, expected LLRLRLRL", pattern)
		}
	}
	for rank, relayCount := range []int{relaysPerDatacenter, relaysPerDatacenter, 2 * relaysPerDatacenter} {
		for relay, count := range counts[rank] {
			if mean := hostCount / relayCount; count < mean*3/4 || count > mean*5/4 {
				t.Errorf("%s has rank %d for %d hosts, expected about %d", relay, rank, count, mean)
			}
		}
	}
}

func FuzzParseRelay(f *testing.F) {
	for _, text := range []string{"10.0.0.1:7750", "[::1]:1,ams,relay-1", "host:1,,name", "host:1,ams,a,b", ","} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		relay, err := ParseRelay(text)
		if err != nil {
			return
		}
		if again, err := ParseRelay(relay.String()); err != nil || again != relay || len(strings.Fields(relay.String())) != 1 {
			t.Errorf("%q becomes %+v and then %+v, with error %v", text, relay, again, err)
		}
	})
}
