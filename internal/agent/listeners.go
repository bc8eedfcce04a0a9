package agent

import (
	"errors"
	"fmt"

	"github.com/lomafreight/septet/internal/config"
)

// listenerSettings is what the Workload API and the ACME listener need of an instance. It is immutable.
type listenerSettings struct {
	// caller is nil if the Workload API does not serve the instance, and bindingKey if ACME does not.
	caller     *ownership
	bindingKey []byte
	// err is why a listener that the service names does not serve it.
	err error
}

// loadListenerSettings reads the user, the group and the binding key. It returns nil if service names no listener.
func loadListenerSettings(service *config.Service) *listenerSettings {
	if service.Workload == nil && service.ACME == nil {
		return nil
	}
	settings := new(listenerSettings)
	if service.Workload != nil {
		if caller, err := lookupCaller(service.Workload); err == nil {
			settings.caller = &caller
		} else {
			settings.err = fmt.Errorf("service.workload: %w", err)
		}
	}
	if service.ACME != nil {
		var err error
		if settings.bindingKey, err = service.ACME.LoadKey(); err != nil {
			settings.err = errors.Join(settings.err, fmt.Errorf("service.acme.key_file: %w", err))
		}
	}
	return settings
}

// hasListeners is false for a nil instance.
func (i *instance) hasListeners() bool { return i != nil && i.listeners.Load() != nil }
