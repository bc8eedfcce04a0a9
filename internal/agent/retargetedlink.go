package agent

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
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
// It reports false if pathResolver refuses the directory, or if the used path has only been removed or unmounted.
func (s *fileStore) hasNewTarget() bool {
	var absentPath string
	resolver := pathResolver{onAbsent: func(parent *os.Root, name string) error {
		absentPath = filepath.Join(parent.Name(), name)
		return fs.ErrNotExist
	}}
	var isCurrent func(path string) bool
	if directory, err := resolver.openElement(s.settings.Directory, searchFlags); err == nil {
		defer directory.Close()
		isCurrent = func(path string) bool { return path == directory.Name() }
	} else if absentPath != "" {
		isCurrent = func(path string) bool { return strings.HasPrefix(path+"/", absentPath+"/") }
	} else {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isFormer := func(path string) bool { return path != "" && !isCurrent(path) }
	return isFormer(s.credentialPath) || slices.ContainsFunc(s.heldPaths, isFormer)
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
