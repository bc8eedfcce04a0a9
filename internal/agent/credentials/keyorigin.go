package credentials

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/asn1"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lomafreight/septet/internal/config"
)

// generatedKeysFile lists the SHA-256 of each file that `septet cert issue` has written in a directory,
// and of the one before it. Any other file may be a user's only copy.
const generatedKeysFile = ".generated-keys"

func formatDigest(text string) string { return fmt.Sprintf("%x\n", sha256.Sum256([]byte(text))) }

// readRecordedText returns the file with name if generatedKeysFile lists it, and otherwise "".
func readRecordedText(root *os.Root, name string) string {
	text, err := readText(root, name)
	if err != nil || !isRecorded(root, text) {
		return ""
	}
	return text
}

func isRecorded(root *os.Root, text string) bool {
	digests, _ := readText(root, generatedKeysFile)
	return strings.Contains(digests, formatDigest(text))
}

// CheckReplaceable fails if BackUpFiles would refuse one of names. It changes nothing.
func CheckReplaceable(root *os.Root, names ...string) (err error) {
	for _, name := range names {
		_, nameErr := chooseBackupName(root, name, nil)
		err = errors.Join(err, nameErr)
	}
	return err
}

// BackUpFiles is called before files, keyed by name, replace the entries of root. It keeps each entry that
// Septet has not written under a second name, and returns those paths. It refuses a user's private key.
func BackUpFiles(root *os.Root, files map[string][]byte) (backupPaths []string, err error) {
	names, backupNames := slices.Sorted(maps.Keys(files)), map[string]string{}
	for _, name := range names {
		backupNames[name], err = chooseBackupName(root, name, files[name])
		if err != nil {
			return nil, err
		}
	}
	if slices.Contains(names, CurrentLink) && isCopiedGeneration(root) {
		if backupPaths, err = moveUserEntries(root); err != nil {
			return backupPaths, err
		}
	}
	for _, name := range names {
		if backupNames[name] == "" {
			continue
		}
		// A hard link keeps the owner and the mode. A backup that exists has the same content of the user's.
		err := root.Link(name, backupNames[name])
		if err != nil && !errors.Is(err, fs.ErrExist) {
			if err := root.Rename(name, backupNames[name]); err != nil {
				return nil, err
			}
		}
		backupPaths = append(backupPaths, filepath.Join(root.Name(), backupNames[name]))
	}
	if len(backupPaths) == 0 {
		return nil, nil
	}
	return backupPaths, syncDirectory(root, ".")
}

// chooseBackupName returns "" if replacing name with newContent loses nothing.
func chooseBackupName(root *os.Root, name string, newContent []byte) (string, error) {
	info, err := root.Lstat(name)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return "", nil
	case err != nil:
		return "", err
	case info.Mode()&fs.ModeSymlink != 0:
		target, err := root.Readlink(name)
		if err != nil || isOwnLink(name, target) {
			return "", err
		}
		return FormatBackupName(name, target), nil
	case name == CurrentLink && isCopiedGeneration(root):
		return "", nil
	case info.IsDir() && name == CurrentLink && isRegularFile(root, filepath.Join(name, ReceiptFile)):
		return newDirectoryBackupName(), nil
	case info.IsDir():
		return "", newOverwriteError(root, name, "it is a directory")
	case !info.Mode().IsRegular():
		return "", nil
	}
	content, err := readFile(root, name)
	if err != nil {
		return "", newOverwriteError(root, name, err.Error())
	}
	text, _ := config.ReadTextFrom(name, bytes.NewReader(content))
	// A reload command may have appended the generated key to the certificate.
	text = strings.Replace(text, readGeneratedKey(root), "", 1)
	_, recordErr := root.Lstat(generatedKeysFile)
	// The first release kept no record, so a key beside its receipt may have either origin.
	isFirstReleaseKey := name == KeyFile && errors.Is(recordErr, fs.ErrNotExist) && isRegularFile(root, ReceiptFile)
	switch {
	case text == "" || isInGeneration(root, name, []string{CurrentLink}, text, string(content)) || isRecorded(root, text) || isConvertedFile(root, name, content):
		return "", nil
	case slices.Contains(config.ExtraFiles, name):
		return "", newOverwriteError(root, name, "the agent did not write it")
	case !isFirstReleaseKey && (name == KeyFile || strings.Contains(text, "PRIVATE KEY-----")):
		return "", newOverwriteError(root, name, generatedKeysFile+" does not show that Septet generated the private key in it")
	case name != KeyFile && bytes.Equal(content, newContent):
		return "", nil
	default:
		return FormatBackupName(name, getUserContent(root, content)), nil
	}
}

// isConvertedFile reports whether content is the DER of the first block of the file with name that Septet has written.
func isConvertedFile(root *os.Root, name string, content []byte) bool {
	content = convertKeyToPKCS8(content)
	generated, _ := readFile(root, filepath.Join(CurrentLink, name))
	if block, _ := pem.Decode(generated); block != nil && bytes.Equal(block.Bytes, content) {
		return true
	}
	return slices.ContainsFunc([]string{certificateBlockType, "PRIVATE KEY"}, func(blockType string) bool {
		return isRecorded(root, string(pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content})))
	})
}

// convertKeyToPKCS8 returns der unchanged unless it is a private key in SEC 1 or PKCS #1.
func convertKeyToPKCS8(der []byte) []byte {
	var key any
	key, err := x509.ParseECPrivateKey(der)
	if err != nil {
		key, err = x509.ParsePKCS1PrivateKey(der)
	}
	// ParseECPrivateKey ignores trailing data, which may be a user's.
	if rest, _ := asn1.Unmarshal(der, new(asn1.RawValue)); err != nil || len(rest) > 0 {
		return der
	}
	converted, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return der
	}
	return converted
}

