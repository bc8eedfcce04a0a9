package sim

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/schema"
)

// revokeCertificate keeps the instance, so that the expected endpoints stay the same.
func (r *randomRun) revokeCertificate() {
	service := r.Random.IntN(workloadServiceCount)
	if registered := r.workload.registered[service]; len(registered) > 0 {
		revoked := drawElement(r, registered)
		name := schema.InstanceName{Service: fmt.Sprint("service-", service), Instance: revoked.instance}
		r.administer(&schema.RevokeCertificate{Name: name, Index: revoked.receipt.Index, KeepInstance: true})
	}
}

// checkRevocationList requires that the CRL which a resolver takes for the latest has no successor under
// its head, whose own freshness is checked too.
func (r *randomRun) checkRevocationList() {
	r.workload.resolver.Resolve(names.RevocationListQuery, func(answer names.Answer, err error) {
		if err != nil {
			return
		}
		r.checker.checkFreshness(answer)
		announced := answer.GetRevocationListIndex()
		if slices.ContainsFunc(r.invariants.revocationListIndexes, func(index int64) bool { return announced < index && index < answer.Head.Size }) {
			r.violate("stale CRL: a lookup announces entry %d, but a later one is below size %d", announced, answer.Head.Size)
		}
	})
}

// revokeActiveHost enrols a host, and revokes it while it registers instances.
func (r *randomRun) revokeActiveHost() {
	host, token := &Workload{Client: r.NewClient()}, r.GenerateKey()
	registerAndRevoke := func(*Submission) {
		r.administer(&schema.RevokeHost{Host: host.getHostName()})
		for range 4 {
			r.After(r.DrawDuration(0, time.Second/2), func() { host.FloodRegistrations(drawElement(r, r.Replicas), 1) })
		}
	}
	r.workload.Submit(&schema.CreateToken{TokenKey: schema.PublicKeyOf(token), Group: "fleet", Lifetime: time.Hour, MaxUses: 1}, r.AdminKeys[:2], func(*Submission) {
		enroll := &schema.Enroll{Host: host.getHostName(), Datacenter: "dc0", HostKey: schema.PublicKeyOf(host.Key)}
		host.Submit(enroll, []ed25519.PrivateKey{token, host.Key}, registerAndRevoke)
	})
}
