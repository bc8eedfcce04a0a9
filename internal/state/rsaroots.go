package state

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/crypto/thresholdrsa"
	"github.com/lomafreight/septet/schema"
)

// An RSAKey is the state of an RSA root that is not retired. Once it has a certificate, the bundle has its status:
//
//	uncertified -> pending -> active -> retiring -> retired, or from any of them to retired
//
// At most one is uncertified or pending, and at most one for certificates and one for JWTs are active. See journal/rsa-issuer.md.
type RSAKey struct {
	// Issuer has only Root and Modulus until the root has a certificate.
	Issuer    schema.RSAIssuer
	Dealing   schema.RSADealing
	Threshold uint8
	// Acknowledged lists the holders that have stored their shares.
	Acknowledged        []schema.MemberID
	NotBefore, NotAfter schema.Timestamp
	Permitted           schema.PermittedNames
	// Deadline is as in schema.RSARootReport.
	Deadline time.Duration
	// JWTLifetime is 0 unless the key signs JWTs.
	JWTLifetime time.Duration
}

// Wire implements the canonical encoding.
func (k *RSAKey) Wire(c *wire.Codec) {
	k.Issuer.Wire(c)
	k.Dealing.Wire(c)
	wire.Uint8(c, &k.Threshold)
	wire.List(c, &k.Acknowledged, schema.MaxMembers)
	k.NotBefore.Wire(c)
	k.NotAfter.Wire(c)
	k.Permitted.Wire(c)
	schema.WireDuration(c, &k.Deadline)
	schema.WireDuration(c, &k.JWTLifetime)
}

// FindHolder returns the index of member in Dealing.Holders, or -1.
func (k *RSAKey) FindHolder(member schema.MemberID) int {
	return slices.IndexFunc(k.Dealing.Holders, func(holder schema.RSAHolder) bool { return holder.Member == member })
}

// BuildGroup does not fail for a key of the state.
func (k *RSAKey) BuildGroup() (*thresholdrsa.Group, error) {
	key := thresholdrsa.PublicKey{Modulus: k.Dealing.Modulus, Base: k.Dealing.Base, Threshold: int(k.Threshold)}
	for _, holder := range k.Dealing.Holders {
		key.VerificationKeys = append(key.VerificationKeys, holder.VerificationKey)
	}
	return thresholdrsa.NewGroup(key)
}

// listHolders returns the names of those of members that have acknowledged their shares, and of those that have yet to.
func (k *RSAKey) listHolders(members []schema.Member) (acknowledged, awaited []string) {
	for _, member := range members {
		if slices.Contains(k.Acknowledged, member.ID) {
			acknowledged = append(acknowledged, member.Name)
		} else if k.FindHolder(member.ID) >= 0 {
			awaited = append(awaited, member.Name)
		}
	}
	return acknowledged, awaited
}

// ListRSAKeys returns the keys in ascending order of IDs. The caller must not modify them.
func (v *View) ListRSAKeys() []RSAKey { return v.cluster.getRoots().RSAKeys }

// FindRSAKey returns nil for a root that is retired or unknown.
func (v *View) FindRSAKey(id schema.RSARootID) *RSAKey { return v.cluster.getRoots().findRSAKey(id) }

// ReportRSARoots leaves Margin and HasShare to the caller.
func (v *View) ReportRSARoots() (reports []schema.RSARootReport) {
	for _, key := range v.ListRSAKeys() {
		holders, awaited := key.listHolders(v.Membership().Members)
		reports = append(reports, schema.RSARootReport{
			ID: key.Issuer.Root, Status: v.cluster.getRoots().getRSAStatus(key.Issuer.Root), NotAfter: key.NotAfter, BitCount: 8 * len(key.Dealing.Modulus),
			KeyHash: sha256.Sum256(key.Dealing.Modulus), Deadline: key.Deadline, Threshold: int(key.Threshold), Holders: holders, AwaitedHolders: awaited,
		})
		if key.SignsJWTs() {
			reports[len(reports)-1].JWTIssuerURL = key.Issuer.Name
		}
	}
	return reports
}

func (s *rootSet) findRSAKey(id schema.RSARootID) *RSAKey {
	return s.findRSAKeyFunc(func(key *RSAKey) bool { return key.Issuer.Root == id })
}

// findRSAStatus returns the field of the bundle with the status of a root or a JWT key, or nil.
func (s *rootSet) findRSAStatus(id schema.RSARootID) *schema.RootStatus {
	if index := slices.IndexFunc(s.Bundle.RSARoots, func(root schema.RSARoot) bool { return root.ID == id }); index >= 0 {
		return &s.Bundle.RSARoots[index].Status
	}
	if index := slices.IndexFunc(s.Bundle.JWTKeys, func(key schema.JWTKey) bool { return key.ID == id }); index >= 0 {
		return &s.Bundle.JWTKeys[index].Status
	}
	return nil
}

