package cli

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// version is set by a release build with -ldflags -X. If empty, the module version applies.
var version string

func getVersion() string {
	if info, available := debug.ReadBuildInfo(); version == "" && available {
		return info.Main.Version
	}
	return version
}

func newVersionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "version",
		Short:   "Print the version",
		Example: "  septet version --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			result := struct {
				Version  string `json:"version"`
				Go       string `json:"go"`
				Platform string `json:"platform"`
			}{getVersion(), runtime.Version(), runtime.GOOS + "/" + runtime.GOARCH}
			return printResult(command, result, fmt.Sprintf("septet %s %s %s\n", result.Version, result.Go, result.Platform))
		},
	}
	addJSONFlag(command)
	return command
}
