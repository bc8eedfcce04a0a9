package cli

import (
	"fmt"
	"strings"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/schema"
)

// describeOperation returns one line with every field of an admin or operator operation, since
// admins sign what it says. It reports false for the operations of hosts and replicas.
func describeOperation(operation schema.Operation) (string, bool) {
	// Names are quoted because a request file is untrusted and could hold terminal escapes.
	describe := func(format string, arguments ...any) (string, bool) { return fmt.Sprintf(format, arguments...), true }
	switch o := operation.(type) {
	case *schema.SetGroup:
		options := ""
		if o.Grant.MaxAbsence != 0 {
			options = ", whose enrolment ends after an absence of " + o.Grant.MaxAbsence.String()
		}
		if o.Grant.MaxLifetime != 0 {
			options += ", with certificates of at most " + o.Grant.MaxLifetime.String()
		}
		if len(o.Grant.Issuers) > 0 {
			options += fmt.Sprintf(", with the issuers %q", o.Grant.Issuers)
		}
		if subtrees := o.Grant.ListExtraSubtrees(); len(subtrees) > 0 {
			options += fmt.Sprintf(", with certificates for any name or address in %q", subtrees)
		}
		if subject := o.Grant.Subject; subject != (schema.Subject{}) {
			options += fmt.Sprintf(", with O=%q and OU=%q in each certificate", subject.Organization, subject.OrganizationalUnit)
		}
		return describe("set group %q: services %q, networks %q, %d instances and %d operations a minute per host%s",
			o.Group, o.Grant.Services, o.Grant.Networks, o.Grant.MaxInstances, o.Grant.OperationsPerMinute, options)
	case *schema.DeleteGroup:
		return describe("delete group %q", o.Group)
	case *schema.CreateToken:
		return describe("create token %s for %d hosts of group %q, valid for %s", o.TokenKey, o.MaxUses, o.Group, config.FormatDuration(o.Lifetime))
	case *schema.RevokeToken:
		return describe("revoke token %s", o.TokenKey)
	case *schema.RevokeCertificate:
		if !o.KeepInstance {
			return describe("revoke the certificate of %q at index %d, remove its endpoint and block its renewal", o.Name, o.Index)
		}
		return describe("revoke the certificate of %q at index %d", o.Name, o.Index)
	case *schema.Deregister:
		return describe("remove the endpoint of instance %q", o.Name)
	case *schema.Release:
		return describe("release instance %q", o.Name)
	case *schema.RevokeInstance:
		return describe("revoke instance %q", o.Name)
	case *schema.RevokeHost:
		return describe("revoke host %q", o.Host)
	case *schema.RevokeHostAndTokens:
		return describe("revoke host %q and its join tokens", o.Host)
	case *schema.SetOperator:
		if len(o.Services) == 0 {
			return describe("remove operator %q", o.Operator)
		}
		return describe("set operator %q: key %s, services %q", o.Operator, o.Key, o.Services)
	case *schema.SetAdmins:
		return describe("set admins: %d of %s", o.Admins.Threshold, o.Admins.Keys)
	case *schema.SetParameters:
		return describe("set parameters: %s", config.SummarizeParameters(o.Parameters))
	case *schema.ChangeMembership:
		return describeMembershipChange(o), true
	case *schema.SetMemberAddress:
		return describe("set the address of member %q to %q", o.Member, o.Address)
	case *schema.RefreshShares:
		return describe("refresh the shares of the threshold keys")
	case *schema.RequireRotation:
		return describe("rotate the signing key of member %q", o.Member)
	default:
		return describeRootOperation(operation)
	}
}

func describeMembershipChange(change *schema.ChangeMembership) string {
	var parts []string
	for _, name := range change.Remove {
		parts = append(parts, fmt.Sprintf("remove member %q", name))
	}
	for _, member := range change.Add {
		parts = append(parts, fmt.Sprintf("add member %q in %q at %q with key %s", member.Name, member.Datacenter, member.Address, member.SigningKey))
	}
	if len(parts) == 0 {
		return "cancel the pending membership change"
	}
	if change.AcceptsLogLoss {
		parts = append(parts, "ACCEPT THE LOSS of log entries that only absent members hold")
	}
	return strings.Join(parts, "; ")
}
