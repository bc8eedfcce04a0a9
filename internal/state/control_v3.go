package state

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/crypto/dkg"
	"github.com/lomafreight/septet/schema"
)

// LegacyControl is what a key directory of state versions 1 to 3 knows of entries that its log lacks. Any field may be zero.
type LegacyControl struct {
	// Lifetime is the longest certificate lifetime that the member has seen.
	Lifetime     time.Duration
	LastMemberID schema.MemberID
	Retirement   *schema.ReportLostRetirement
	Sharing      *dkg.Sharing
}

// MergeLegacyControl returns a copy of control, which BuildControl has returned, with whatever is later in legacy.
func MergeLegacyControl(control *schema.ControlRecord, legacy LegacyControl) *schema.ControlRecord {
	merged, keys := *control, decodeRecord[keyState](control.KeyState)
	if legacy.Lifetime > control.Parameters.CertificateLifetime {
		keys.LostLifetime = min(legacy.Lifetime, schema.MaxCertificateLifetime)
	}
	if legacy.LastMemberID > control.LastMemberID { // a later membership change has superseded the pending one
		merged.LastMemberID, keys.Pending = legacy.LastMemberID, membershipChange{}
	}
	keptSharing := keys.Sharing
	if legacy.Sharing != nil && (keptSharing == nil || legacy.Sharing.ID > keptSharing.ID) {
		keys.Sharing, keys.LastCeremonyID, keys.Pending = legacy.Sharing, max(keys.LastCeremonyID, legacy.Sharing.ID), membershipChange{}
	}
	if keptSharing != nil && control.Authority != nil {
		keys.retireDroppedRoots(control.Authority, keptSharing, legacy.Retirement)
	}
	merged.KeyState = keys.encode()
	return &merged
}

// retireDroppedRoots retires each root whose key k.Sharing lacks, or that retirement names. A root of the dropped
// branch has no certificate here, so it survives only as the key of a replacement, if no other root does.
func (k *keyState) retireDroppedRoots(authority *schema.Authority, keptSharing *dkg.Sharing, retirement *schema.ReportLostRetirement) {
	roots, liveKeyIDs := &k.Roots, listUnretiredKeys(k.Sharing, retirement)
	isRetired := func(issuer schema.Issuer) bool {
		keyID := roots.getKeyID(issuer.Root)
		return !slices.Contains(liveKeyIDs, keyID) || !haveSameKey(k.Sharing.FindRootGroup(keyID), keptSharing.FindRootGroup(keyID))
	}
	newestKeyID := slices.Max(k.Sharing.Roots)
	isCancelled := roots.isGenerating() && newestKeyID >= roots.LastRootID && !slices.Contains(liveKeyIDs, roots.LastRootID)
	if isCancelled || roots.isGenerating() && newestKeyID > roots.LastRootID {
		roots.Rotation = nil
	}
	if newestKeyID > roots.LastRootID && roots.Rotation != nil { // a later rotation has begun, so this one has ended
		liveKeyIDs = liveKeyIDs[:1]
	}
	roots.LastRootID = max(roots.LastRootID, newestKeyID)
	if !slices.ContainsFunc(roots.Issuers, isRetired) {
		return
	}
	roots.initializeBundle(authority)
	survivors := slices.DeleteFunc(slices.Clone(roots.Issuers), isRetired)
	if len(survivors) == 0 {
		keyID := slices.Max(liveKeyIDs)
		roots.beginReplacement(keyID, k.Sharing.FindRootGroup(keyID).PublicKey)
		return
	}
	for _, issuer := range roots.Issuers {
		roots.Bundle.FindRoot(issuer.Root).Status = schema.RootRetired
	}
	roots.Bundle.FindRoot(survivors[0].Root).Status = schema.RootActive
	roots.Issuers, roots.Rotation = survivors, nil
}

// listUnretiredKeys returns the IDs of the root keys of sharing, of which there is at least one, without that which retirement has ended.
func listUnretiredKeys(sharing *dkg.Sharing, retirement *schema.ReportLostRetirement) []schema.RootID {
	ids := sharing.Roots
	switch {
	case len(ids) == 1 || retirement == nil || sharing.FindRootGroup(ids[1]).PublicKey != retirement.NewRootKey:
		return ids
	case retirement.IsCancelled:
		return ids[:1]
	default:
		return ids[1:]
	}
}
