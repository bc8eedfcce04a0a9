package cli

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/schema"
)

func newTokenCommand() *cobra.Command {
	return newCommandGroup("token", "Create, revoke and list join tokens", newTokenCreateCommand(), newTokenRevokeCommand(), tokenTable.newCommand())
}

func newTokenCreateCommand() *cobra.Command {
	var outputPath string
	var lifetime time.Duration
	var maxUses uint32
	command := newSigningCommand(&cobra.Command{
		Use:   "create GROUP",
		Short: "Create a token with which hosts join a group",
		Long: "The token is a secret. It holds a private key, the genesis hash, a recent tree head and the\n" +
			"addresses of members and relays, and is never sent to a replica. It is printed unless --out is given.",
		Example: "  septet token create billing --uses 100 --lifetime 2h --out billing.token",
		Args:    cobra.ExactArgs(1),
	}, &signingFlags{role: operatorRole}, func(ctx context.Context, s *session, keys []ed25519.PrivateKey, arguments []string) error {
		group, err := parseLabel("group name", arguments[0])
		if err != nil {
			return err
		}
		if err := checkAbsent(outputPath); err != nil {
			return err
		}
		token, err := s.CreateToken(ctx, group, lifetime, maxUses, keys[0], keys[1:]...)
		if err != nil {
			return err
		}
		encoded, err := token.Encode()
		if err != nil {
			return err
		}
		result := struct {
			PublicKey schema.PublicKey `json:"public_key"`
			Token     string           `json:"token,omitempty"`
		}{PublicKey: schema.PublicKeyOf(token.Key)}
		if outputPath == "" {
			result.Token = encoded
			return s.printResult(result, encoded+"\n")
		}
		if err := createFile(outputPath, []byte(encoded+"\n"), secretMode); err != nil {
			return err
		}
		return s.printResult(result, fmt.Sprintf("wrote %s\npublic key %s\n", outputPath, result.PublicKey))
	})
	command.Flags().StringVar(&outputPath, "out", "", "write the token to `file` with mode 0600")
	command.Flags().Uint32Var(&maxUses, "uses", 1, "`number` of hosts that may join")
	addDurationFlag(command, &lifetime, "lifetime", time.Hour, "how long hosts may join")
	return command
}

func newTokenRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "revoke TOKEN_FILE|PUBLIC_KEY",
		Short:   "End a join token; hosts that have joined stay",
		Example: "  septet token revoke billing.token",
		Args:    cobra.ExactArgs(1),
	}
	return newChangeCommand(command, operatorRole, func(arguments []string) (schema.Operation, error) {
		operation := new(schema.RevokeToken)
		if operation.TokenKey.UnmarshalText([]byte(arguments[0])) == nil {
			return operation, nil
		}
		token, err := loadToken(command.InOrStdin(), arguments[0])
		if err == nil {
			operation.TokenKey = schema.PublicKeyOf(token.Key)
		}
		return operation, err
	})
}

// loadToken reads the join token in the file at source, or on standard input if source is "-".
func loadToken(stdin io.Reader, source string) (*client.Token, error) {
	var text string
	var err error
	switch {
	case strings.HasPrefix(strings.TrimSpace(source), "septet-token-"):
		return nil, invalidInputf("expected the name of a token file or \"-\", since other users can read a token on the command line")
	case source == "-":
		source = "standard input"
		text, err = config.ReadTextFrom(source, stdin)
	default:
		text, err = config.ReadText(source)
	}
	if err != nil {
		return nil, invalidInput(err)
	}
	token, err := client.ParseToken(text)
	if err != nil {
		return nil, invalidInputf("%s: %w", source, err)
	}
	return token, nil
}
