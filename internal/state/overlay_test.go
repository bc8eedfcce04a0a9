package state

import (
	"bytes"
	"iter"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/lomafreight/septet/internal/state/trie"
)

func collectUpdates(records iter.Seq2[trie.Key, []byte], maxCount int) (updates []trie.Update) {
	for key, value := range records {
		if len(updates) == maxCount {
			break
		}
		updates = append(updates, trie.Update{Key: key, Value: value})
	}
	return updates
}

func TestOverlayReadsLikeTheMergedTrie(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawKey := func() trie.Key {
			return trie.Key{byte(63 + random.IntN(3)), byte(random.IntN(8) << 5), 31: byte(random.IntN(1 + int(seed)))}
		}
		records, expected := &overlay{layers: []*updateLayer{{}}}, trie.Trie{}
		for step := range 2000 {
			key := drawKey()
			switch choice := random.IntN(100); {
			case choice < 40:
				value := []byte{byte(step), byte(step >> 8)}
				records.Set(key, value)
				expected = expected.Apply([]trie.Update{{Key: key, Value: value}})
			case choice < 60:
				records.Delete(key)
				expected = expected.Apply([]trie.Update{{Key: key}})
			case choice < 62:
				records.layers = append(records.layers, new(updateLayer))
			case choice < 64 && len(records.layers) > 1:
				records.base.Trie, records.layers = records.base.Apply(records.layers[0].updates), records.layers[1:]
			case choice < 68:
				records.PrefetchValues([]trie.Key{key, drawKey(), drawKey(), drawKey()})
			case choice < 90:
				actualValue, isFound := records.Get(key)
				if expectedValue, isExpected := expected.Get(key); isFound != isExpected || !bytes.Equal(actualValue, expectedValue) {
					t.Fatalf("seed %d, step %d: Get(%x) is %x, expected %x", seed, step, key, actualValue, expectedValue)
				}
			default:
				prefix, start, maxCount := trie.NewPrefix(key, 8+random.IntN(5)), drawKey(), 1<<random.IntN(9)
				if !reflect.DeepEqual(collectUpdates(records.Scan(prefix), maxCount), collectUpdates(expected.Scan(prefix), maxCount)) ||
					!reflect.DeepEqual(collectUpdates(records.ScanFrom(prefix, start), maxCount), collectUpdates(expected.ScanFrom(prefix, start), maxCount)) ||
					records.Count(prefix) != expected.Count(prefix) {
					t.Fatalf("seed %d, step %d: the records in %v, or those from %x, differ from the trie's", seed, step, prefix, start)
				}
			}
		}
	}
}

// A decoded record may alias its encoding, and stay in a cache or a View.
func TestValuesOutliveTheReuseOfTheirLayer(t *testing.T) {
	t.Parallel()
	key, layer := kindRequest.orderedKey(1), new(updateLayer)
	records := &overlay{layers: []*updateLayer{layer}}
	records.Store(key, &committedRequest{7})
	value, _ := records.Get(key)
	scanned := collectUpdates(records.Scan(kindRequest.prefix()), 1)
	layer.reset()
	if _, isFound := records.Get(key); isFound {
		t.Error("a layer has a record after its reset")
	}
	records.Store(key, &committedRequest{8})
	requireEqual(t, "index from Get", decodeRecord[committedRequest](value).Index, 7)
	requireEqual(t, "index from Scan", decodeRecord[committedRequest](scanned[0].Value).Index, 7)
}
