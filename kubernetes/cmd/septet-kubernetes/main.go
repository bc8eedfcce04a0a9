// Command septet-kubernetes gives the pods of a Kubernetes cluster certificates and names. See docs/kubernetes.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/go-logr/logr"
	"github.com/spf13/cobra"
	corev1client "k8s.io/client-go/kubernetes/typed/core/v1"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/tools/clientcmd"
	"k8s.io/klog/v2"
	"sigs.k8s.io/controller-runtime/pkg/log"

	"github.com/lomafreight/septet/internal/base/program"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/config/clientconfig"
	"github.com/lomafreight/septet/kubernetes/internal/controller"
	"github.com/lomafreight/septet/kubernetes/internal/join"
)

// gcPercent trades collector time for memory, unless GOGC is set. See journal/kubernetes-performance.md.
const gcPercent = 40

// configureKeepalive makes client-go close a connection 3 s after its API server has become silent, instead of 45 s. The
// watches and the Lease share that connection. client-go reads these settings only from the environment.
func configureKeepalive() error {
	return errors.Join(os.Setenv("HTTP2_READ_IDLE_TIMEOUT_SECONDS", "1"), os.Setenv("HTTP2_PING_TIMEOUT_SECONDS", "2"))
}

// An environment is what both commands get from the root's flags and from the pod.
type environment struct {
	configPath string
	logLevel   slog.Level

	kubernetes *rest.Config
	namespace  string
	logger     *slog.Logger
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "septet-kubernetes:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	e := new(environment)
	root := &cobra.Command{
		Use:   "septet-kubernetes",
		Short: "Give the pods of a Kubernetes cluster certificates and names",
		Long: "It runs in a pod of deploy/kubernetes, and uses that pod's service account and namespace.\n" +
			"Elsewhere it uses those of $KUBECONFIG.",
		Version: program.GetVersion(), SilenceUsage: true, SilenceErrors: true, CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
	}
	root.PersistentFlags().StringVar(&e.configPath, "config", "/etc/septet/septet.toml", "host configuration `file`")
	root.PersistentFlags().TextVar(&e.logLevel, "log-level", slog.LevelInfo, "lowest `level` to log: debug, info, warn or error")
	root.AddCommand(newJoinCommand(e), newControllerCommand(e))
	return root
}

func (e *environment) loadSettings(*cobra.Command, []string) (err error) {
	e.logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: e.logLevel}))
	klog.SetSlogLogger(e.logger)
	log.SetLogger(logr.FromSlogHandler(e.logger.Handler()))
	loader := clientcmd.NewNonInteractiveDeferredLoadingClientConfig(clientcmd.NewDefaultClientConfigLoadingRules(), nil)
	if e.kubernetes, err = loader.ClientConfig(); err != nil {
		return fmt.Errorf("find the API server, in a pod or through $KUBECONFIG: %w", err)
	}
	e.kubernetes.QPS = -1 // The API server's own priority and fairness limits the controller.
	e.kubernetes.WarningHandler = rest.NewWarningWriter(os.Stderr, rest.WarningWriterOptions{Deduplicate: true})
	e.namespace, _, err = loader.Namespace()
	return err
}

func newJoinCommand(e *environment) *cobra.Command {
	var settings join.Config
	command := &cobra.Command{
		Use:   "join --secret NAME --name HOST --datacenter NAME",
		Short: "Enrol with the token in a Secret, and write the host configuration",
		Long: "Join keeps the host key in the Secret, beside the key \"token\", so that every later pod with the same\n" +
			"--name is the same host and uses no token. It waits while the Septet cluster is unavailable.",
		Example: "  septet-kubernetes join --secret septet-controller --name shop-cluster --datacenter ams",
		Args:    cobra.NoArgs,
		PreRunE: e.loadSettings,
		RunE: func(command *cobra.Command, _ []string) error {
			core, err := corev1client.NewForConfig(e.kubernetes)
			if err != nil {
				return err
			}
			settings.Secrets, settings.ConfigPath, settings.Logger = core.Secrets(e.namespace), e.configPath, e.logger
			return join.Run(command.Context(), settings)
		},
	}
	command.Flags().StringVar(&settings.SecretName, "secret", "", "`name` of the Secret")
	command.Flags().StringVar(&settings.HostName, "name", "", "host `name`, unique in the Septet cluster")
	command.Flags().StringVar(&settings.Datacenter, "datacenter", "", "`name` of the Kubernetes cluster's site")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("secret"), command.MarkFlagRequired("name"), command.MarkFlagRequired("datacenter")))
	return command
}

func newControllerCommand(e *environment) *cobra.Command {
	var listenAddress, podName string
	command := &cobra.Command{
		Use:   "controller",
		Short: "Sign requests, register endpoints and publish the roots",
		Long: "Of the pods that run this, one is the leader. SIGINT and SIGTERM hand over to another, and withdraw\n" +
			"no endpoint.",
		Args:    cobra.NoArgs,
		PreRunE: e.loadSettings,
		RunE: func(command *cobra.Command, _ []string) error {
			if os.Getenv("GOGC") == "" {
				debug.SetGCPercent(gcPercent)
			}
			if err := configureKeepalive(); err != nil {
				return err
			}
			host, err := config.LoadHost(e.configPath)
			if err != nil {
				return err
			}
			if host.HostKeyFile == "" || podName == "" {
				return fmt.Errorf("host_key in %s is %q and --pod-name is %q, expected both to be set", e.configPath, host.HostKeyFile, podName)
			}
			key, err := config.LoadPrivateKey(host.HostKeyFile)
			if err != nil {
				return err
			}
			listener, err := net.Listen("tcp", listenAddress)
			if err != nil {
				return err
			}
			defer listener.Close()
			septet := clientconfig.Build(host, key)
			septet.Logger = e.logger
			return controller.Run(command.Context(), controller.Config{
				Kubernetes: e.kubernetes, Septet: septet, Namespace: e.namespace, PodName: podName, Listener: listener, Logger: e.logger,
			})
		},
	}
	hostName, _ := os.Hostname()
	command.Flags().StringVar(&listenAddress, "listen", ":7755", "`address` of the CRL, the health endpoints and the metrics")
	command.Flags().StringVar(&podName, "pod-name", hostName, "`name` of this process in the election")
	return command
}
