package state

import (
	"cmp"
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/schema"
)

const maxOutdatedHosts = 32

// A rootRotation lasts from RotateRoot until one of its two roots is retired. See journal/root-rotation.md.
type rootRotation struct {
	// Delay is that of the RotateRoot.
	Delay time.Duration
	// Deadline is the log age by which every certificate has expired that was delivered without the
	// pending root, or that the retiring root has issued.
	Deadline time.Duration
	// OutdatedHosts names the last hosts that have postponed the activation, the latest first.
	OutdatedHosts []string
}

func (r *rootRotation) Wire(c *wire.Codec) {
	schema.WireDuration(c, &r.Delay)
	schema.WireDuration(c, &r.Deadline)
	wire.Strings(c, &r.OutdatedHosts, maxOutdatedHosts, schema.MaxLabelLength)
}

// isGenerating reports whether a rotation has yet to publish its root.
func (s *rootSet) isGenerating() bool { return s.Rotation != nil && s.getStatus(s.LastRootID) == 0 }

// RootRotation describes the rotation in progress, or returns nil.
func (v *View) RootRotation() *schema.RootRotation {
	roots := v.cluster.getRoots()
	if roots.Rotation == nil {
		return nil
	}
	return &schema.RootRotation{Root: roots.LastRootID, Deadline: roots.Rotation.Deadline, OutdatedHosts: roots.Rotation.OutdatedHosts}
}

func (t *transaction) planRotateRoot(o *schema.RotateRoot) (effect, *schema.Refusal) {
	if roots := t.cluster.getRoots(); roots.Rotation != nil {
		return nil, schema.Refuse(schema.Conflict, "the rotation to root %d has not finished; see `septet root list`", roots.LastRootID)
	}
	var subtrees []string
	for _, value := range t.records.Scan(kindGroup.prefix()) {
		if granted := decodeRecord[group](value); !granted.Deleted {
			subtrees = append(subtrees, granted.ListExtraSubtrees()...)
		}
	}
	permitted := schema.JoinPermittedNames(subtrees)
	if err := permitted.Validate(); err != nil {
		return nil, schema.Refuse(schema.Conflict, "the grants do not fit in the name constraints: %v", err)
	}
	return func() {
		roots := t.editRoots()
		roots.LastRootID++
		roots.setPermittedNames(permitted)
		roots.Rotation = &rootRotation{Delay: o.Delay}
		t.startCeremony()
	}, nil
}

// recordGeneratedRoot follows the activation of a sharing, which may be the first with the key of a new root.
func (t *transaction) recordGeneratedRoot() {
	if id := slices.Max(t.ceremony.Active.Roots); t.cluster.Root == nil || t.cluster.Root.Entry.Root < id {
		t.editCluster().Root = &LoggedRoot{Entry: schema.RootEntry{Root: id, CAKey: t.ceremony.Active.FindRootGroup(id).PublicKey}}
	}
}

// appendRootIfDue logs the certificate of the newest root, unless that is published or logged. A root's key never
// changes, so it does not expire, and it starts before the genesis too in case this batch's time is far ahead.
func (t *transaction) appendRootIfDue() {
	if !t.cluster.awaitsPublishAuthority() || t.cluster.Root.Index != 0 {
		return
	}
	root := t.editCluster().Root
	notBefore := truncateToSecond(min(t.seal.Time, t.base.origin.genesis.Time) - toMilliseconds(24*time.Hour))
	root.Index, root.Entry.Issuance = t.getNextIndex(), schema.Issuance{NotBefore: notBefore, NotAfter: pki.MaxTime}
	root.Entry.Permitted = t.cluster.getRoots().getPermittedNames(root.Entry.Root)
	root.Entry.TBSHash = hashTBS(t.base.origin.profile.EncodeRootTBS(root.Index, &root.Entry))
	t.appendEntry(&root.Entry)
}

