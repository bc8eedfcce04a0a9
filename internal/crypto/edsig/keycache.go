package edsig

import (
	"encoding/binary"
	"sync"

	"github.com/lomafreight/septet/internal/crypto/curve"
)

// keyCache holds recently decoded keys, because a host signs many requests and the square root in
// decoding its key is a quarter of the cost of each. A key replaces any other that has the same
// index, so the cache takes at most 11 MB, and chosen keys can only cause misses. It has no pointer for Go's collector to follow.
var keyCache [1 << 16]decodedKey

type decodedKey struct {
	mutex    sync.Mutex
	isSet    bool
	encoding [32]byte
	point    curve.Point
}

func getKeySlot(publicKey *[32]byte) *decodedKey {
	return &keyCache[binary.LittleEndian.Uint16(publicKey[:])]
}

// loadKey sets point to that of publicKey, and reports whether the cache has it.
func loadKey(point *curve.Point, publicKey *[32]byte) bool {
	slot := getKeySlot(publicKey)
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	*point = slot.point
	return slot.isSet && slot.encoding == *publicKey
}

func storeKey(point *curve.Point, publicKey *[32]byte) {
	slot := getKeySlot(publicKey)
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	slot.isSet, slot.encoding, slot.point = true, *publicKey, *point
}

// decodePoints returns the commitment and the key of each item. One that is not on the curve is nil.
func decodePoints(items []Item) (commitments, keys []*curve.Point) {
	keys = make([]*curve.Point, len(items))
	cached, encodings := make([]curve.Point, len(items)), make([][32]byte, len(items), 2*len(items))
	for i := range items {
		encodings[i] = [32]byte(items[i].Signature[:])
		if loadKey(&cached[i], &items[i].PublicKey) {
			keys[i] = &cached[i]
		} else {
			encodings = append(encodings, items[i].PublicKey)
		}
	}
	decoded := curve.DecodeAll(encodings)
	commitments, decoded = decoded[:len(items)], decoded[len(items):]
	for i := range keys {
		if keys[i] != nil {
			continue
		}
		keys[i], decoded = decoded[0], decoded[1:]
		if keys[i] != nil {
			storeKey(keys[i], &items[i].PublicKey)
		}
	}
	return commitments, keys
}
