package cli

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

func newCertCommand() *cobra.Command {
	return newCommandGroup("cert", "Issue, verify and revoke certificates",
		newCertIssueCommand(), newCertVerifyCommand(), newCertRevokeCommand(), newCertRootCommand())
}

func newCertIssueCommand() *cobra.Command {
	var instance, outputDirectory, csrPath, keyType, address string
	var lifetime time.Duration
	var choices certificateFlags
	command := newSessionCommand(&cobra.Command{
		Use:   "issue SERVICE --instance ID --out DIR",
		Short: "Issue one certificate, with its receipt",
		Long: "Issue writes cert.pem, key.pem (mode 0600), bundle.pem and receipt.tlog-proof to DIR, after it has\n" +
			"verified the certificate and the receipt. With --csr it certifies the key of the request, writes no\n" +
			"key.pem, and refuses a name or a usage that the certificate would lack. The subject is the service's.\n" +
			"It replaces no private key that it did not generate, and keeps a copy of any\n" +
			"other file that it did not write. It does not renew: `septet agent` does.",
		Example: "  septet cert issue billing --instance b1 --out ./b1\n" +
			"  septet cert issue billing --instance b2 --out ./b2 --csr b2.csr --address 10.1.0.7:8443",
		Args: cobra.ExactArgs(1),
	}, loadHostKey, func(_ context.Context, s *session, arguments []string) error {
		request := blocking.IssueRequest{Lifetime: lifetime}
		var credential client.Credential
		var err error
		request.Name, err = parseInstanceName(arguments[0], instance)
		if err != nil {
			return err
		}
		if request.Issuer, request.ExtraNames, err = choices.normalize(); err != nil {
			return invalidInput(err)
		}
		if address != "" {
			request.Address, err = config.NormalizeServiceAddress(address)
			if err != nil {
				return invalidInput(err)
			}
		}
		if csrPath != "" {
			request.CSR, err = loadCSR(csrPath)
		} else if keyType, err = config.NormalizeKeyType(keyType); err == nil {
			credential.Key, err = client.GenerateKey(keyType)
			if err == nil {
				request.PublicKey = credential.Key.Public()
			}
		}
		if err != nil {
			return invalidInput(err)
		}
		if err := prepareOutputDirectory(s.command, outputDirectory, request.CSR); err != nil {
			return invalidInput(err)
		}
		ctx, cancel := s.startTimeout() // Generating an RSA key can take seconds.
		defer cancel()
		certificate, err := s.Issue(ctx, request)
		if errors.Is(err, blocking.ErrInvalid) {
			return invalidInput(err)
		} else if err != nil {
			return err
		}
		if credential.Certificate = *certificate; choices.trustsRSA {
			credential.Bundle = credential.Bundle.WithRSA()
		}
		if err := writeCredential(s.command, outputDirectory, &credential, s.Chain()); err != nil {
			return err
		}
		summary := summarizeCertificate(certificate)
		return s.printResult(summary, summary.String()+"directory\t"+outputDirectory+"\n")
	})
	addInstanceFlag(command, &instance)
	flags := command.Flags()
	flags.StringVar(&outputDirectory, "out", "", "`directory` to write")
	flags.StringVar(&csrPath, "csr", "", "PKCS #10 `file`, in PEM or DER, whose key to certify")
	flags.StringVar(&keyType, "key-type", config.KeyTypes[0], "`type` of key to generate: "+strings.Join(config.KeyTypes, ", "))
	flags.StringVar(&address, "address", "", "also register this `IP:PORT` for the instance")
	addDurationFlag(command, &lifetime, "lifetime", 0, "lifetime to request, if shorter than the cluster's and the grant's")
	choices.addFlags(command)
	requireFlags(command, "out")
	command.MarkFlagsMutuallyExclusive("csr", "key-type")
	return command
}

// certificateFlags choose the issuer, the extra names and the trusted roots.
type certificateFlags struct {
	issuer     string
	extraNames []string
	trustsRSA  bool
}

func (f *certificateFlags) addFlags(command *cobra.Command) {
	command.Flags().StringSliceVar(&f.extraNames, "extra-name", nil, "IP address, or DNS `name` outside the cluster's domain, for the certificate (repeatable)")
	addIssuerFlags(command, &f.issuer, &f.trustsRSA)
}

