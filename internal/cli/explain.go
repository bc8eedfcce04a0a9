package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// An explanation keeps what is proven apart from what replicas report.
type explanation struct {
	schema.InstanceName
	// Proven is nil, and Error says why, without a quorum.
	Proven *state.InstanceFacts `json:"proven"`
	Error  string               `json:"error,omitempty"`
	// Findings states Proven in sentences.
	Findings      []string          `json:"findings"`
	Reported      []reportedRefusal `json:"reported_refusals"`
	SilentMembers []string          `json:"silent_members"`
}

func newInstanceExplainCommand() *cobra.Command {
	return addOperatorBody(&cobra.Command{
		Use:   "explain SERVICE/INSTANCE",
		Short: "Say why an instance has, or lacks, a certificate and a name",
		Long: "The facts about its lease, certificate, endpoint, host and grant are proven, and need a quorum. Refused\n" +
			"requests are not logged, so those are what replicas report. It needs the key of an operator or of one admin.",
		Example: "  septet instance explain billing/b1",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, s *session, arguments []string) error {
		service, instance, hasInstance := strings.Cut(arguments[0], "/")
		if !hasInstance {
			return invalidInputf("the argument is %q, expected SERVICE/INSTANCE; `septet instance list --service` lists the instances", arguments[0])
		}
		name, err := parseInstanceName(service, instance)
		if err != nil {
			return err
		}
		result := explanation{InstanceName: name, Findings: []string{}}
		var reports errgroup.Group
		var report *fleetReport
		reports.Go(func() (err error) {
			report, err = s.collectFleetReport(ctx, &protocol.GetFleetReport{Instance: name})
			return err
		})
		reader, proofErr := s.openStateReader(ctx)
		if proofErr == nil {
			result.Proven, proofErr = reader.ReadInstance(name)
		}
		if err := reports.Wait(); err != nil {
			return cmp.Or(proofErr, err)
		}
		text := fmt.Sprintf("Nothing about %s is proven.\n", name)
		if result.Reported, result.SilentMembers = report.Refusals, report.SilentMembers; proofErr == nil {
			result.Findings = listFindings(name, result.Proven, time.Now())
			text = fmt.Sprintf("Proven about %s:\n  %s\n", name, strings.Join(result.Findings, "\n  "))
		} else {
			result.Proven, result.Error = nil, proofErr.Error()
		}
		return errors.Join(s.printResult(result, text+"\n"+report.formatRefusals()), proofErr)
	})
}

func listFindings(name schema.InstanceName, facts *state.InstanceFacts, now time.Time) (findings []string) {
	add := func(format string, arguments ...any) { findings = append(findings, fmt.Sprintf(format, arguments...)) }
	switch lease := facts.Lease; {
	case lease != nil:
		add("Host %s holds it for another %s, unless it renews.", lease.Host, formatSeconds(lease.RemainingLease))
		findings = append(findings, describeLeasedCertificate(facts, now), describeLeasedEndpoint(lease))
	case facts.WasReleased:
		add("It was released, so it has no name, and nobody renews a certificate.")
	case facts.Host != nil || facts.IsBlocked:
		add("No host holds it, so it has no name, and nobody renews a certificate.")
	default:
		add("No request for it has committed within the last lifetime, so it has no certificate and no name. If none was refused either, check the agent with `septet doctor` on its host.")
	}
	if facts.IsBlocked {
		add("The instance ID is revoked, and no host can use it. Choose another.")
	}
	for _, process := range facts.Processes {
		add("Its process %s %s.", process.Name, map[bool]string{false: "is running", true: "is marked down"}[process.IsDown])
	}
	if facts.Lease != nil && len(facts.Processes) == 0 {
		add("No process has registered it. If a command has, nothing renews it.")
	}
	switch host := facts.Host; {
	case host == nil:
	case host.IsRevoked:
		add("The enrolment of host %s is revoked or has ended.", host.Name)
	case host.Obstacle != "":
		add("Host %s cannot renew or take it: %s.", host.Name, host.Obstacle)
	case host.IsDown:
		add("Host %s is marked down, so any host with the grant can take the instance.", host.Name)
	default:
		add("Host %s is in group %s, whose grant covers it.", host.Name, host.Group)
	}
	if len(facts.GrantedGroups) == 0 {
		add("No group is granted service %s. Grant it with `septet group set`.", name.Service)
	} else if facts.Host == nil || facts.Host.Obstacle != "" {
		add("Service %s is granted to these groups: %s.", name.Service, strings.Join(facts.GrantedGroups, ", "))
	}
	return findings
}

func describeLeasedCertificate(facts *state.InstanceFacts, now time.Time) string {
	index, expiry := facts.Lease.CertificateIndex, facts.Lease.CertificateExpiry
	switch {
	case index == 0:
		return "It has no certificate: no request for one has committed under this lease, or the last has expired."
	case facts.IsCertificateRevoked:
		return fmt.Sprintf("Its latest certificate, entry %d, is revoked.", index)
	case now.After(expiry):
		return fmt.Sprintf("Its latest certificate, entry %d, expired at %s.", index, expiry.Format(time.RFC3339))
	default:
		return fmt.Sprintf("Its latest certificate, entry %d, is valid until %s.", index, expiry.Format(time.RFC3339))
	}
}

func describeLeasedEndpoint(lease *state.InstanceListing) string {
	switch lease.Status {
	case "":
		return "It has no name: no address is registered."
	case "up":
		return fmt.Sprintf("It is in its service, at %s.", lease.Address)
	case "unhealthy":
		return fmt.Sprintf("Its health check fails, so %s is only under its own name, and not in its service.", lease.Address)
	default:
		return fmt.Sprintf("Its process is down, so %s is in its service only while that has no other endpoint.", lease.Address)
	}
}
