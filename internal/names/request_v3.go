package names

import (
	"errors"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names/delta"
	"github.com/lomafreight/septet/schema"
)

// selectsWholeTrie reports whether selection is that of a mirror of state version 3, which takes all names as one delta.
func selectsWholeTrie(selection delta.Selection) bool {
	return len(selection.Selectors()) > 0 && selection.Selectors()[0] == delta.Selector{}
}

// skipHedge reads the description that a resolver of state version 3 gives of a hedge, and reports whether there is one.
// It ends the request.
func skipHedge(c *wire.Codec) (isPresent bool) {
	if c.Bool(&isPresent); isPresent {
		var primary schema.MemberID
		var isOverdue, isLate bool
		primary.Wire(c)
		c.Bool(&isOverdue)
		wire.Extension(c, &isLate, (*wire.Codec).Bool)
	}
	return isPresent
}

// skipReplyFlags codes two flags of a resolver of state version 3: that it takes a compact reply, and that it has evicted names.
func skipReplyFlags(c *wire.Codec) {
	isCompact, isReduced := true, false
	if c.Bool(&isCompact); !isCompact {
		c.Fail(errors.New("sync asks for a reply that is not compact"))
	}
	c.Bool(&isReduced)
}
