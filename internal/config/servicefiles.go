package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/lomafreight/septet/schema"
)

// LoadServiceFiles appends the services of each *.toml file in Agent.ServiceDirectory, in the order of
// their names. It is separate from LoadHost, so that an invalid service file stops no other command.
func (h *Host) LoadServiceFiles() error {
	paths, err := h.ListServiceFiles()
	if len(paths) == 0 {
		return err
	}
	checker := newServiceChecker(&h.Agent)
	checker.checkServices(new(document), h.Services) // They are valid, and this records their names.
	var problems []error
	for _, path := range paths {
		services, err := checker.loadFile(path)
		h.Services, problems = append(h.Services, services...), append(problems, err)
	}
	return errors.Join(problems...)
}

// ListServiceFiles returns the paths that LoadServiceFiles reads.
func (h *Host) ListServiceFiles() (paths []string, err error) {
	if h.Agent.ServiceDirectory == "" {
		return nil, nil
	}
	entries, err := os.ReadDir(h.Agent.ServiceDirectory)
	if err != nil {
		return nil, fmt.Errorf("agent.service_directory: %w", err)
	}
	for _, entry := range entries {
		if name := entry.Name(); strings.EqualFold(filepath.Ext(name), ".toml") && !strings.HasPrefix(name, ".") {
			paths = append(paths, filepath.Join(h.Agent.ServiceDirectory, name))
		}
	}
	return paths, nil
}

// A serviceChecker validates the services of one host, which may be in several files.
type serviceChecker struct {
	agent       *Agent
	names       map[schema.InstanceName]bool
	directories map[string]bool
}

func newServiceChecker(agent *Agent) *serviceChecker {
	return &serviceChecker{agent, map[schema.InstanceName]bool{}, map[string]bool{}}
}

func (c *serviceChecker) loadFile(path string) ([]Service, error) {
	var content struct {
		Services []Service `toml:"service"`
	}
	file, err := decodeDocument(path, &content)
	if err != nil {
		return nil, err
	}
	if file.isBlank { // A failed or unfinished write must not release the file's instances.
		return nil, fmt.Errorf("%s: the file is empty; to remove its services, delete it or leave a comment in it", path)
	}
	if err := resolvePaths(path, listServicePaths(content.Services)...); err != nil {
		return nil, err
	}
	c.checkServices(file, content.Services)
	return content.Services, file.joinErrors()
}

func (c *serviceChecker) checkServices(file *document, services []Service) {
	for i := range services {
		service, key := &services[i], "service."+strconv.Itoa(i)
		service.validateFields(file, key)
		service.checkListeners(file, key, c.agent)
		if c.names[service.InstanceName()] {
			file.recordError(key, fmt.Errorf("instance %s is configured twice", service.InstanceName()))
		}
		c.names[service.InstanceName()] = true
		if files := service.Files; files != nil && files.Directory != "" {
			if c.directories[files.Directory] {
				file.recordError(key+".files.directory", fmt.Errorf("directory %s is used by two instances", files.Directory))
			}
			c.directories[files.Directory] = true
		}
	}
}
