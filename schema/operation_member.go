package schema

import (
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
)

// The operations in this file are signed by a replica's current signing key.

// MaxCeremonyPayloadLength bounds one step of a key ceremony.
const MaxCeremonyPayloadLength = 16 << 10

// RenewTransport asks for the replica's next transport certificate.
type RenewTransport struct {
	controlPriority
	Member       string
	TransportKey PublicKey
	// MaxStateVersion is the highest state-machine version that the replica implements.
	MaxStateVersion uint16
}

// Wire implements the canonical encoding.
func (o *RenewTransport) Wire(c *Codec) {
	c.String(&o.Member, MaxLabelLength)
	o.TransportKey.Wire(c)
	wire.Uint16(c, &o.MaxStateVersion)
}

// RotateSigningKey replaces the replica's signing key and ends the epoch. NewKey approves it.
type RotateSigningKey struct {
	controlPriority
	NewKey PublicKey
}

// Wire implements the canonical encoding.
func (o *RotateSigningKey) Wire(c *Codec) { o.NewKey.Wire(c) }

// KeyCeremony posts one step of a key generation or resharing. Members of a pending membership
// may sign it too.
type KeyCeremony struct {
	controlPriority
	Payload []byte
}

// Wire implements the canonical encoding.
func (o *KeyCeremony) Wire(c *Codec) { c.Bytes(&o.Payload, MaxCeremonyPayloadLength) }

// PublishAuthority completes the logged root certificate with its threshold signature. The first one to
// commit wins. Root 0 enters the membership, which ends the epoch, and a later root enters the Bundle.
type PublishAuthority struct {
	controlPriority
	RootSignature Signature
}

// Wire implements the canonical encoding.
func (o *PublishAuthority) Wire(c *Codec) { o.RootSignature.Wire(c) }

// RequestResharing starts a key ceremony for a member that lacks its shares. It needs state version 2.
type RequestResharing struct {
	controlPriority
	// LastCeremony is the ID of the pending ceremony, or else of the active sharing.
	LastCeremony uint64
}

// Wire implements the canonical encoding.
func (o *RequestResharing) Wire(c *Codec) { wire.Uint64(c, &o.LastCeremony) }

// RecordLoss enters a recovery with a LostSize into the log. The log is then padded to that size, the serial numbers
// of the dropped entries are revoked, and every earlier request is void. It needs state version 3.
// If the log has that size already, or the signers are no longer admins, more than f members must submit it.
type RecordLoss struct {
	controlPriority
	Recovery Recovery
}

// Wire implements the canonical encoding.
func (o *RecordLoss) Wire(c *Codec) { o.Recovery.Wire(c) }

// ReportLostLifetime votes to keep the serial numbers of the latest RecordLoss revoked for longer. It needs state version 3.
type ReportLostLifetime struct {
	controlPriority
	// Lifetime is the longest certificate lifetime that the author had seen in force before the recovery.
	Lifetime time.Duration
}

// Wire implements the canonical encoding.
func (o *ReportLostLifetime) Wire(c *Codec) { WireDuration(c, &o.Lifetime) }

// ReportLostMemberID votes to skip the member IDs that a dropped branch has assigned. It needs state version 3.
type ReportLostMemberID struct {
	controlPriority
	// LastMemberID is the highest ID that the author had seen assigned before the recovery.
	LastMemberID MemberID
}

// Wire implements the canonical encoding.
func (o *ReportLostMemberID) Wire(c *Codec) { o.LastMemberID.Wire(c) }

// ReportLostRetirement votes to end the root rotation as a dropped branch has ended it. It needs state version 3.
type ReportLostRetirement struct {
	controlPriority
	// NewRootKey identifies the rotation, since both branches may use the same root ID.
	NewRootKey PublicKey
	// IsCancelled is set if the new root was retired. Otherwise the old one was.
	IsCancelled bool
}

// Wire implements the canonical encoding.
func (o *ReportLostRetirement) Wire(c *Codec) {
	o.NewRootKey.Wire(c)
	c.Bool(&o.IsCancelled)
}

// RestoreSharing votes to activate a refresh of the shares that an admin recovery has dropped from the log. It needs state version 3.
type RestoreSharing struct {
	controlPriority
	// Sharing is the public result of that key ceremony.
	Sharing []byte
}

// Wire implements the canonical encoding.
func (o *RestoreSharing) Wire(c *Codec) { c.Bytes(&o.Sharing, MaxCeremonyPayloadLength) }
