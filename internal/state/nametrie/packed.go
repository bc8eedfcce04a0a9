package nametrie

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"net/netip"
	"strconv"

	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// The fields of a value, in order. The last is whatever follows the endpoint.
const (
	serviceField = iota
	instanceField
	addressField
	datacenterField
	suffixField
	fieldCount
)

// A packed value is a byte of flags, and then the fields that differ from those of the reference. The flag
// 1<<field omits a field. An IP address and its port are binary, and another address or a suffix has a length byte.
const (
	flagIPv4 = 1 << (fieldCount + iota)
	flagIPv6
	flagSamePort
	// rawValue replaces the flags before a value that is only preceded by its length.
	rawValue = flagIPv4 | flagIPv6
)

// A name is packed as 16-bit words of three symbols in base 40, up to and including a terminator.
const nameSymbols = "\x00abcdefghijklmnopqrstuvwxyz0123456789-._"

var symbolIndexes = func() (indexes [256]uint16) {
	for index, symbol := range []byte(nameSymbols) {
		indexes[symbol] = uint16(index)
	}
	return indexes
}()

var errMalformedLeaf = errors.New("packed leaf is truncated or has a field above 255 bytes")

// A LeafCodec packs a value against a reference, which is a nearby value that both sides hold, or empty. A new endpoint
// takes about 20 bytes, and a new address 5.
type LeafCodec struct{}

// splitFields returns empty fields and false unless value starts with an encoded endpoint.
func splitFields(value []byte) (fields [fieldCount][]byte, ok bool) {
	rest, ok := bytes.CutPrefix(value, []byte{schema.FormatVersion})
	for field := range suffixField {
		if !ok || len(rest) == 0 || len(rest) <= int(rest[0]) {
			return [fieldCount][]byte{}, false
		}
		fields[field], rest = rest[1:][:rest[0]], rest[1:][rest[0]:]
	}
	fields[suffixField] = rest
	return fields, len(rest) <= math.MaxUint8
}

// AppendPacked appends the packed value to output.
func (LeafCodec) AppendPacked(output, value, reference []byte) []byte {
	fields, ok := splitFields(value)
	references, _ := splitFields(reference)
	start, flags := len(output), byte(0)
	output = append(output, 0)
	for field, text := range fields {
		switch {
		case !ok:
		case bytes.Equal(text, references[field]):
			flags |= 1 << field
		case field == addressField:
			var addressFlags byte
			output, addressFlags = appendAddress(output, text, references[field])
			flags |= addressFlags
		case field == suffixField:
			output = appendString(output, text)
		default:
			output, ok = appendName(output, text)
		}
	}
	if !ok {
		return append(binary.BigEndian.AppendUint16(append(output[:start], rawValue), uint16(len(value))), value...)
	}
	output[start] = flags
	return output
}

func appendString(output, text []byte) []byte {
	return append(append(output, byte(len(text))), text...)
}

// appendName returns false if name has a character that is no symbol.
func appendName(output, name []byte) ([]byte, bool) {
	for start := 0; start <= len(name); start += 3 {
		var word uint16
		for index := min(start+3, len(name)) - 1; index >= start; index-- {
			if symbolIndexes[name[index]] == 0 {
				return output, false
			}
			word = word*uint16(len(nameSymbols)) + symbolIndexes[name[index]]
		}
		output = binary.BigEndian.AppendUint16(output, word)
	}
	return output, true
}

func getPortText(address []byte) []byte { return address[bytes.LastIndexByte(address, ':')+1:] }

// parseIPv4 splits a canonical IPv4 address and port, of which it returns the colon too. It is several times as fast as package netip.
func parseIPv4(address []byte) (ip [4]byte, port []byte, ok bool) {
	end := 0
	for index, separator := range []byte("...:") {
		octet, length := parseDecimal(address[end:])
		if end += length + 1; length == 0 || octet > math.MaxUint8 || end >= len(address) || address[end-1] != separator {
			return ip, nil, false
		}
		ip[index] = byte(octet)
	}
	number, length := parseDecimal(address[end:])
	return ip, address[end-1:], end+length == len(address) && number <= math.MaxUint16
}

