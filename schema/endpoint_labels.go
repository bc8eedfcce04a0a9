package schema

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/base/wire"
)

// Limits on Labels. MaxLabelsLength bounds the bytes of all tags, keys and values together.
const (
	MaxTags              = 64
	MaxMetadataEntries   = 72
	MaxMetadataKeyLength = 128
	MaxLabelsLength      = 8 << 10
)

// Labels describe an endpoint to proxies and monitors. They are public, like every entry of the log, and need state version 4.
type Labels struct {
	// Tags keeps its order. Lookups can select by each that is a DNS label in lower case.
	Tags     []string          `json:"tags,omitempty"`
	Metadata map[string]string `json:"metadata,omitempty"`
}

// IsEmpty reports whether there is neither a tag nor metadata.
func (l *Labels) IsEmpty() bool { return len(l.Tags)+len(l.Metadata) == 0 }

// Equal does not distinguish nil from empty.
func (l *Labels) Equal(other *Labels) bool {
	return slices.Equal(l.Tags, other.Tags) && maps.Equal(l.Metadata, other.Metadata)
}

// Wire implements the canonical encoding.
func (l *Labels) Wire(c *Codec) {
	wire.Strings(c, &l.Tags, MaxTags, MaxLabelsLength)
	keys := slices.Sorted(maps.Keys(l.Metadata))
	if wire.Strings(c, &keys, MaxMetadataEntries, MaxMetadataKeyLength); c.Decoding() {
		if l.Metadata = nil; len(keys) > 0 {
			l.Metadata = make(map[string]string, len(keys))
		}
	}
	for index, key := range keys {
		if index > 0 && key <= keys[index-1] {
			c.Fail(errors.New("metadata keys do not ascend"))
		}
		value := l.Metadata[key]
		if c.String(&value, MaxLabelsLength); c.Decoding() {
			l.Metadata[key] = value
		}
	}
}

// codeOptionalLabels codes nothing for empty labels. A boolean follows them.
func codeOptionalLabels(c *Codec, l *Labels) {
	isPresent := !l.IsEmpty()
	if c.Marker(&isPresent, "\xfe"); isPresent {
		if l.Wire(c); l.IsEmpty() {
			c.Fail(errors.New("labels are empty, expected them to be omitted"))
		}
	} else if c.Decoding() {
		*l = Labels{}
	}
}

// Validate checks the limits, and that all text is UTF-8 without control characters.
func (l *Labels) Validate() error {
	if len(l.Tags) > MaxTags || len(l.Metadata) > MaxMetadataEntries {
		return invalid.Errorf("endpoint has %d tags and %d metadata entries, expected at most %d and %d", len(l.Tags), len(l.Metadata), MaxTags, MaxMetadataEntries)
	}
	texts := slices.Clone(l.Tags)
	for _, key := range slices.Sorted(maps.Keys(l.Metadata)) {
		if key == "" || len(key) > MaxMetadataKeyLength {
			return invalid.Errorf("metadata key %.40q has %d bytes, expected 1 to %d", key, len(key), MaxMetadataKeyLength)
		}
		texts = append(texts, key, l.Metadata[key])
	}
	length := 0
	for _, text := range texts {
		if length += len(text); !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl) {
			return invalid.Errorf("tag or metadata %.40q is invalid, expected UTF-8 without control characters", text)
		}
	}
	if length > MaxLabelsLength {
		return invalid.Errorf("tags and metadata have %d bytes, expected at most %d", length, MaxLabelsLength)
	}
	return nil
}

// ListSelectableTags returns the distinct tags that are DNS labels once their ASCII letters are in lower case.
func (l *Labels) ListSelectableTags() (tags []string) {
	for _, tag := range l.Tags {
		if strings.ContainsFunc(tag, func(r rune) bool { return r > unicode.MaxASCII }) { // The case of other letters depends on the Unicode version.
			continue
		}
		if tag = strings.ToLower(tag); ValidateLabel("tag", tag) == nil && !slices.Contains(tags, tag) {
			tags = append(tags, tag)
		}
	}
	return tags
}
