package agent

import (
	"crypto/ecdsa"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

func makeFiles(number int) map[string][]byte {
	files := makeGeneration(number)
	files[credentials.KeyFile] = testutil.Must(config.EncodePrivateKey(client.GenerateSigningKey()))
	for _, name := range []string{credentials.BundleFile, credentials.ReceiptFile, credentials.RevocationListFile} {
		files[name] = []byte(name)
	}
	return files
}

func TestWriteRefusesAUsersKeyUnderAnyName(t *testing.T) {
	for name := range makeFiles(1) {
		store, key := newTestStore(t, config.Files{}), makeFiles(1)[credentials.KeyFile]
		testutil.RequireNoError(t, os.WriteFile(store.getPath(name), key, 0o600))
		expectError(t, store.checkWritable(), name+" is not overwritten")
		expectError(t, store.write(makeFiles(1)), name+" is not overwritten")
		if content, _ := os.ReadFile(store.getPath(name)); !slices.Equal(content, key) {
			t.Errorf("%s has lost the user's key", name)
		}
	}
}

func TestWriteKeepsACopyOfAUsersFilesAndLinks(t *testing.T) {
	store := newTestStore(t, config.Files{})
	testutil.RequireNoError(t, os.WriteFile(store.getPath(credentials.BundleFile), []byte("roots"), 0o644))
	testutil.RequireNoError(t, os.WriteFile(store.getPath(credentials.RevocationListFile), []byte("lists"), 0o644))
	testutil.RequireNoError(t, os.WriteFile(store.getPath("archived"), []byte("certificate"), 0o644))
	testutil.RequireNoError(t, os.Symlink("archived", store.getPath(credentials.CertificateFile)))
	for number := range 3 {
		files := makeFiles(number)
		testutil.RequireNoError(t, store.write(files))
		// A reload command that appends the generated key to the certificate adds nothing of the user's.
		testutil.RequireNoError(t, os.Remove(store.getPath(credentials.CertificateFile)))
		testutil.RequireNoError(t, os.WriteFile(store.getPath(credentials.CertificateFile), slices.Concat(files[credentials.CertificateFile], files[credentials.KeyFile]), 0o600))
	}
	var contents []string
	for _, path := range testutil.Must(filepath.Glob(store.getPath("*.pem.*"))) {
		contents = append(contents, string(testutil.Must(os.ReadFile(path))))
	}
	if expected := []string{"roots", "certificate", "lists"}; !slices.Equal(contents, expected) {
		t.Errorf("the backups are %q, expected %q", contents, expected)
	}
}

func TestWriteTakesOverACopyThatFollowedLinks(t *testing.T) {
	store, files := newTestStore(t, config.Files{}), makeFiles(1)
	testutil.RequireNoError(t, os.Mkdir(store.getPath(credentials.CurrentLink), 0o755))
	expectError(t, store.checkWritable(), "current is not overwritten")
	for name, content := range files {
		testutil.RequireNoError(t, os.WriteFile(store.getPath(name), content, 0o600))
		testutil.RequireNoError(t, os.WriteFile(store.getPath(filepath.Join(credentials.CurrentLink, name)), content, 0o600))
	}
	testutil.RequireNoError(t, store.write(makeGeneration(2)))
	expectGeneration(t, store, 2)
}

func TestNarrowerKeyModeAppliesToTheRetainedGeneration(t *testing.T) {
	for name, number := range map[string]int{"same certificate": 1, "new certificate": 2} {
		t.Run(name, func(t *testing.T) {
			store, files := newTestStore(t, config.Files{KeyMode: "0644"}), makeGeneration(1)
			files[config.CombinedFile] = files[credentials.KeyFile]
			testutil.RequireNoError(t, store.write(files))
			previous := credentials.ResolveGeneration(store.settings.Directory)
			store.settings.KeyMode = "0600"
			testutil.RequireNoError(t, store.write(makeGeneration(number)))
			testutil.RequireNoError(t, filepath.Walk(store.settings.Directory, func(path string, info fs.FileInfo, err error) error {
				if err == nil && info.Mode().IsRegular() && credentials.HasPrivateKey(info.Name()) && info.Mode() != 0o600 {
					t.Errorf("%s has mode %v, expected 0600", path, info.Mode())
				}
				return err
			}))
			if key, err := os.ReadFile(filepath.Join(previous, credentials.KeyFile)); !slices.Equal(key, files[credentials.KeyFile]) {
				t.Errorf("the previous generation has the key %.10q with error %v, expected its own key", key, err)
			}
		})
	}
}

// copyWithoutLinks fills the directory of store as `cp -rLp` would.
func copyWithoutLinks(t *testing.T, store *fileStore, files map[string][]byte, mode fs.FileMode) {
	testutil.RequireNoError(t, os.Mkdir(store.getPath(credentials.CurrentLink), 0o755))
	for name, content := range files {
		for _, path := range []string{store.getPath(name), store.getPath(filepath.Join(credentials.CurrentLink, name))} {
			testutil.RequireNoError(t, os.WriteFile(path, content, mode))
			testutil.RequireNoError(t, os.Chmod(path, mode))
		}
	}
}

func TestFailedWriteLeavesACopiedDirectoryReplaceable(t *testing.T) {
	store, files := newTestStore(t, config.Files{Extra: []string{config.CombinedFile}}), makeFiles(1)
	files[config.CombinedFile] = slices.Concat(files[credentials.KeyFile], files[credentials.CertificateFile])
	copyWithoutLinks(t, store, files, 0o600)
	failing := makeFiles(2)
	failing["absent/file"] = nil
	expectError(t, store.write(failing), "no such file")
	files = makeFiles(2)
	files[config.CombinedFile] = files[credentials.KeyFile]
	testutil.RequireNoError(t, store.write(files))
	if backups := testutil.Must(filepath.Glob(store.getPath("[^.]*.*.*"))); len(backups) > 0 {
		t.Errorf("found the backups %q, expected none", backups)
	}
}

func TestNarrowerKeyModeAppliesToEveryCopyOfTheKey(t *testing.T) {
	for name, prepare := range map[string]func(*testing.T, *fileStore, map[string][]byte){
		"copied directory": func(t *testing.T, store *fileStore, files map[string][]byte) {
			copyWithoutLinks(t, store, files, 0o644)
		},
		"backup": func(t *testing.T, store *fileStore, files map[string][]byte) {
			for name, content := range files {
				testutil.RequireNoError(t, os.WriteFile(store.getPath(name), content, 0o400))
				testutil.RequireNoError(t, os.Chmod(store.getPath(name), 0o644))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			store, files := newTestStore(t, config.Files{KeyMode: "0600"}), makeFiles(1)
			prepare(t, store, files)
			testutil.RequireNoError(t, store.write(files))
			testutil.RequireNoError(t, filepath.Walk(store.settings.Directory, func(path string, info fs.FileInfo, err error) error {
				if err == nil && info.Mode().IsRegular() && strings.HasPrefix(info.Name(), credentials.KeyFile) && info.Mode() != 0o600 {
					t.Errorf("%s has mode %v, expected 0600", path, info.Mode())
				}
				return err
			}))
		})
	}
}

func TestRewrittenCertificateIsKeptOnceForEachAddition(t *testing.T) {
	store := newTestStore(t, config.Files{})
	encodeBlock := func(content string) []byte {
		return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: []byte(content)})
	}
	for number, addition := range []string{"first", "first", "first", "second", "second"} {
		files := makeFiles(number)
		files[credentials.CertificateFile] = encodeBlock(fmt.Sprint("leaf ", number))
		testutil.RequireNoError(t, store.write(files))
		rewritten := slices.Concat(fmt.Appendln(nil, "Serial Number:", number), files[credentials.CertificateFile], encodeBlock(addition))
		testutil.RequireNoError(t, os.Remove(store.getPath(credentials.CertificateFile)))
		testutil.RequireNoError(t, os.WriteFile(store.getPath(credentials.CertificateFile), rewritten, 0o644))
	}
	testutil.RequireNoError(t, store.write(makeFiles(9)))
	if backups := testutil.Must(filepath.Glob(store.getPath("*.pem.*"))); len(backups) != 2 {
		t.Errorf("found the backups %q, expected 2", backups)
	}
}

