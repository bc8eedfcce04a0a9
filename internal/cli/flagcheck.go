package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/lomafreight/septet/internal/config"
)

// Annotations of the flags and commands for which checkCommandLine has another rule.
const (
	// allowEmptyAnnotation marks a flag, or the arguments of a command, whose empty value has a meaning.
	allowEmptyAnnotation = "septet_allow_empty"
	// refuseZeroAnnotation marks a flag whose variable is zero if the flag is absent.
	refuseZeroAnnotation = "septet_refuse_zero"
)

func annotateFlags(command *cobra.Command, annotation string, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.Flags().SetAnnotation(name, annotation, []string{"true"}))
	}
}

// checkCommandLine refuses each value in commandLine, which command has parsed, that would be dropped or
// taken for an absent one. An unset shell variable or a repeated flag thus never changes what a command does.
func checkCommandLine(command *cobra.Command, commandLine []string) error {
	if command.DisableFlagParsing { // shell completion
		return nil
	}
	index := slices.IndexFunc(command.Flags().Args(), isBlank)
	if index >= 0 && command.Annotations[allowEmptyAnnotation] == "" {
		return fmt.Errorf("argument %d is empty", index+1)
	}
	if strings.Contains(command.Use, "DIR") || strings.Contains(command.Use, "FILE") {
		for _, argument := range command.Flags().Args() {
			if err := config.CheckNotURL(argument); err != nil {
				return err
			}
		}
	}
	_, arguments, err := command.Root().Find(commandLine)
	if err != nil {
		return err
	}
	previousValues := map[string]string{}
	return command.Flags().ParseAll(arguments, func(flag *pflag.Flag, value string) error {
		previous, isRepeated := previousValues[flag.Name]
		previousValues[flag.Name] = value
		_, isRepeatable := flag.Value.(pflag.SliceValue)
		switch {
		case isBlank(value) && flag.Annotations[allowEmptyAnnotation] == nil:
			return fmt.Errorf("--%s is empty; give it a value or omit it", flag.Name)
		case strings.ContainsAny(strings.TrimSpace(value), "\r\n"):
			return fmt.Errorf("--%s has several lines, expected one; a repeatable flag is given once for each value", flag.Name)
		case isRepeated && !isRepeatable && value != previous:
			return fmt.Errorf("--%s is given more than once, but takes one value", flag.Name)
		case flag.Value.String() == "0" && flag.Annotations[refuseZeroAnnotation] != nil:
			return fmt.Errorf("--%s is %s, expected a value above zero", flag.Name, value)
		case isPathFlag(flag):
			return config.CheckNotURL(value)
		default:
			return nil
		}
	})
}

// isPathFlag reports whether the help calls the value of flag a path.
func isPathFlag(flag *pflag.Flag) bool {
	valueName, _ := pflag.UnquoteUsage(flag)
	return valueName == "file" || valueName == "directory" || valueName == "path"
}

func isBlank(text string) bool { return strings.TrimSpace(text) == "" }