// getRSAStatus returns 0 for a root that is not in the bundle.
func (s *rootSet) getRSAStatus(id schema.RSARootID) schema.RootStatus {
	if status := s.findRSAStatus(id); status != nil {
		return *status
	}
	return 0
}

func (s *rootSet) findRSAKeyFunc(isSelected func(*RSAKey) bool) *RSAKey {
	for index := range s.RSAKeys {
		if key := &s.RSAKeys[index]; isSelected(key) {
			return key
		}
	}
	return nil
}

func (s *rootSet) findRSAKeyByStatus(status schema.RootStatus) *RSAKey {
	return s.findRSAKeyFunc(func(key *RSAKey) bool { return s.getRSAStatus(key.Issuer.Root) == status })
}

// listRSARoots returns the IDs of the roots and JWT keys that have status, in ascending order.
func (s *rootSet) listRSARoots(status schema.RootStatus) (ids []schema.RSARootID) {
	for _, key := range s.RSAKeys {
		if s.getRSAStatus(key.Issuer.Root) == status {
			ids = append(ids, key.Issuer.Root)
		}
	}
	return ids
}

// findActiveRSAKey returns the key that signs JWTs, or the one that signs certificates, or nil.
func (s *rootSet) findActiveRSAKey(signsJWTs bool) *RSAKey {
	return s.findRSAKeyFunc(func(key *RSAKey) bool {
		return key.SignsJWTs() == signsJWTs && s.getRSAStatus(key.Issuer.Root) == schema.RootActive
	})
}

// retainRSARoots retires the others. The caller gives the bundle a new version.
func (s *rootSet) retainRSARoots(isKept func(schema.RSARootID) bool) {
	s.RSAKeys = slices.DeleteFunc(s.RSAKeys, func(key RSAKey) bool { return !isKept(key.Issuer.Root) })
	s.Bundle.RSARoots = slices.DeleteFunc(s.Bundle.RSARoots, func(root schema.RSARoot) bool { return !isKept(root.ID) })
	s.Bundle.JWTKeys = slices.DeleteFunc(s.Bundle.JWTKeys, func(key schema.JWTKey) bool { return !isKept(key.ID) })
}

func validateRSAOperation(operation schema.Operation) error {
	switch o := operation.(type) {
	case *schema.AddRSARoot:
		_, err := (&RSAKey{Dealing: o.RSADealing, Threshold: 1}).BuildGroup()
		return err
	case *schema.CertifyRSARoot:
		switch {
		case len(o.Chain) == 0 || len(o.Chain) > schema.MaxRSAChainLength || slices.ContainsFunc(o.Chain, func(der []byte) bool { return len(der) > schema.MaxCertificateLength }):
			return fmt.Errorf("chain has %d certificates, expected 1 to %d of at most %d bytes each", len(o.Chain), schema.MaxRSAChainLength, schema.MaxCertificateLength)
		case len(o.KeyID) == 0 || len(o.KeyID) > schema.MaxKeyIDLength:
			return fmt.Errorf("subject key identifier has %d bytes, expected 1 to %d", len(o.KeyID), schema.MaxKeyIDLength)
		case !bytes.Contains(o.Chain[0], o.Name) || !bytes.Contains(o.Chain[0], o.KeyID):
			return errors.New("the subject or the key identifier is not that of the certificate")
		}
		return cmp.Or(pki.CheckIssuerName(o.Name), o.Permitted.Validate(), validateRotationDelay(o.Delay))
	case *schema.EnableJWTKey:
		return cmp.Or(o.Validate(), validateRotationDelay(o.Delay))
	default:
		return nil
	}
}

func (t *transaction) planRSARootRequest(request *VerifiedRequest) (effect, *schema.Refusal) {
	if !t.rules.HasRSARoots {
		return nil, schema.Refuse(schema.Conflict, "an RSA root needs state version 4, and the cluster has version %d", t.base.seal.StateVersion)
	}
	switch o := request.Operation.(type) {
	case *schema.AddRSARoot:
		return t.planAddRSARoot(o)
	case *schema.CertifyRSARoot:
		return t.planCertifyRSARoot(o)
	case *schema.EnableJWTKey:
		return t.planEnableJWTKey(o)
	case *schema.ActivateRSARoot:
		return func() { t.activateRSARoot(o.Root) }, t.checkRSAActivation(o.Root)
	case *schema.RetireRSARoot:
		_, refusal := t.loadRSAKey(o.Root)
		return func() { t.retireRSARoot(o.Root) }, refusal
	default:
		return nil, schema.Refuse(schema.Malformed, "operation %T is not about an RSA root", o)
	}
}

