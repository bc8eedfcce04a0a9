// Package credentials defines the directory in which an instance's credentials are delivered, by
// the agent and by `septet cert issue` alike.
//
// Invariant: Load returns only a credential whose certificate, key and receipt verify and belong together.
package credentials

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lomafreight/septet/internal/base/crl"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/host/renewal"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// The names of the files.
const (
	CertificateFile    = "cert.pem"
	KeyFile            = "key.pem"
	BundleFile         = "bundle.pem"
	ReceiptFile        = "receipt.tlog-proof"
	RevocationListFile = "crl.pem"
	// BundleMACFile shows that the agent has written the roots beside it, and from which version of the bundle.
	BundleMACFile = ".bundle-mac"
	// CurrentLink, in a directory of the agent, links to the immutable generation that is in force.
	CurrentLink = "current"
	// GenerationPrefix begins the name of each generation.
	GenerationPrefix = ".generation-"
)

// IssuedFiles are the names in the result of Encode.
var IssuedFiles = []string{BundleFile, CertificateFile, KeyFile, ReceiptFile}

const certificateBlockType, revocationListBlockType = "CERTIFICATE", "X509 CRL"

// Encode returns the content of each file by name. Without a private key there is no KeyFile.
func Encode(credential *renewal.Credential, chain *verify.Chain) (map[string][]byte, error) {
	receipt, err := chain.FormatReceipt(credential.Receipt)
	if err != nil {
		return nil, err
	}
	files := map[string][]byte{
		CertificateFile: EncodeCertificate(credential.ListChain()...),
		BundleFile:      EncodeCertificate(credential.Bundle.ListCertificates()...),
		ReceiptFile:     receipt,
	}
	if credential.Key != nil {
		files[KeyFile], err = config.EncodePrivateKey(credential.Key)
	}
	return files, err
}

// EncodeCertificate returns certificates as PEM.
func EncodeCertificate(certificates ...*x509.Certificate) (encoded []byte) {
	for _, certificate := range certificates {
		encoded = append(encoded, pem.EncodeToMemory(&pem.Block{Type: certificateBlockType, Bytes: certificate.Raw})...)
	}
	return encoded
}

// EncodeRevocationLists returns lists as PEM.
func EncodeRevocationLists(lists []*x509.RevocationList) []byte {
	var output bytes.Buffer
	for _, list := range lists {
		output.Grow(len(list.Raw)/48*65 + 128)                                              // A line has 48 bytes. A buffer that doubles would take up to twice the memory.
		_ = pem.Encode(&output, &pem.Block{Type: revocationListBlockType, Bytes: list.Raw}) // A Buffer cannot fail.
	}
	return output.Bytes()
}

// CheckOutsideGeneration fails if path, which has no links, is a generation or is in one. The link CurrentLink leads
// there, and a write would replace the certificate and the key of the instance that owns it.
func CheckOutsideGeneration(path string) error {
	if owner, _, isInside := strings.Cut(path, string(filepath.Separator)+GenerationPrefix); isInside {
		return fmt.Errorf("%s is a generation of the agent's files in %s, or is in one; use a directory that is not below its link %q", path, owner, CurrentLink)
	}
	return nil
}

// ResolveGeneration returns a directory whose files belong together, even during a renewal.
func ResolveGeneration(directory string) string {
	if generation, err := filepath.EvalSymlinks(filepath.Join(directory, CurrentLink)); err == nil {
		return generation
	}
	return directory
}

// Load reads and verifies the credential in directory. Its Key is nil if there is no KeyFile. Load
// checks neither the validity period nor revocation. The result has no Bundle, and only CheckBundle verifies its Root.
func Load(directory string, chain *verify.Chain) (*renewal.Credential, error) {
	return load(config.ReadRegularText, ResolveGeneration(directory), chain)
}

// LoadFromRoot is Load for a directory that another user may control. It follows no link out of root.
func LoadFromRoot(root *os.Root, chain *verify.Chain) (*renewal.Credential, error) {
	directory := root.Name()
	if generation, _ := root.Readlink(CurrentLink); isOwnLink(CurrentLink, generation) {
		if _, err := root.Stat(generation); err == nil {
			directory = filepath.Join(directory, generation)
		}
	}
	return load(newRootReader(root), directory, chain)
}

func load(readText textReader, directory string, chain *verify.Chain) (*renewal.Credential, error) {
	certificatePath, bundlePath, keyPath := filepath.Join(directory, CertificateFile), filepath.Join(directory, BundleFile), filepath.Join(directory, KeyFile)
	certificates, err := parseCertificates(readText, certificatePath)
	if err != nil {
		return nil, err
	}
	credential := &renewal.Credential{Certificate: renewal.Certificate{Intermediates: certificates[1:]}}
	credential.Receipt, err = loadReceipt(readText, filepath.Join(directory, ReceiptFile), chain)
	if err != nil {
		return nil, err
	}
	credential.Leaf, err = chain.SelectForReceipt(credential.Receipt).VerifyCertificate(certificates[0].Raw, credential.Receipt, nil)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", certificatePath, err)
	}
	roots, err := parseCertificates(readText, bundlePath)
	if err != nil {
		return nil, err
	}
	if credential.Leaf.SignatureAlgorithm != x509.SHA256WithRSA {
		credential.Intermediates = nil
	}
	presented := credential.ListChain()
	index := slices.IndexFunc(roots, func(root *x509.Certificate) bool {
		return slices.ContainsFunc(presented, func(issued *x509.Certificate) bool { return bytes.Equal(root.RawSubject, issued.RawIssuer) })
	})
	if index < 0 {
		return nil, fmt.Errorf("%s lacks the cluster's root certificate %q", bundlePath, credential.Leaf.Issuer)
	}
	credential.Root = append(slices.Clone(credential.Intermediates), roots[index])[0]
	switch credential.Key, err = readKey(readText, keyPath); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return nil, err
	case !IsKeyPair(credential.Key, credential.Leaf.PublicKey):
		return nil, fmt.Errorf("%s: the private key does not belong to %s", keyPath, CertificateFile)
	}
	return credential, nil
}

