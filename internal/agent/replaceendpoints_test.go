package agent

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

func TestEndpointIsReplacedUnlessTheChangeOfItsServiceFailsTheCheck(t *testing.T) {
	const formerAddress, newAddress = "192.0.2.1:80", "192.0.2.2:80"
	directory, otherDirectory, link := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "link")
	testutil.RequireNoError(t, os.Symlink(otherDirectory, link))
	makeService := func(files config.Files) config.Service { return config.Service{Files: &files} }
	usable, linked := makeService(config.Files{Directory: directory}), makeService(config.Files{Directory: link})
	absentCommand := makeService(config.Files{Directory: directory, ReloadCommand: []string{"absent-program"}})
	absentUser := config.Service{Workload: &config.Workload{User: "absent-user"}}
	absentKey := config.Service{ACME: &config.ACME{KeyFile: filepath.Join(directory, "absent.key")}}
	for name, test := range map[string]struct {
		accepted, changed config.Service
		expectedAddress   string
	}{
		"unchanged absent command":    {absentCommand, absentCommand, newAddress},
		"unchanged absent user":       {absentUser, absentUser, newAddress},
		"unchanged absent key":        {absentKey, absentKey, newAddress},
		"unchanged shared directory":  {linked, linked, newAddress},
		"new mode and absent command": {absentCommand, makeService(config.Files{Directory: directory, KeyMode: "0640", ReloadCommand: []string{"absent-program"}}), newAddress},
		"new directory":               {usable, makeService(config.Files{Directory: filepath.Join(directory, "new")}), newAddress},
		"new absent command":          {usable, absentCommand, formerAddress},
		"new absent user":             {absentCommand, config.Service{Files: absentCommand.Files, Workload: absentUser.Workload}, formerAddress},
		"new absent key":              {usable, absentKey, formerAddress},
		"new shared directory":        {usable, linked, formerAddress},
	} {
		listServices := func(service config.Service, address string) []config.Service {
			service.Name, service.Instance, service.Address = "web", "a", address
			return []config.Service{service, {Name: "web", Instance: "b", Address: address, Files: &config.Files{Directory: otherDirectory}}}
		}
		expected := listServices(test.accepted, newAddress)
		expected[0].Address = test.expectedAddress
		host := ReplaceEndpoints(config.Host{Services: listServices(test.accepted, formerAddress)}, listServices(test.changed, newAddress))
		if !reflect.DeepEqual(host.Services, expected) {
			t.Errorf("%s: services are %v, expected %v", name, host.Services, expected)
		}
	}
}