func TestWriteKeepsAUsersEntriesInACopiedGeneration(t *testing.T) {
	store, files, userKey := newTestStore(t, config.Files{}), makeFiles(1), makeFiles(1)[credentials.KeyFile]
	copyWithoutLinks(t, store, files, 0o600)
	testutil.RequireNoError(t, os.Mkdir(store.getPath("current/archive"), 0o755))
	names := []string{"public-site.key", "archive/cert.pem", credentials.BundleFile, config.CombinedFile}
	for _, name := range names {
		testutil.RequireNoError(t, os.WriteFile(store.getPath("current/"+name), userKey, 0o600))
	}
	writeAndRemoveEarlierGenerations(t, store)
	for _, name := range names {
		expectBackup(t, store, "current.*/"+name, userKey)
	}
	if paths := testutil.Must(filepath.Glob(store.getPath("current.*/key.pem"))); len(paths) > 0 {
		t.Errorf("found the generated key at %q, expected no backup of it", paths)
	}
}

// The directory is that of `cert issue --csr` with the user's key.pem, and current is the user's copy of it.
func TestWriteKeepsAUsersKeyThatIsAlsoInCurrent(t *testing.T) {
	for _, hasRecord := range []bool{true, false} {
		store, files := newTestStore(t, config.Files{}), makeFiles(1)
		issued := map[string][]byte{credentials.CertificateFile: files[credentials.CertificateFile], credentials.ReceiptFile: files[credentials.ReceiptFile]}
		if hasRecord {
			testutil.Must(credentials.WriteRegularFiles(t.Context(), store.settings.Directory, issued))
		} else {
			delete(files, credentials.RevocationListFile)
		}
		copyWithoutLinks(t, store, files, 0o600)
		writeAndRemoveEarlierGenerations(t, store)
		expectBackup(t, store, "current.*/key.pem", files[credentials.KeyFile])
	}
}