func (t *transaction) loadRSAKey(id schema.RSARootID) (*RSAKey, *schema.Refusal) {
	if key := t.cluster.getRoots().findRSAKey(id); key != nil {
		return key, nil
	}
	return nil, schema.Refuse(schema.NotFound, "RSA root %d is retired or does not exist; see `septet rsa list`", id)
}

func (t *transaction) planAddRSARoot(o *schema.AddRSARoot) (effect, *schema.Refusal) {
	roots, membership := t.cluster.getRoots(), &t.cluster.Membership
	switch next := cmp.Or(roots.findRSAKeyByStatus(0), roots.findRSAKeyByStatus(schema.RootPending)); {
	case slices.ContainsFunc(roots.RSAKeys, func(key RSAKey) bool { return key.Issuer.Modulus == string(o.Modulus) }):
		return nil, schema.Refuse(schema.Conflict, "this dealing has already been added; see `septet rsa list`")
	case t.rules.KeepsModulusFingerprints && t.hasFingerprint(makeModulusKey(o.Modulus)):
		return nil, schema.Refuse(schema.Conflict, "the key of this dealing is retired, and adding it would make its certificates and JWTs valid again: prepare and deal again")
	case next != nil:
		return nil, schema.Refuse(schema.Conflict, "RSA root %d is not yet active: wait for it, or retire it", next.Issuer.Root)
	case len(roots.RSAKeys) == schema.MaxRSARoots:
		return nil, schema.Refuse(schema.Conflict, "the cluster already has the maximum of %d RSA roots", schema.MaxRSARoots)
	case !slices.EqualFunc(o.Holders, membership.Members, func(holder schema.RSAHolder, member schema.Member) bool {
		return holder.Member == member.ID && holder.SigningKey == member.SigningKey
	}):
		return nil, schema.Refuse(schema.Conflict, "a member or its signing key has changed since the dealing was prepared: prepare and deal again")
	}
	return func() {
		added := RSAKey{Issuer: schema.RSAIssuer{Root: schema.RSARootID(t.getNextIndex()), Modulus: string(o.Modulus)}, Dealing: o.RSADealing, Threshold: uint8(membership.Quorum())}
		t.editRoots().RSAKeys = append(t.editRoots().RSAKeys, added)
		if t.rules.KeepsModulusFingerprints {
			t.storeFingerprint(makeModulusKey(o.Modulus))
		}
	}, nil
}

// loadUnusedRSAKey gives each key one use, for certificates or for JWTs.
func (t *transaction) loadUnusedRSAKey(id schema.RSARootID) (*RSAKey, *schema.Refusal) {
	key, refusal := t.loadRSAKey(id)
	if refusal == nil && key.Issuer.Name != "" {
		return nil, schema.Refuse(schema.Conflict, "RSA root %d already has a certificate, or signs JWTs", id)
	}
	return key, refusal
}

// scheduleRSAActivation lets the successor of an active key be pending for at least a certificate's lifetime.
func (t *transaction) scheduleRSAActivation(key *RSAKey, delay time.Duration) {
	if key.Deadline = t.seal.Age + delay; t.cluster.getRoots().findActiveRSAKey(key.SignsJWTs()) != nil {
		extendAge(&key.Deadline, t.computeLastCertificateEnd())
	}
}

func (t *transaction) planCertifyRSARoot(o *schema.CertifyRSARoot) (effect, *schema.Refusal) {
	key, refusal := t.loadUnusedRSAKey(o.Root)
	switch {
	case refusal != nil:
		return nil, refusal
	case !bytes.Contains(o.Chain[0], key.Dealing.Modulus):
		return nil, schema.Refuse(schema.Conflict, "the certificate has another key than RSA root %d", o.Root)
	case o.NotAfter < t.seal.Time+toMilliseconds(o.Delay+2*t.cluster.Parameters.CertificateLifetime):
		return nil, schema.Refuse(schema.Conflict, "the chain expires at %s, before the root could issue", o.NotAfter.Time().UTC().Format(time.RFC3339))
	}
	return func() {
		bundle, key := t.editBundle(), t.editRoots().findRSAKey(o.Root)
		key.Issuer.Name, key.Issuer.KeyID = string(o.Name), string(o.KeyID)
		key.NotBefore, key.NotAfter, key.Permitted = o.NotBefore, o.NotAfter, o.Permitted
		t.scheduleRSAActivation(key, o.Delay)
		bundle.RSARoots = append(bundle.RSARoots, schema.RSARoot{ID: o.Root, Status: schema.RootPending, Chain: o.Chain})
	}, nil
}

