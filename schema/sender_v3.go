package schema

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/lomafreight/septet/internal/base/wire"
)

// A SenderID distinguishes the programs that send heartbeats under one host key. It needs state version 3.
// Zero stands for the whole host, and is what an agent uses.
type SenderID uint64

// MaxSenderNameLength bounds the result of FormatSenderName.
const MaxSenderNameLength = MaxLabelLength + 17

func (s SenderID) String() string { return fmt.Sprintf("%016x", uint64(s)) }

// FormatSenderName returns the name of a sender of host in a SilencePoll.
func FormatSenderName(host string, sender SenderID) string {
	if sender == 0 {
		return host
	}
	return host + "/" + sender.String()
}

// ParseSenderName inverts FormatSenderName. It returns any other name unchanged, as host.
func ParseSenderName(name string) (host string, sender SenderID) {
	host, digits, _ := strings.Cut(name, "/")
	if number, err := strconv.ParseUint(digits, 16, 64); err == nil && FormatSenderName(host, SenderID(number)) == name {
		return host, SenderID(number)
	}
	return name, 0
}

// MarkSenderUp clears the mark that MarkHostsDown has put on Sender. The host signs it.
type MarkSenderUp struct {
	servicePriority
	Sender SenderID
}

// Wire implements the canonical encoding.
func (o *MarkSenderUp) Wire(c *Codec) { wire.Uint64(c, &o.Sender) }

// NewMarkUp returns the operation that clears the mark of sender, or that of the host if sender is 0.
func NewMarkUp(sender SenderID) Operation {
	if sender == 0 {
		return &MarkHostUp{}
	}
	return &MarkSenderUp{Sender: sender}
}
