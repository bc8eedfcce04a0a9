package cli

import (
	"crypto/ed25519"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/schema"
)

func newKeyCommand() *cobra.Command {
	return newCommandGroup("key", "Create admin and operator keys", newKeyGenerateCommand(), newKeyShowCommand())
}

type keyResult struct {
	PublicKey schema.PublicKey `json:"public_key"`
}

func newKeyGenerateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "generate FILE",
		Short: "Create an Ed25519 key",
		Long: "Generate writes a private key to FILE with mode 0600, and its public key beside it with the\n" +
			"extension .pub in place of .key. It overwrites neither.",
		Example: "  septet key generate alice.key",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			privatePath, publicPath := arguments[0], strings.TrimSuffix(arguments[0], ".key")+".pub"
			if err := checkAbsent(publicPath); err != nil {
				return err
			}
			key, err := createPrivateKey(privatePath)
			if err != nil {
				return err
			}
			publicKey := schema.PublicKeyOf(key)
			encoded, err := config.EncodePublicKey(publicKey)
			if err != nil {
				return err
			}
			if err := createFile(publicPath, encoded, publicMode); err != nil {
				return err
			}
			return printResult(command, keyResult{publicKey}, fmt.Sprintf("wrote %s and %s\npublic key %s\n", privatePath, publicPath, publicKey))
		},
	}
	addJSONFlag(command)
	return command
}

func newKeyShowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "show FILE",
		Short:   "Print the public key of a private or public key file",
		Example: "  septet key show alice.key",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			publicKey, err := config.LoadPublicKey(arguments[0])
			if err != nil {
				key, err := config.LoadPrivateKey(arguments[0])
				if err != nil {
					return invalidInput(err)
				}
				publicKey = schema.PublicKeyOf(key)
			}
			return printResult(command, keyResult{publicKey}, publicKey.String()+"\n")
		},
	}
	addJSONFlag(command)
	return command
}

// createPrivateKey generates an Ed25519 key and writes it to a new file.
func createPrivateKey(path string) (ed25519.PrivateKey, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	encoded, err := config.EncodePrivateKey(key)
	if err != nil {
		return nil, err
	}
	return key, createFile(path, encoded, secretMode)
}

// loadPrivateKeys reads Ed25519 key files.
func loadPrivateKeys(paths []string) ([]ed25519.PrivateKey, error) {
	var keys []ed25519.PrivateKey
	for _, path := range paths {
		key, err := config.LoadPrivateKey(path)
		if err != nil {
			return nil, invalidInput(err)
		}
		keys = append(keys, key)
	}
	return keys, nil
}
