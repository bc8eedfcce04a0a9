package state

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/crypto/dkg"
	"github.com/lomafreight/septet/schema"
)

// recoveryStateVersion is the version to which a recovery raises an earlier one.
const recoveryStateVersion = 4

// A keyState is the content of ControlRecord.KeyState. It has no log index, since it may be adopted by another branch.
type keyState struct {
	// Roots has no Sequence, no ExtraRoots and no Bundle.Version. Its Rotation has only the Delay.
	Roots rootSet
	// ExtraRootHashes identifies the certificates of the extra roots, which would not fit in a log entry.
	ExtraRootHashes []schema.Hash
	// RSARoots stands for Roots.RSAKeys and their part of Roots.Bundle in the same way.
	RSARoots []schema.RSARootID
	// LostLifetime is 0 unless MergeLegacyControl has found a longer certificate lifetime than the log shows.
	LostLifetime   time.Duration
	Sharing        *dkg.Sharing
	LastCeremonyID uint64
	Pending        membershipChange
}

func (k *keyState) Wire(c *wire.Codec) {
	c.Version(schema.FormatVersion)
	wire.MarkedList(c, &k.RSARoots, "\xff", func() { wire.List(c, &k.RSARoots, schema.MaxRSARoots) })
	wire.List(c, &k.ExtraRootHashes, schema.MaxExtraRoots)
	schema.WireDuration(c, &k.LostLifetime)
	wire.Optional(c, &k.Sharing)
	wire.Uint64(c, &k.LastCeremonyID)
	k.Pending.Wire(c)
	k.Roots.Wire(c)
}

// encode returns at most schema.MaxKeyStateLength bytes. To fit, it evicts the oldest retired roots from k, as a full bundle does.
func (k *keyState) encode() []byte {
	encoded := wire.Marshal(k)
	for len(encoded) > schema.MaxKeyStateLength && k.Roots.evictRetiredRoot() {
		encoded = wire.Marshal(k)
	}
	return encoded
}

// BuildControl returns the control record. Ordinary requests, CRLs and the steps of a ceremony do not change it.
func (v *View) BuildControl() *schema.ControlRecord {
	return &schema.ControlRecord{
		Members: v.cluster.Membership.Members, Authority: v.cluster.Membership.Authority, Admins: v.cluster.Admins,
		Parameters: v.cluster.Parameters, LastMemberID: v.cluster.LastMemberID, KeyState: v.buildKeyState().encode(),
	}
}

// evictRetiredRoot removes the oldest retired root, and reports whether there was one. It leaves a shared list unchanged.
func (s *rootSet) evictRetiredRoot() bool {
	oldest := slices.IndexFunc(s.Bundle.Roots, func(root schema.Root) bool { return root.Status == schema.RootRetired })
	if oldest >= 0 {
		s.Bundle.Roots = slices.Concat(s.Bundle.Roots[:oldest], s.Bundle.Roots[oldest+1:])
	}
	return oldest >= 0
}

// A ControlVersion differs between two Views if their BuildControl does. The zero value is that of no View.
// Unlike a View it holds no trie, so it may be kept for any time.
type ControlVersion struct {
	cluster  *cluster
	ceremony *ceremony
}

// GetControlVersion takes constant time.
func (v *View) GetControlVersion() ControlVersion { return ControlVersion{v.cluster, v.ceremony} }

func (v *View) buildKeyState() *keyState {
	keys := &keyState{Roots: *v.cluster.getRoots(), Sharing: v.ceremony.Active, LastCeremonyID: v.ceremony.LastID, Pending: v.cluster.Pending}
	for _, root := range keys.Roots.Bundle.ExtraRoots {
		keys.ExtraRootHashes = append(keys.ExtraRootHashes, sha256.Sum256(root.Certificate))
	}
	for _, key := range keys.Roots.RSAKeys {
		keys.RSARoots = append(keys.RSARoots, key.Issuer.Root)
	}
	keys.Roots.Sequence, keys.Roots.RSAKeys, keys.Roots.Bundle = 0, nil, schema.Bundle{Roots: keys.Roots.Bundle.Roots}
	if keys.Roots.Rotation != nil {
		keys.Roots.Rotation = &rootRotation{Delay: keys.Roots.Rotation.Delay}
	}
	return keys
}

