package agent

import (
	"errors"
	"io/fs"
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

// hasNewTarget reports whether s has used a path to which its directory no longer resolves. An absent directory counts
// only if a link on its path has changed, and not if an element has been removed or unmounted. A refused one does not count.
func (s *fileStore) hasNewTarget() bool {
	var resolver pathResolver
	directory, err := resolver.openElement(s.settings.Directory, searchFlags)
	if err == nil {
		defer directory.Close()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil {
		isNew := func(link symbolicLink) bool { return !slices.Contains(s.credentialLinks, link) }
		return errors.Is(err, fs.ErrNotExist) && s.credentialPath != "" && slices.ContainsFunc(resolver.links, isNew)
	}
	isFormer := func(path string) bool { return path != "" && path != directory.Name() }
	return isFormer(s.credentialPath) || slices.ContainsFunc(s.heldPaths, isFormer)
}

func (s *fileStore) setCredentialPath(path string, links ...symbolicLink) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.credentialPath, s.credentialLinks = path, links
}

func (s *fileStore) getCredentialPath() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.credentialPath
}
