package edsig

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/lomafreight/septet/internal/crypto/curve"
)

// keyCache holds recently decoded keys, because a host signs many requests and the square root in
// decoding its key is a quarter of the cost of each. A key replaces any other that has the same
// index, so the cache takes at most 11 MB, and chosen keys can only cause misses.
var keyCache [1 << 16]atomic.Pointer[decodedKey]

type decodedKey struct {
	encoding [32]byte
	point    curve.Point
}

// decodeKey returns the point of publicKey, which the caller must not modify.
func decodeKey(publicKey [32]byte) (*curve.Point, error) {
	slot := &keyCache[binary.LittleEndian.Uint16(publicKey[:])]
	key := slot.Load()
	if key == nil || key.encoding != publicKey {
		key = &decodedKey{encoding: publicKey}
		if err := key.point.SetBytes(publicKey); err != nil {
			return nil, err
		}
		slot.Store(key)
	}
	return &key.point, nil
}
