package agent

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/host/renewal"
	"github.com/lomafreight/septet/schema"
)

// A trustVersion changes whenever the client may be able to verify more credentials.
type trustVersion struct {
	hasChain      bool
	epoch         uint64
	bundleVersion int64
}

func (a *agent) getTrustVersion() (version trustVersion) {
	if chain := a.client.Chain(); chain != nil {
		version.hasChain, version.epoch = true, chain.Epoch()
	}
	if bundle := a.client.Bundle(); bundle != nil {
		version.bundleVersion = bundle.Version
	}
	return version
}

// storedFiles is what a start finds in one directory.
type storedFiles struct {
	device deviceID
	// certificate is set without a credential if it has expired, or if it does not verify.
	certificate certificateSummary
	credential  *renewal.Credential
	// isOwn says that certificate names the instance, and is not of another cluster.
	isOwn bool
}

// inheritCredential puts the credential of predecessor in the snapshot, unless it is only in the directory of i.
func (i *instance) inheritCredential(predecessor *instance) {
	if predecessor.service.KeyType != i.service.KeyType {
		return
	}
	// Memory is read first, since a credential leaves it only once it is in the files.
	inherited := cmp.Or(predecessor.getSnapshot().credential, predecessor.getLateCredential())
	if inherited == nil && predecessor.identity != nil {
		inherited = predecessor.identity.Credential()
	}
	if previous := predecessor.getDirectory(); inherited == nil && previous != i.getDirectory() {
		inherited = i.readStoredFiles(previous).credential
	}
	i.updateSnapshot(func(current *snapshot) { current.credential = inherited })
}

// restoreCredential starts the delivery task, and adopts the newest credential of the files and of inheritCredential.
// Restarting every agent in a datacenter thus issues nothing.
func (i *instance) restoreCredential(ctx context.Context, predecessor *instance) *renewal.Credential {
	trust, directory, inherited := i.agent.getTrustVersion(), i.getDirectory(), i.getSnapshot().credential
	stored := i.readStoredFiles(directory)
	i.hasFormerCertificate = stored.isOwn
	if i.delivery != nil {
		i.delivery.startTask(ctx, stored.device)
	}
	switch {
	case inherited != nil && (stored.credential == nil || inherited.Receipt.Index > stored.certificate.index):
		bundles := cmp.Or(predecessor.getStoredBundles(), i.getStoredBundles())
		i.updateSnapshot(func(current *snapshot) {
			*current, i.storedBundles = snapshot{certificate: summarizeCertificate(inherited), credential: inherited}, bundles
		})
		i.hasRestoredRoots = predecessor.hasRestoredRoots || predecessor.delivery != nil
		return inherited
	case stored.credential != nil:
		i.updateSnapshot(func(current *snapshot) {
			*current = snapshot{certificate: stored.certificate, credential: stored.credential}
		})
		i.releaseCredential(stored.credential)
		i.hasRestoredRoots = true
	case i.isReplacedUnread(stored.certificate):
		i.updateSnapshot(func(current *snapshot) { current.certificate = stored.certificate })
	case stored.certificate != certificateSummary{}:
		i.insufficientTrust = &trust
	}
	return stored.credential
}

// mayRestoreCredential reports whether a restart of i could now find a certificate, which i lacks.
func (i *instance) mayRestoreCredential(trust trustVersion) bool {
	return i.insufficientTrust != nil && *i.insufficientTrust != trust || i.getLateCredential() != nil
}

// getLateCredential returns nil if i has a certificate.
func (i *instance) getLateCredential() *renewal.Credential {
	if late := i.lateCredential.Load(); late != nil && i.getSnapshot().certificate == (certificateSummary{}) {
		return late
	}
	return nil
}

// getDirectory returns "" for an instance without files.
func (i *instance) getDirectory() string {
	if i.service.Files == nil {
		return ""
	}
	return i.service.Files.Directory
}

// isReplacedUnread reports whether certificate has expired and no listener serves it. It is replaced
// whether or not it verifies, so a cold restart reads one file and checks no signature.
func (i *instance) isReplacedUnread(certificate certificateSummary) bool {
	return certificate != certificateSummary{} && time.Now().After(certificate.notAfter) && i.service.Workload == nil && !i.isACMEServer()
}

// readStoredFiles also restores the CRL and the roots beside a credential. It finds nothing if directory is "" or hangs.
func (i *instance) readStoredFiles(directory string) storedFiles {
	if directory == "" {
		return storedFiles{}
	}
	stored, err := callWithTimeout(readTimeout, func() (stored storedFiles) {
		stored.device = i.agent.findDeviceID(directory)
		if leaf, err := readDirectory(directory, credentials.ReadUnverifiedCertificate); err == nil {
			stored.certificate = certificateSummary{leaf.SerialNumber.Int64(), leaf.NotBefore, leaf.NotAfter}
			stored.isOwn = i.isOwnCertificate(directory, leaf)
		}
		if i.isReplacedUnread(stored.certificate) {
			return stored
		}
		if stored.credential = i.loadStoredCredential(directory); stored.credential != nil {
			stored.certificate = summarizeCertificate(stored.credential)
			i.restoreRevocationList(directory)
			i.lateCredential.Store(stored.credential)
		}
		return stored
	})
	i.lateCredential.CompareAndSwap(stored.credential, nil) // It was in time.
	if err != nil {
		i.getLogger().Warn("cannot read the stored credential", "directory", directory, "error", err)
	}
	return stored
}

// isOwnCertificate takes the unverified leaf in directory. Only its receipt tells apart two clusters of one trust domain.
func (i *instance) isOwnCertificate(directory string, leaf *x509.Certificate) bool {
	chain := i.agent.client.Chain()
	if chain == nil || !slices.Contains(leaf.DNSNames, schema.InstanceDNSName(chain.Genesis().Domain, i.service.InstanceName())) {
		return false
	}
	isOfOtherCluster, _ := readDirectory(directory, func(root *os.Root) (bool, error) {
		return credentials.HasReceiptOfOtherCluster(root, chain.GenesisHash()), nil
	})
	return !isOfOtherCluster
}

// loadStoredCredential returns the credential in directory, or nil unless it verifies and fits the settings.
func (i *instance) loadStoredCredential(directory string) *renewal.Credential {
	chain := i.agent.client.Chain()
	if chain == nil {
		return nil
	}
	credential, err := readDirectory(directory, func(root *os.Root) (*renewal.Credential, error) { return credentials.LoadFromRoot(root, chain) })
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			i.getLogger().Warn("ignoring the stored credential", "error", err)
		}
		return nil
	}
	name, err := renewal.ParseInstanceName(credential.Leaf)
	if err != nil || name != i.service.InstanceName() || credential.Key == nil || credentials.GetKeyType(credential.Leaf.PublicKey) != i.service.KeyType {
		return nil
	}
	credential.Bundle = i.agent.client.Bundle()
	root := credential.Bundle.FindIssuer(credential.Leaf)
	if root == nil || !root.Equal(credential.Root) {
		return nil
	}
	credential.Intermediates = root.ListIntermediates()
	return credential
}
