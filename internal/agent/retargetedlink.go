package agent

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
)

// markRetargetedInstances sets isRetargeted on each instance whose directory now resolves to another path.
// It waits at most otherDirectoryTimeout; restoreCredentials applies a later result. Each instance has at most
// one running check, so a hung volume delays only one reload, and further reloads block no further threads.
func (a *agent) markRetargetedInstances() {
	var checks sync.WaitGroup
	for _, i := range a.instanceSet.Load().instances {
		if i.delivery == nil || i.pendingLinkCheckCount.Add(1) > 1 {
			continue
		}
		checks.Go(func() {
			// The check repeats if a reload has requested one meanwhile.
			for count := int64(1); count > 0; count = i.pendingLinkCheckCount.Add(-count) {
				if i.delivery.store.hasNewTarget() {
					i.getLogger().Info("the directory resolves to a new path; restarting the instance", "directory", i.getDirectory())
					i.isRetargeted.Store(true)
				}
			}
		})
	}
	if _, err := callWithTimeout(otherDirectoryTimeout, func() any { checks.Wait(); return nil }); err != nil {
		a.logger.Warn("a check of the links in a directory's path is still running", "error", err)
	}
}

// hasNewTarget reports whether s has used a path to which its directory no longer resolves.
// It reports false if pathResolver refuses the directory, or if a used path or a link has only been removed or unmounted.
func (s *fileStore) hasNewTarget() bool {
	var isCurrent func(path string) bool
	if directory, err := new(pathResolver).openElement(s.settings.Directory, searchFlags); err == nil {
		defer directory.Close()
		isCurrent = func(path string) bool { return path == directory.Name() }
	} else if errors.Is(err, fs.ErrNotExist) && hasDanglingLink(s.settings.Directory) {
		isCurrent = func(path string) bool {
			_, err := os.Lstat(path)
			return err != nil
		}
	} else {
		return false
	}
	s.mutex.Lock()
	usedPaths := append([]string{s.credentialPath}, s.heldPaths...)
	s.mutex.Unlock()
	return slices.ContainsFunc(usedPaths, func(path string) bool { return path != "" && !isCurrent(path) })
}

// hasDanglingLink reports whether the last existing element of the absent path is a link without a target.
func hasDanglingLink(path string) bool {
	if _, err := os.Lstat(path); err != nil {
		return path != filepath.Dir(path) && hasDanglingLink(filepath.Dir(path))
	}
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

func (s *fileStore) setCredentialPath(path string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.credentialPath = path
}

func (s *fileStore) getCredentialPath() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.credentialPath
}
