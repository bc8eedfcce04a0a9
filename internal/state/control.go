package state

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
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

// A keyState is the content of ControlRecord.KeyState. It may be adopted by another branch of the log.
type keyState struct {
	// Roots has no Sequence, no ExtraRoots and no Bundle.Version. Its Rotation has only the Delay.
	Roots rootSet
	// ExtraRootHashes identifies the certificates of the extra roots that are not in ExtraRoots.
	ExtraRootHashes []schema.Hash
	// RSARoots stands for Roots.RSAKeys and their part of Roots.Bundle in the same way.
	RSARoots []schema.RSARootID
	// LostLifetime is 0 unless MergeLegacyControl has found a longer certificate lifetime than the log shows.
	LostLifetime   time.Duration
	Sharing        *dkg.Sharing
	LastCeremonyID uint64
	Pending        membershipChange

	// The other fields are zero without Rules.RecordsAdminDecisions.

	// ExtraRoots has the extra roots that fit in the record, and that are in the chain of no RSA root.
	ExtraRoots []schema.ExtraRoot
	// ActiveRSARoots and RetiringRSARoots are subsets of RSARoots.
	ActiveRSARoots, RetiringRSARoots []schema.RSARootID
	// RequiredRotations lists the members that have yet to comply with a RequireRotation.
	RequiredRotations []schema.MemberID
	// AcceptsLogLoss is that of Pending.
	AcceptsLogLoss bool
	// pages are those that a recovery logs. They are not encoded.
	pages []*schema.HistoryPage
	// Revocations is nil without Rules.RepeatsLostRevocations. It is the only field with log indexes.
	Revocations *revocationHistory
}

func (k *keyState) Wire(c *wire.Codec) {
	c.Version(schema.FormatVersion)
	hasRevocations := k.Revocations != nil
	if c.Marker(&hasRevocations, "\xf9"); hasRevocations {
		if k.Revocations == nil {
			k.Revocations = new(revocationHistory)
		}
		k.Revocations.Wire(c)
	}
	c.Marker(&k.AcceptsLogLoss, "\xfa")
	wire.MarkedList(c, &k.RequiredRotations, "\xfb", func() { wire.List(c, &k.RequiredRotations, schema.MaxMembers) })
	wire.MarkedList(c, &k.RetiringRSARoots, "\xfc", func() { wire.List(c, &k.RetiringRSARoots, schema.MaxRSARoots) })
	wire.MarkedList(c, &k.ActiveRSARoots, "\xfd", func() { wire.List(c, &k.ActiveRSARoots, schema.MaxRSARoots) })
	wire.MarkedList(c, &k.ExtraRoots, "\xfe", func() { wire.List(c, &k.ExtraRoots, schema.MaxExtraRoots) })
	wire.MarkedList(c, &k.RSARoots, "\xff", func() { wire.List(c, &k.RSARoots, schema.MaxRSARoots) })
	wire.List(c, &k.ExtraRootHashes, schema.MaxExtraRoots)
	schema.WireDuration(c, &k.LostLifetime)
	wire.Optional(c, &k.Sharing)
	wire.Uint64(c, &k.LastCeremonyID)
	k.Pending.Wire(c)
	k.Roots.Wire(c)
}

// encode returns at most schema.MaxKeyStateLength bytes. To fit, it replaces the largest extra roots of k with their hashes,
// then evicts the oldest retired roots, as a full bundle does, and then the oldest revocations.
func (k *keyState) encode() []byte {
	encoded := wire.Marshal(k)
	for len(encoded) > schema.MaxKeyStateLength && (k.evictExtraRoot() || k.Roots.evictRetiredRoot() || k.Revocations.evictOldest()) {
		encoded = wire.Marshal(k)
	}
	return encoded
}

// evictExtraRoot replaces the largest of ExtraRoots with its hash, and reports whether there was one.
func (k *keyState) evictExtraRoot() bool {
	if len(k.ExtraRoots) == 0 {
		return false
	}
	largest := slices.MaxFunc(k.ExtraRoots, func(a, b schema.ExtraRoot) int {
		return len(a.Certificate) + len(a.RevocationList) - len(b.Certificate) - len(b.RevocationList)
	})
	k.ExtraRoots = slices.DeleteFunc(k.ExtraRoots, func(root schema.ExtraRoot) bool { return root.Name == largest.Name })
	k.ExtraRootHashes = append(k.ExtraRootHashes, sha256.Sum256(largest.Certificate))
	return true
}

// BuildControl returns the control record. Requests of hosts, CRLs and the steps of a ceremony do not change it.
func (v *View) BuildControl() *schema.ControlRecord { return v.buildControl(v.records) }

