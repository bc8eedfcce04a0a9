// Package heartbeat creates and checks the messages by which a process shows every member that it is alive.
//
// A heartbeat has one row for each member, with a MAC under the Diffie-Hellman secret of the host's key and the
// member's signing key. An untrusted Forwarder carries the rows of many processes to each member as a column, and
// returns the member's acknowledgements. A Sender that lacks them takes a direct path. See journal/heartbeat-rows.md.
//
// Invariants: only the host and the member itself can create a row or an acknowledgement that the other accepts. A
// row is dated on its member's clock, at most MaxAckDelay after its creation, so withholding or replaying it gains no
// more than that. Its date precedes its creation only if the host has read the member's clock later than MaxAckDelay.
package heartbeat

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
)

const (
	// Interval is the time from a delivered heartbeat to the next.
	Interval = 4 * time.Second
	// MaxAckDelay is the time after the creation of a row from which its acknowledgement delivers no round, unless the host is starved.
	MaxAckDelay = 2 * time.Second
	// Timeout is the silence after which a member suspects an incarnation. It admits a pause of 15 s.
	Timeout = Interval + 15*time.Second + MaxAckDelay
	// maxClockError covers the rounding and the drift of a host's estimate of a member's clock.
	maxClockError = 100 * time.Millisecond
)

// A row is a Selector, a Clock and a tag, and an acknowledgement is a Clock and a tag. A tag can only be guessed
// online, and a success delays one mark or hides one lost row.
const (
	selectorLength, clockLength, macLength = 12, 6, 6
	rowTagOffset                           = selectorLength + clockLength
)

// The first byte after the key in the input of a MAC.
const rowDomain, ackDomain, dialDomain = 'r', 'a', 'd'

// A Clock is a reading of a member's monotonic clock, in milliseconds modulo 2^48. Each start of a member draws a
// random origin, which makes all earlier rows stale.
type Clock uint64

const unusedClockBits = 64 - 8*clockLength

// Add returns the reading after duration, rounded up.
func (c Clock) Add(duration time.Duration) Clock {
	return (c + Clock((duration + time.Millisecond - 1).Milliseconds())) << unusedClockBits >> unusedClockBits
}

// computeAge returns the time from date to c, and whether a row with that date counts at c.
func (c Clock) computeAge(date Clock) (age time.Duration, isCurrent bool) {
	milliseconds := int64(c-date) << unusedClockBits >> unusedClockBits
	if milliseconds < -(MaxAckDelay+maxClockError).Milliseconds() || milliseconds >= Timeout.Milliseconds() {
		return 0, false
	}
	return time.Duration(max(milliseconds, 0)) * time.Millisecond, true
}

func (c Clock) store(output []byte) {
	copy(output[:clockLength], binary.BigEndian.AppendUint64(make([]byte, 0, 8), uint64(c)<<unusedClockBits))
}

// loadClock reads a Clock that a tag follows.
func loadClock(input []byte) Clock { return Clock(binary.BigEndian.Uint64(input) >> unusedClockBits) }

// computeMAC hashes the key and a message of fixed length. The digest is truncated, so it admits no extension.
func (k *Key) computeMAC(domain byte, row *protocol.HeartbeatRow, ackClock []byte) [macLength]byte {
	var buffer [len(k) + 1 + rowTagOffset + clockLength]byte
	input := append(append(buffer[:0], k[:]...), domain)
	digest := sha256.Sum256(append(append(input, row[:rowTagOffset]...), ackClock...))
	return [macLength]byte(digest[:])
}

// CreateRow returns the row of the process with selector.
func (k *Key) CreateRow(selector Selector, date Clock) (row protocol.HeartbeatRow) {
	copy(row[:], selector[:])
	date.store(row[selectorLength:])
	tag := k.computeMAC(rowDomain, &row, nil)
	copy(row[rowTagOffset:], tag[:])
	return row
}

// GetSelector returns the Selector that row claims.
func GetSelector(row *protocol.HeartbeatRow) Selector { return Selector(row[:]) }

// GetAge returns the time since the date of row, and false if the row is stale or its author did not know the clock.
func GetAge(row *protocol.HeartbeatRow, now Clock) (age time.Duration, isCurrent bool) {
	return now.computeAge(loadClock(row[selectorLength:]))
}

// VerifyRow reports whether row was created under k.
func (k *Key) VerifyRow(row *protocol.HeartbeatRow) bool {
	expected := k.computeMAC(rowDomain, row, nil)
	return subtle.ConstantTimeCompare(row[rowTagOffset:], expected[:]) == 1
}

// CreateAck returns the answer to a row that VerifyRow has accepted. It promises that the member has counted
// the row, if GetAge accepts it at now.
func (k *Key) CreateAck(row *protocol.HeartbeatRow, now Clock) (ack protocol.HeartbeatAck) {
	now.store(ack[:])
	tag := k.computeMAC(ackDomain, row, ack[:clockLength])
	copy(ack[clockLength:], tag[:])
	return ack
}

// verifyAck returns the member's clock in ack, and whether ack answers row.
func (k *Key) verifyAck(row *protocol.HeartbeatRow, ack *protocol.HeartbeatAck) (Clock, bool) {
	clock := loadClock(ack[:])
	expected := k.CreateAck(row, clock)
	return clock, subtle.ConstantTimeCompare(ack[:], expected[:]) == 1
}

// ComputeDialTag returns the MAC by which a protocol.DialRequest for purpose proves the host's key.
func (k *Key) ComputeDialTag(purpose protocol.DialPurpose) protocol.DialTag {
	digest := sha256.Sum256(append(k[:len(k):len(k)], dialDomain, byte(purpose)))
	return protocol.DialTag(digest[:])
}