func (t *transaction) planAcknowledgeRSAShare(request *VerifiedRequest, o *schema.AcknowledgeRSAShare) (effect, *schema.Refusal) {
	position, refusal := t.findAuthorMember(request)
	key, keyRefusal := t.loadRSAKey(o.Root)
	if refusal = cmp.Or(refusal, checkNoApprovals(request), keyRefusal); refusal != nil {
		return nil, refusal
	}
	id := t.cluster.Membership.Members[position].ID
	if key.FindHolder(id) < 0 || slices.Contains(key.Acknowledged, id) {
		return nil, schema.Refuse(schema.Superseded, "member %d has no unacknowledged share of RSA root %d", id, o.Root)
	}
	return func() {
		key := t.editRoots().findRSAKey(o.Root)
		key.Acknowledged = append(key.Acknowledged, id)
	}, nil
}

func (t *transaction) checkRSAActivation(id schema.RSARootID) *schema.Refusal {
	key, refusal := t.loadRSAKey(id)
	if refusal != nil {
		return refusal
	}
	switch holders, _ := key.listHolders(t.cluster.Membership.Members); {
	case t.cluster.getRoots().getRSAStatus(id) != schema.RootPending:
		return schema.Refuse(schema.Conflict, "RSA root %d is not pending; see `septet rsa list`", id)
	case len(holders) < int(key.Threshold):
		return schema.Refuse(schema.Conflict, "%d members have acknowledged a share of RSA root %d, expected at least %d", len(holders), id, key.Threshold)
	case t.makeIssuance().NotBefore < key.NotBefore:
		return schema.Refuse(schema.Conflict, "the chain of RSA root %d is not valid before %s", id, key.NotBefore.Time().UTC().Format(time.RFC3339))
	default:
		return nil
	}
}

func (t *transaction) activateRSARoot(id schema.RSARootID) {
	t.editBundle()
	roots := t.editRoots()
	key := roots.findRSAKey(id)
	if previous := roots.findActiveRSAKey(key.SignsJWTs()); previous != nil {
		*roots.findRSAStatus(previous.Issuer.Root), previous.Deadline = schema.RootRetiring, t.computeLastCertificateEnd()
	}
	*roots.findRSAStatus(id), key.Deadline = schema.RootActive, 0
}

func (t *transaction) retireRSARoot(id schema.RSARootID) {
	isKept := func(other schema.RSARootID) bool { return other != id }
	t.retainRSAParents(isKept)
	t.editRoots().retainRSARoots(isKept)
}

// retainRSAParents removes each extra root in the chain of an RSA root that is not kept, unless it is on a kept root's path to its anchor.
// Workloads would trust the retired root through it.
func (t *transaction) retainRSAParents(isKept func(schema.RSARootID) bool) {
	bundle := t.editBundle()
	bundle.ExtraRoots = t.selectKeptExtraRoots(isKept)
}

// selectKeptExtraRoots returns a copy of the extra roots without those that retainRSAParents removes.
func (t *transaction) selectKeptExtraRoots(isKept func(schema.RSARootID) bool) []schema.ExtraRoot {
	bundle := &t.cluster.getRoots().Bundle
	return slices.DeleteFunc(slices.Clone(bundle.ExtraRoots), func(extra schema.ExtraRoot) bool {
		isAboveRetired := false
		for _, root := range bundle.RSARoots {
			switch {
			case !isInChain(extra, root):
			case !isKept(root.ID):
				isAboveRetired = true
			case !bytes.Contains(root.Chain[len(root.Chain)-1], t.cluster.getRoots().findRSAKey(root.ID).Dealing.Modulus): // Its anchor is a company's CA.
				return false
			}
		}
		return isAboveRetired && t.rules.AnchorsRSARoots
	})
}

func isInChain(extra schema.ExtraRoot, root schema.RSARoot) bool {
	return slices.ContainsFunc(root.Chain, func(der []byte) bool { return bytes.Equal(der, extra.Certificate) })
}

// advanceRSARoots runs at the end of a batch.
func (t *transaction) advanceRSARoots() {
	roots := t.cluster.getRoots()
	isExpired := func(key *RSAKey) bool {
		return roots.getRSAStatus(key.Issuer.Root) == schema.RootRetiring && t.seal.Age > key.Deadline
	}
	if key := roots.findRSAKeyFunc(isExpired); key != nil {
		t.retireRSARoot(key.Issuer.Root)
	} else if key := roots.findRSAKeyByStatus(schema.RootPending); key != nil && t.seal.Age >= key.Deadline && t.checkRSAActivation(key.Issuer.Root) == nil {
		if _, awaited := key.listHolders(t.cluster.Membership.Members); len(awaited) == 0 {
			t.activateRSARoot(key.Issuer.Root)
		}
	}
}