func writeAndRemoveEarlierGenerations(t *testing.T, store *fileStore) {
	t.Helper()
	testutil.RequireNoError(t, store.write(makeFiles(2)))
	for _, generation := range testutil.Must(filepath.Glob(store.getPath(generationPrefix + "*"))) {
		testutil.RequireNoError(t, os.Chtimes(generation, time.Time{}, time.Now().Add(-time.Minute)))
	}
	testutil.RequireNoError(t, store.write(makeFiles(3)))
}

func expectBackup(t *testing.T, store *fileStore, pattern string, expected []byte) {
	t.Helper()
	paths := testutil.Must(filepath.Glob(store.getPath(pattern)))
	isPrefix := func(backupPath string) bool { return strings.HasPrefix(paths[0], backupPath) }
	if len(paths) != 1 || !slices.Equal(testutil.Must(os.ReadFile(paths[0])), expected) || !slices.ContainsFunc(store.backupPaths, isPrefix) {
		t.Errorf("%s matches %q and the reported backups are %q, expected one reported file with the user's content", pattern, paths, store.backupPaths)
	}
}

func TestPermissionChangeAfterARenewalKeepsTheEarlierKeyForItsReaders(t *testing.T) {
	store := newTestStore(t, config.Files{KeyMode: "0640"})
	testutil.RequireNoError(t, store.write(makeGeneration(1)))
	path := filepath.Join(credentials.ResolveGeneration(store.settings.Directory), credentials.KeyFile)
	testutil.RequireNoError(t, store.write(makeGeneration(2)))
	for _, keyMode := range []string{"0600", "0644"} { // A wider mode gives no access to an earlier key.
		store.settings.KeyMode = keyMode
		testutil.RequireNoError(t, store.write(makeGeneration(2)))
		key, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		if mode := testutil.Must(os.Stat(path)).Mode(); mode != 0o600 || !slices.Equal(key, makeGeneration(1)[credentials.KeyFile]) {
			t.Errorf("with key_mode %s the earlier key is %.10q with mode %v, expected its content with 0600", keyMode, key, mode)
		}
	}
}

