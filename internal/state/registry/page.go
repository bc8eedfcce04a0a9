package registry

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// Every page but the last has PageSize registrations, or values of at least pageLength bytes. So a liar cannot prolong a listing.
const (
	PageSize   = 512
	pageLength = 128 << 10
)

// maxProofLength admits PageSize registrations with the longest options.
const maxProofLength = 6 << 20

// A Page is a proven part of what is committed for one process.
type Page struct {
	// Incarnation is nil if the host has none of that process.
	Incarnation   *Incarnation
	Registrations []Registration
	// Next is the start of the next page, or nil after the last.
	Next *schema.Hash
}

// A pageProof has the hints from which the verifier derives the selection of nodes. Both are zero without an incarnation.
type pageProof struct {
	index uint32
	last  trie.Key
	nodes []byte
}

func (p *pageProof) Wire(c *wire.Codec) {
	wire.Uint32(c, &p.index)
	c.Fixed(p.last[:])
	c.Bytes(&p.nodes, maxProofLength)
}

func selectKey(key trie.Key) trie.Prefix {
	return trie.NewPrefix(key, trie.KeyBits)
}

func (p *pageProof) selectRegistrations(first schema.Hash) []trie.Prefix {
	return trie.SplitRange(MakeRegistrationKey(p.index, first), p.last)
}

func (p *pageProof) makeSelection(processKey trie.Key, first schema.Hash) trie.Selection {
	prefixes := []trie.Prefix{selectKey(processKey)}
	if p.last != (trie.Key{}) {
		prefixes = append(p.selectRegistrations(first), selectKey(processKey), selectKey(MakeIncarnationKey(p.index)))
	}
	return trie.NewSelection(prefixes...)
}

func makeLastRegistrationKey(index uint32) trie.Key {
	return MakeRegistrationKey(index, trie.Key(bytes.Repeat([]byte{0xff}, len(trie.Key{}))))
}

// ProvePage returns the encoded page at first of process on the host with hostKey. Records is the state trie.
// Programs before state version 5 accept no page that ends at pageLength, and so need isLengthLimited unset.
func ProvePage(records trie.Trie, hostKey schema.PublicKey, process string, first schema.Hash, isLengthLimited bool) ([]byte, error) {
	var proof pageProof
	processKey := MakeProcessKey(hostKey, process)
	if value, found := records.Get(processKey); found {
		var reference Reference
		if err := wire.Unmarshal(value, &reference); err != nil {
			return nil, err
		}
		proof.index, proof.last = reference.Index, makeLastRegistrationKey(reference.Index)
		count, length := 0, 0
		for key, value := range records.Subtree(GetRegistrationPrefix(proof.index)).From(MakeRegistrationKey(proof.index, first)) {
			count, length = count+1, length+len(value)
			if count == PageSize || isLengthLimited && length >= pageLength {
				proof.last = key
				break
			}
		}
	}
	var err error
	proof.nodes, err = records.AppendProof(nil, proof.makeSelection(processKey, first), maxProofLength)
	if err != nil {
		return nil, err
	}
	return wire.Marshal(&proof), nil
}

// CheckPage verifies the untrusted result of ProvePage against the StateRoot of a seal.
func CheckPage(stateRoot schema.Hash, hostKey schema.PublicKey, process string, first schema.Hash, encoded []byte) (*Page, error) {
	var proof pageProof
	if err := wire.Unmarshal(encoded, &proof); err != nil {
		return nil, err
	}
	processKey := MakeProcessKey(hostKey, process)
	partial, err := trie.CheckProof(proof.nodes, stateRoot, proof.makeSelection(processKey, first))
	if err != nil {
		return nil, err
	}
	value, found := partial.Get(processKey)
	if !found {
		return new(Page), nil
	}
	if !bytes.Equal(value, wire.Marshal(&Reference{proof.index})) || !GetRegistrationPrefix(proof.index).Contains(selectKey(proof.last)) {
		return nil, fmt.Errorf("page is of index %d and ends at key %x, which do not belong to process %q", proof.index, proof.last, process)
	}
	page := &Page{Incarnation: new(Incarnation)}
	value, _ = partial.Get(MakeIncarnationKey(proof.index))
	if err := errors.Join(wire.Unmarshal(value, page.Incarnation), page.decodeRegistrations(partial, &proof, first)); err != nil {
		return nil, err
	}
	return page, nil
}

func (p *Page) decodeRegistrations(partial trie.Partial, proof *pageProof, first schema.Hash) error {
	length := 0
	for _, prefix := range proof.selectRegistrations(first) {
		leaves, _ := partial.Select(prefix)
		for _, value := range leaves.All() {
			var registration Registration
			if err := wire.Unmarshal(value, &registration); err != nil {
				return err
			}
			p.Registrations = append(p.Registrations, registration)
			length += len(value)
		}
	}
	if proof.last == makeLastRegistrationKey(proof.index) {
		return nil
	}
	if len(p.Registrations) > PageSize || len(p.Registrations) < PageSize && length < pageLength {
		return fmt.Errorf("page has %d registrations of %d bytes and is not the last, expected %d or %d bytes", len(p.Registrations), length, PageSize, pageLength)
	}
	next, _ := trie.GetNextKey(proof.last)
	p.Next = (*schema.Hash)(&next)
	return nil
}
