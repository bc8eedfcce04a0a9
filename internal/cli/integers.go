package cli

import (
	"errors"
	"regexp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var (
	integerTypePattern = regexp.MustCompile(`^u?int[0-9]*$`)
	leadingZeroPattern = regexp.MustCompile(`^[+-]?0[0-9_]`)
)

// An unambiguousInteger is an integer flag that refuses a leading zero, which pflag takes for octal.
type unambiguousInteger struct{ pflag.Value }

func (v unambiguousInteger) Set(text string) error {
	if leadingZeroPattern.MatchString(text) {
		return errors.New("expected a decimal number without leading zeros")
	}
	return v.Value.Set(text)
}

// RefuseLeadingZeros makes every integer flag of command and of its subcommands unambiguous.
func RefuseLeadingZeros(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if integerTypePattern.MatchString(flag.Value.Type()) {
			flag.Value = unambiguousInteger{flag.Value}
		}
	})
	for _, subcommand := range command.Commands() {
		RefuseLeadingZeros(subcommand)
	}
}
