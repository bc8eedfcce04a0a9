package cli

import (
	"context"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

func newCertRootCommand() *cobra.Command {
	var allowStale, trustsRSA bool
	command := newSessionCommand(&cobra.Command{
		Use:     "root",
		Short:   "Print the trusted root certificates",
		Long:    "A quorum confirms that they are the latest. The agent delivers them as bundle.pem.",
		Example: "  septet cert root > bundle.pem",
		Args:    cobra.NoArgs,
	}, loadNoKey, func(ctx context.Context, s *session, _ []string) error {
		list, err := s.getPublication(ctx, allowStale)
		if err != nil {
			return err
		}
		certificates := list.Bundle.ListCertificates()
		if trustsRSA {
			certificates = list.Bundle.WithRSA().ListCertificates()
		}
		encoded := string(credentials.EncodeCertificate(certificates...))
		return s.printResult(struct {
			PEM      string    `json:"pem"`
			NotAfter time.Time `json:"not_after"`
		}{encoded, certificates[0].NotAfter}, encoded)
	})
	command.Flags().BoolVar(&allowStale, "allow-stale", false, "take one replica's proven roots, which needs no quorum and can be arbitrarily old")
	addTrustRSAFlag(command, &trustsRSA)
	return command
}

// getPublication returns the latest CRL with its bundle.
func (s *session) getPublication(ctx context.Context, allowStale bool) (*client.RevocationList, error) {
	chain, err := s.GetChain(ctx)
	switch {
	case err != nil:
		return nil, err
	case chain.Root() == nil:
		return nil, &exitError{exitUnavailable, errors.New("the first key generation has not finished; see `septet status`")}
	case allowStale:
		return s.GetStaleRevocationList(ctx)
	default:
		return s.GetRevocationList(ctx)
	}
}

// A rootSummary describes an own root, which has an ID, or an extra root.
type rootSummary struct {
	ID          *schema.RootID `json:"id,omitempty"`
	Name        string         `json:"name"`
	Algorithm   string         `json:"algorithm"`
	Status      string         `json:"status"`
	Fingerprint schema.Hash    `json:"sha256"`
	ListExpiry  time.Time      `json:"crl_next_update,omitzero"`
}

func summarizeRoot(id *schema.RootID, name, status string, certificate *x509.Certificate, list *x509.RevocationList) rootSummary {
	summary := rootSummary{ID: id, Name: name, Algorithm: certificate.PublicKeyAlgorithm.String(), Status: status, Fingerprint: sha256.Sum256(certificate.Raw)}
	if list != nil {
		summary.ListExpiry = list.NextUpdate
	}
	return summary
}

// rootSettings are the part of a rootReport that a majority of members report.
type rootSettings struct {
	Rotation          *schema.RootRotation `json:"rotation,omitempty"`
	DistributionPoint string               `json:"distribution_point,omitempty"`
}

type rootReport struct {
	Roots []rootSummary `json:"roots"`
	rootSettings
}

func newRootListCommand() *cobra.Command {
	return newSessionCommand(&cobra.Command{
		Use:     "list",
		Short:   "Print the roots, and what a rotation waits for",
		Example: "  septet root list",
		Args:    cobra.NoArgs,
	}, loadNoKey, func(ctx context.Context, s *session, _ []string) error {
		list, err := s.getPublication(ctx, false)
		if err != nil {
			return err
		}
		report := rootReport{Roots: summarizeRoots(list)}
		report.rootSettings, err = s.getRootSettings(ctx)
		if err != nil {
			return err
		}
		return s.printResult(report, report.formatTable()+describeRotation(report.Rotation, list.Bundle, s.Head().Seal.Age))
	})
}

// getRootSettings asks until a majority agrees, since each renewal by an outdated host changes the rotation.
func (s *session) getRootSettings(ctx context.Context) (rootSettings, error) {
	const retryInterval = 100 * time.Millisecond
	for {
		settings, err := getMajoritySetting(ctx, s, "rotation", func(status *client.Status) rootSettings {
			return rootSettings{status.RootRotation, status.DistributionPoint}
		})
		if err == nil {
			return settings, nil
		}
		select {
		case <-time.After(retryInterval):
		case <-ctx.Done():
			return settings, err
		}
	}
}

func summarizeRoots(list *client.RevocationList) (summaries []rootSummary) {
	for _, root := range list.Bundle.Roots {
		rootList := list.RevocationList // all own roots' lists have one validity period
		if root.Status == schema.RootRetired {
			rootList = nil
		}
		summaries = append(summaries, summarizeRoot(&root.ID, root.Subject.CommonName, root.Status.String(), root.Certificate, rootList))
	}
	for _, root := range list.Bundle.RSARoots {
		summaries = append(summaries, summarizeRoot(nil, root.Subject.CommonName, root.Status.String(), root.Certificate, nil))
	}
	for _, root := range list.Bundle.ExtraRoots {
		summaries = append(summaries, summarizeRoot(nil, root.Name, "extra", root.Certificate, root.RevocationList))
	}
	return summaries
}

func (r *rootReport) formatTable() string {
	var text strings.Builder
	text.WriteString("ID\tNAME\tALGORITHM\tSTATUS\tCRL EXPIRY\n")
	for _, root := range r.Roots {
		id, expiry := "-", "-"
		if root.ID != nil {
			id = fmt.Sprint(*root.ID)
		}
		if !root.ListExpiry.IsZero() {
			expiry = root.ListExpiry.Format(time.RFC3339)
		}
		fmt.Fprintf(&text, "%s\t%s\t%s\t%s\t%s\n", id, root.Name, root.Algorithm, root.Status, expiry)
	}
	if r.DistributionPoint != "" {
		fmt.Fprintf(&text, "the CRL distribution point is %s\n", r.DistributionPoint)
	}
	return text.String()
}

// describeRotation says what rotation, which may be nil, waits for at a log age.
func describeRotation(rotation *schema.RootRotation, bundle *verify.Bundle, age time.Duration) string {
	if rotation == nil {
		return ""
	}
	oldest, wait := bundle.ListTrustedRoots()[0], max(0, rotation.Deadline-age).Round(time.Second)
	switch {
	case rotation.Deadline == 0:
		return fmt.Sprintf("root %d waits for its key ceremony; see `septet status`\n", rotation.Root)
	case oldest.Status == schema.RootRetiring:
		return fmt.Sprintf("root %d retires in %v\n", oldest.ID, wait)
	case len(rotation.OutdatedHosts) > 0:
		return fmt.Sprintf("root %d activates in %v, unless an outdated program renews again; upgrade those on these hosts, the latest first: %s\n",
			rotation.Root, wait, strings.Join(rotation.OutdatedHosts, ", "))
	default:
		return fmt.Sprintf("root %d activates in %v\n", rotation.Root, wait)
	}
}