// CheckBundle returns an error if the BundleFile in directory has a certificate that bundle does not list,
// and that isLoggedRoot does not accept.
func CheckBundle(directory string, bundle *verify.Bundle, isLoggedRoot func(*x509.Certificate) bool) error {
	path := filepath.Join(directory, BundleFile)
	certificates, err := parseCertificates(config.ReadRegularText, path)
	for _, certificate := range certificates {
		root := bundle.FindIssuer(certificate)
		if (root == nil || !root.Equal(certificate)) && !slices.ContainsFunc(bundle.WithRSA().ListCertificates(), certificate.Equal) && !isLoggedRoot(certificate) {
			return fmt.Errorf("%s: %q is not one of the cluster's root certificates", path, certificate.Subject)
		}
	}
	return err
}

// ReadUnverifiedBundle parses the BundleFile in root.
func ReadUnverifiedBundle(root *os.Root) ([]*x509.Certificate, error) {
	return parseCertificates(newRootReader(root), filepath.Join(root.Name(), BundleFile))
}

func parseCertificates(readText textReader, path string) (certificates []*x509.Certificate, err error) {
	blocks, err := readCertificates(readText, path)
	for _, block := range blocks {
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		certificates = append(certificates, certificate)
	}
	return certificates, err
}

// ReadUnverifiedCertificate parses the CertificateFile in root.
func ReadUnverifiedCertificate(root *os.Root) (*x509.Certificate, error) {
	blocks, err := readCertificates(newRootReader(root), filepath.Join(root.Name(), CertificateFile))
	if err != nil {
		return nil, err
	}
	return x509.ParseCertificate(blocks[0].Bytes)
}

// HasReceiptOfOtherCluster reports whether the receipt in root names the log of another genesis than genesisHash. It verifies nothing.
func HasReceiptOfOtherCluster(root *os.Root, genesisHash schema.Hash) bool {
	text, _ := newRootReader(root)(filepath.Join(root.Name(), ReceiptFile)) // An unreadable receipt names no log.
	return strings.Contains(text, "/septet/") && !strings.Contains(text, "/septet/"+genesisHash.String())
}

func readCertificates(readText textReader, path string) ([]*pem.Block, error) {
	text, err := readText(path)
	if err != nil {
		return nil, err
	}
	return config.ParsePEM(path, text, certificateBlockType)
}

func readKey(readText textReader, path string) (crypto.Signer, error) {
	text, err := readText(path)
	if err != nil {
		return nil, err
	}
	return config.ParseSigner(path, text)
}

// IsKeyPair reports whether publicKey belongs to key, which is a key of the standard library.
func IsKeyPair(key crypto.Signer, publicKey crypto.PublicKey) bool {
	return key.Public().(interface{ Equal(crypto.PublicKey) bool }).Equal(publicKey)
}

// LoadReceipt reads and verifies a C2SP tlog-proof file.
func LoadReceipt(path string, chain *verify.Chain) (*schema.Receipt, error) {
	return loadReceipt(config.ReadText, path, chain)
}

func loadReceipt(readText textReader, path string, chain *verify.Chain) (*schema.Receipt, error) {
	text, err := readText(path)
	if err != nil {
		return nil, err
	}
	receipt, err := chain.ParseReceipt([]byte(text))
	if err == nil {
		_, err = chain.SelectForReceipt(receipt).VerifyReceipt(receipt)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return receipt, nil
}

// DecodeRevocationLists is the inverse of EncodeRevocationLists. It checks no signature, and leaves the entries encoded.
func DecodeRevocationLists(content []byte) (lists []*x509.RevocationList, err error) {
	for block, rest := pem.Decode(content); block != nil && block.Type == revocationListBlockType; block, rest = pem.Decode(rest) {
		list, err := crl.ParseWithoutEntries(block.Bytes)
		if err != nil {
			return nil, err
		}
		lists = append(lists, list)
	}
	if count := len(lists); count == 0 || count > schema.MaxSigningRoots+schema.MaxExtraRoots+schema.MaxRSARoots {
		return nil, fmt.Errorf("file has %d PEM blocks %q, expected one for each root", count, revocationListBlockType)
	}
	return lists, nil
}

// GetKeyType returns the name of key's type as in config.KeyTypes, or "" for an unknown algorithm.
func GetKeyType(key crypto.PublicKey) string {
	switch key := key.(type) {
	case *ecdsa.PublicKey:
		return fmt.Sprintf("p%d", key.Params().BitSize)
	case *rsa.PublicKey:
		return fmt.Sprintf("rsa%d", key.N.BitLen())
	case ed25519.PublicKey:
		return "ed25519"
	default:
		return ""
	}
}