func addIssuerFlags(command *cobra.Command, issuer *string, trustsRSA *bool) {
	command.Flags().StringVar(issuer, "issuer", "", "`issuer` of the certificate: frost, which is the default, or rsa")
	addTrustRSAFlag(command, trustsRSA)
}

func addTrustRSAFlag(command *cobra.Command, trustsRSA *bool) {
	command.Flags().BoolVar(trustsRSA, "trust-rsa", false, "include the RSA roots")
}

func (f *certificateFlags) normalize() (schema.IssuerKind, []string, error) {
	issuer, issuerErr := config.NormalizeIssuer(f.issuer)
	names, namesErr := config.NormalizeExtraNames(f.extraNames)
	return issuer, names, errors.Join(issuerErr, namesErr)
}

// loadCSR reads a request for a key of a type that the cluster certifies.
func loadCSR(path string) (*x509.CertificateRequest, error) {
	request, err := config.LoadCSR(path)
	if err != nil {
		return nil, err
	}
	keyInfo, err := x509.MarshalPKIXPublicKey(request.PublicKey)
	if err == nil {
		err = pki.CheckPublicKeyInfo(keyInfo)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return request, nil
}

// prepareOutputDirectory creates directory, and refuses one in which `cert issue` would destroy a
// key, leave a certificate beside another's key, or compete with the agent. csr may be nil.
func prepareOutputDirectory(command *cobra.Command, directory string, csr *x509.CertificateRequest) error {
	if credentials.ResolveGeneration(directory) != directory {
		return fmt.Errorf("%s has the link %q of an agent, which would replace the files; use another directory", directory, credentials.CurrentLink)
	}
	for ancestor, _ := filepath.Abs(directory); ancestor != filepath.Dir(ancestor); ancestor = filepath.Dir(ancestor) {
		target, _ := filepath.EvalSymlinks(ancestor) // It is empty if ancestor does not exist yet.
		if err := credentials.CheckOutsideGeneration(target); err != nil {
			return fmt.Errorf("--out: %w", err)
		}
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return fmt.Errorf("--out: %w", err)
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return fmt.Errorf("--out: %w", err)
	}
	defer root.Close()
	if csr == nil {
		return credentials.CheckReplaceable(root, credentials.IssuedFiles...)
	}
	keyPath := filepath.Join(directory, credentials.KeyFile)
	switch key, err := config.LoadSigner(keyPath); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil: // The key may be encrypted, or readable only by its service.
		command.PrintErrf("warning: cannot check that the key is that of --csr: %v\n", err)
	case !credentials.IsKeyPair(key, csr.PublicKey):
		return fmt.Errorf("%s is not the key of --csr; move it or use another directory", keyPath)
	}
	return credentials.CheckReplaceable(root, credentials.BundleFile, credentials.CertificateFile, credentials.ReceiptFile)
}

func writeCredential(command *cobra.Command, directory string, credential *client.Credential, chain *verify.Chain) error {
	files, err := credentials.Encode(credential, chain)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(command.Context(), lockTimeout)
	defer cancel()
	backupPaths, err := credentials.WriteRegularFiles(ctx, directory, files)
	for _, path := range backupPaths {
		kind := "file"
		if strings.HasPrefix(filepath.Base(path), credentials.KeyFile) {
			kind = "key"
		}
		command.PrintErrf("kept the previous %s as %s\n", kind, path)
	}
	return err
}

// loadWithChain verifies the files at path with load. It contacts the cluster only if the stored
// epoch chain is absent or too short.
func loadWithChain[T any](ctx context.Context, s *session, path string, load func(string, *verify.Chain) (T, error)) (result T, err error) {
	if chain := s.Chain(); chain != nil {
		result, err = load(path, chain)
		if !errors.Is(err, verify.ErrUnknownEpoch) {
			return result, err
		}
	}
	chain, err := s.GetChain(ctx)
	if err != nil {
		return result, err
	}
	return load(path, chain)
}

