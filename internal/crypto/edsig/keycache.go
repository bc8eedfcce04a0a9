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

// decodeKey returns the point of publicKey.
func decodeKey(publicKey [32]byte) (point curve.Point, err error) {
	slot := &keyCache[binary.LittleEndian.Uint16(publicKey[:])]
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if !slot.isSet || slot.encoding != publicKey {
		if err := point.SetBytes(publicKey); err != nil {
			return point, err
		}
		slot.isSet, slot.encoding, slot.point = true, publicKey, point
	}
	return slot.point, nil
}