func TestCopyOfAnEarlierKeyGivesNobodyNewAccess(t *testing.T) {
	previous := ownership{1, 1}
	for _, test := range []struct {
		previousMode, currentMode, expectedMode fs.FileMode
		current, expected                       ownership
	}{
		{0o640, 0o600, 0o600, previous, previous},
		{0o600, 0o600, 0o600, ownership{2, 2}, ownership{defaultID, defaultID}},
		{0o640, 0o640, 0o640, ownership{2, 1}, ownership{defaultID, 1}},
		{0o640, 0o640, 0o600, ownership{1, 2}, ownership{1, defaultID}},
		{0o644, 0o640, 0o640, ownership{2, 2}, ownership{2, 2}},
	} {
		if access := intersectAccess(fileAccess{previous, test.previousMode}, fileAccess{test.current, test.currentMode}); access != (fileAccess{test.expected, test.expectedMode}) {
			t.Errorf("%+v gives %+v", test, access)
		}
	}
}

func TestFileThatWasConvertedToDERNeedsNoBackup(t *testing.T) {
	store := newTestStore(t, config.Files{})
	replaceFile := func(name string, content []byte) {
		testutil.RequireNoError(t, os.Remove(store.getPath(name)))
		testutil.RequireNoError(t, os.WriteFile(store.getPath(name), content, 0o600))
	}
	for number := range 4 {
		files := makeFiles(number)
		files[credentials.CertificateFile] = pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: fmt.Append(nil, "leaf ", number)})
		testutil.RequireNoError(t, store.write(files))
		for _, name := range []string{credentials.CertificateFile, credentials.KeyFile} {
			block, _ := pem.Decode(files[name])
			replaceFile(name, block.Bytes)
		}
	}
	testutil.RequireNoError(t, store.write(makeFiles(5)))
	replaceFile(credentials.CertificateFile, []byte("another leaf"))
	testutil.RequireNoError(t, store.write(makeFiles(6)))
	expectBackup(t, store, "*.pem.*", []byte("another leaf"))
}

func TestKeyInTraditionalDERIsReplacedOnlyIfGenerated(t *testing.T) {
	ecdsaKey, rsaKey := testutil.Must(client.GenerateKey("p256")).(*ecdsa.PrivateKey), testutil.Must(client.GenerateKey("rsa2048")).(*rsa.PrivateKey)
	encodings := map[any][]byte{ecdsaKey: testutil.Must(x509.MarshalECPrivateKey(ecdsaKey)), rsaKey: x509.MarshalPKCS1PrivateKey(rsaKey)}
	for generatedKey := range encodings {
		for convertedKey, der := range encodings {
			store, files := newTestStore(t, config.Files{}), makeFiles(0)
			files[credentials.KeyFile] = testutil.Must(config.EncodePrivateKey(generatedKey))
			testutil.RequireNoError(t, store.write(files))
			testutil.RequireNoError(t, os.Remove(store.getPath(credentials.KeyFile)))
			testutil.RequireNoError(t, os.WriteFile(store.getPath(credentials.KeyFile), der, 0o600))
			if err := store.write(makeFiles(1)); (err == nil) != (convertedKey == generatedKey) {
				t.Errorf("with a generated %T, replacing a %T in DER gives error %v", generatedKey, convertedKey, err)
			}
		}
	}
}
