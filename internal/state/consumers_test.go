package state

import (
	"crypto/x509"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/crypto/frost"
	"github.com/lomafreight/septet/schema"
)

// checkConsumers applies the checks whose failure on a committed batch would stop every replica.
func (h *harness) checkConsumers(before *View) {
	h.Helper()
	view := h.getView()
	for _, entry := range h.last.Entries {
		parsed, err := schema.ParseEntry(entry)
		h.requireNoError(err)
		if request := schema.RequestOf(parsed); request != nil {
			_, isCertificate := parsed.(*schema.CertificateEntry)
			requireEqual(h, "result of LogsCertificate", schema.LogsCertificate(request.Operation), isCertificate)
		}
	}
	if sharing := view.Sharing(); sharing != before.Sharing() && sharing != nil {
		for _, group := range []*frost.Group{&sharing.Groups[0], &sharing.Groups[1]} {
			_, err := frost.NewKey(group)
			h.requireNoError(err)
		}
	}
	if view.GetControlVersion() != before.GetControlVersion() && view.Seal().StateVersion <= MaxStateVersion {
		_, err := CheckControl(h.genesis, view.BuildControl())
		h.requireNoError(err)
		_, err = wire.Encode(view.BuildControl())
		h.requireNoError(err)
	}
	if !view.EndsEpoch() {
		return
	}
	h.requireNoError(view.Membership().Validate())
	if authority := view.Membership().Authority; authority != nil {
		_, err := x509.ParseCertificate(authority.RootCertificate)
		h.requireNoError(err)
	}
}

func TestEveryValidDomainGivesARootThatTheEpochChainAccepts(t *testing.T) {
	t.Parallel()
	longest := strings.Repeat("a.", schema.MaxDomainLength)[:schema.MaxDomainLength-1] + "a"
	for _, domain := range []string{"a", "1", "1.2", "10.0.0.1", "xn--a.b-c", longest} {
		for _, version := range []uint16{1, 2} {
			if schema.ValidateDomain(domain) != nil {
				continue
			}
			t.Run(domain, func(t *testing.T) {
				h := newHarness(t)
				h.genesis.Domain, h.genesis.Parameters.StateVersion = domain, version
				h.loadGenesis()
				h.runCeremony()
				h.accept(h.sign("r1", h.makePublication()))
			})
		}
	}
}