func newCertRevokeCommand() *cobra.Command {
	var instance string
	var index int64
	var keepInstance bool
	command := newClusterChangeCommand(&cobra.Command{
		Use:   "revoke {DIR | SERVICE --instance ID {--index N | --serial HEX}}",
		Short: "Revoke one certificate, remove its instance's endpoint and block its renewal",
		Long: "Name the certificate by the directory that holds its receipt, by its log index, or by its serial number,\n" +
			"the index in hexadecimal. The instance ID is blocked while its host is enrolled, unless --keep-instance is given. The\n" +
			"instance's other certificates stay valid; `septet instance revoke` revokes them all.",
		Example: "  septet cert revoke ./b1 --keep-instance\n  septet cert revoke billing --instance b1 --index 4711\n" +
			"  septet cert revoke billing --instance b1 --serial \"$(openssl x509 -in cert.pem -noout -serial)\"",
		Args: cobra.ExactArgs(1),
	}, operatorRole, func(ctx context.Context, s *session, arguments []string) (schema.Operation, error) {
		if flags := s.command.Flags(); instance != "" || flags.Changed("index") || flags.Changed("serial") {
			name, err := parseInstanceName(arguments[0], instance)
			if err == nil && index <= 0 {
				err = invalidInputf("--instance needs a positive --index or --serial")
			}
			return &schema.RevokeCertificate{Name: name, Index: index, KeepInstance: keepInstance}, err
		}
		receipt, err := loadWithChain(ctx, s, filepath.Join(arguments[0], credentials.ReceiptFile), credentials.LoadReceipt)
		if err != nil {
			return nil, err
		}
		entry, _ := schema.ParseEntry(receipt.Entry)
		if request := schema.RequestOf(entry); request != nil {
			if issue, ok := request.Operation.(*schema.Issue); ok {
				return &schema.RevokeCertificate{Name: issue.Name, Index: receipt.Index, KeepInstance: keepInstance}, nil
			}
		}
		return nil, invalidInputf("%s: the entry at index %d is not a service certificate", arguments[0], receipt.Index)
	})
	command.Flags().StringVar(&instance, "instance", "", "instance `ID`")
	command.Flags().Func("index", "log `index` of the certificate, in decimal", func(text string) (err error) {
		index, err = config.ParseIndex(text)
		return err
	})
	command.Flags().Func("serial", "serial `number` of the certificate, in hexadecimal as OpenSSL prints it", func(text string) (err error) {
		index, err = config.ParseSerial(text)
		return err
	})
	command.Flags().BoolVar(&keepInstance, "keep-instance", false, "keep the endpoint and allow renewal, so that the agent replaces the certificate")
	command.MarkFlagsMutuallyExclusive("index", "serial")
	return command
}

type certificateSummary struct {
	Index        int64     `json:"index"`
	SPIFFEID     string    `json:"spiffe_id"`
	DNSNames     []string  `json:"dns_names"`
	KeyType      string    `json:"key_type"`
	NotBefore    time.Time `json:"not_before"`
	NotAfter     time.Time `json:"not_after"`
	Epoch        uint64    `json:"epoch"`
	TreeSize     int64     `json:"tree_size"`
	Cosignatures int       `json:"cosignatures"`
}

func summarizeCertificate(certificate *client.Certificate) certificateSummary {
	leaf, head := certificate.Leaf, &certificate.Receipt.Head
	summary := certificateSummary{
		Index: certificate.Receipt.Index, DNSNames: leaf.DNSNames, KeyType: credentials.GetKeyType(leaf.PublicKey),
		NotBefore: leaf.NotBefore, NotAfter: leaf.NotAfter, Epoch: head.Seal.Epoch, TreeSize: head.Size, Cosignatures: len(head.Cosignatures),
	}
	if len(leaf.URIs) > 0 {
		summary.SPIFFEID = leaf.URIs[0].String()
	}
	return summary
}

func (s certificateSummary) String() string {
	return fmt.Sprintf("identity\t%s\nnames\t%s\nkey\t%s\nvalid\t%s to %s\nreceipt\tindex %d in a tree of size %d, cosigned by %d members of epoch %d\n",
		s.SPIFFEID, strings.Join(s.DNSNames, ", "), s.KeyType, s.NotBefore.Format(time.RFC3339), s.NotAfter.Format(time.RFC3339),
		s.Index, s.TreeSize, s.Cosignatures, s.Epoch)
}
