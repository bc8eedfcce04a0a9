package dnsserver

import (
	"encoding/binary"
	"strings"

	"github.com/miekg/dns"
)

// parseQuery copies the question and the EDNS state to the response, or sets an error code. It
// returns the largest UDP response that the client accepts.
func (b *responseBuilder) parseQuery(packet []byte) (maxLength int) {
	questionEnd := findQuestionEnd(packet)
	name, _, err := dns.UnpackDomainName(packet, headerLength)
	maxLength, b.message.Rcode = dns.MinMsgSize, dns.RcodeFormatError
	if err == nil && questionEnd > 0 && binary.BigEndian.Uint16(packet[4:]) == 1 {
		typeAndClass := packet[questionEnd-typeClassLength:]
		b.message.Question = []dns.Question{{Name: strings.ToLower(name), Qtype: binary.BigEndian.Uint16(typeAndClass), Qclass: binary.BigEndian.Uint16(typeAndClass[2:])}}
		maxLength, b.message.Rcode = b.parseRecords(packet, questionEnd)
	}
	if b.message.Opcode != dns.OpcodeQuery && b.message.Rcode != dns.RcodeBadVers {
		b.message.Rcode = dns.RcodeNotImplemented
	}
	return maxLength
}

// parseRecords reads the records from offset on, and sets b.opt if one is an OPT record, even a malformed one
// (RFC 6891, section 7). The data of records and options is opaque, since the server uses none.
func (b *responseBuilder) parseRecords(packet []byte, offset int) (maxLength, responseCode int) {
	maxLength = dns.MinMsgSize
	additionalIndex := int(binary.BigEndian.Uint16(packet[6:])) + int(binary.BigEndian.Uint16(packet[8:]))
	for index := range additionalIndex + int(binary.BigEndian.Uint16(packet[10:])) {
		name, nameEnd, err := dns.UnpackDomainName(packet, offset)
		if err != nil || nameEnd+recordFixedLength > len(packet) {
			return maxLength, dns.RcodeFormatError
		}
		header, dataOffset := packet[nameEnd:], nameEnd+recordFixedLength
		offset = dataOffset + int(binary.BigEndian.Uint16(header[recordFixedLength-2:]))
		isOPT, hasOPT := index >= additionalIndex && binary.BigEndian.Uint16(header) == dns.TypeOPT, b.opt != nil
		if isOPT && !hasOPT {
			b.opt = &dns.OPT{Hdr: dns.RR_Header{Name: ".", Rrtype: dns.TypeOPT, Class: maxUDPLength}}
			b.opt.SetDo(header[6]&flagDNSSECOK != 0)
			maxLength = clampUDPLength(binary.BigEndian.Uint16(header[2:]))
		}
		switch version := header[5]; {
		case offset > len(packet), isOPT && (hasOPT || name != "."):
			return maxLength, dns.RcodeFormatError
		case isOPT && version != 0:
			responseCode = dns.RcodeBadVers
		case isOPT && !isOptionList(packet[dataOffset:offset]):
			return maxLength, dns.RcodeFormatError
		}
	}
	return maxLength, responseCode
}

// isOptionList reports whether data is a sequence of whole EDNS options.
func isOptionList(data []byte) bool {
	offset := 0
	for offset+optionLength <= len(data) {
		offset += optionLength + int(binary.BigEndian.Uint16(data[offset+2:]))
	}
	return offset == len(data)
}
