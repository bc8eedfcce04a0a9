package agent

import (
	"errors"
	"fmt"
	"hash/maphash"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/host/renewal"
)

// A directoryKey names a directory, which need not exist. Links and bind mounts give two configured paths a common key.
// It is a hash, since each instance holds several. A collision, at 2^-64 for a pair, would only cause a refusal.
type directoryKey uint64

var hashSeed = maphash.MakeSeed()

// makeDirectoryKey takes the directory's path below ancestor, or with the zero ancestor its absolute path.
func makeDirectoryKey(ancestor fileID, path string) directoryKey {
	return directoryKey(maphash.Comparable(hashSeed, struct {
		ancestor fileID
		path     string
	}{ancestor, path}))
}

// directoryClaims records which instances name each directory. A directory with several claims belongs
// to the instance of its certificate, and without one to none. See journal/bugs/agent/start-reassigns-shared-directory.md.
type directoryClaims struct {
	// mutex also guards the claim of each fileStore. It is never held during a system call.
	mutex  sync.Mutex
	stores map[directoryKey][]*fileStore
}

// A directoryClaim is the part of a fileStore that directoryClaims maintains.
type directoryClaim struct {
	keys       []directoryKey
	isReleased bool
}

// replaceClaim makes keys the claim of s, unless s has released it.
func (c *directoryClaims) replaceClaim(s *fileStore, claim directoryClaim) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s.claim.isReleased {
		return
	}
	for _, key := range s.claim.keys {
		if c.stores[key] = slices.DeleteFunc(c.stores[key], func(other *fileStore) bool { return other == s }); len(c.stores[key]) == 0 {
			delete(c.stores, key)
		}
	}
	if c.stores == nil {
		c.stores = map[directoryKey][]*fileStore{}
	}
	s.claim = claim
	for _, key := range claim.keys {
		c.stores[key] = append(c.stores[key], s)
	}
}

// findOtherStore returns another store that claims the directory of s, preferably one of the same instance, or nil.
func (c *directoryClaims) findOtherStore(s *fileStore) (found *fileStore) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, key := range s.claim.keys {
		for _, other := range c.stores[key] {
			if other != s && (found == nil || other.name == s.name) {
				found = other
			}
		}
	}
	return found
}

// claimDirectory claims the directory to which the configured path leads now. A path that no write could open claims nothing.
func (s *fileStore) claimDirectory() {
	var claim directoryClaim
	if path, err := resolvePath(s.settings.Directory, maxLinkCount); err == nil {
		claim.keys = listDirectoryKeys(path)
	}
	s.claims.replaceClaim(s, claim)
}

// releaseDirectory ends the claim of s, which must not write afterwards.
func (s *fileStore) releaseDirectory() { s.claims.replaceClaim(s, directoryClaim{isReleased: true}) }

// checkOwner claims root, and fails unless s may write there.
func (s *fileStore) checkOwner(root *os.Root) error {
	s.claims.replaceClaim(s, directoryClaim{keys: listDirectoryKeys(filepath.Clean(root.Name()))})
	other := s.claims.findOtherStore(s)
	if other == nil {
		return nil
	}
	if other.name == s.name {
		return fmt.Errorf("a write to %s from before the reload is still running", s.settings.Directory)
	}
	if leaf, err := credentials.ReadUnverifiedCertificate(root); err == nil {
		if name, err := renewal.ParseInstanceName(leaf); err == nil && name == s.name {
			return nil
		}
	}
	return s.newSharedDirectoryError(other)
}

func (s *fileStore) newSharedDirectoryError(other *fileStore) error {
	return fmt.Errorf("%s is also the directory of another instance, %s, as %s", s.settings.Directory, other.name, other.settings.Directory)
}

// claimDirectories returns when each store has claimed its directory, or has tried for sharedWaitTimeout.
func claimDirectories(stores []*fileStore) {
	runForEach(stores, func(_ int, s *fileStore) {
		_ = runWithTimeout(sharedWaitTimeout, s.claimDirectory) // A later claim is an ordinary second one.
	})
}

// resolvePath returns path without links, like a pathResolver, but also if its last elements or the target of a link are absent.
func resolvePath(path string, remainingLinkCount int) (string, error) {
	directory, err := new(pathResolver).openElement(path, searchFlags)
	if err == nil {
		defer directory.Close()
		return directory.Name(), nil
	}
	if !errors.Is(err, fs.ErrNotExist) || remainingLinkCount == 0 {
		return "", err
	}
	path = filepath.Clean(path)
	parent, err := resolvePath(filepath.Dir(path), remainingLinkCount)
	if err != nil {
		return "", err
	}
	path = filepath.Join(parent, filepath.Base(path))
	if target, err := os.Readlink(path); err == nil { // The resolver has trusted the link, and missed its target.
		return resolvePath(joinLinkTarget(parent, target), remainingLinkCount-1)
	}
	return path, nil
}

// listDirectoryKeys returns the keys of path, which has no links. It has one for each ancestor on the
// directory's own mount, so that the claims of two instances overlap even if the directory is created again between them.
func listDirectoryKeys(path string) []directoryKey {
	keys := []directoryKey{makeDirectoryKey(fileID{}, path)}
	var directoryMountID uint64
	for ancestor := path; ancestor != filepath.Dir(ancestor); ancestor = filepath.Dir(ancestor) {
		id, mountID, err := identifyFile(ancestor)
		if err != nil {
			continue
		}
		if len(keys) > 1 && mountID != directoryMountID {
			break
		}
		keys, directoryMountID = append(keys, makeDirectoryKey(id, path[len(ancestor):])), mountID
	}
	return keys
}

// checkNewDirectories returns, at the index of each service, an error if its directory differs from that in accepted
// and is also that of another service.
func checkNewDirectories(services, accepted []config.Service) []error {
	acceptedByName, claims := indexServices(accepted), new(directoryClaims)
	var stores []*fileStore
	newStoresByIndex := map[int]*fileStore{}
	for index, service := range services {
		if service.Files == nil {
			continue
		}
		store := claims.newFileStore(service.InstanceName(), service.Files)
		stores = append(stores, store)
		if previous := acceptedByName[service.InstanceName()].Files; previous == nil || previous.Directory != service.Files.Directory {
			newStoresByIndex[index] = store
		}
	}
	problems := make([]error, len(services))
	if len(newStoresByIndex) > 0 {
		claimDirectories(stores)
	}
	for index, store := range newStoresByIndex {
		if other := claims.findOtherStore(store); other != nil {
			problems[index] = fmt.Errorf("instance %s: service.files: %w", store.name, store.newSharedDirectoryError(other))
		}
	}
	return problems
}
