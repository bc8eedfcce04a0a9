package crl

import (
	"bytes"
	"sort"
)

// Entries is the content of revokedCertificates, as a sorted set of DER elements.
type Entries []byte

// getFirst returns a prefix that is not empty, unless e is. The length of each of the cluster's entries takes one byte.
func (e Entries) getFirst() Entries {
	if len(e) < 2 {
		return e
	}
	return e[:min(2+int(e[1]), len(e))]
}

// getFirstSerial returns the serial number of the first entry.
func (e Entries) getFirstSerial() (serial int64) {
	if entry := e.getFirst(); len(entry) >= 4 {
		for _, digit := range entry[4:min(4+int(entry[3]), len(entry))] {
			serial = serial<<8 | int64(digit)
		}
	}
	return serial
}

// measureBefore returns the length of the entries that sort before entry, and whether the next one equals it.
func (e Entries) measureBefore(entry Entries) (length int, isFound bool) {
	for length < len(e) {
		next := e[length:].getFirst()
		if order := bytes.Compare(next, entry); order >= 0 {
			return length, order == 0
		}
		length += len(next)
	}
	return length, false
}

// appendMerged appends to output the entries of e that other lacks and, if isUnion is set, all those of other.
func (e Entries) appendMerged(output, other Entries, isUnion bool) Entries {
	for len(other) > 0 && len(e) > 0 {
		entry := other.getFirst()
		length, isFound := e.measureBefore(entry)
		output, e, other = append(output, e[:length]...), e[length:], other[len(entry):]
		if isFound {
			e = e[len(entry):]
		}
		if isUnion {
			output = append(output, entry...)
		}
	}
	if isUnion {
		output = append(output, other...)
	}
	return append(output, e...)
}

// Cut returns the entries up to serial, and the others. Both alias e.
func (e Entries) Cut(serial int64) (head, rest Entries) {
	rest = e
	for len(rest) > 0 && rest.getFirstSerial() <= serial {
		rest = rest[len(rest.getFirst()):]
	}
	return e[:len(e)-len(rest)], rest
}

// subtract returns the entries of e that other lacks. It may alias e.
func (e Entries) subtract(other Entries) Entries {
	if len(other) == 0 {
		return e
	}
	return e.appendMerged(nil, other, false)
}

func (e Entries) unite(other Entries) Entries {
	return e.appendMerged(make(Entries, 0, len(e)+len(other)), other, true)
}

// entriesPerBlock is the number of entries that a search of an Index reads in sequence.
const entriesPerBlock = 32

// An Index finds serial numbers in Entries. It has the start of each block.
type Index []Entries

// NewIndex returns the Index of entries, which it aliases.
func NewIndex(entries Entries) (index Index) {
	for len(entries) > 0 {
		length := 0
		for range entriesPerBlock {
			length += len(entries[length:].getFirst())
		}
		index, entries = append(index, entries[:length]), entries[length:]
	}
	return index
}

// Contains reports whether an entry has serial.
func (x Index) Contains(serial int64) bool {
	position := x.countBlocksUpTo(serial)
	if position == 0 {
		return false
	}
	for block := x[position-1]; len(block) > 0; block = block[len(block.getFirst()):] {
		if block.getFirstSerial() == serial {
			return true
		}
	}
	return false
}

func (x Index) countBlocksUpTo(serial int64) int {
	return sort.Search(len(x), func(position int) bool { return x[position].getFirstSerial() > serial })
}

// ListRange returns a copy of the entries whose serial numbers exceed after and are at most last. That is through,
// unless those entries exceed maxLength, which must suffice for one.
func (x Index) ListRange(after, through int64, maxLength int) (entries Entries, last int64) {
	last = after
	for _, block := range x[max(x.countBlocksUpTo(after)-1, 0):] {
		for _, block = block.Cut(after); len(block) > 0; {
			entry, serial := block.getFirst(), block.getFirstSerial()
			if serial > through {
				return entries, through
			}
			if len(entries)+len(entry) > maxLength {
				return entries, last
			}
			entries, last, block = append(entries, entry...), serial, block[len(entry):]
		}
	}
	return entries, through
}