// parseDecimal parses up to 5 digits at the start of text, or only the first if that is a zero.
func parseDecimal(text []byte) (value, length int) {
	for ; length < min(len(text), 5) && text[length]-'0' <= 9 && (length == 0 || value > 0); length++ {
		value = 10*value + int(text[length]-'0')
	}
	return value, length
}

func appendAddress(output, address, reference []byte) (_ []byte, flags byte) {
	if ip, port, ok := parseIPv4(address); ok && bytes.HasSuffix(reference, port) {
		return append(output, ip[:]...), flagIPv4 | flagSamePort
	}
	parsed, err := netip.ParseAddrPort(string(address))
	if err != nil || parsed.Addr().Zone() != "" || !bytes.Equal(parsed.AppendTo(make([]byte, 0, 64)), address) {
		return appendString(output, address), 0
	}
	output, flags = append(output, parsed.Addr().AsSlice()...), flagIPv6
	if parsed.Addr().Is4() {
		flags = flagIPv4
	}
	if bytes.Equal(getPortText(address), getPortText(reference)) {
		return output, flags | flagSamePort
	}
	return binary.BigEndian.AppendUint16(output, parsed.Port()), flags
}

// AppendUnpacked appends the value that is packed at the start of untrusted input to output, and returns its key and the rest of input.
func (LeafCodec) AppendUnpacked(output, input, reference []byte) (extended []byte, key trie.Key, rest []byte, err error) {
	r := leafReader{input: input}
	if flags := r.readBytes(1)[0]; flags == rawValue {
		extended = append(output, r.readBytes(int(r.readWord()))...)
	} else {
		extended = r.appendFields(output, flags, reference)
	}
	return extended, deriveKey(extended[len(output):]), r.input, r.err
}

// A leafReader sets err and returns zeros past the end of input.
type leafReader struct {
	input []byte
	err   error
}

func (r *leafReader) readBytes(length int) (data []byte) {
	if length > len(r.input) {
		r.err = errMalformedLeaf
		return make([]byte, length)
	}
	data, r.input = r.input[:length], r.input[length:]
	return data
}

func (r *leafReader) readWord() uint16 { return binary.BigEndian.Uint16(r.readBytes(2)) }

func (r *leafReader) appendFields(value []byte, flags byte, reference []byte) []byte {
	references, _ := splitFields(reference)
	value = append(value, schema.FormatVersion)
	buffer := make([]byte, 0, 128)
	for field, text := range references {
		switch {
		case flags&(1<<field) != 0:
		case field == addressField && flags&(flagIPv4|flagSamePort) == flagIPv4|flagSamePort:
			text = append(append(netip.AddrFrom4([4]byte(r.readBytes(4))).AppendTo(buffer), ':'), getPortText(text)...)
		case field == addressField && flags&(flagIPv4|flagIPv6) != 0:
			text = r.readAddress(flags, text).AppendTo(buffer)
		case field == addressField || field == suffixField:
			text = r.readBytes(int(r.readBytes(1)[0]))
		default:
			text = r.appendName(buffer)
		}
		if len(text) > math.MaxUint8 {
			r.err = errMalformedLeaf
		}
		if field == suffixField {
			return append(value, text...)
		}
		value = appendString(value, text)
	}
	return value
}

func (r *leafReader) appendName(name []byte) []byte {
	for len(name) <= math.MaxUint8 {
		word := int(r.readWord())
		for range 3 {
			if word%len(nameSymbols) == 0 {
				return name
			}
			name, word = append(name, nameSymbols[word%len(nameSymbols)]), word/len(nameSymbols)
		}
	}
	return name
}

// readAddress does not validate the port of reference, since a wrong value gives a wrong root.
func (r *leafReader) readAddress(flags byte, reference []byte) netip.AddrPort {
	length := 16
	if flags&flagIPv4 != 0 {
		length = 4
	}
	ip, _ := netip.AddrFromSlice(r.readBytes(length))
	if flags&flagSamePort == 0 {
		return netip.AddrPortFrom(ip, r.readWord())
	}
	port, _ := strconv.ParseUint(string(getPortText(reference)), 10, 16)
	return netip.AddrPortFrom(ip, uint16(port))
}
