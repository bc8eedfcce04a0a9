package names

import "github.com/lomafreight/septet/internal/names/delta"

// selectsWholeTrie reports whether selection is that of a mirror of state version 3, which takes all names as one delta.
func selectsWholeTrie(selection delta.Selection) bool {
	return len(selection.Selectors()) > 0 && selection.Selectors()[0] == delta.Selector{}
}
