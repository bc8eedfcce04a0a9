package cli

import (
	"cmp"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

func newGroupCommand() *cobra.Command {
	return newCommandGroup("group", "Define host groups and what they are granted", newGroupSetCommand(), newGroupDeleteCommand(), groupTable.newCommand())
}

func newGroupSetCommand() *cobra.Command {
	var grant schema.Grant
	command := newChangeCommand(&cobra.Command{
		Use:     "set GROUP",
		Short:   "Create a host group or replace its grant",
		Example: "  septet group set billing --service 'billing-*' --network 10.1.0.0/16",
		Args:    cobra.ExactArgs(1),
	}, operatorRole, func(arguments []string) (schema.Operation, error) {
		group, groupErr := parseLabel("group name", arguments[0])
		var servicesErr, networksErr error
		grant.Services, servicesErr = config.NormalizeServicePatterns(grant.Services)
		grant.Networks, networksErr = config.NormalizeNetworks(grant.Networks)
		operation := &schema.SetGroup{Group: group, Grant: grant}
		return operation, cmp.Or(errors.Join(groupErr, servicesErr, networksErr), normalizeGrant(&operation.Grant))
	})
	flags := command.Flags()
	flags.StringSliceVar(&grant.Services, "service", nil, "service, or `pattern` such as web-* or *.NAMESPACE, that the hosts may use (repeatable)")
	flags.StringSliceVar(&grant.Networks, "network", nil, "CIDR `prefix` in which the hosts may register addresses (repeatable)")
	flags.Uint32Var(&grant.MaxInstances, "max-instances", config.DefaultMaxInstances, "largest `number` of instances on one host")
	flags.Uint32Var(&grant.OperationsPerMinute, "operations-per-minute", config.DefaultOperationsPerMinute, "largest `rate` and burst of one host")
	command.Flags().StringVar(&grant.Subject.Organization, "organization", "", "`value` of O in each certificate's subject, which only the admins change")
	command.Flags().StringVar(&grant.Subject.OrganizationalUnit, "organizational-unit", "", "`value` of OU in each certificate's subject, which only the admins change")
	addDurationFlag(command, &grant.MaxAbsence, "max-absence", 0, "`duration` without a request, at least 1d, that ends a host's enrolment (0: unlimited)")
	addDurationFlag(command, &grant.MaxLifetime, "max-lifetime", 0, "longest lifetime of the hosts' certificates (0: the cluster's)")
	flags.StringSliceVar(&grant.Issuers, "issuer", nil, "`issuer` that the hosts may use: frost, which is the default, rsa or jwt (repeatable)")
	flags.StringSliceVar(&grant.DNSSuffixes, "dns-suffix", nil, "`domain` in which certificates may have extra names; only the admins add one (repeatable)")
	flags.BoolVar(&grant.CertifiesAddresses, "certify-addresses", false, "let certificates name IP addresses in the networks, which only the admins then extend")
	requireFlags(command, "service")
	return command
}

// normalizeGrant trims the subject of grant, which servers compare byte by byte, and rejects what the cluster would.
func normalizeGrant(grant *schema.Grant) error {
	subject := &grant.Subject
	subject.Organization, subject.OrganizationalUnit = strings.TrimSpace(subject.Organization), strings.TrimSpace(subject.OrganizationalUnit)
	config.NormalizeCertificateGrant(grant)
	return state.ValidateGrant(grant)
}

func newGroupDeleteCommand() *cobra.Command {
	return newChangeCommand(&cobra.Command{
		Use:     "delete GROUP",
		Short:   "Delete a host group, after which its hosts and tokens are granted nothing",
		Example: "  septet group delete billing",
		Args:    cobra.ExactArgs(1),
	}, operatorRole, func(arguments []string) (schema.Operation, error) {
		group, err := parseLabel("group name", arguments[0])
		return &schema.DeleteGroup{Group: group}, err
	})
}
