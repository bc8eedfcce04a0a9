package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/schema"
)

const resolvePollInterval = 100 * time.Millisecond

func newNameCommand() *cobra.Command {
	return newCommandGroup("name", "Register and look up service endpoints", newNameRegisterCommand(), newNameDeregisterCommand(), newNameLookupCommand(),
		newNameReleaseCommand(), nameTable.newCommand())
}

func newNameRegisterCommand() *cobra.Command {
	var instance, address string
	var labels schema.Labels
	var metadata []string
	command := newSessionCommand(&cobra.Command{
		Use:     "register SERVICE --instance ID --address IP:PORT",
		Short:   "Set an instance's endpoint",
		Long:    "The endpoint is a lease of one certificate lifetime. Registering again or renewing extends it.",
		Example: "  septet name register billing --instance b1 --address 10.1.0.7:8443",
		Args:    cobra.ExactArgs(1),
	}, loadHostKey, func(ctx context.Context, s *session, arguments []string) error {
		name, err := parseInstanceName(arguments[0], instance)
		if err != nil {
			return err
		}
		address, err = config.NormalizeServiceAddress(address)
		if err != nil {
			return invalidInput(err)
		}
		register := &schema.Register{Name: name, Address: address}
		if labels.Metadata, err = parseMetadata(metadata); err == nil && !labels.IsEmpty() {
			register.Options, err = &schema.EndpointOptions{Labels: labels}, labels.Validate()
		}
		if err != nil {
			return invalidInput(err)
		}
		receipt, err := s.ChangeInstance(ctx, register)
		if err != nil {
			return err
		}
		return printCommit(s.command, receipt, fmt.Sprintf("register %s at %s", name, address))
	})
	addInstanceFlag(command, &instance)
	command.Flags().StringVar(&address, "address", "", "the instance's `IP:PORT`, with an IPv6 address in brackets")
	command.Flags().StringArrayVar(&labels.Tags, "tag", nil, "a `tag` of the endpoint (repeatable)")
	command.Flags().StringArrayVar(&metadata, "metadata", nil, "a `KEY=VALUE` of the endpoint (repeatable)")
	requireFlags(command, "address")
	return command
}

func parseMetadata(pairs []string) (map[string]string, error) {
	metadata := map[string]string{}
	for _, pair := range pairs {
		key, value, hasValue := strings.Cut(pair, "=")
		if _, isRepeated := metadata[key]; isRepeated || !hasValue {
			return nil, fmt.Errorf("--metadata is %q, expected KEY=VALUE with a key that is given once", pair)
		}
		metadata[key] = value
	}
	return metadata, nil
}

func newNameDeregisterCommand() *cobra.Command {
	return newNameRemovalCommand("deregister", "Remove an instance's endpoint", (*blocking.Client).Deregister)
}

func newNameReleaseCommand() *cobra.Command {
	return newNameRemovalCommand("release", "Remove an instance's endpoint and end this host's lease on it", (*blocking.Client).Release)
}

func newNameRemovalCommand(verb, summary string, remove func(*blocking.Client, context.Context, schema.InstanceName) (*schema.Receipt, error)) *cobra.Command {
	var instance string
	command := newSessionCommand(&cobra.Command{
		Use:     verb + " SERVICE --instance ID",
		Short:   summary,
		Example: "  septet name " + verb + " billing --instance b1",
		Args:    cobra.ExactArgs(1),
	}, loadHostKey, func(ctx context.Context, s *session, arguments []string) error {
		name, err := parseInstanceName(arguments[0], instance)
		if err != nil {
			return err
		}
		receipt, err := remove(s.Client, ctx, name)
		if err != nil {
			return err
		}
		return printCommit(s.command, receipt, verb+" "+name.String())
	})
	addInstanceFlag(command, &instance)
	return command
}

type lookupResult struct {
	Service   string            `json:"service"`
	Endpoints []schema.Endpoint `json:"endpoints"`
	Stale     bool              `json:"stale"`
	// Size is that of the head under which the result is proven.
	Size int64 `json:"size"`
}

