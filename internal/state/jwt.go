package state

import (
	"cmp"
	"time"

	"github.com/lomafreight/septet/schema"
)

// This file has the rules for JWT-SVIDs. Their keys have the life cycle of RSA roots. See journal/jwt-svids.md.

// SignsJWTs reports whether an EnableJWTKey has taken the key, which then signs no certificate and no CRL.
func (k *RSAKey) SignsJWTs() bool { return k.JWTLifetime > 0 }

// SignsRevocationLists reports whether the key has a certificate.
func (k *RSAKey) SignsRevocationLists() bool { return k.Issuer.Name != "" && !k.SignsJWTs() }

func (t *transaction) planEnableJWTKey(o *schema.EnableJWTKey) (effect, *schema.Refusal) {
	_, refusal := t.loadUnusedRSAKey(o.Key)
	return func() {
		bundle, key := t.editBundle(), t.editRoots().findRSAKey(o.Key)
		key.Issuer.Name, key.JWTLifetime = o.IssuerURL, o.Lifetime
		t.scheduleRSAActivation(key, o.Delay)
		bundle.JWTKeys = append(bundle.JWTKeys, schema.JWTKey{ID: o.Key, Status: schema.RootPending, Modulus: key.Dealing.Modulus, IssuerURL: o.IssuerURL})
	}, refusal
}

// planIssueJWT changes no instance, so a JWT supersedes no renewal. The signers check the proof of the blinding.
func (t *transaction) planIssueJWT(request *VerifiedRequest, o *schema.IssueJWT) (effect, *schema.Refusal) {
	if !t.rules.HasRSARoots {
		return nil, schema.Refuse(schema.Conflict, "a JWT needs state version 4, and the cluster has version %d", t.base.seal.StateVersion)
	}
	host, grant, refusal := t.loadAuthorHost(request)
	if refusal != nil {
		return nil, refusal
	}
	if refusal = cmp.Or(checkNoApprovals(request), grant.checkName(host, o.Name), t.checkJWTSubject(host, grant, o.Name)); refusal != nil {
		return nil, refusal
	}
	key, refusal := t.loadRSAKey(o.Key)
	if refusal != nil {
		return nil, refusal
	}
	lifetime, refusal := t.chooseJWTLifetime(key, grant)
	if refusal != nil {
		return nil, refusal
	}
	return func() {
		t.terms, t.issuance = schema.CertificateTerms{BundleVersion: t.cluster.getRoots().Bundle.Version, RSAIssuer: key.Issuer}, t.makeShorterIssuance(lifetime)
		t.rsaCertificateCount++
		t.storeHost(host)
	}, cmp.Or(t.checkJWTKey(key, o, lifetime), t.checkRSASigners(key), t.chargeHostForJWT(host, grant))
}

// chargeHostForJWT refuses with schema.QuotaExceeded, which ends the host's call, since a workload is waiting for the JWT.
func (t *transaction) chargeHostForJWT(record *host, grant *parsedGrant) *schema.Refusal {
	refusal := t.chargeHost(record, grant)
	if refusal != nil {
		refusal.Code = schema.QuotaExceeded
	}
	return refusal
}

func (t *transaction) chooseJWTLifetime(key *RSAKey, grant *parsedGrant) (time.Duration, *schema.Refusal) {
	minLifetime := t.computeMinLifetime()
	if minLifetime > schema.MaxJWTLifetime {
		return 0, schema.Refuse(schema.Conflict, "a JWT lasts at most %v, and needs five times max_clock_skew, which is %v: lower the skew", schema.MaxJWTLifetime, minLifetime)
	}
	preferred := min(key.JWTLifetime, t.cluster.Parameters.CertificateLifetime, cmp.Or(grant.MaxLifetime, key.JWTLifetime))
	return max(preferred, minLifetime), checkMaxLifetime(grant.name, &grant.Grant, minLifetime)
}

func (t *transaction) checkJWTSubject(host *host, grant *parsedGrant, name schema.InstanceName) *schema.Refusal {
	switch target, _ := loadInstance(t.records, name); {
	case !grant.AllowsIssuer(schema.IssuerJWT):
		return schema.Refuse(schema.Unauthorized, "group %s is not granted the issuer %s", grant.name, schema.IssuerJWT)
	case target.Revoked:
		return schema.Refuse(schema.Unauthorized, "instance %s is revoked", name)
	case target.Host != host.Name:
		return schema.Refuse(schema.Conflict, "host %s does not hold instance %s", host.Name, name)
	default:
		return nil
	}
}

// checkJWTKey accepts a retiring key, since the author's bundle may be a few seconds old.
func (t *transaction) checkJWTKey(key *RSAKey, o *schema.IssueJWT, lifetime time.Duration) *schema.Refusal {
	switch status := t.cluster.getRoots().getRSAStatus(o.Key); {
	case !key.SignsJWTs() || status != schema.RootActive && (status != schema.RootRetiring || t.seal.Age+lifetime > key.Deadline):
		return schema.Refuse(schema.Conflict, "RSA key %d is not the active JWT key; see `septet rsa list`", o.Key)
	case len(o.Blinding) != len(key.Dealing.Modulus):
		return schema.Refuse(schema.Malformed, "the blinding has %d bytes, expected the %d of JWT key %d", len(o.Blinding), len(key.Dealing.Modulus), o.Key)
	default:
		return nil
	}
}