// CheckControl returns the sharing of control, which is nil before the first. A record that passes cannot stop
// ExecuteRecovery, or any batch after it.
func CheckControl(_ *schema.Genesis, control *schema.ControlRecord) (*dkg.Sharing, error) {
	keys, err := parseControl(control)
	if err != nil {
		return nil, err
	}
	return keys.Sharing, nil
}

func parseControl(control *schema.ControlRecord) (*keyState, error) {
	keys := new(keyState)
	err := wire.Unmarshal(control.KeyState, keys)
	if err == nil {
		err = errors.Join(checkControlMembers(control, &keys.Pending), control.Admins.Validate(), control.Parameters.Validate(), keys.checkRanges())
	}
	if err == nil {
		err = keys.checkKeys(control)
	}
	if version := control.Parameters.StateVersion; err == nil && version > MaxStateVersion {
		err = fmt.Errorf("state version is %d, expected at most %d: upgrade this program", version, MaxStateVersion)
	}
	if err != nil {
		return nil, fmt.Errorf("control record: %w", err)
	}
	return keys, nil
}

func checkControlMembers(control *schema.ControlRecord, pending *membershipChange) error {
	current, next := schema.Membership{Members: control.Members}, schema.Membership{Members: pending.applyTo(control.Members)}
	if len(next.Members) != len(current.Members)-len(pending.Remove)+len(pending.Add) ||
		slices.ContainsFunc(pending.Add, func(added schema.Member) bool { return current.ByID(added.ID) != nil }) {
		return errors.New("the pending membership change does not match the members")
	}
	return errors.Join(current.Validate(), next.ValidateAfter(&current))
}

// checkRanges leaves room for every later increment, and for every addition to a log age.
func (k *keyState) checkRanges() error {
	switch roots := &k.Roots; {
	case k.LastCeremonyID > math.MaxInt64 || roots.LastRootID > math.MaxInt32:
		return fmt.Errorf("the last ceremony ID %d or the last root ID %d is too large", k.LastCeremonyID, roots.LastRootID)
	case k.LostLifetime > schema.MaxCertificateLifetime || roots.LongerLifetimeEnd > math.MaxInt64/2 || roots.Rotation != nil && roots.Rotation.Delay > maxRotationDelay:
		return errors.New("a lifetime or the delay of the root rotation is too long")
	default:
		return nil
	}
}

// checkKeys requires that the members hold the key of the log and of every root that is not retired.
func (k *keyState) checkKeys(control *schema.ControlRecord) error {
	roots := &k.Roots
	switch {
	case slices.ContainsFunc(roots.Permissions, func(permission rootPermission) bool {
		return permission.Root == 0 || permission.Permitted.Validate() != nil
	}):
		return errors.New("the names that a root permits are invalid")
	case !roots.isConsistent():
		return errors.New("the roots, their statuses and the rotation do not match")
	case control.Authority == nil && (roots.LastRootID != 0 || len(roots.Bundle.Roots) > 0), control.Authority != nil && k.Sharing == nil:
		return errors.New("the roots, the authority and the sharing do not match")
	case k.Sharing == nil:
		return nil
	case k.Sharing.ID > k.LastCeremonyID || slices.Max(k.Sharing.Roots) > roots.LastRootID:
		return fmt.Errorf("sharing %d follows the last ceremony %d, or has the key of an unknown root", k.Sharing.ID, k.LastCeremonyID)
	case !slices.EqualFunc(k.Sharing.Holders(), control.Members, func(id schema.MemberID, member schema.Member) bool { return id == member.ID }):
		return fmt.Errorf("sharing %d has the holders %v, expected the members", k.Sharing.ID, k.Sharing.Holders())
	case control.Authority != nil && k.Sharing.GetLogGroup().PublicKey != control.Authority.LogKey:
		return fmt.Errorf("sharing %d has another log key than the authority", k.Sharing.ID)
	}
	for _, issuer := range roots.Issuers {
		if group := k.Sharing.FindRootGroup(roots.getKeyID(issuer.Root)); group == nil || issuer.Root != 0 && group.PublicKey != issuer.Key {
			return fmt.Errorf("sharing %d lacks the key of root %d", k.Sharing.ID, issuer.Root)
		}
	}
	return nil
}
