package state

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/lomafreight/septet/schema"
)

// checkIssuerChoice refuses an issuer or an extra name that the grant or the issuing root does not allow.
func (t *transaction) checkIssuerChoice(r *leaseRequest, o *schema.Issue) *schema.Refusal {
	kind := schema.IssuerFROST
	if o.UsesRSA {
		kind = schema.IssuerRSA
	}
	switch {
	case !t.rules.HasRSARoots && o.UsesRSA, !t.rules.HasExtraNames && len(o.ExtraNames) > 0:
		return schema.Refuse(schema.Conflict, "the RSA issuer and extra names need state version 4")
	case !r.grant.AllowsIssuer(kind):
		return schema.Refuse(schema.Unauthorized, "group %s is not granted the issuer %s", r.grant.name, kind)
	case !o.UsesRSA && len(o.ExtraNames) == 0:
		return nil
	}
	roots := t.cluster.getRoots()
	permitted, refusal := roots.getPermittedNames(roots.getActiveIssuer().Root), (*schema.Refusal)(nil)
	for _, name := range o.ExtraNames {
		refusal = cmp.Or(refusal, r.grant.checkExtraName(name, t.base.origin.genesis.Domain))
	}
	if o.UsesRSA {
		key := roots.findActiveRSAKey(false)
		if refusal = cmp.Or(refusal, t.checkRSAKey(key, r.lifetime)); key != nil {
			permitted = key.Permitted
		}
	}
	if index := slices.IndexFunc(o.ExtraNames, func(name string) bool { return !permitted.Permits(name) }); refusal == nil && index >= 0 {
		return schema.Refuse(schema.Conflict, "the name constraints of the active %s root do not permit %s: the admins must create a new root", kind, o.ExtraNames[index])
	}
	return refusal
}

// checkRSAKey keeps a certificate that nobody could sign or verify out of the log.
func (t *transaction) checkRSAKey(key *RSAKey, lifetime time.Duration) *schema.Refusal {
	if key == nil {
		return schema.Refuse(schema.Conflict, "the cluster has no active RSA root; see `septet rsa list`")
	}
	if t.makeShorterIssuance(lifetime).NotAfter > key.NotAfter {
		return schema.Refuse(schema.Conflict, "the chain of RSA root %d expires at %s: the admins must deal again", key.Issuer.Root, key.NotAfter.Time().UTC().Format(time.RFC3339))
	}
	return t.checkRSASigners(key)
}

func (t *transaction) checkRSASigners(key *RSAKey) *schema.Refusal {
	switch holders, _ := key.listHolders(t.cluster.Membership.Members); {
	case len(holders) < int(key.Threshold):
		return schema.Refuse(schema.Conflict, "%d members hold a share of RSA root %d, expected %d: the admins must deal again", len(holders), key.Issuer.Root, key.Threshold)
	case t.rsaCertificateCount == MaxRSARequestsPerBatch:
		return t.refuseForBatchLimit("the batch already has %d RSA certificates", MaxRSARequestsPerBatch)
	default:
		return nil
	}
}

// checkExtraName refuses every name in the domain, which only the grant of a service or an alias conveys.
func (g *parsedGrant) checkExtraName(name, domain string) *schema.Refusal {
	address, err := netip.ParseAddr(name)
	switch {
	case err == nil && !g.CertifiesAddresses:
		return schema.Refuse(schema.Unauthorized, "group %s is not granted certificates for IP addresses", g.name)
	case err == nil:
		return g.checkAddress(netip.AddrPortFrom(address, 1).String())
	case schema.IsUnderSuffix(name, domain):
		return schema.Refuse(schema.Unauthorized, "extra name %s is in the cluster's domain, where only an alias gives a further name", name)
	case !slices.ContainsFunc(g.DNSSuffixes, func(suffix string) bool { return schema.IsUnderSuffix(name, suffix) }):
		return schema.Refuse(schema.Unauthorized, "group %s is not granted the name %s, only the DNS suffixes %v", g.name, name, g.DNSSuffixes)
	default:
		return nil
	}
}

// checkExtraNameChange keeps an operator from gaining names that no scope covers.
func checkExtraNameChange(name string, current, next *group) *schema.Refusal {
	var granted []string
	if !current.Deleted {
		granted = current.ListExtraSubtrees()
	}
	for _, subtree := range next.ListExtraSubtrees() {
		if next.Operator != "" && !slices.Contains(granted, subtree) {
			return schema.Refuse(schema.Unauthorized, "only the admins grant group %s certificates for names or addresses in %s", name, subtree)
		}
	}
	return nil
}
