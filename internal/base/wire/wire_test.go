package wire

import (
	"bytes"
	"encoding/hex"
	"errors"
	"reflect"
	"strings"
	"testing"
)

type point struct{ X uint8 }

func (p *point) Wire(c *Codec) { Uint8(c, &p.X) }

type label struct{ Text string }

func (l *label) Wire(c *Codec) { c.String(&l.Text, 3) }

var shapes = NewUnion(map[uint8]Message{1: &point{}, 7: &label{}})

// A sample has one field of every kind.
type sample struct {
	Flag                bool
	Small               uint16
	Medium              uint32
	Large               uint64
	Signed              int64
	Fixed               [2]byte
	Short, Middle, Long []byte
	Points              []point
	Blobs               [][]byte
	Names               []string
	Present, Absent     *point
	Shape               Message
}

func (s *sample) Wire(c *Codec) {
	c.Version(1)
	c.Bool(&s.Flag)
	Uint16(c, &s.Small)
	Uint32(c, &s.Medium)
	Uint64(c, &s.Large)
	Int64(c, &s.Signed)
	c.Fixed(s.Fixed[:])
	c.Bytes(&s.Short, 255)
	c.Bytes(&s.Middle, 256)
	c.Bytes(&s.Long, 65536)
	List(c, &s.Points, 1<<30)
	ByteStrings(c, &s.Blobs, 2, 65535)
	Strings(c, &s.Names, 2, 4)
	Optional(c, &s.Present)
	Optional(c, &s.Absent)
	shapes.Code(c, &s.Shape)
}

func makeSample() *sample {
	return &sample{
		true, 0x0102, 0x03040506, 1<<63 + 7, 8, [2]byte{0xaa, 0xbb}, []byte{0xc1}, []byte{0xc2}, nil,
		[]point{{9}, {10}}, [][]byte{{0xd1}}, []string{"ab", ""}, &point{11}, nil, &label{"z"},
	}
}

const sampleHex = "01 01 0102 03040506 8000000000000007 0000000000000008 aabb 01c1 0001c2 00000000 00000002090a 010001d1 0202616200 010b 00 07017a"

func decodeHex(t testing.TB, text string) []byte {
	data, err := hex.DecodeString(strings.ReplaceAll(text, " ", ""))
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestGoldenRoundTrip(t *testing.T) {
	expected := decodeHex(t, sampleHex)
	if actual := Append([]byte{0xff}, makeSample()); !bytes.Equal(actual[1:], expected) || actual[0] != 0xff {
		t.Errorf("encoding is %x, expected ff%x", actual, expected)
	}
	decoded := &sample{Long: []byte{1}, Absent: &point{}, Points: make([]point, 5)} // all are overwritten
	if err := Unmarshal(expected, decoded); err != nil || !reflect.DeepEqual(decoded, makeSample()) {
		t.Errorf("decoded %+v with error %v, expected %+v", decoded, err, makeSample())
	}
	if cap(decoded.Short) != 1 {
		t.Errorf("byte string has capacity %d, so append would overwrite the input", cap(decoded.Short))
	}
}

func TestEveryTruncationFails(t *testing.T) {
	data := decodeHex(t, sampleHex)
	for length := range data {
		if err := Unmarshal(data[:length], new(sample)); !errors.Is(err, ErrTruncated) {
			t.Errorf("error at length %d is %v, expected %v", length, err, ErrTruncated)
		}
	}
}

func TestInvalidInputNamesTheCause(t *testing.T) {
	for _, test := range []struct{ valid, invalid, expected string }{
		{"01 01 0102", "02 01 0102", "format version is 2"},
		{"01 01 0102", "01 02 0102", "boolean is 2"},
		{"0000000000000008", "8000000000000008", "non-negative"},
		{"0001c2", "0101c2", "length 257 exceeds the maximum of 256"},
		{"00000002090a", "40000000090a", "truncated"}, // without allocating 2^30 elements
		{"07017a", "02017a", "type 2"},
		{"07017a", "07017a00", "1 trailing bytes"},
	} {
		err := Unmarshal(decodeHex(t, strings.Replace(sampleHex, test.valid, test.invalid, 1)), new(sample))
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error is %v, expected %q", err, test.expected)
		}
	}
}

func TestEncodeRefusesValuesOutOfRange(t *testing.T) {
	for name, modify := range map[string]func(*sample){
		"long byte string": func(s *sample) { s.Short = make([]byte, 256) },
		"long list":        func(s *sample) { s.Names = make([]string, 3) },
		"negative integer": func(s *sample) { s.Signed = -1 },
		"nil variant":      func(s *sample) { s.Shape = nil },
		"unknown variant":  func(s *sample) { s.Shape = makeSample() },
	} {
		value := makeSample()
		modify(value)
		if _, err := Encode(value); err == nil {
			t.Errorf("%s was encoded", name)
		}
	}
}

func TestUnionRoundTrip(t *testing.T) {
	decoded, err := shapes.Unmarshal(shapes.Marshal(&point{4}))
	if err != nil || !reflect.DeepEqual(decoded, &point{4}) {
		t.Errorf("decoded %v with error %v, expected point 4", decoded, err)
	}
	if decoded, err := shapes.Unmarshal([]byte{1}); decoded != nil || !errors.Is(err, ErrTruncated) {
		t.Errorf("decoded %v with error %v, expected %v", decoded, err, ErrTruncated)
	}
}

func FuzzEncodingIsCanonical(f *testing.F) {
	f.Add(decodeHex(f, sampleHex))
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded sample
		if Unmarshal(data, &decoded) == nil && !bytes.Equal(Marshal(&decoded), data) {
			t.Errorf("%x encodes again as %x", data, Marshal(&decoded))
		}
	})
}

type extendedMessage struct{ base, added uint16 }

func (m *extendedMessage) Wire(c *Codec) {
	Uint16(c, &m.base)
	Extension(c, &m.added, Uint16)
}

func TestExtensionKeepsEarlierEncodingsAndStaysCanonical(t *testing.T) {
	for encoded, expected := range map[string]extendedMessage{"\x00\x01": {1, 0}, "\x00\x01\x00\x02": {1, 2}} {
		decoded := extendedMessage{9, 9}
		if err := Unmarshal([]byte(encoded), &decoded); err != nil || decoded != expected || string(Marshal(&expected)) != encoded {
			t.Errorf("%x decodes as %v with error %v, and %v encodes as %x", encoded, decoded, err, expected, Marshal(&expected))
		}
	}
	for _, encoded := range []string{"\x00\x01\x00\x00", "\x00\x01\x02"} {
		if Unmarshal([]byte(encoded), new(extendedMessage)) == nil {
			t.Errorf("%x decodes, expected an error", encoded)
		}
	}
}
