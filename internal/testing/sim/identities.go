package sim

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/x509"
	"fmt"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/host"
	"github.com/lomafreight/septet/internal/host/renewal"
	"github.com/lomafreight/septet/internal/host/revocation"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/testing/hosttest"
	"github.com/lomafreight/septet/schema"
)

// meanHostFaultInterval separates the faults of the IdentityHost of a random history.
const meanHostFaultInterval = 2 * time.Second

// An IdentityHost keeps certificates renewed as an agent does. Its state file, credentials and CRL outlast its process.
type IdentityHost struct {
	*Client
	// Identities belong to the running process.
	Identities []*renewal.Identity
	// Credentials holds the stored credential of each identity, and IssueCount counts all that were stored.
	Credentials []*renewal.Credential
	IssueCount  int

	storage hosttest.Storage
}

// StartIdentityHost starts a process with the enrolled key hostKey and count identities.
func (c *Cluster) StartIdentityHost(hostKey ed25519.PrivateKey, count int) *IdentityHost {
	h := &IdentityHost{Credentials: make([]*renewal.Credential, count), storage: hosttest.Storage{}}
	h.startProcess(c, hostKey, nil)
	return h
}

// Restart replaces the process with one that has only its files.
func (h *IdentityHost) Restart() {
	h.Crash()
	h.startProcess(h.cluster, h.Key, h.Revocations.GetList())
}

// GetInstanceName returns the name of the identity at index.
func (*IdentityHost) GetInstanceName(index int) schema.InstanceName {
	return schema.InstanceName{Service: "renewed", Instance: fmt.Sprint("i", index)}
}

func (h *IdentityHost) startProcess(c *Cluster, hostKey ed25519.PrivateKey, storedList *revocation.List) {
	h.Client, h.Identities = c.StartClient(host.Config{HostKey: hostKey, Storage: h.storage}), nil
	if storedList != nil {
		if restored, err := revocation.VerifyStored(h.Trust.GetBundle(), []*x509.RevocationList{storedList.RevocationList}); err == nil {
			h.Revocations.Restore(restored)
		}
	}
	for index, stored := range h.Credentials {
		h.Identities = append(h.Identities, h.Renewals.Add(renewal.IdentityConfig{
			Name: h.GetInstanceName(index), Stored: stored, GenerateKey: func() (crypto.Signer, error) { return c.GenerateKey(), nil },
			OnIssue: func(credential *renewal.Credential, done func()) {
				h.Credentials[index], h.IssueCount = credential, h.IssueCount+1
				done()
			},
		}))
	}
}

// WaitUntilRenewed runs the cluster until the host has the latest CRL, and each identity a valid certificate that is in the log.
func (h *IdentityHost) WaitUntilRenewed(timeout time.Duration) error {
	return h.cluster.RunUntil(timeout, "the host has the latest CRL, and a valid certificate for each identity", func() bool {
		_, isCurrent := h.Revocations.GetCurrentList()
		return isCurrent && !slices.ContainsFunc(h.Identities, func(identity *renewal.Identity) bool {
			credential, _ := identity.GetUsableCredential()
			return identity.IsRenewalPending(credential) || !h.cluster.isLogged(credential.Receipt)
		})
	})
}

func (c *Cluster) isLogged(receipt *schema.Receipt) bool {
	entries := c.Entries()
	return receipt.Index < int64(len(entries)) && bytes.Equal(entries[receipt.Index], receipt.Entry)
}

// checkCurrentList requires that a CRL which the host takes for current has no successor under a fresh head.
func (h *IdentityHost) checkCurrentList() {
	held, isCurrent := h.Revocations.GetCurrentList()
	answer, err := h.Lookups.Lookup(names.RevocationListQuery)
	if c := h.cluster; isCurrent && c.require(err) {
		c.checker.checkFreshness(answer)
		if slices.ContainsFunc(c.invariants.revocationListIndexes, func(index int64) bool { return held.Number.Int64() < index && index < answer.Head.Size }) {
			c.violate("stale CRL: a host takes entry %d for current, but a later one is below size %d", held.Number, answer.Head.Size)
		}
	}
}

// injectHostFaults restarts or disconnects the IdentityHost, or revokes one of its certificates, until the faults are healed.
func (r *randomRun) injectHostFaults() {
	r.After(r.DrawDuration(0, 2*meanHostFaultInterval), func() {
		h := r.identityHost
		if h.IsCutOff = false; r.isHealed {
			return
		}
		switch index := r.Random.IntN(len(h.Credentials)); {
		case r.drawChance(3):
			r.logf("restart the host")
			h.Restart()
		case r.drawChance(2):
			r.logf("disconnect the host")
			h.IsCutOff = true
		case h.Credentials[index] != nil:
			r.administer(&schema.RevokeCertificate{Name: h.GetInstanceName(index), Index: h.Credentials[index].Receipt.Index, KeepInstance: true})
		}
		r.injectHostFaults()
	})
}
