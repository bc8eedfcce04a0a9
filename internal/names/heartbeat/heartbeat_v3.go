package heartbeat

import (
	"cmp"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"time"

	"github.com/lomafreight/septet/schema"
)

// Before state version 4, a heartbeat is the nonce of a sync, and has one MAC for each member. It is dated by the
// log: "at most Elapsed after the commit of the first head larger than Size". See journal/dead-hosts.md.

// The layout of a Heartbeat. A tag can only be guessed online, and a success delays one withdrawal.
const (
	sizeOffset    = len(HostID{})
	elapsedOffset = sizeOffset + 8
	saltOffset    = elapsedOffset + 2
	tagsOffset    = saltOffset + len(Salt{})
	tagLength     = 6
	// senderLength is no multiple of tagLength, so the length shows whether a sender follows the tags.
	senderLength = 8

	// MaxLength is the length of a heartbeat for the largest membership.
	MaxLength = tagsOffset + schema.MaxMembers*tagLength + senderLength
)

// MaxElapsed bounds Date.Elapsed.
const MaxElapsed = time.Minute

// HostFlag in the sender field makes a heartbeat count for the host as well as for the sender in the other bits.
const HostFlag schema.SenderID = 1 << 63

// A HostID is the start of a host's key.
type HostID [12]byte

// GetHostID returns the ID of key.
func GetHostID(key schema.PublicKey) HostID { return HostID(key[:]) }

// DeriveSenderID returns the ID by which the members refer to a sender of the host.
func (id HostID) DeriveSenderID(sender schema.SenderID) HostID {
	var input [len(id) + senderLength]byte
	binary.BigEndian.PutUint64(input[copy(input[:], id[:]):], uint64(sender))
	digest := sha256.Sum256(input[:])
	return HostID(digest[:])
}

// A Salt makes the hash of a heartbeat unpredictable, so that it can be the nonce of a sync.
type Salt [16]byte

// A Date says that Elapsed ago, no head larger than Size was committed. That of the first sync after an outage
// that exceeds MaxElapsed has only WallTime, the host's estimate of the time.
type Date struct {
	Size     int64
	Elapsed  time.Duration
	WallTime schema.Timestamp
}

// A Heartbeat is a HostID, a Date, a Salt, the tags and an optional sender. It is untrusted until Verify accepts it.
type Heartbeat []byte

// New returns the heartbeat of host with a tag under each of keys. Date.Elapsed is at most MaxElapsed.
func New(host HostID, date Date, salt Salt, keys []Key) Heartbeat {
	return newForSender(host, 0, date, salt, keys)
}

func newForSender(host HostID, sender schema.SenderID, date Date, salt Salt, keys []Key) Heartbeat {
	h := append(make(Heartbeat, 0, tagsOffset+len(keys)*tagLength+senderLength), host[:]...)
	h = binary.BigEndian.AppendUint64(h, uint64(cmp.Or(date.Size, -int64(date.WallTime))))
	h = binary.BigEndian.AppendUint16(h, uint16((date.Elapsed + time.Millisecond - 1).Milliseconds()))
	h = append(h, salt[:]...)
	for i := range keys {
		tag := h.computeTag(&keys[i], sender)
		h = append(h, tag[:]...)
	}
	if sender != 0 {
		h = binary.BigEndian.AppendUint64(h, uint64(sender))
	}
	return h
}

// computeTag hashes the key and the message. The digest is truncated, so it admits no extension.
func (h Heartbeat) computeTag(key *Key, sender schema.SenderID) [tagLength]byte {
	var buffer [len(key) + saltOffset + senderLength]byte
	input := append(append(buffer[:0], key[:]...), h[:saltOffset]...)
	if sender != 0 {
		input = binary.BigEndian.AppendUint64(input, uint64(sender))
	}
	digest := sha256.Sum256(input)
	return [tagLength]byte(digest[:])
}

// GetSender returns the claimed sender, which may include HostFlag, or zero.
func (h Heartbeat) GetSender() schema.SenderID {
	if senderOffset := len(h) - senderLength; senderOffset >= tagsOffset && (senderOffset-tagsOffset)%tagLength == 0 {
		return schema.SenderID(binary.BigEndian.Uint64(h[senderOffset:]))
	}
	return 0
}

// GetHost returns the claimed host, or zero if h is too short.
func (h Heartbeat) GetHost() HostID {
	if len(h) < tagsOffset {
		return HostID{}
	}
	return HostID(h)
}

// Verify returns the date of h, and whether one of its tags is valid under key.
func (h Heartbeat) Verify(key *Key) (date Date, isValid bool) {
	if len(h) < tagsOffset {
		return Date{}, false
	}
	expected := h.computeTag(key, h.GetSender())
	for tags := h[tagsOffset:]; len(tags) >= tagLength && !isValid; tags = tags[tagLength:] {
		isValid = subtle.ConstantTimeCompare(tags[:tagLength], expected[:]) == 1
	}
	size, elapsed := int64(binary.BigEndian.Uint64(h[sizeOffset:])), time.Duration(binary.BigEndian.Uint16(h[elapsedOffset:]))*time.Millisecond
	return Date{max(size, 0), elapsed, schema.Timestamp(max(-size, 0))}, isValid
}

// ComputeNonce returns the nonce that commits to h. Its input starts with no prefix that an RFC 6962 tree uses.
func (h Heartbeat) ComputeNonce() schema.Hash {
	input := [1 + MaxLength]byte{2}
	return sha256.Sum256(input[:1+copy(input[1:], h)])
}
