package crl

import (
	"fmt"
	"math"

	"github.com/lomafreight/septet/internal/base/wire"
)

// Changes lead from one set of entries to another. Their two sets are disjoint, and both operations are idempotent. So those
// of a sequence of lists also apply to any list between its ends, unless that has an entry which none of the sequence has.
type Changes struct{ Removed, Added Entries }

// Compare returns the Changes from base to target. They alias neither.
func Compare(base, target Entries) Changes {
	return Changes{base.appendMerged(nil, target, false), target.appendMerged(nil, base, false)}
}

// Append returns the Changes that have the effect of c and then next.
func (c Changes) Append(next Changes) Changes {
	return Changes{c.Removed.subtract(next.Added).unite(next.Removed), c.Added.subtract(next.Removed).unite(next.Added)}
}

// AppendResult appends to output the entries of base after c.
func (c Changes) AppendResult(output, base Entries) Entries {
	return base.subtract(c.Removed).appendMerged(output, c.Added, true)
}

// GetLength returns the number of bytes of both sets.
func (c Changes) GetLength() int { return len(c.Removed) + len(c.Added) }

// patchVersion is the first byte of a patch, and that of no DER CRL.
const patchVersion = 1

type patch struct {
	target  Parts
	changes Changes
}

func (p *patch) Wire(c *wire.Codec) {
	c.Version(patchVersion)
	for _, field := range []*[]byte{&p.target.Prefix, &p.target.Suffix, &p.target.Signature, (*[]byte)(&p.changes.Removed), (*[]byte)(&p.changes.Added)} {
		c.Bytes(field, math.MaxInt32)
	}
}

// EncodePatch returns the input of ApplyPatch that yields target, from a list to which changes apply.
func EncodePatch(target Parts, changes Changes) []byte { return wire.Marshal(&patch{target, changes}) }

// IsPatch reports whether input is a patch, and not a whole list.
func IsPatch(input []byte) bool { return len(input) > 0 && input[0] == patchVersion }

// ApplyPatch returns the DER CRL that the untrusted input describes. That is a patch to the DER CRL base, or the list itself.
func ApplyPatch(base, input []byte) ([]byte, error) {
	if !IsPatch(input) {
		return input, nil
	}
	parts, err := Split(base)
	if err != nil {
		return nil, fmt.Errorf("base of a CRL patch: %w", err)
	}
	return parts.Entries.ApplyPatch(input)
}

// ApplyPatch is the function of that name for a base of which only the entries are known.
func (e Entries) ApplyPatch(input []byte) ([]byte, error) {
	if !IsPatch(input) {
		return input, nil
	}
	var decoded patch
	if err := wire.Unmarshal(input, &decoded); err != nil {
		return nil, fmt.Errorf("CRL patch: %w", err)
	}
	decoded.target.Entries = e
	return decoded.target.joinWithChanges(decoded.changes), nil
}