// awaitsPublishAuthority reports whether the members hold the key of a root that has no certificate yet.
func (s *cluster) awaitsPublishAuthority() bool {
	roots := s.getRoots()
	return s.Root != nil && (s.Membership.Authority == nil || roots.isReplacing() || roots.isGenerating() && s.Root.Entry.Root == roots.LastRootID)
}

func (s *cluster) findUnpublishedRoot() *LoggedRoot {
	if s.awaitsPublishAuthority() && s.Root.Index != 0 {
		return s.Root
	}
	return nil
}

func (t *transaction) planPublishAuthority(request *VerifiedRequest, o *schema.PublishAuthority) (effect, *schema.Refusal) {
	_, refusal := t.findAuthorMember(request)
	root := t.cluster.findUnpublishedRoot()
	switch refusal = cmp.Or(refusal, checkNoApprovals(request)); {
	case refusal != nil:
		return nil, refusal
	case root == nil && t.cluster.Membership.Authority != nil && !t.cluster.getRoots().isGenerating() && !t.cluster.getRoots().isReplacing():
		return nil, schema.Refuse(schema.Superseded, "the root certificate is already published")
	case root == nil:
		return nil, schema.Refuse(schema.Unavailable, "the root certificate is not yet logged")
	}
	// Stock clients check this signature, so the rule is theirs and not ZIP-215.
	tbs, err := t.base.origin.profile.EncodeRootTBS(root.Index, &root.Entry)
	if err != nil || !ed25519.Verify(root.Entry.CAKey[:], tbs, o.RootSignature[:]) {
		return nil, schema.Refuse(schema.Unauthorized, "root signature is invalid for entry %d", root.Index)
	}
	return func() { t.publishRoot(&root.Entry, pki.Assemble(tbs, o.RootSignature)) }, nil
}

func (t *transaction) publishRoot(entry *schema.RootEntry, certificate []byte) {
	if entry.Root == 0 {
		t.editMembership().Authority = &schema.Authority{RootCertificate: certificate, LogKey: t.ceremony.Active.GetLogGroup().PublicKey}
		return
	}
	isReplacement := t.cluster.getRoots().isReplacing()
	bundle, roots := t.editBundle(), t.editRoots()
	if len(bundle.Roots) == schema.MaxRoots {
		roots.evictRetiredRoot()
	}
	bundle.Roots = append(bundle.Roots, schema.Root{ID: entry.Root, Status: schema.RootPending, Certificate: certificate})
	if isReplacement {
		t.finishReplacement(bundle.FindRoot(entry.Root))
		return
	}
	roots.Issuers = append(roots.Issuers, schema.Issuer{Root: entry.Root, Key: entry.CAKey})
	roots.Rotation.Deadline = max(t.computeLastCertificateEnd(), t.seal.Age+roots.Rotation.Delay)
}

// computeLastCertificateEnd returns the log age by which every certificate so far has expired.
func (t *transaction) computeLastCertificateEnd() time.Duration {
	return max(t.seal.Age+t.cluster.Parameters.CertificateLifetime, t.cluster.getRoots().LongerLifetimeEnd)
}

// postponeActivation keeps a pending root from issuing during the lifetime of a certificate whose holder lacks it.
func (t *transaction) postponeActivation(hostName string) {
	if t.rules.RefusesOutdatedPrograms || t.rules.IgnoresHostsWithoutTerms && GetRules(t.base.origin.genesis.Parameters.StateVersion).RotatesRoots {
		return // the programs that lack it are refused, or cannot read this genesis
	}
	if roots := t.cluster.getRoots(); roots.getStatus(roots.LastRootID) != schema.RootPending {
		return
	}
	rotation := t.editRoots().Rotation
	extendAge(&rotation.Deadline, t.computeLastCertificateEnd())
	others := slices.DeleteFunc(rotation.OutdatedHosts, func(name string) bool { return name == hostName })
	rotation.OutdatedHosts = slices.Insert(others[:min(len(others), maxOutdatedHosts-1)], 0, hostName)
}

