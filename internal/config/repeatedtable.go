package config

import (
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"
)

// splitRepeatedTable returns text without the second and later tables that have the header [name], and then each of
// those as a document of its own. Every line keeps its number. TOML forbids the repetition, but
// settings are appended to a host configuration that `septet host join` has written with that table.
func splitRepeatedTable(text, name string) []string {
	parts := [][]byte{nil}
	var parser unstable.Parser
	currentPart, offset, hasTable := 0, 0, false
	copyUntil := func(end int) {
		for index := range parts {
			if index == currentPart {
				parts[index] = append(parts[index], text[offset:end]...)
			} else {
				parts[index] = append(parts[index], strings.Repeat("\n", strings.Count(text[offset:end], "\n"))...)
			}
		}
		offset = end
	}
	for parser.Reset([]byte(text)); parser.NextExpression(); {
		header := parser.Expression()
		if header.Kind != unstable.Table && header.Kind != unstable.ArrayTable {
			continue
		}
		keys := header.Key()
		keys.Next()
		copyUntil(strings.LastIndexByte(text[:keys.Node().Raw.Offset], '\n') + 1)
		currentPart = 0
		if header.Kind == unstable.Table && keys.IsLast() && string(keys.Node().Data) == name {
			if hasTable && len(parts) < maxTableRepetitions {
				currentPart, parts = len(parts), append(parts, []byte(strings.Repeat("\n", strings.Count(text[:offset], "\n"))))
			}
			hasTable = true
		}
	}
	copyUntil(len(text))
	texts := make([]string, len(parts))
	for index, part := range parts {
		texts[index] = string(part)
	}
	return texts
}

// maxTableRepetitions exceeds the number of keys in [agent], each of which can be set once. It bounds the
// time for a large file. The decoder reports a further table as a repetition.
const maxTableRepetitions = 32
