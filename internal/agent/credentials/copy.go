package credentials

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/lomafreight/septet/internal/config"
)

// CopyCredentialFiles returns the unverified content of the files in the current generation of root that belong to the
// certificate, and not to the roots. It omits those that are absent, and any extra file that is not in extraNames.
func CopyCredentialFiles(root *os.Root, extraNames []string) (map[string][]byte, error) {
	files := map[string][]byte{}
	for _, name := range slices.Concat([]string{CertificateFile, KeyFile, ReceiptFile}, extraNames) {
		if slices.Contains(extraNames, name) && !HasPrivateKey(name) {
			continue
		}
		content, err := readCredentialFile(root, name)
		if err == nil {
			files[name] = content
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return files, nil
}

// readCredentialFile refuses a restricted file under the name of a public one: it may be a link to the key.
func readCredentialFile(root *os.Root, name string) ([]byte, error) {
	file, err := OpenRegularFile(root, filepath.Join(CurrentLink, name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if !HasPrivateKey(name) && info.Mode().Perm()&0o004 == 0 {
		return nil, fmt.Errorf("%s has mode %v, expected a file that all users can read", file.Name(), info.Mode())
	}
	return config.ReadLimited(file.Name(), file)
}
