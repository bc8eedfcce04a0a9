package credentials

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/config"
)

// generatedKeysFile lists the SHA-256 of the KeyFile that `septet cert issue` has generated in a
// directory, and of the one before it. Any other key may be a user's only copy.
const generatedKeysFile = ".generated-keys"

func formatKeyDigest(key string) string { return fmt.Sprintf("%x\n", sha256.Sum256([]byte(key))) }

// findGeneratedKey returns the line of generatedKeysFile that matches the KeyFile, or "".
func findGeneratedKey(directory string) string {
	key, keyErr := config.ReadRegularText(filepath.Join(directory, KeyFile))
	digests, _ := config.ReadRegularText(filepath.Join(directory, generatedKeysFile))
	if keyErr != nil || !strings.Contains(digests, formatKeyDigest(key)) {
		return ""
	}
	return formatKeyDigest(key)
}

// CheckKeyReplaceable fails if the KeyFile in directory is a regular file that Septet has not generated.
func CheckKeyReplaceable(directory string) error {
	keyPath := filepath.Join(directory, KeyFile)
	if isRegularFile(keyPath) && findGeneratedKey(directory) == "" {
		return fmt.Errorf("%s is not overwritten, since %s does not show that Septet generated it; move it or use another directory", keyPath, generatedKeysFile)
	}
	return nil
}

// RecordGeneratedKey makes key replaceable, before it is written to directory. Key is nil if the
// certificate is for a user's own key.
func RecordGeneratedKey(directory string, key []byte) error {
	digests := findGeneratedKey(directory) // in case key is never written
	if key != nil {
		digests += formatKeyDigest(string(key))
	}
	return disk.WritePath(filepath.Join(directory, generatedKeysFile), []byte(digests), 0o600)
}

// ChooseKeyBackupName returns the name under which to keep the KeyFile of a credential without
// generatedKeysFile, which the first release wrote and which may have either origin. It returns "" for
// any other directory.
func ChooseKeyBackupName(directory string) string {
	_, recordErr := os.Lstat(filepath.Join(directory, generatedKeysFile))
	keyPath := filepath.Join(directory, KeyFile)
	if !errors.Is(recordErr, fs.ErrNotExist) || !isRegularFile(keyPath) || !isRegularFile(filepath.Join(directory, ReceiptFile)) {
		return ""
	}
	key, err := config.ReadRegularText(keyPath)
	if err != nil {
		return ""
	}
	return fmt.Sprintf("%s.%.16s", KeyFile, formatKeyDigest(key))
}

// BackUpUnrecordedKey copies the KeyFile if ChooseKeyBackupName has a name. It returns the copy's path, or "".
func BackUpUnrecordedKey(directory string) (string, error) {
	backupName := ChooseKeyBackupName(directory)
	if backupName == "" {
		return "", nil
	}
	backupPath := filepath.Join(directory, backupName)
	key, err := os.ReadFile(filepath.Join(directory, KeyFile))
	if err != nil {
		return backupPath, err
	}
	return backupPath, disk.WritePath(backupPath, key, 0o600)
}

func isRegularFile(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && info.Mode().IsRegular()
}
