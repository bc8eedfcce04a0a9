package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"reflect"
)

// This file derives the extreme values of a type from its Wire method, for the tests of limits and for lying replicas.
// A generating Codec decodes, and takes each length and presence from the declared maximum instead of an input.

// errGenerating is the error of a generating Codec from its start, so that Wire methods skip their validation.
var errGenerating = errors.New("the value is generated")

// GenerateOptions select one extreme value of a type.
type GenerateOptions struct {
	// MaxLength ends every list and byte string once the encoding has that many bytes.
	MaxLength int
	// HasEmptyStrings leaves every byte string empty, which gives the most list elements for the length.
	HasEmptyStrings bool
	// ClearsBools and OmitsMarkers select the other branch of the layouts that depend on a Bool or a Marker.
	ClearsBools, OmitsMarkers bool
}

// A Size describes a generated value.
type Size struct {
	// Length is that of its encoding.
	Length int
	// ListBytes is the memory that decoding allocates for the elements of its lists.
	ListBytes int
}

type generator struct {
	GenerateOptions
	Size
	// ones is the input of every field that is longer than an integer.
	ones []byte
	// longestTags holds the result of chooseTag for each Union.
	longestTags map[any]uint8
}

// Generate overwrites message with a value whose lists and byte strings have their maximum length, whose optional
// parts are present, and whose unions have their longest variant. Every integer is 1, so the value may be invalid.
func Generate(message Message, options GenerateOptions) Size {
	g := &generator{GenerateOptions: options, longestTags: map[any]uint8{}}
	message.Wire(&Codec{decoding: true, err: errGenerating, generator: g})
	return g.Size
}

func (g *generator) isFull() bool { return g.Length >= g.MaxLength }

func (g *generator) read(length int) []byte {
	g.Length += length
	if one := binary.BigEndian.AppendUint64(nil, 1); length <= len(one) {
		return one[len(one)-length:]
	}
	if length > len(g.ones) {
		g.ones = bytes.Repeat([]byte{1}, length)
	}
	return g.ones[:length:length]
}

func (g *generator) chooseStringLength(maxLength int) int {
	if g.HasEmptyStrings || g.isFull() {
		return 0
	}
	return min(maxLength, g.MaxLength-g.Length)
}

func generateElements[T any](c *Codec, elements *[]T, count int, codeElement func(*Codec, *T)) {
	for len(*elements) < count && !c.generator.isFull() {
		var zero T
		*elements = append(*elements, zero)
		codeElement(c, &(*elements)[len(*elements)-1])
	}
	c.generator.ListBytes += len(*elements) * int(reflect.TypeFor[T]().Size())
}

// chooseTag returns the tag of the variant with the longest encoding.
func (u *Union[T]) chooseTag(g *generator) uint8 {
	longestTag, isKnown := g.longestTags[u]
	if isKnown {
		return longestTag
	}
	longestLength := -1
	for _, variant := range u.NewVariants() {
		if length := Generate(variant, g.GenerateOptions).Length; length > longestLength {
			longestTag, longestLength = u.tags[reflect.TypeOf(variant)], length
		}
	}
	g.longestTags[u] = longestTag
	return longestTag
}

// NewVariants returns a zero value of each variant, in the order of the tags.
func (u *Union[T]) NewVariants() (variants []T) {
	for _, variantType := range u.types {
		if variantType != nil {
			variant, _ := reflect.TypeAssert[T](reflect.New(variantType))
			variants = append(variants, variant)
		}
	}
	return variants
}
