//go:build !amd64 || purego

package curve

import "filippo.io/edwards25519"

func selectImplementation() implementation { return portable{} }

// The portable implementation uses no table.
type fixedTable struct{}

func buildFixedTable(edwards25519.Point) *fixedTable { return nil }