// FormatBackupName returns the name under which a user's file or link is kept, given its content or target.
func FormatBackupName(name, content string) string {
	return fmt.Sprintf("%s.%.16s", name, formatDigest(content))
}

// getUserContent returns content, or only its other PEM blocks if Septet has written one of them. A reload command that
// adds the same blocks to each certificate therefore causes one backup.
func getUserContent(root *os.Root, content []byte) string {
	isGenerated := map[string]bool{}
	digests, _ := readText(root, generatedKeysFile)
	for digest := range strings.Lines(digests) {
		isGenerated[digest] = true
	}
	for _, name := range []string{BundleFile, CertificateFile, KeyFile, RevocationListFile} {
		generated, _ := readFile(root, filepath.Join(CurrentLink, name))
		for _, block := range splitBlocks(generated) {
			isGenerated[formatDigest(block)] = true
		}
	}
	blocks := splitBlocks(content)
	userBlocks := slices.DeleteFunc(blocks, func(block string) bool { return isGenerated[formatDigest(block)] })
	if len(userBlocks) == len(blocks) {
		return string(content)
	}
	return strings.Join(userBlocks, "")
}

func splitBlocks(content []byte) (blocks []string) {
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		blocks = append(blocks, string(pem.EncodeToMemory(block)))
	}
	return blocks
}

// isInGeneration reports whether the file with name in a generation of the agent, or in otherDirectories, has one of contents.
func isInGeneration(root *os.Root, name string, otherDirectories []string, contents ...string) bool {
	generations, _ := fs.Glob(root.FS(), GenerationPrefix+"*") // The pattern is valid.
	return slices.ContainsFunc(append(generations, otherDirectories...), func(directory string) bool {
		path := filepath.Join(directory, name)
		content, err := readFile(root, path)
		return err == nil && isRegularFile(root, path) && slices.Contains(contents, string(content))
	})
}

// isCopiedGeneration reports whether CurrentLink is a directory because a copy has followed the link.
func isCopiedGeneration(root *os.Root) bool {
	info, err := root.Lstat(CurrentLink)
	return err == nil && info.IsDir() && isCopiedFile(root, ReceiptFile)
}

// isCopiedFile reports whether the entry with name in the directory CurrentLink is a copy of a file that Septet has written.
func isCopiedFile(root *os.Root, name string) bool {
	path := filepath.Join(CurrentLink, name)
	content, err := readFile(root, path)
	switch {
	case err != nil || !isRegularFile(root, path):
		return false
	case !slices.Contains(slices.Concat(IssuedFiles, config.ExtraFiles, []string{RevocationListFile}), name):
		return name == BundleMACFile
	case isInGeneration(root, name, nil, string(content)):
		return true
	case isRegularFile(root, generatedKeysFile):
		return isRecorded(root, string(content)) && isInGeneration(root, name, []string{"."}, string(content))
	default: // A copy may omit the hidden entries. `septet cert issue` writes no CRL, so one shows that it is of a generation.
		return isRegularFile(root, filepath.Join(CurrentLink, RevocationListFile)) && isInGeneration(root, name, []string{"."}, string(content))
	}
}

func newDirectoryBackupName() string { return CurrentLink + "." + rand.Text() }

// moveUserEntries leaves only Septet's files in a copied generation, which will be removed. It returns the new paths of the others.
func moveUserEntries(root *os.Root) (backupPaths []string, err error) {
	entries, err := fs.ReadDir(root.FS(), CurrentLink)
	entries = slices.DeleteFunc(entries, func(entry fs.DirEntry) bool { return isCopiedFile(root, entry.Name()) })
	if err != nil || len(entries) == 0 {
		return nil, err
	}
	directory := newDirectoryBackupName()
	if err := root.Mkdir(directory, 0o700); err != nil { // The mode of CurrentLink may be all that protects an entry.
		return nil, err
	}
	for _, entry := range entries {
		backupName := filepath.Join(directory, entry.Name())
		if err := root.Rename(filepath.Join(CurrentLink, entry.Name()), backupName); err != nil {
			_ = root.Remove(directory) // It succeeds only if nothing has been moved.
			return backupPaths, err
		}
		backupPaths = append(backupPaths, filepath.Join(root.Name(), backupName))
	}
	return backupPaths, syncDirectory(root, directory)
}

// MoveCopiedGeneration frees CurrentLink if it is a copy of a generation, and returns the new name of that generation or "".
func MoveCopiedGeneration(root *os.Root) (generation string, err error) {
	if !isCopiedGeneration(root) {
		return "", nil
	}
	generation = GenerationPrefix + rand.Text()
	return generation, root.Rename(CurrentLink, generation)
}

// readGeneratedKey returns the KeyFile of the agent's current generation or of `septet cert issue`, or "".
func readGeneratedKey(root *os.Root) string {
	if target, _ := root.Readlink(KeyFile); isOwnLink(KeyFile, target) {
		key, _ := readText(root, KeyFile)
		return key
	}
	return readRecordedText(root, KeyFile)
}

// isOwnLink reports whether the agent or WriteRegularFiles links name to target.
func isOwnLink(name, target string) bool {
	if name == CurrentLink {
		return strings.HasPrefix(target, GenerationPrefix) && target == filepath.Base(target)
	}
	return target == filepath.Join(CurrentLink, name) || target == filepath.Join(switchLink, name)
}

func newOverwriteError(root *os.Root, name, cause string) error {
	return fmt.Errorf("%s is not overwritten, since %s; move it or use another directory", filepath.Join(root.Name(), name), cause)
}

func isRegularFile(root *os.Root, name string) bool {
	info, err := root.Lstat(name)
	return err == nil && info.Mode().IsRegular()
}
