package batchhash

import (
	"bytes"
	"crypto/sha256"
	"crypto/sha512"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func checkDigests(t *testing.T, messages [][]byte) {
	t.Helper()
	short, long := make([][32]byte, len(messages)), make([][64]byte, len(messages))
	Sum256(short, messages)
	Sum512(long, messages)
	for i, message := range messages {
		if short[i] != sha256.Sum256(message) || long[i] != sha512.Sum512(message) {
			t.Fatalf("message %d of %d, of %d bytes, has another digest than in the standard library", i, len(messages), len(message))
		}
	}
}

// drawMessages returns slices of one array, so that the bytes after each are not zero.
func drawMessages(source *rand.ChaCha8, count int, drawLength func() int) [][]byte {
	var buffer Buffer
	for range count {
		message := make([]byte, drawLength())
		_, _ = source.Read(message)
		buffer.Bytes = append(buffer.Bytes, message...)
		buffer.EndMessage()
	}
	return buffer.ListMessages()
}

func TestEveryLengthAndCountMatchesTheStandardLibrary(t *testing.T) {
	source := rand.NewChaCha8([32]byte{1})
	for length := range 400 {
		checkDigests(t, drawMessages(source, 16+length%35, func() int { return length }))
	}
	for count := range 40 {
		checkDigests(t, drawMessages(source, count, func() int { return 65 }))
	}
}

func TestMixedLengthsMatchTheStandardLibrary(t *testing.T) {
	source := rand.NewChaCha8([32]byte{2})
	random := rand.New(source)
	for range 500 {
		minLength, spread := random.IntN(600), 1<<random.IntN(11)
		checkDigests(t, drawMessages(source, random.IntN(50), func() int { return minLength + random.IntN(spread) }))
	}
}

func TestBufferIsEmptyAfterReset(t *testing.T) {
	buffer := Buffer{Bytes: []byte("old")}
	buffer.EndMessage()
	buffer.Reset()
	buffer.EndMessage()
	buffer.Bytes = append(buffer.Bytes, "new"...)
	buffer.EndMessage()
	if actual := buffer.ListMessages(); !slices.EqualFunc(actual, [][]byte{nil, []byte("new")}, bytes.Equal) {
		t.Errorf("messages are %q, expected an empty one and \"new\"", actual)
	}
}

func FuzzDigests(f *testing.F) {
	f.Add(bytes.Repeat([]byte("0123456789\n"), 20))
	f.Fuzz(func(t *testing.T, data []byte) { checkDigests(t, bytes.Split(data, []byte("\n"))) })
}

func BenchmarkSum(b *testing.B) {
	const count = 64
	for _, length := range []int{55, 67, 200, 500} {
		messages := drawMessages(rand.NewChaCha8([32]byte{}), count, func() int { return length })
		short, long := make([][32]byte, count), make([][64]byte, count)
		for i, sum := range []func(){func() { Sum256(short, messages) }, func() { Sum512(long, messages) }} {
			b.Run(fmt.Sprintf("sha%d/%d", 256<<i, length), func(b *testing.B) {
				for b.Loop() {
					sum()
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*count), "ns/message")
			})
		}
	}
}