// advanceRootRotation runs at the end of a batch.
func (t *transaction) advanceRootRotation() {
	switch roots := t.cluster.getRoots(); {
	case roots.Rotation == nil || roots.isGenerating() || t.seal.Age <= roots.Rotation.Deadline:
	case roots.getStatus(roots.LastRootID) == schema.RootPending:
		t.activateRoot()
	default:
		t.retireRoot(roots.Issuers[0].Root)
	}
}

func (t *transaction) planActivateRoot(o *schema.ActivateRoot) (effect, *schema.Refusal) {
	if t.cluster.getRoots().getStatus(o.Root) != schema.RootPending {
		return nil, schema.Refuse(schema.Conflict, "root %d is not pending; see `septet root list`", o.Root)
	}
	return t.activateRoot, nil
}

func (t *transaction) activateRoot() {
	bundle, roots := t.editBundle(), t.editRoots()
	bundle.FindRoot(roots.Issuers[0].Root).Status, bundle.FindRoot(roots.LastRootID).Status = schema.RootRetiring, schema.RootActive
	roots.Rotation = &rootRotation{Deadline: t.computeLastCertificateEnd()}
}

func (t *transaction) planRetireRoot(o *schema.RetireRoot) (effect, *schema.Refusal) {
	roots := t.cluster.getRoots()
	switch status := roots.getStatus(o.Root); {
	case o.Root == roots.getActiveIssuer().Root:
		return nil, schema.Refuse(schema.Conflict, "root %d is active: rotate it first", o.Root)
	case status == schema.RootPending, status == schema.RootRetiring, roots.isGenerating() && o.Root == roots.LastRootID:
		return func() { t.retireRoot(o.Root) }, nil
	default:
		return nil, schema.Refuse(schema.NotFound, "root %d is retired or does not exist", o.Root)
	}
}

// retireRoot ends the rotation, and starts the ceremony that erases the shares of the root's key.
func (t *transaction) retireRoot(id schema.RootID) {
	roots := t.editRoots()
	if !roots.isGenerating() {
		t.editBundle().FindRoot(id).Status = schema.RootRetired
	}
	roots.Issuers = slices.DeleteFunc(roots.Issuers, func(issuer schema.Issuer) bool { return issuer.Root == id })
	roots.Rotation = nil
	t.cluster.clearRetirementVotes()
	t.startCeremony()
}

// isConsistent reports whether the roots are in a state that a rotation or a replacement can reach.
func (s *rootSet) isConsistent() bool {
	var ids []schema.RootID
	var statuses []schema.RootStatus
	for i, root := range s.Bundle.Roots {
		if root.ID > s.LastRootID || i > 0 && root.ID <= s.Bundle.Roots[i-1].ID {
			return false
		}
		if root.Status != schema.RootRetired {
			ids, statuses = append(ids, root.ID), append(statuses, root.Status)
		}
	}
	switch {
	case s.Alias.Key >= s.Alias.Root && s.Alias != keyAlias{} || s.Alias.Root > s.LastRootID:
		return false
	case len(s.Bundle.Roots) == 0:
		ids, statuses = append(ids, 0), append(statuses, schema.RootActive)
	case len(ids) == 0:
		return len(s.Issuers) == 1 && s.Issuers[0].Root == s.LastRootID && s.isReplacing() && s.Alias.Root == s.LastRootID && s.Rotation == nil
	}
	if len(ids) > 1 && ids[1] == s.Alias.Root {
		return false
	}
	if !slices.EqualFunc(ids, s.Issuers, func(id schema.RootID, issuer schema.Issuer) bool { return id == issuer.Root }) {
		return false
	}
	if s.Rotation == nil || s.isGenerating() {
		return slices.Equal(statuses, []schema.RootStatus{schema.RootActive}) && (s.Rotation == nil || ids[0] < s.LastRootID)
	}
	return (slices.Equal(statuses, []schema.RootStatus{schema.RootActive, schema.RootPending}) ||
		slices.Equal(statuses, []schema.RootStatus{schema.RootRetiring, schema.RootActive})) && ids[1] == s.LastRootID
}
