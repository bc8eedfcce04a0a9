package dnsserver

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/miekg/dns"

	"github.com/lomafreight/septet/internal/names"
)

const (
	// maxUDPLength avoids IP fragmentation on any path with the minimum IPv6 MTU.
	maxUDPLength = 1232
	// maxErrorTextLength lets an extended error fit in 512 bytes beside the longest question.
	maxErrorTextLength = 200
)

// A responseBuilder builds the response to one well-formed query.
type responseBuilder struct {
	config  *Config
	message dns.Msg
	// opt is the response's OPT record, or nil if the query has none.
	opt *dns.OPT
	// answer is zero if the response does not depend on a lookup.
	answer names.Answer
	// dependencies holds the further lookups on which it depends.
	dependencies []dependency
	// preferredCount is the number of leading answers in the local datacenter.
	preferredCount int
}

func clampUDPLength(advertised uint16) int {
	return min(max(int(advertised), dns.MinMsgSize), maxUDPLength)
}

// prepareResponse is the general path. It returns the template for packet and the TTL to render it
// with, or nil to drop the packet. Decided is false if lookup returned names.ErrNotCached.
func (s *Server) prepareResponse(packet []byte, overTCP bool, lookup names.LookupFunc) (response *template, ttl time.Duration, decided bool) {
	if len(packet) < headerLength || packet[2]&flagResponse != 0 {
		s.malformed.Add(1)
		return nil, 0, true
	}
	b := &responseBuilder{config: &s.config}
	b.message.Response, b.message.Opcode = true, int(packet[2]&flagOpcode>>3)
	maxLength := b.parseQuery(packet)
	if overTCP {
		maxLength = dns.MaxMsgSize
	}
	switch b.message.Rcode {
	case dns.RcodeSuccess:
		switch err := b.answerQuestion(lookup); {
		case errors.Is(err, names.ErrNotCached):
			return nil, 0, false
		case err != nil:
			s.failures.Add(1)
			b.reportFailure(err)
		}
	case dns.RcodeFormatError:
		s.malformed.Add(1)
	}
	if b.opt != nil {
		b.message.Extra = append(b.message.Extra, b.opt)
	}
	// Omitting additional records does not truncate a response (RFC 2181, section 9).
	answerCount := len(b.message.Answer)
	b.message.Truncate(maxLength)
	b.message.Truncated = len(b.message.Answer) < answerCount
	response, err := packTemplate(&b.message, b.preferredCount)
	if err != nil {
		s.failures.Add(1)
		return nil, 0, true
	}
	response.record, response.dependencies = b.answer.Record, slices.Compact(b.dependencies)
	if response.record == nil {
		return response, s.config.Resolver.Status().TTL, true
	}
	if b.answer.Stale {
		response.record = nil // the template carries an extended error
	}
	return response, b.answer.TTL, true
}

func (b *responseBuilder) reportFailure(err error) {
	b.answer = names.Answer{} // A failure is not cached.
	b.message.Rcode, b.message.Authoritative = dns.RcodeServerFailure, false
	code := dns.ExtendedErrorCodeOther
	if errors.Is(err, names.ErrNotFresh) {
		code = dns.ExtendedErrorCodeNoReachableAuthority
	}
	b.addExtendedError(code, err.Error())
}

// addExtendedError adds an RFC 8914 error if the client uses EDNS.
func (b *responseBuilder) addExtendedError(code uint16, text string) {
	if b.opt != nil {
		text = strings.ToValidUTF8(text[:min(len(text), maxErrorTextLength)], "")
		b.opt.Option = append(b.opt.Option, &dns.EDNS0_EDE{InfoCode: code, ExtraText: text})
	}
}
