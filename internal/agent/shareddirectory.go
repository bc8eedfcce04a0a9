package agent

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/schema"
)

// otherDirectoryTimeout bounds how long the hung volume of one instance delays the check of another's directory.
const otherDirectoryTimeout = 2 * time.Second

// resolveDirectory returns the path of directory without links, or "" if it is absent, refused by pathResolver, or not resolved within timeout.
func resolveDirectory(directory string, timeout time.Duration) string {
	path, _ := callWithTimeout(timeout, func() string {
		path, _ := readDirectory(directory, func(root *os.Root) (string, error) { return filepath.Clean(root.Name()), nil })
		return path
	})
	return path
}

func newSharedDirectoryError(directory, resolvedPath string) error {
	return fmt.Errorf("%s resolves to %s, which is the directory of another instance", directory, resolvedPath)
}

func (r *directoryRegistry) setServices(services []config.Service) {
	directories := map[schema.InstanceName]string{}
	for _, service := range services {
		if service.Files != nil {
			directories[service.InstanceName()] = service.Files.Directory
		}
	}
	r.configuredDirectories.Store(&directories)
}

// isReservedByCertificate reports whether no store holds root, and its certificate, which may have expired,
// names another instance whose configured directory also resolves to root.
func (s *fileStore) isReservedByCertificate(root *os.Root) bool {
	path, directories := filepath.Clean(root.Name()), s.registry.configuredDirectories.Load()
	if _, isHeld := s.registry.stores.Load(path); isHeld || directories == nil {
		return false
	}
	leaf, err := credentials.ReadUnverifiedCertificate(root)
	if err != nil {
		return false
	}
	name, err := client.ParseInstanceName(leaf)
	directory, isConfigured := (*directories)[name]
	return err == nil && isConfigured && directory != s.settings.Directory && resolveDirectory(directory, otherDirectoryTimeout) == path
}

// checkNewDirectories returns, at the index of each service, an error if its directory differs from that in accepted
// and resolves to that of another service.
func checkNewDirectories(services, accepted []config.Service) []error {
	acceptedByName := indexServices(accepted)
	hasNewDirectory := func(service config.Service) bool {
		previous := acceptedByName[service.InstanceName()].Files
		return previous == nil || previous.Directory != service.Files.Directory
	}
	paths := make([]string, len(services))
	resolvePaths := func(isNew bool, timeout time.Duration) {
		var resolutions sync.WaitGroup
		for index, service := range services {
			if service.Files != nil && hasNewDirectory(service) == isNew {
				resolutions.Go(func() { paths[index] = resolveDirectory(service.Files.Directory, timeout) })
			}
		}
		resolutions.Wait()
	}
	resolvePaths(true, readTimeout)
	if slices.ContainsFunc(paths, func(path string) bool { return path != "" }) {
		resolvePaths(false, otherDirectoryTimeout)
	}
	instanceCounts := map[string]int{}
	for _, path := range paths {
		instanceCounts[path]++
	}
	problems := make([]error, len(services))
	for index, service := range services {
		if path := paths[index]; path != "" && instanceCounts[path] > 1 && hasNewDirectory(service) {
			problems[index] = fmt.Errorf("instance %s: service.files: %w", service.InstanceName(), newSharedDirectoryError(service.Files.Directory, path))
		}
	}
	return problems
}
