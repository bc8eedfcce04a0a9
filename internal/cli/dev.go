package cli

import (
	"context"
	"errors"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/base/quorum"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/schema"
)

func newDevCommand() *cobra.Command {
	var options devcluster.Options
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a cluster of replicas and an agent on loopback",
		Long: "Dev runs the real genesis ceremony and key generation, with every key on this machine. It issues,\n" +
			"registers and resolves the service hello, prints the line \"ready\" and stays in the foreground until\n" +
			"SIGINT or SIGTERM. It does not restart a replica that is killed. On an existing --dir it resumes.\n\n" +
			"The directory holds r1, r2 and so on, each with replica.toml, pid, replica.log, keys/ and data/, and the\n" +
			"shell file env, which points other commands at the cluster. With --relays it also holds relay1 and so on,\n" +
			"each with septet.toml, pid and relay.log. The agent discovers them in the log.",
		Example: "  septet dev\n  septet dev --dir /tmp/septet --base-port 9000 --cert-lifetime 30s\n  septet dev --sites 3+3+3 --relays 3",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			options.Executable, err = os.Executable()
			if err != nil {
				return err
			}
			if err := options.Validate(); err != nil {
				return invalidInput(err)
			}
			if err := runDevCluster(command, options); command.Context().Err() == nil {
				return err
			}
			return nil
		},
	}
	command.Flags().StringVar(&options.Directory, "dir", "septet-dev", "`directory` of the cluster")
	command.Flags().IntVar(&options.BasePort, "base-port", 7700, "first of the 100 loopback `ports` to use")
	command.Flags().Func("sites", "`counts` of the replicas in each datacenter (default 2+2+2+1)", func(text string) (err error) {
		options.SiteSizes, err = parseSiteSizes(text)
		return err
	})
	command.Flags().Bool("rsa-issuer", false, "also create an RSA root, for --issuer rsa")
	command.Flags().IntVar(&options.RelayCount, "relays", 0, "`number` of relays, which are spread over the datacenters; more than 6 need Linux")
	addDurationFlag(command, &options.CertificateLifetime, "cert-lifetime", defaultCertificateLifetime, "lifetime of certificates and endpoint leases, at least 10s")
	return command
}

func parseSiteSizes(text string) (sizes []int, _ error) {
	for term := range strings.SplitSeq(text, "+") {
		size, err := strconv.Atoi(strings.TrimSpace(term))
		if err != nil {
			return nil, errors.New("expected counts joined by \"+\", such as 3+3+3")
		}
		sizes = append(sizes, size)
	}
	return sizes, nil
}

func runDevCluster(command *cobra.Command, options devcluster.Options) error {
	// There is no timeout, since a resumed cluster may wait for an admin to run `septet recover`.
	ctx := command.Context()
	options.OnDelay = func(cause error) { command.PrintErrf("septet: still starting:\n%v\n", cause) }
	options.ServesAgentAPIs = true
	cluster, err := devcluster.Open(ctx, options)
	if err != nil {
		return err
	}
	defer cluster.Close()
	if flags := command.Flags(); flags.Changed("base-port") && cluster.BasePort != options.BasePort ||
		flags.Changed("cert-lifetime") && cluster.CertificateLifetime != options.CertificateLifetime {
		command.PrintErrf("septet: %s keeps the settings of its genesis: --base-port %d --cert-lifetime %s\n",
			options.Directory, cluster.BasePort, config.FormatDuration(cluster.CertificateLifetime))
	}
	members := cluster.Genesis.Members
	isInDatacenter := func(member schema.Member, datacenter string) bool { return member.Datacenter == datacenter }
	if command.Flags().Changed("sites") && !slices.EqualFunc(members, options.ListDatacenters(), isInDatacenter) {
		command.PrintErrf("septet: %s keeps the %d members of its genesis, so --sites has no effect\n", options.Directory, len(members))
	}
	servers := strconv.Itoa(len(members)) + " replicas"
	if options.RelayCount > 0 {
		servers += ", " + strconv.Itoa(options.RelayCount) + " relays"
	}
	command.Printf("Starting %s and an agent in %s on ports %d to %d.\n",
		servers, cluster.Directory, cluster.BasePort, cluster.BasePort+devcluster.PortCount-1)
	if err := cluster.Start(ctx); err != nil {
		return err
	}
	if hasRSAIssuer, _ := command.Flags().GetBool("rsa-issuer"); hasRSAIssuer {
		if err := cluster.CreateRSARoot(ctx, command.ErrOrStderr()); err != nil {
			return err
		}
	}
	if _, err := cluster.StartAgent(); err != nil {
		return err
	}
	if err := cluster.WaitUntilAgentReady(ctx); err != nil {
		return err
	}
	example, err := cluster.ServeExample()
	if err != nil {
		return err
	}
	defer example.Close()
	if err := printDevSummary(ctx, command, cluster); err != nil {
		return err
	}
	command.Println("ready")
	<-ctx.Done()
	return nil
}

func printDevSummary(ctx context.Context, command *cobra.Command, cluster *devcluster.Cluster) error {
	service := devcluster.ExampleInstance.Service
	directory := devcluster.QuoteForShell(cluster.Path(service))
	certificate, verifyErr := cluster.Run(ctx, "cert", "verify", cluster.Path(service), "--allow-expired")
	endpoints, lookupErr := cluster.Run(ctx, "name", "lookup", service)
	if err := errors.Join(verifyErr, lookupErr); err != nil {
		return err
	}
	dnsName, memberCount := schema.ServiceDNSName(devcluster.Domain, service), len(cluster.Genesis.Members)
	command.Printf(`
$ septet cert verify %[1]s
%[2]s
$ septet name lookup %[3]s
%[4]s
Try these in another terminal:

  . %[5]s
  septet status
  septet cert issue web --instance w1 --out w1
  dig @127.0.0.1 -p %[6]d %[7]s
  curl --cacert w1/bundle.pem --cert w1/cert.pem --key w1/key.pem --connect-to ::127.0.0.1: https://%[7]s:%[8]d
  kill -9 $(cat %[9]s)  # %[11]d of the %[12]d may fail

The status page is at %[10]s. Ctrl-C stops the cluster.
`, directory, certificate, service, endpoints, devcluster.QuoteForShell(cluster.Path("env")),
		cluster.BasePort+devcluster.DNSPortOffset, dnsName, cluster.BasePort+devcluster.ExamplePortOffset,
		devcluster.QuoteForShell(cluster.Path("r1", "pid")), cluster.StatusURL(memberCount), memberCount-quorum.Size(memberCount), memberCount)
	return nil
}
