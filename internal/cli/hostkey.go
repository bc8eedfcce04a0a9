package cli

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/schema"
)

const (
	defaultHostKeyName = "host.key"
	// markerSuffix names the file beside a host key that records its enrolments: the public key, and
	// then the genesis hash of each cluster. A marker that an earlier release wrote has no hash.
	markerSuffix = ".enrolled"
)

// enrollHost never starts a second enrolment with one key. That may have been stolen, and the cluster
// forgets retired keys. It holds the lock on the key, so concurrent joins run one after the other.
func enrollHost(command *cobra.Command, configPath string, host *config.Host, token *client.Token, hostName string) (receipt *schema.Receipt, err error) {
	lock, err := lockFile(command.Context(), host.HostKeyFile, 0)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	key, err := config.LoadPrivateKey(host.HostKeyFile)
	if err != nil {
		return nil, err
	}
	genesisHashes, isEnrolled, err := readMarker(host.HostKeyFile, key)
	if err != nil {
		return nil, err
	}
	hasEnded := false
	if isEnrolled {
		hasEnded, err = hasEnrolmentEnded(command, host, key)
		if err != nil {
			return nil, err
		}
	}
	enrollKey := func(key ed25519.PrivateKey) (isRetired bool, err error) {
		err = runSession(command, host, key, func(ctx context.Context, s *session) (err error) {
			receipt, err = s.Enroll(ctx, token, hostName)
			return err
		})
		if isRejectedAsRetired(err) { // An enrolment with an unknown outcome has left no marker.
			_ = runSession(command, host, key, func(ctx context.Context, s *session) error { // If this fails, the rejection is the result.
				isRetired = s.IsHostKeyDenied(ctx)
				return nil
			})
		}
		return isRetired, err
	}
	if !hasEnded {
		hasEnded, err = enrollKey(key)
	}
	if hasEnded {
		if evidencePath := findUseByAnotherCluster(configPath, host.HostKeyFile, host.GenesisHash); evidencePath != "" {
			return nil, invalidInputf("%s is not replaced, since %s shows that another cluster uses it; set host_key in %s to a new file", host.HostKeyFile, evidencePath, configPath)
		}
		genesisHashes = nil
		key, err = replaceHostKey(host.HostKeyFile, key, enrollKey)
	}
	if err != nil {
		return nil, err
	}
	if !slices.Contains(genesisHashes, host.GenesisHash.String()) {
		genesisHashes = append(genesisHashes, host.GenesisHash.String())
	}
	err = updateFile(command.Context(), host.HostKeyFile+markerSuffix, func() ([]byte, error) {
		return fmt.Appendf(nil, "%s\n%s\n", schema.PublicKeyOf(key), strings.Join(genesisHashes, "\n")), nil
	})
	if err != nil { // The key may be provisioned in a read-only directory, and the enrolment has committed.
		command.PrintErrf("warning: %v; replace the key yourself if this enrolment ends\n", err)
	}
	return receipt, nil
}

// isRejectedAsRetired reports whether any member's reason in err says that the key is retired. That member
// may lie, so the caller must confirm that the key is not enrolled.
func isRejectedAsRetired(err error) bool {
	rejected := client.FindRejection(err)
	return rejected != nil && rejected.Refusal.Code == schema.Conflict &&
		slices.ContainsFunc(rejected.Reasons, func(reason string) bool { return strings.Contains(reason, " is retired ") })
}

// replaceHostKey stores a new key beside keyPath, and moves it over endedKey once enrollKey has succeeded.
func replaceHostKey(keyPath string, endedKey ed25519.PrivateKey, enrollKey func(ed25519.PrivateKey) (isRetired bool, err error)) (ed25519.PrivateKey, error) {
	nextKeyPath := keyPath + ".next"
	if err := backUpHostKey(keyPath, endedKey); err != nil {
		return nil, err
	}
	for isRetry := false; ; isRetry = true {
		key, err := loadOrCreatePrivateKey(nextKeyPath)
		if err != nil {
			return nil, err
		}
		isRetired, err := enrollKey(key)
		if err == nil {
			return key, os.Rename(nextKeyPath, keyPath)
		}
		if !isRetired || isRetry {
			return nil, err
		}
		// An earlier join has enrolled this key too, with an unknown outcome.
		if err := os.Rename(nextKeyPath, formatBackupPath(keyPath, key)); err != nil {
			return nil, err
		}
	}
}