func newNameLookupCommand() *cobra.Command {
	query := names.Query{All: true}
	command := newSessionCommand(&cobra.Command{
		Use:   "lookup SERVICE",
		Short: "Print every endpoint of a service",
		Long: "The result is proven under a quorum-signed head and is at most 5 seconds behind the latest change.\n" +
			"Without a quorum, lookup refuses unless --allow-stale is given. It exits with 5 if the service is\n" +
			"proven to have no endpoint. SERVICE may also be a DNS name in the cluster's domain.",
		Example: "  septet name lookup billing\n  septet name lookup r1.replica --allow-stale",
		Args:    cobra.ExactArgs(1),
	}, loadReaderKey, func(ctx context.Context, s *session, arguments []string) error {
		if _, err := s.StartResolver(ctx); err != nil {
			return err
		}
		if err := schema.CheckLookupName(s.Chain().Genesis().Domain, config.NormalizeName(arguments[0])); err != nil {
			return invalidInput(err)
		}
		service, instance := parseLookupName(arguments[0], s.Chain().Genesis().Domain)
		query.Service, query.Instance, query.Port = service, cmp.Or(config.NormalizeName(query.Instance), instance), config.NormalizeName(query.Port)
		query.Tag = config.NormalizeName(query.Tag)
		if instance != "" && instance != query.Instance {
			return invalidInputf("--instance is %q, but %s names the instance %q", query.Instance, arguments[0], instance)
		}
		if err := query.Validate(); err != nil {
			return invalidInput(err)
		}
		answer, err := s.resolveUntilFresh(ctx, query)
		if err != nil {
			return err
		}
		result := lookupResult{query.Service, append([]schema.Endpoint{}, answer.Endpoints...), answer.Stale, answer.Head.Size}
		slices.SortFunc(result.Endpoints, func(a, b schema.Endpoint) int { return cmp.Compare(a.Instance, b.Instance) })
		if err := s.printResult(result, result.String()); err != nil || len(result.Endpoints) > 0 {
			return err
		}
		return &exitError{exitNotFound, fmt.Errorf("%s has no endpoint at log size %d", strings.TrimSuffix(query.Service+"/"+query.Instance, "/"), result.Size)}
	})
	command.Flags().StringVar(&query.Instance, "instance", "", "look up only this instance `ID`")
	command.Flags().StringVar(&query.Port, "port", "", "look up the port with this `name`")
	command.Flags().StringVar(&query.Tag, "tag", "", "look up only the endpoints with this `tag`")
	command.Flags().BoolVar(&query.Withdrawn, "withdrawn", false, "print the endpoints that are unhealthy or whose host is down")
	command.Flags().BoolVar(&query.AllowStale, "allow-stale", false, "without a quorum, print the last signed result and mark it stale")
	return command
}

// resolveUntilFresh ends early if the members reject the session's key, which a resolver reports only as not fresh.
func (s *session) resolveUntilFresh(ctx context.Context, query names.Query) (blocking.Answer, error) {
	return names.RetryUntilFresh(ctx, resolvePollInterval, func() (blocking.Answer, error) {
		answer, err := resolveName(ctx, s.Client, query)
		if errors.Is(err, client.ErrNotFresh) {
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			if keyErr := s.checkReaderKey(ctx); client.IsRejected(keyErr, schema.Unauthorized) {
				return answer, keyErr
			}
		}
		return answer, err
	})
}

// checkReaderKey makes a call that needs an enrolled key.
func (s *session) checkReaderKey(ctx context.Context) error {
	head, err := s.GetHead(ctx)
	if err == nil {
		_, _, err = s.GetReceipt(ctx, head.Size-1)
	}
	return err
}

// resolveName finds a withdrawn instance by its own name, as DNS does.
func resolveName(ctx context.Context, cluster *blocking.Client, query names.Query) (blocking.Answer, error) {
	resolver, err := cluster.StartResolver(ctx)
	if err != nil {
		return blocking.Answer{}, err
	}
	lookup := names.LookupFunc(func(query names.Query) (names.Answer, error) { return resolver.Resolve(ctx, query) })
	answer, err := lookup.LookUpName(query)
	if err != nil {
		return blocking.Answer{}, err
	}
	return blocking.Answer{Endpoints: answer.Endpoints, Head: answer.Head, Stale: answer.Stale}, nil
}

// parseLookupName accepts a service name, <member>.replica, @<alias>, and their DNS names and those of instances.
func parseLookupName(name, domain string) (service, instance string) {
	parsed := schema.SplitLookupName(domain, config.NormalizeName(name))
	return parsed.Service, parsed.Instance
}

func (r lookupResult) String() string {
	var text strings.Builder
	if r.Stale {
		fmt.Fprintf(&text, "stale: signed at log size %d, but no quorum confirms that this is the latest\n", r.Size)
	}
	for _, endpoint := range r.Endpoints {
		fmt.Fprintf(&text, "%s\t%s\t%s\n", endpoint.Address, endpoint.Instance, endpoint.Datacenter)
	}
	return text.String()
}
