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
	info, err := os.Lstat(keyPath)
	if err == nil && info.Mode().IsRegular() && findGeneratedKey(directory) == "" {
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

// BackUpUnrecordedKey copies the KeyFile of a credential without generatedKeysFile, which the first
// release wrote and which may have either origin. It returns the copy's path, or "" for any other directory.
func BackUpUnrecordedKey(directory string) (string, error) {
	_, recordErr := os.Lstat(filepath.Join(directory, generatedKeysFile))
	_, receiptErr := os.Lstat(filepath.Join(directory, ReceiptFile))
	key, keyErr := os.ReadFile(filepath.Join(directory, KeyFile))
	isUnrecorded := errors.Is(recordErr, fs.ErrNotExist) && receiptErr == nil && keyErr == nil
	if !isUnrecorded {
		return "", nil
	}
	backupPath := filepath.Join(directory, fmt.Sprintf("%s.%.16s", KeyFile, formatKeyDigest(string(key))))
	return backupPath, disk.WritePath(backupPath, key, 0o600)
}
