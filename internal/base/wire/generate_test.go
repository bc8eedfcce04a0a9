package wire

import (
	"bytes"
	"reflect"
	"strings"
	"testing"
)

// A table has every kind of field whose length varies.
type table struct {
	rows            [][][]byte
	maxElementCount int
	shape           Message
	note            *label
	isMarked        bool
	extension       uint32
}

func (t *table) Wire(c *Codec) {
	c.LimitElements(t.maxElementCount)
	Slice(c, &t.rows, 3, func(c *Codec, row *[][]byte) { ByteStrings(c, row, 4, 300) })
	shapes.Code(c, &t.shape)
	Optional(c, &t.note)
	c.Marker(&t.isMarked, "\xff")
	Extension(c, &t.extension, Uint32)
}

func TestGenerateBuildsTheLongestAndTheDensestValue(t *testing.T) {
	headerSize := int(reflect.TypeFor[[]byte]().Size())
	longestLabel := Generate(new(label), GenerateOptions{MaxLength: 1 << 20}).Length
	for options, expected := range map[GenerateOptions]Size{
		{MaxLength: 1 << 20}:                        {1 + 3*(1+4*302) + 2*(1+longestLabel) + 1 + 4, 15 * headerSize},
		{MaxLength: 1 << 20, OmitsMarkers: true}:    {1 + 3*(1+4*302) + 2*(1+longestLabel) + 4, 15 * headerSize},
		{MaxLength: 1 << 20, HasEmptyStrings: true}: {0, 15 * headerSize},
		{MaxLength: 400}:                            {0, 3 * headerSize},
	} {
		value, decoded := new(table), new(table)
		size, encoded := Generate(value, options), Marshal(value)
		if size.Length != len(encoded) || expected.Length > 0 && size.Length != expected.Length || size.ListBytes != expected.ListBytes {
			t.Errorf("%+v gives %+v and an encoding of %d bytes, expected %+v", options, size, len(encoded), expected)
		}
		if err := Unmarshal(encoded, decoded); err != nil || !bytes.Equal(Marshal(decoded), encoded) {
			t.Errorf("%+v gives a value that does not decode to itself, error %v", options, err)
		}
	}
}

func TestLimitElementsBoundsNestedListsTogether(t *testing.T) {
	value := &table{rows: [][][]byte{{nil, nil}, {nil, nil}}, shape: &point{}}
	encoded := Marshal(value)
	for maxCount, isValid := range map[int]bool{5: false, 6: true} {
		value.maxElementCount = maxCount
		_, encodeErr := Encode(value)
		for _, err := range []error{encodeErr, Unmarshal(encoded, &table{maxElementCount: maxCount})} {
			if isValid != (err == nil) || !isValid && !strings.Contains(err.Error(), "6 elements together") {
				t.Errorf("6 elements under a limit of %d give the error %v", maxCount, err)
			}
		}
	}
}
