package agent

import (
	"errors"
	"os"
	"slices"

	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/host/renewal"
)

// A workload verifies its peers with the roots and the CRL in its files. So an instance that has files gets each change
// of those, also while it has no credential that verifies. Its certificate and key then stay as they are.

var errCredentialLost = errors.New("the files no longer hold the latest credential, or its root is retired; requesting a new one")

// findCredential returns the credential of current, or nil if there is none or it no longer verifies. It then requests another.
func (d *delivery) findCredential(current snapshot) *renewal.Credential {
	i := d.instance
	if current.credential != nil || current.certificate == (certificateSummary{}) {
		return current.credential
	}
	credential := i.loadStoredCredential(i.service.Files.Directory)
	if credential == nil || credential.Receipt.Index != current.certificate.index {
		i.identity.Renew()
		return nil
	}
	return credential
}

// writeFiles writes the roots and the CRL of current beside credential, or if that is nil, beside the existing certificate.
func (d *delivery) writeFiles(current snapshot, credential *renewal.Credential) error {
	i, extraNames := d.instance, d.instance.service.Files.Extra
	var files map[string][]byte
	var err error
	if credential == nil {
		files, err = readDirectory(i.getDirectory(), func(root *os.Root) (map[string][]byte, error) {
			return credentials.CopyCredentialFiles(root, extraNames)
		})
		if err != nil {
			return err
		}
		credential = &renewal.Credential{Certificate: renewal.Certificate{Bundle: current.bundle}}
		files[credentials.BundleFile] = credentials.EncodeCertificate(current.bundle.ListCertificates()...)
		extraNames = slices.DeleteFunc(slices.Clone(extraNames), credentials.HasPrivateKey)
	} else {
		credential = new(*credential)
		credential.Bundle = current.bundle
		if files, err = credentials.Encode(credential, i.agent.client.Chain()); err != nil {
			return err
		}
	}
	files[bundleMACFile] = formatBundleMAC(i.agent.hostKey, current.bundle.Version, current.bundle.ListCertificates())
	if current.revocationList != nil {
		files[credentials.RevocationListFile] = i.agent.revocationFiles.encodeList(current.revocationList)
	}
	if err := credentials.AddExtraFiles(files, extraNames, credential, current.revocationList); err != nil {
		return err
	}
	err = d.store.write(files)
	for _, path := range d.store.backupPaths {
		i.getLogger().Warn("kept a file that the agent did not write under another name", "path", path)
	}
	d.store.backupPaths = nil
	return err
}
