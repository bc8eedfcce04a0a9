package cli

import (
	"strings"
	"testing"

	"github.com/spf13/pflag"
)

func TestNoNumberIsReadAsOctal(t *testing.T) {
	for _, command := range listLeafCommands(newRootCommand()) {
		command.Flags().VisitAll(func(flag *pflag.Flag) {
			if strings.Contains(flag.Value.Type(), "int") && (flag.Value.Set("076") == nil || flag.Value.Set("76") != nil) {
				t.Errorf("%s --%s does not refuse 076 and accept 76", command.CommandPath(), flag.Name)
			}
		})
	}
	startClusterWithHost(t)
	runCommandLine(t, "token create web --uses 010", exitInvalidInput, "leading zeros")
	runCommandLine(t, "cert revoke web --instance a --index 076", exitInvalidInput, "ambiguous")
	runCommandLine(t, "audit --once --accept-gap 010 --log .", exitInvalidInput, "ambiguous")
	runCommandLine(t, "log get 0259 --log .", exitInvalidInput, "serial=0259")
}
