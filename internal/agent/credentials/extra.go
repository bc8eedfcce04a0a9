package credentials

import (
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"slices"
	"strings"

	"software.sslmate.com/src/go-pkcs12"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/host/renewal"
	"github.com/lomafreight/septet/internal/host/revocation"
)

// HasPrivateKey reports whether the file with name holds the private key.
func HasPrivateKey(name string) bool {
	return name == KeyFile || name == config.CombinedFile || name == config.KeyStoreFile
}

// AddExtraFiles adds each of names, which are in config.ExtraFiles, to the result of Encode. List may be nil.
//
// The stores have Java's default password: the file's mode protects the key, as it does in KeyFile.
func AddExtraFiles(files map[string][]byte, names []string, credential *renewal.Credential, list *revocation.List) (err error) {
	for _, name := range names {
		switch name {
		case config.CombinedFile:
			files[name] = slices.Concat(files[CertificateFile], files[KeyFile])
		case config.DERRevocationListFile:
			if list != nil {
				files[name] = list.Raw
			}
		case config.KeyStoreFile:
			files[name], err = pkcs12.Modern2023.Encode(credential.Key, credential.Leaf, credential.Intermediates, pkcs12.DefaultPassword)
		case config.TrustStoreFile:
			files[name], err = pkcs12.Modern2023.EncodeTrustStoreEntries(listTrustStoreEntries(credential.Bundle.ListCertificates()), pkcs12.DefaultPassword)
		}
		if err != nil {
			return fmt.Errorf("encode %s: %w", name, err)
		}
	}
	return nil
}

// listTrustStoreEntries names each root by its subject, and adds its SHA-256 if an earlier root has that
// alias. Java keeps one entry for each alias, without regard to letter case.
func listTrustStoreEntries(roots []*x509.Certificate) (entries []pkcs12.TrustStoreEntry) {
	for _, root := range roots {
		alias := strings.Map(func(character rune) rune {
			if character > 0xffff { // An alias is a BMPString.
				return '_'
			}
			return character
		}, root.Subject.String())
		if slices.ContainsFunc(entries, func(entry pkcs12.TrustStoreEntry) bool { return strings.EqualFold(entry.FriendlyName, alias) }) {
			alias = fmt.Sprintf("%s %x", alias, sha256.Sum256(root.Raw))
		}
		entries = append(entries, pkcs12.TrustStoreEntry{Cert: root, FriendlyName: alias})
	}
	return entries
}