// readMarker reports whether key, which is the one at keyPath, has been enrolled, and in which clusters.
func readMarker(keyPath string, key ed25519.PrivateKey) (genesisHashes []string, isEnrolled bool, err error) {
	marker, err := config.ReadText(keyPath + markerSuffix)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, false, err
	}
	fields := strings.Fields(marker)
	if len(fields) == 0 || fields[0] != schema.PublicKeyOf(key).String() {
		return nil, false, nil
	}
	return fields[1:], true, nil
}

// findUseByAnotherCluster returns the marker, or a configuration beside configPath, that ties the key at
// keyPath to a cluster other than that of genesisHash. It returns "" if there is none.
func findUseByAnotherCluster(configPath, keyPath string, genesisHash schema.Hash) (evidencePath string) {
	if key, err := config.LoadPrivateKey(keyPath); err == nil {
		genesisHashes, _, _ := readMarker(keyPath, key)
		if slices.ContainsFunc(genesisHashes, func(hash string) bool { return hash != genesisHash.String() }) {
			return keyPath + markerSuffix
		}
	}
	keyPath, _ = filepath.Abs(keyPath)
	entries, _ := os.ReadDir(filepath.Dir(configPath))
	for _, entry := range entries {
		path := filepath.Join(filepath.Dir(configPath), entry.Name())
		if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || filepath.Ext(path) != ".toml" {
			continue
		}
		if other, err := config.LoadHost(path); err == nil && other.HostKeyFile == keyPath && other.GenesisHash != genesisHash {
			return path
		}
	}
	return ""
}

// chooseHostKeyName returns host_key for a new configuration at configPath.
func chooseHostKeyName(configPath string, genesisHash schema.Hash) string {
	if findUseByAnotherCluster(configPath, filepath.Join(filepath.Dir(configPath), defaultHostKeyName), genesisHash) != "" {
		return fmt.Sprintf("host-%.8s.key", genesisHash)
	}
	return defaultHostKeyName
}

// backUpHostKey keeps key, which is about to be replaced at keyPath, since a configuration elsewhere may name it.
func backUpHostKey(keyPath string, key ed25519.PrivateKey) error {
	encoded, err := config.EncodePrivateKey(key)
	if err == nil {
		err = disk.CreatePath(formatBackupPath(keyPath, key), encoded, secretMode)
	}
	if errors.Is(err, fs.ErrExist) { // An earlier attempt has saved this key.
		return nil
	}
	return err
}

func formatBackupPath(keyPath string, key ed25519.PrivateKey) string {
	return fmt.Sprintf("%s.%.16s", keyPath, schema.PublicKeyOf(key))
}

// hasEnrolmentEnded makes a call that needs an enrolled key.
func hasEnrolmentEnded(command *cobra.Command, host *config.Host, key ed25519.PrivateKey) (bool, error) {
	err := runSession(command, host, key, func(ctx context.Context, s *session) error { return s.checkReaderKey(ctx) })
	if client.IsRejected(err, schema.Unauthorized) {
		return true, nil
	}
	return false, err
}

func loadOrCreatePrivateKey(path string) (ed25519.PrivateKey, error) {
	key, err := config.LoadPrivateKey(path)
	if errors.Is(err, fs.ErrNotExist) {
		key, err = createPrivateKey(path)
	}
	if errors.Is(err, fs.ErrExist) { // A concurrent command has created it.
		return config.LoadPrivateKey(path)
	}
	return key, err
}
