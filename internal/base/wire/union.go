package wire

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
)

// A Union codes the implementations of an interface T as a one-byte tag and the variant's fields.
type Union[T Message] struct {
	types [256]reflect.Type
	tags  map[reflect.Type]uint8
}

// NewUnion returns the Union of variants, which maps each tag to a pointer of the variant's type.
func NewUnion[T Message](variants map[uint8]T) *Union[T] {
	union := &Union[T]{tags: map[reflect.Type]uint8{}}
	for tag, variant := range variants {
		union.types[tag] = reflect.TypeOf(variant).Elem()
		union.tags[reflect.TypeOf(variant)] = tag
	}
	return union
}

// Code codes *value. After a decoding error *value may be nil.
func (u *Union[T]) Code(c *Codec, value *T) {
	var tag uint8
	var known bool
	if !c.decoding {
		tag, known = u.tags[reflect.TypeOf(*value)]
	}
	if Uint8(c, &tag); c.decoding {
		if c.generator != nil {
			tag = u.chooseTag(c.generator)
		}
		if known = u.types[tag] != nil; known {
			*value, _ = reflect.TypeAssert[T](reflect.New(u.types[tag]))
		}
	}
	if !known {
		c.Fail(fmt.Errorf("unknown %v type %d", reflect.TypeFor[T](), tag))
		return
	}
	(*value).Wire(c)
}

// Append appends the tagged encoding of value to output. It panics where the function Append does.
func (u *Union[T]) Append(output []byte, value T) []byte {
	return Append(output, &tagged[T]{u, value})
}

// Marshal returns the tagged encoding of value.
func (u *Union[T]) Marshal(value T) []byte {
	return Marshal(&tagged[T]{u, value})
}

// Unmarshal decodes all of data as one variant.
func (u *Union[T]) Unmarshal(data []byte) (T, error) {
	decoded := tagged[T]{union: u}
	if err := Unmarshal(data, &decoded); err != nil {
		var zero T
		return zero, fmt.Errorf("decode %v: %w", reflect.TypeFor[T](), errors.Unwrap(err))
	}
	return decoded.value, nil
}

type tagged[T Message] struct {
	union *Union[T]
	value T
}

func (t *tagged[T]) Wire(c *Codec) { t.union.Code(c, &t.value) }

// ListTypeNames returns the names of the variants' types, in ascending order.
func (u *Union[T]) ListTypeNames() (names []string) {
	for _, variant := range u.types {
		if variant != nil {
			names = append(names, variant.Name())
		}
	}
	slices.Sort(names)
	return names
}
