package harness

import (
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
)

var manualBlock = regexp.MustCompile("(?s)<!-- test: ([a-z0-9-]+) -->\n```[a-z]*\n(.*?)```")

// A Manual holds the code blocks of a Markdown page that follow a line "<!-- test: NAME -->".
type Manual struct {
	t      testing.TB
	blocks map[string]string
	used   sync.Map
}

// LoadManual reads a page, and fails the test unless it goes on to use every marked block.
func LoadManual(t testing.TB, path string) *Manual {
	t.Helper()
	manual := parseManual(t, path)
	t.Cleanup(func() {
		for _, name := range slices.Sorted(maps.Keys(manual.blocks)) {
			if _, used := manual.used.Load(name); !used && !t.Failed() && !t.Skipped() {
				t.Errorf("%s: the test does not use block %q", path, name)
			}
		}
	})
	return manual
}

// ReadManualBlock returns one block of a page whose blocks several tests share.
func ReadManualBlock(t testing.TB, path, name string) string {
	t.Helper()
	return parseManual(t, path).GetBlock(name)
}

func parseManual(t testing.TB, path string) *Manual {
	t.Helper()
	manual := &Manual{t: t, blocks: map[string]string{}}
	for _, match := range manualBlock.FindAllStringSubmatch(strings.ReplaceAll(ReadFile(t, path), "\r\n", "\n"), -1) {
		manual.blocks[match[1]] = match[2]
	}
	return manual
}

// GetBlock returns the text of a block.
func (m *Manual) GetBlock(name string) string {
	m.t.Helper()
	block, found := m.blocks[name]
	if !found {
		m.t.Fatalf("the page has no block %q", name)
	}
	m.used.Store(name, true)
	return block
}
