package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/cli/doctor"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

func newHostRevokeCommand() *cobra.Command {
	signing := &signingFlags{role: operatorRole}
	var keepsTokens bool
	command := newSignedChangeCommand(&cobra.Command{
		Use:   "revoke HOST",
		Short: "Retire a host's key, revoke its certificates and join tokens, and remove its endpoints",
		Long: "Hosts that have joined with the same token stay enrolled. With --keep-token,\n" +
			"the token can still admit other names, so revoke and doctor name it until it ends.",
		Example: "  septet host revoke web-17",
		Args:    cobra.ExactArgs(1),
		PostRun: func(command *cobra.Command, _ []string) {
			if signing.requestPath != "" {
				return
			}
			for _, finding := range checkTokens(command, signing) {
				command.PrintErrf("warning: %s\n%s\n", sanitizeText(finding.Summary), finding.Remedy)
			}
		},
	}, signing, func(_ context.Context, _ *session, arguments []string) (schema.Operation, error) {
		host, err := parseLabel("host name", arguments[0])
		if err != nil {
			return nil, invalidInput(err)
		}
		revocation := schema.RevokeHost{Host: host}
		if keepsTokens {
			return &revocation, nil
		}
		return &schema.RevokeHostAndTokens{RevokeHost: revocation}, nil
	})
	command.Flags().BoolVar(&keepsTokens, "keep-token", false, "let the host's join token admit other hosts, if the host was not compromised")
	return command
}

// checkTokens warns of each usable token that a revoked host may hold.
func checkTokens(command *cobra.Command, signing *signingFlags) (findings []doctor.Finding) {
	warn := func(summary, remedy string) {
		findings = append(findings, doctor.Finding{Check: "tokens", Severity: doctor.Warning, Summary: summary, Remedy: remedy})
	}
	err := readState(command, signing, func(reader *state.Reader) error {
		tokens, err := reader.ListTokens()
		for _, token := range tokens {
			if token.RevokedHostCount > 0 {
				warn(fmt.Sprintf("a revoked host joined with a token that can admit %d more hosts to group %s", token.RemainingUses, token.Group),
					fmt.Sprintf("Run `septet token revoke %s`.", token.Key))
			}
		}
		return err
	})
	if err != nil {
		warn(fmt.Sprintf("the tokens of revoked hosts cannot be checked: %v", err), "Run `septet token list` when a quorum is serving.")
	}
	return findings
}
