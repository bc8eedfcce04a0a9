package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func TestEveryFlagThatTheHelpCallsRepeatableTakesSeveralValues(t *testing.T) {
	for commands := []*cobra.Command{newRootCommand()}; len(commands) > 0; commands = append(commands[1:], commands[0].Commands()...) {
		commands[0].LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if _, isSlice := flag.Value.(pflag.SliceValue); !isSlice && strings.Contains(flag.Usage, "repeatable") {
				t.Errorf("--%s of %s has type %T, expected a pflag.SliceValue", flag.Name, commands[0].CommandPath(), flag.Value)
			}
		})
	}
}

func TestNoFlagValueIsDropped(t *testing.T) {
	cluster := startClusterWithHost(t)
	for _, test := range []struct {
		arguments      []string
		expectedOutput string
	}{
		{[]string{"cert", "revoke", "web", "--instance", "a", "--index", "1", "--index=2"}, "--index is given more than once"},
		{[]string{"name", "deregister", "web", "--instance", "a", "--instance", "b"}, "--instance is given more than once"},
		{[]string{"--config", "a.toml", "status", "--config", "septet.toml"}, "--config is given more than once"},
		{[]string{"group", "set", "g", "--service", "web\napi"}, "--service has several lines"},
		{[]string{"host", "revoke", "h", "--out", ""}, "--out is empty"},
		{[]string{"token", "create", "g", "--operator-key="}, "--operator-key is empty"},
		{[]string{"host", "list", "--name", " "}, "--name is empty"},
		{[]string{"status", "--config", ""}, "--config is empty"},
		{[]string{"cert", "revoke", ""}, "argument 1 is empty"},
		{[]string{"parameters", "set", "--cert-lifetime", "1h", "--retention", "0s"}, "--retention is 0s"},
		{[]string{"admin", "set", "--admin", "a.pub", "--threshold", "0"}, "--threshold is 0"},
		{[]string{"cert", "revoke", "web", "--index", "0", "--admin-key", "host.key"}, "instance"},
		{[]string{"name", "lookup", "a.web.svc", "--instance", "b"}, `names the instance "a"`},
		{[]string{"host", "revoke", "h", "--valid-for", "1h", "--admin-key", "host.key"}, "--valid-for needs --out"},
		{[]string{"host", "revoke", "h", "--valid-for", "2d", "--operator-key", "host.key", "--out", "request.pem"}, "expected at most 1h"},
		// These pass the check, and fail only for lack of a key.
		{[]string{"group", "set", "g", "--service", "a", "--service", "b,c\n", "--json", "--json"}, "no signing key"},
		{[]string{"root", "set-crl-url", ""}, "no signing key"},
		{[]string{"host", "list", "--after", "", "--admin-key", "absent.key"}, "absent.key"},
	} {
		var output strings.Builder
		if code := Run(t.Context(), test.arguments, &output, &output); code != exitInvalidInput || !strings.Contains(output.String(), test.expectedOutput) {
			t.Errorf("septet %q exited with %d, expected %d and %q:\n%s", test.arguments, code, exitInvalidInput, test.expectedOutput, &output)
		}
	}
	if count := cluster.CountRequests(); count != 0 {
		t.Errorf("the cluster has %d requests, expected none", count)
	}
	runCommandLine(t, "__complete cert issue --instance a --k", 0, "--key-type")
}
