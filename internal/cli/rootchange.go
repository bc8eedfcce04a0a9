package cli

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

const publicationPollInterval = 50 * time.Millisecond

func newRootsCommand() *cobra.Command {
	return newCommandGroup("root", "List and rotate the roots, and trust those of another CA",
		newRootListCommand(), newRootRotateCommand(), newRootActivateCommand(), newRootRetireCommand(), newRootReplaceCommand(),
		newRootAddCommand(), newRootRemoveCommand(), newDistributionPointCommand())
}

func newRootRotateCommand() *cobra.Command {
	operation := new(schema.RotateRoot)
	command := newChangeCommand(&cobra.Command{
		Use:   "rotate",
		Short: "Change to a root with a new threshold key, without an interruption",
		Long: "Every member takes part in generating the key. The new root enters every bundle, and issues once every\n" +
			"valid certificate was delivered with it. The old root retires after its last certificate. Each of\n" +
			"those two steps takes one certificate lifetime; `septet root list` shows the progress. The new root permits\n" +
			"the DNS suffixes and the addresses that grants let certificates name.",
		Example: "  septet root rotate\n  septet root rotate --delay 14d --out rotate.pem",
		Args:    cobra.NoArgs,
	}, adminRole, func([]string) (schema.Operation, error) { return operation, state.ValidateRootOperation(operation) })
	addDurationFlag(command, &operation.Delay, "delay", 0, "least `duration` before the new root issues, for trust stores that no agent updates")
	return command
}

func newRootActivateCommand() *cobra.Command {
	return newChangeCommand(&cobra.Command{
		Use:     "activate ID",
		Short:   "Make the pending root issue at once",
		Long:    "A program that lacks the root rejects its certificates, and the hosts that `septet root list` names cannot renew.",
		Example: "  septet root activate 1",
		Args:    cobra.ExactArgs(1),
	}, adminRole, func(arguments []string) (schema.Operation, error) {
		id, err := parseRootID(arguments[0])
		return &schema.ActivateRoot{Root: id}, err
	})
}

func newRootRetireCommand() *cobra.Command {
	return newChangeCommand(&cobra.Command{
		Use:   "retire ID",
		Short: "Cancel a rotation, or distrust the retiring root at once",
		Long: "Retiring the new root before it is active cancels the rotation. Retiring the old root early makes\n" +
			"every instance with one of its certificates renew, and handshakes fail until they have.",
		Example: "  septet root retire 0",
		Args:    cobra.ExactArgs(1),
	}, adminRole, func(arguments []string) (schema.Operation, error) {
		id, err := parseRootID(arguments[0])
		return &schema.RetireRoot{Root: id}, err
	})
}

func newRootReplaceCommand() *cobra.Command {
	return newChangeCommand(&cobra.Command{
		Use:   "replace",
		Short: "Distrust every certificate at once, and empty the CRL",
		Long: "Retires every root, and issues from one that has the newest unretired key under a new name. Every instance\n" +
			"renews, and handshakes fail until it has. Each trust store that no agent updates needs the new root. The key\n" +
			"stays the same, so after a leak of key shares use `septet root rotate`.",
		Example: "  septet root replace\n  septet root replace --out replace.pem",
		Args:    cobra.NoArgs,
	}, adminRole, func([]string) (schema.Operation, error) { return new(schema.ReplaceRoot), nil })
}

func parseRootID(text string) (schema.RootID, error) {
	id, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, fmt.Errorf("root ID is %q, expected a number from `septet root list`", text)
	}
	return schema.RootID(id), nil
}

func newRootAddCommand() *cobra.Command {
	var certificatePath, listPath string
	command := newSignedChangeCommand(&cobra.Command{
		Use:   "add NAME --cert FILE {--crl FILE | --no-crl}",
		Short: "Add another CA's certificate to every bundle, or replace its CRL",
		Long: "The CRL joins every crl.pem: a server that checks CRLs, such as nginx, rejects the clients of a CA\n" +
			"without a current one. Add each intermediate CA under a name of its own.",
		Example: "  septet root add legacy --cert legacy-ca.pem --crl legacy-crl.pem",
		Args:    cobra.ExactArgs(1),
	}, &signingFlags{role: adminRole, rebuildsIfSuperseded: true}, func(ctx context.Context, s *session, arguments []string) (schema.Operation, error) {
		operation, err := loadExtraRoot(arguments[0], certificatePath, listPath)
		if err != nil {
			return nil, invalidInput(err)
		}
		current, err := s.readLatestPublication(ctx)
		if err != nil {
			return nil, err
		}
		if err := checkNotAboveRSARoot(&operation.ExtraRoot, current.Bundle); err != nil || listPath == "" {
			return operation, err
		}
		return operation, checkListOrder(&operation.ExtraRoot, current.Bundle)
	})
	command.Flags().StringVar(&certificatePath, "cert", "", "`file` with the CA's certificate, in PEM or DER")
	command.Flags().StringVar(&listPath, "crl", "", "`file` with the CA's CRL, in PEM or DER")
	command.Flags().Bool("no-crl", false, "add a CA that has no CRL")
	requireFlags(command, "cert")
	command.MarkFlagsOneRequired("crl", "no-crl")
	command.MarkFlagsMutuallyExclusive("crl", "no-crl")
	return command
}

