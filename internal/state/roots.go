package state

import (
	"cmp"
	"encoding/asn1"
	"fmt"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// A rootSet is the part of the cluster record about roots other than the first.
type rootSet struct {
	// Bundle has no roots until its first change.
	Bundle schema.Bundle
	// Issuers has one element for each root of Bundle that is not retired, or that of the replacement if all are.
	Issuers    []schema.Issuer
	LastRootID schema.RootID
	// Rotation is nil unless LastRootID is replacing another root.
	Rotation          *rootRotation
	DistributionPoint string
	// LongerLifetimeEnd is the log age by which the certificates from before a reduction of the lifetime have expired.
	LongerLifetimeEnd time.Duration
	Sequence          uint64
	// Alias is zero until a root is replaced.
	Alias keyAlias
	// Permissions has an element for each root that is not retired and permits extra names.
	Permissions []rootPermission
	RSAKeys     []RSAKey
}

type rootPermission struct {
	Root      schema.RootID
	Permitted schema.PermittedNames
}

func (p *rootPermission) Wire(c *wire.Codec) {
	p.Root.Wire(c)
	p.Permitted.Wire(c)
}

func (s *rootSet) getPermittedNames(id schema.RootID) schema.PermittedNames {
	if index := slices.IndexFunc(s.Permissions, func(permission rootPermission) bool { return permission.Root == id }); index >= 0 {
		return s.Permissions[index].Permitted
	}
	return ""
}

// setPermittedNames is for LastRootID. It forgets the roots that no longer have a key.
func (s *rootSet) setPermittedNames(permitted schema.PermittedNames) {
	s.Permissions = slices.DeleteFunc(slices.Clone(s.Permissions), func(permission rootPermission) bool { return permission.Root != s.Issuers[0].Root })
	if permitted != "" {
		s.Permissions = append(s.Permissions, rootPermission{s.LastRootID, permitted})
	}
}

func (s *rootSet) Wire(c *wire.Codec) {
	wire.MarkedList(c, &s.Permissions, "\xfd", func() { wire.List(c, &s.Permissions, schema.MaxSigningRoots) })
	wire.MarkedList(c, &s.RSAKeys, "\xfe", func() { wire.List(c, &s.RSAKeys, schema.MaxRSARoots) })
	s.Bundle.Wire(c)
	wire.List(c, &s.Issuers, schema.MaxSigningRoots)
	s.LastRootID.Wire(c)
	wire.Optional(c, &s.Rotation)
	c.String(&s.DistributionPoint, schema.MaxURLLength)
	schema.WireDuration(c, &s.LongerLifetimeEnd)
	wire.Uint64(c, &s.Sequence)
	wire.Extension(c, &s.Alias, func(c *wire.Codec, alias *keyAlias) {
		alias.Root.Wire(c)
		alias.Key.Wire(c)
	})
}

// initialRoots stands for a cluster record without a rootSet. It is never modified.
var initialRoots = &rootSet{Issuers: []schema.Issuer{{}}}

func (s *cluster) getRoots() *rootSet { return cmp.Or(s.Roots, initialRoots) }

func (t *transaction) editRoots() *rootSet {
	cluster := t.editCluster()
	if cluster.Roots == nil {
		cluster.Roots = &rootSet{Issuers: slices.Clone(initialRoots.Issuers)}
	}
	return cluster.Roots
}

// editBundle returns the next version of the bundle, which the batch publishes with new CRLs.
func (t *transaction) editBundle() *schema.Bundle {
	roots := t.editRoots()
	roots.initializeBundle(t.cluster.Membership.Authority)
	roots.Bundle.Version, t.revocationsChanged = t.getNextIndex(), true
	return &roots.Bundle
}

func (s *rootSet) initializeBundle(authority *schema.Authority) {
	if len(s.Bundle.Roots) == 0 {
		s.Bundle.Roots = []schema.Root{{Status: schema.RootActive, Certificate: authority.RootCertificate}}
	}
}

// getStatus returns 0 for a root that is not in the bundle.
func (s *rootSet) getStatus(id schema.RootID) schema.RootStatus {
	if root := s.Bundle.FindRoot(id); root != nil {
		return root.Status
	}
	return 0
}

func (s *rootSet) getActiveIssuer() schema.Issuer {
	if newest := s.Issuers[len(s.Issuers)-1]; s.getStatus(newest.Root) == schema.RootActive {
		return newest
	}
	return s.Issuers[0]
}

// listKeyedRoots returns the IDs of the root keys that the next ceremony shares.
func (s *rootSet) listKeyedRoots() (ids []schema.RootID) {
	for _, issuer := range s.Issuers {
		ids = append(ids, s.getKeyID(issuer.Root))
	}
	if s.isGenerating() {
		ids = append(ids, s.LastRootID)
	}
	return ids
}

func (t *transaction) planRootRequest(request *VerifiedRequest) (apply effect, refusal *schema.Refusal) {
	if !t.rules.RotatesRoots {
		return nil, schema.Refuse(schema.Conflict, "a change of the roots or the distribution point needs state version 2, and the cluster has version 1")
	}
	if t.cluster.Membership.Authority == nil {
		return nil, schema.Refuse(schema.Unavailable, "the root certificate is not yet published")
	}
	if refusal := t.cluster.getRoots().checkNotReplacing(); refusal != nil {
		return nil, refusal
	}
	switch o := request.Operation.(type) {
	case *schema.ReplaceRoot:
		apply, refusal = t.planReplaceRoot()
	case *schema.RotateRoot:
		apply, refusal = t.planRotateRoot(o)
	case *schema.ActivateRoot:
		apply, refusal = t.planActivateRoot(o)
	case *schema.RetireRoot:
		apply, refusal = t.planRetireRoot(o)
	case *schema.SetExtraRoot:
		apply, refusal = t.planSetExtraRoot(o)
	case *schema.SetDistributionPoint:
		apply = func() { t.editRoots().DistributionPoint = o.URL }
	default:
		apply, refusal = t.planRSARootRequest(request)
	}
	return t.sequenceRootRequest(request, apply), cmp.Or(checkSequence(request, t.cluster.getRoots().Sequence, "the", "roots"), refusal)
}

func (t *transaction) sequenceRootRequest(request *VerifiedRequest, apply effect) effect {
	return func() {
		t.editRoots().Sequence = t.computeLastSequence(request)
		apply()
	}
}

// planSetExtraRoot does not parse the certificate, since crypto/x509 differs between Go versions. Clients
// omit an extra root that they cannot parse.
func (t *transaction) planSetExtraRoot(o *schema.SetExtraRoot) (effect, *schema.Refusal) {
	current := t.cluster.getRoots().Bundle.ExtraRoots
	next := slices.DeleteFunc(slices.Clone(current), func(root schema.ExtraRoot) bool { return root.Name == o.Name })
	switch isRemoval := len(o.Certificate) == 0; {
	case isRemoval && len(next) == len(current):
		return nil, schema.Refuse(schema.NotFound, "extra root %q does not exist", o.Name)
	case len(next) == schema.MaxExtraRoots:
		return nil, schema.Refuse(schema.Conflict, "the bundle already has the maximum of %d extra roots", len(next))
	case !isRemoval:
		next = append(next, o.ExtraRoot)
	}
	return func() { t.editBundle().ExtraRoots = next }, nil
}

// checkTerms refuses an Issue whose author could not verify the certificate, or would escape its terms.
func (t *transaction) checkTerms(o *schema.Issue, host *host, grant *parsedGrant) *schema.Refusal {
	switch root := t.cluster.getRoots().getActiveIssuer().Root; {
	case o.AcceptsTerms && !t.rules.RotatesRoots:
		return schema.Refuse(schema.Unavailable, "certificate terms need state version 2, and the log has version 1")
	case !o.AcceptsTerms && root != 0:
		return schema.Refuse(schema.Conflict, "this program cannot verify a certificate of root %d: upgrade it on host %s", root, host.Name)
	case !o.AcceptsTerms && t.rules.RefusesOutdatedPrograms && t.enforces(t.rules.RequiresTerms) && t.buildContentTerms(o, grant) != schema.CertificateTerms{}:
		return schema.Refuse(schema.Conflict, "the request does not accept terms, which set the subject and the CRL distribution point of its certificate: upgrade the program on host %s", host.Name)
	default:
		return t.cluster.getRoots().checkNotReplacing()
	}
}

// chooseTerms sets the terms of the certificate for o, which is the next entry.
func (t *transaction) chooseTerms(o *schema.Issue, host *host, grant *parsedGrant) {
	if !o.AcceptsTerms {
		t.terms = schema.CertificateTerms{}
		t.postponeActivation(host.Name)
		return
	}
	roots := t.cluster.getRoots()
	t.terms = t.buildContentTerms(o, grant)
	t.terms.Issuer, t.terms.BundleVersion = roots.getActiveIssuer(), roots.Bundle.Version
	if o.UsesRSA {
		t.terms.Issuer, t.terms.RSAIssuer = schema.Issuer{}, roots.findActiveRSAKey(false).Issuer
		t.rsaCertificateCount++
	}
}

// buildContentTerms returns those terms of the certificate for o that do not depend on its issuer.
func (t *transaction) buildContentTerms(o *schema.Issue, grant *parsedGrant) schema.CertificateTerms {
	return schema.CertificateTerms{
		Subject:           grant.Subject,
		DistributionPoint: t.cluster.getRoots().DistributionPoint,
		UsesQualifier:     t.rules.ReservesOrganizationalUnit && t.base.origin.profile.ExceedsCommonNameLength(o),
	}
}

// DistributionPoint returns the URL below which new certificates locate their CRL, or "".
func (v *View) DistributionPoint() string { return v.cluster.getRoots().DistributionPoint }

// ListBundledRoots returns the DER certificates of the roots that are not retired, or nil while the Authority has the only one.
func (v *View) ListBundledRoots() (certificates [][]byte) {
	if v.cluster.getRoots().isReplacing() {
		return [][]byte{}
	}
	for _, root := range v.cluster.getRoots().Bundle.Roots {
		if root.Status != schema.RootRetired {
			certificates = append(certificates, root.Certificate)
		}
	}
	return certificates
}

// IsRootTrusted reports whether the root with id is published and not retired.
func (v *View) IsRootTrusted(id schema.RootID) bool {
	roots := v.cluster.getRoots()
	return !roots.isReplacing() && slices.ContainsFunc(roots.Issuers, func(issuer schema.Issuer) bool { return issuer.Root == id })
}

// IsIssuerTrusted is IsRootTrusted for the root of either kind in terms.
func (v *View) IsIssuerTrusted(terms *schema.CertificateTerms) bool {
	if id := terms.RSAIssuer.Root; id != 0 {
		return v.FindRSAKey(id) != nil
	}
	return v.IsRootTrusted(terms.Issuer.Root)
}

// NameIssuer returns the element of ListTrustedIssuers for the root in terms.
func NameIssuer(terms *schema.CertificateTerms) string {
	if id := terms.RSAIssuer.Root; id != 0 {
		return fmt.Sprint("rsa-", id)
	}
	return fmt.Sprint("root-", terms.Issuer.Root)
}

// ListTrustedIssuers names each root for which IsIssuerTrusted holds.
func (v *View) ListTrustedIssuers() (names []string) {
	for _, issuer := range v.cluster.getRoots().Issuers {
		if v.IsRootTrusted(issuer.Root) {
			names = append(names, NameIssuer(&schema.CertificateTerms{Issuer: issuer}))
		}
	}
	for _, key := range v.ListRSAKeys() {
		names = append(names, NameIssuer(&schema.CertificateTerms{RSAIssuer: key.Issuer}))
	}
	return names
}

// listRootSerials returns the serial numbers of the published roots that are not retired.
func (s *cluster) listRootSerials() []int64 {
	if roots := s.getRoots(); len(roots.Bundle.Roots) > 0 {
		return roots.listBundledSerials()
	}
	return appendSerial(nil, s.Membership.Authority.RootCertificate)
}

func (s *rootSet) listBundledSerials() (serials []int64) {
	for _, root := range s.Bundle.Roots {
		if root.Status != schema.RootRetired {
			serials = appendSerial(serials, root.Certificate)
		}
	}
	return serials
}

// appendSerial takes a certificate that the state has encoded, so every Go version parses it.
func appendSerial(serials []int64, der []byte) []int64 {
	var certificate struct {
		TBS struct {
			Version      int `asn1:"explicit,tag:0"`
			SerialNumber int64
		}
	}
	if _, err := asn1.Unmarshal(der, &certificate); err != nil {
		return serials
	}
	return append(serials, certificate.TBS.SerialNumber)
}
