// Package wiretest derives the largest encoding of a type from its Wire method.
package wiretest

import (
	"reflect"
	"testing"

	"github.com/lomafreight/septet/internal/base/wire"
)

// MaxMeasuredLength exceeds every container. Measure stops there.
const MaxMeasuredLength = 20 << 20

// Measure returns the largest length and the largest list memory among the extreme values of the type of message.
// It misses a layout that only an integer other than 1 selects, such as the key bytes of a long trie.Prefix.
func Measure(message wire.Message) (largest wire.Size) {
	for choices := range 8 {
		options := wire.GenerateOptions{MaxLength: MaxMeasuredLength, HasEmptyStrings: choices&1 != 0, ClearsBools: choices&2 != 0, OmitsMarkers: choices&4 != 0}
		value, _ := reflect.TypeAssert[wire.Message](reflect.New(reflect.TypeOf(message).Elem()))
		size := wire.Generate(value, options)
		largest = wire.Size{Length: max(largest.Length, size.Length), ListBytes: max(largest.ListBytes, size.ListBytes)}
	}
	return largest
}

// RequireFits fails t unless every encoding of the types of messages has at most maxLength bytes.
func RequireFits[M wire.Message](t testing.TB, maxLength int, messages ...M) {
	t.Helper()
	for _, message := range messages {
		if length := Measure(message).Length; length > maxLength {
			t.Errorf("the largest %T has %d bytes, expected at most %d", message, length, maxLength)
		}
	}
}
