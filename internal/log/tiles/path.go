package tiles

import (
	"fmt"
	"strings"

	"golang.org/x/mod/sumdb/tlog"
)

// C2SP paths differ from those of package tlog in two ways: they omit the height, and they call
// the bundles "entries" instead of "data".
var toC2SP = strings.NewReplacer("tile/8/data/", "tile/entries/", "tile/8/", "tile/")

// FormatPath returns the path of tile below the log's URL, such as "tile/entries/x001/234.p/7".
func FormatPath(tile tlog.Tile) string { return toC2SP.Replace(tile.Path()) }

// ParsePath is the inverse of FormatPath. It accepts only canonical paths.
func ParsePath(path string) (tlog.Tile, error) {
	tile, err := tlog.ParseTilePath("tile/8/" + strings.Replace(strings.TrimPrefix(path, "tile/"), "entries/", "data/", 1))
	if err != nil || FormatPath(tile) != path {
		return tlog.Tile{}, fmt.Errorf("invalid tile path %q", path)
	}
	return tile, nil
}