// readLatestPublication sets s.readLogSize, and returns a publication that has no successor below that size.
func (s *session) readLatestPublication(ctx context.Context) (*client.RevocationList, error) {
	head, err := s.GetHead(ctx)
	if err != nil {
		return nil, err
	}
	s.readLogSize = head.Size
	// With a key the publication is as recent as the resolver's head. Without one a quorum supplies it.
	resolver, err := s.StartResolver(ctx)
	if errors.Is(err, client.ErrNoHostKey) {
		return s.getPublication(ctx, false)
	} else if err != nil {
		return nil, err
	}
	if err := s.checkReaderKey(ctx); client.IsRejected(err, schema.Unauthorized) { // the resolver reports that only as not fresh
		return nil, err
	}
	for {
		answer, resolveErr := resolver.Lookup(names.RevocationListQuery)
		publication, err := s.getPublication(ctx, false)
		if err != nil || resolveErr == nil && answer.Head.Size >= head.Size {
			return publication, err
		}
		select {
		case <-time.After(publicationPollInterval):
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

// loadExtraRoot refuses an expired certificate or CRL. listPath may be empty.
func loadExtraRoot(name, certificatePath, listPath string) (operation *schema.SetExtraRoot, err error) {
	operation = &schema.SetExtraRoot{ExtraRoot: schema.ExtraRoot{Name: strings.ToLower(name)}}
	operation.Certificate, err = config.ReadPEMOrDER(certificatePath, "CERTIFICATE")
	if err == nil && listPath != "" {
		operation.RevocationList, err = config.ReadPEMOrDER(listPath, "X509 CRL")
	}
	if err != nil {
		return nil, err
	}
	root, err := verify.ParseExtraRoot(&operation.ExtraRoot)
	switch list := root.RevocationList; {
	case err != nil:
		err = fmt.Errorf("%s: %w", strings.TrimSuffix(certificatePath+" with "+listPath, " with "), err)
	case time.Now().After(root.NotAfter):
		err = fmt.Errorf("%s: the certificate expired at %s", certificatePath, root.NotAfter.Format(time.RFC3339))
	case list != nil && !list.NextUpdate.IsZero() && time.Now().After(list.NextUpdate):
		err = fmt.Errorf("%s: the CRL expired at %s", listPath, list.NextUpdate.Format(time.RFC3339))
	}
	return operation, cmp.Or(err, state.ValidateRootOperation(operation))
}

// checkListOrder refuses a CRL that is older than that of the same CA in bundle, since it would undo revocations.
func checkListOrder(encoded *schema.ExtraRoot, bundle *verify.Bundle) error {
	added, err := verify.ParseExtraRoot(encoded)
	if err != nil {
		return err
	}
	for _, root := range bundle.ExtraRoots {
		list, held := added.RevocationList, root.RevocationList
		if held == nil || !bytes.Equal(root.RawSubject, added.RawSubject) || !bytes.Equal(root.RawSubjectPublicKeyInfo, added.RawSubjectPublicKeyInfo) {
			continue
		}
		order := 0
		if list.Number != nil && held.Number != nil {
			order = list.Number.Cmp(held.Number)
		}
		if cmp.Or(order, list.ThisUpdate.Compare(held.ThisUpdate)) < 0 {
			return invalidInputf("--crl is older than the CRL of %s that extra root %[2]q has; to go back to it, first run `septet root remove %[2]s`",
				held.ThisUpdate.Format(time.RFC3339), root.Name)
		}
	}
	return nil
}

func newRootRemoveCommand() *cobra.Command {
	return newChangeCommand(&cobra.Command{
		Use:     "remove NAME",
		Short:   "Remove another CA's certificate from every bundle",
		Example: "  septet root remove legacy",
		Args:    cobra.ExactArgs(1),
	}, adminRole, func(arguments []string) (schema.Operation, error) {
		operation := &schema.SetExtraRoot{ExtraRoot: schema.ExtraRoot{Name: strings.ToLower(arguments[0])}}
		return operation, state.ValidateRootOperation(operation)
	})
}

func newDistributionPointCommand() *cobra.Command {
	return newChangeCommand(&cobra.Command{
		Use:   "set-crl-url URL",
		Short: "Set the CRL distribution point of new certificates",
		Long: "A certificate then names URL/ID.crl, where ID is that of its root. Each replica serves those files\n" +
			"below /crl on its log listener. An empty URL removes the distribution point.",
		Example:     "  septet root set-crl-url http://septet.example.com/crl",
		Annotations: map[string]string{allowEmptyAnnotation: "true"},
		Args:        cobra.ExactArgs(1),
	}, adminRole, func(arguments []string) (schema.Operation, error) {
		operation := &schema.SetDistributionPoint{URL: strings.TrimSuffix(arguments[0], "/")}
		return operation, state.ValidateRootOperation(operation)
	})
}

// describeRootOperation is the part of describeOperation for the commands of this file.
func describeRootOperation(operation schema.Operation) (string, bool) {
	switch o := operation.(type) {
	case *schema.RotateRoot:
		if o.Delay > 0 {
			return "rotate the root, with a delay of at least " + config.FormatDuration(o.Delay), true
		}
		return "rotate the root", true
	case *schema.ActivateRoot:
		return fmt.Sprintf("activate root %d at once", o.Root), true
	case *schema.RetireRoot:
		return fmt.Sprintf("retire root %d at once", o.Root), true
	case *schema.ReplaceRoot:
		return "retire every root at once, which ends every certificate, and issue from a new one", true
	case *schema.SetExtraRoot:
		if len(o.Certificate) == 0 {
			return fmt.Sprintf("remove extra root %q", o.Name), true
		}
		list := "no CRL"
		if len(o.RevocationList) > 0 {
			list = fmt.Sprintf("CRL with SHA-256 %x", sha256.Sum256(o.RevocationList))
		}
		return fmt.Sprintf("trust extra root %q: certificate with SHA-256 %x, %s", o.Name, sha256.Sum256(o.Certificate), list), true
	case *schema.SetDistributionPoint:
		return fmt.Sprintf("set the CRL distribution point to %q", o.URL), true
	default:
		return describeRSAOperation(operation)
	}
}