// buildControl takes the records, since the base of a transaction may lack its tries.
func (v *View) buildControl(records recordSource) *schema.ControlRecord {
	return &schema.ControlRecord{
		Members: v.cluster.Membership.Members, Authority: v.cluster.Membership.Authority, Admins: v.cluster.Admins,
		Parameters: v.cluster.Parameters, LastMemberID: v.cluster.LastMemberID, KeyState: v.buildKeyState(records).encode(),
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

func (v *View) buildKeyState(records recordSource) *keyState {
	keys := &keyState{Roots: *v.cluster.getRoots(), Sharing: v.ceremony.Active, LastCeremonyID: v.ceremony.LastID, Pending: v.cluster.Pending}
	recordsDecisions := v.cluster.getRules().RecordsAdminDecisions
	for _, root := range keys.Roots.Bundle.ExtraRoots {
		// Without the RSA root below it, which a loss may drop, an extra root would be trusted by more workloads than before.
		if recordsDecisions && !slices.ContainsFunc(keys.Roots.Bundle.RSARoots, func(rsaRoot schema.RSARoot) bool { return isInChain(root, rsaRoot) }) {
			keys.ExtraRoots = append(keys.ExtraRoots, root)
		} else {
			keys.ExtraRootHashes = append(keys.ExtraRootHashes, sha256.Sum256(root.Certificate))
		}
	}
	if recordsDecisions {
		keys.ActiveRSARoots = keys.Roots.listRSARoots(schema.RootActive)
		keys.RetiringRSARoots = keys.Roots.listRSARoots(schema.RootRetiring)
		keys.AcceptsLogLoss = v.AcceptsLogLoss()
		for _, member := range v.cluster.Membership.Members {
			if v.IsRotationRequired(member.ID) {
				keys.RequiredRotations = append(keys.RequiredRotations, member.ID)
			}
		}
	}
	if v.cluster.getRules().RepeatsLostRevocations {
		keys.Revocations = loadRevocationHistory(records)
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
	// These checks are only a signer's, since a logged recovery must replay.
	if err := errors.Join(keys.checkVersion(control.Parameters.StateVersion), keys.checkRootCertificates()); err != nil {
		return nil, fmt.Errorf("control record: %w", err)
	}
	return keys.Sharing, nil
}

// checkVersion keeps a record that needs no reports from having the extra roots or the other fields that reports protect.
func (k *keyState) checkVersion(stateVersion uint16) error {
	listedCount := len(k.ExtraRoots) + len(k.ActiveRSARoots) + len(k.RetiringRSARoots) + len(k.RequiredRotations)
	if !GetRules(stateVersion).RecordsAdminDecisions && (listedCount > 0 || k.AcceptsLogLoss || k.Revocations != nil) {
		return fmt.Errorf("it has state version %d, and fields of state version 5", stateVersion)
	}
	return nil
}

// checkRootCertificates follows checkKeys, and requires that each trusted root certifies a key that the members share.
func (k *keyState) checkRootCertificates() error {
	for _, root := range k.Roots.Bundle.Roots {
		if root.Status == schema.RootRetired {
			continue
		}
		certificate, err := x509.ParseCertificate(root.Certificate)
		if err != nil {
			return fmt.Errorf("certificate of root %d: %w", root.ID, err)
		}
		sharedKey := k.Sharing.FindRootGroup(k.Roots.getKeyID(root.ID)).PublicKey
		if !ed25519.PublicKey(sharedKey[:]).Equal(certificate.PublicKey) {
			return fmt.Errorf("the certificate of root %d has another key than sharing %d", root.ID, k.Sharing.ID)
		}
	}
	return nil
}

func parseControl(control *schema.ControlRecord) (*keyState, error) {
	keys := new(keyState)
	err := wire.Unmarshal(control.KeyState, keys)
	if err == nil {
		err = errors.Join(checkControlMembers(control, &keys.Pending), control.Admins.Validate(), control.Parameters.Validate(), keys.checkRanges(), keys.checkExtraRoots())
	}
	if err == nil {
		_, err = decodeRevocations(keys.Revocations.getEncoded())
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

// checkExtraRoots requires extra roots that a sequence of SetExtraRoot could have added.
func (k *keyState) checkExtraRoots() error {
	if count := len(k.ExtraRoots) + len(k.ExtraRootHashes); count > schema.MaxExtraRoots {
		return fmt.Errorf("the record has %d extra roots, expected at most %d", count, schema.MaxExtraRoots)
	}
	for index, root := range k.ExtraRoots {
		if err := schema.ValidateLabel("name of the extra root", root.Name); err != nil {
			return err
		}
		if len(root.Certificate) == 0 || hasExtraRoot(k.ExtraRoots[:index], root.Name) {
			return fmt.Errorf("extra root %s has no certificate, or is listed twice", root.Name)
		}
	}
	return nil
}

func hasExtraRoot(roots []schema.ExtraRoot, name string) bool {
	return slices.ContainsFunc(roots, func(root schema.ExtraRoot) bool { return root.Name == name })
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
		return fmt.Errorf("sharing %d has the holders %v, expected the members; "+
			"if a change of the members is lost, run `septet recover` on a host that has seen it, whose epoch chain has them", k.Sharing.ID, k.Sharing.Holders())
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
