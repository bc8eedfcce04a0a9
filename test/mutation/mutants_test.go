package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestEachMutantStillApplies(t *testing.T) {
	for _, m := range mutants {
		source, err := os.ReadFile(filepath.Join("../..", m.file))
		if count := strings.Count(string(source), m.original); err != nil || count != 1 {
			t.Errorf("%s: %s has %d occurrences of %q, expected 1; read error: %v", m.name, m.file, count, m.original, err)
		}
	}
}
