package agent

import (
	"errors"
	"fmt"
	"os/exec"

	"github.com/lomafreight/septet/internal/config"
)

// CheckServices returns an error for each service, claim rule and token of host that an agent with the caller's
// user could not apply on this machine. It changes nothing.
func CheckServices(host *config.Host) error {
	_, tokenErr := loadConsulToken(&host.Agent)
	return errors.Join(tokenErr, checkEachService(host.Services), checkNewClaimRules(host.Claims, nil), errors.Join(checkNewDirectories(host.Services, nil)...))
}

func checkEachService(services []config.Service) error {
	problems := make([]error, len(services))
	runForEach(services, func(index int, service config.Service) {
		found, err := callWithTimeout(readTimeout, func() []error { return checkService(service) })
		if problems[index] = errors.Join(found...); err != nil {
			problems[index] = fmt.Errorf("instance %s: %w", service.InstanceName(), err)
		}
	})
	return errors.Join(problems...)
}

// checkService does not compare the directory of service with those of others.
func checkService(service config.Service) (problems []error) {
	addProblem := func(key string, err error) {
		if err != nil {
			problems = append(problems, fmt.Errorf("instance %s: service.%s: %w", service.InstanceName(), key, err))
		}
	}
	if service.Files != nil {
		addProblem("files", new(directoryClaims).newFileStore(service.InstanceName(), service.Files).checkWritable())
		addProblem("files", service.Files.CheckRemovedKeys())
		if command := service.Files.ReloadCommand; len(command) > 0 {
			if _, err := exec.LookPath(command[0]); err != nil {
				addProblem("files.reload_command", describeCommandError(command, err))
			}
		}
	}
	if service.Workload != nil {
		_, err := lookupCaller(service.Workload)
		addProblem("workload", err)
	}
	if service.ACME != nil {
		_, err := service.ACME.LoadKey()
		addProblem("acme.key_file", err)
	}
	return problems
}
