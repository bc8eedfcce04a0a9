package agent

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/lomafreight/septet/internal/config"
)

var errSettingUnread = errors.New("a file system or the user database has not answered yet")

// listenerSettings is what the Workload API and the ACME listener need of an instance. It is immutable.
type listenerSettings struct {
	// caller is nil if the Workload API does not serve the instance, and bindingKey if ACME does not.
	caller     *ownership
	bindingKey []byte
	// err is why a listener that the service names does not serve it, or uses the previous setting.
	err error
	// pendingReads, unless nil, has a read of these settings that has not returned.
	pendingReads *listenerReads
}

// A settingSource is a user with a group, or a key file.
type settingSource struct {
	isKeyFile            bool
	user, group, keyFile string
}

func listSettingSources(service *config.Service) (sources []settingSource) {
	if service.Workload != nil {
		sources = append(sources, settingSource{user: service.Workload.User, group: service.Workload.Group})
	}
	if service.ACME != nil {
		sources = append(sources, settingSource{isKeyFile: true, keyFile: service.ACME.KeyFile})
	}
	return sources
}

func (s settingSource) getKeyName() string {
	if s.isKeyFile {
		return "service.acme.key_file"
	}
	return "service.workload"
}

// readSettings returns settings with either field, or with the error.
func (s settingSource) readSettings() *listenerSettings {
	if s.isKeyFile {
		key, err := (&config.ACME{KeyFile: s.keyFile}).LoadKey()
		return &listenerSettings{bindingKey: key, err: err}
	}
	caller, err := lookupCaller(&config.Workload{User: s.user, Group: s.group})
	if err != nil {
		return &listenerSettings{err: err}
	}
	return &listenerSettings{caller: &caller}
}

// A settingRead is shared by all services of an update with its source. So all instances of one user appear
// in the Workload API together, and none is the default SVID only because its lookup was faster.
type settingRead struct {
	source   settingSource
	services []*config.Service
	// result is set before done is closed.
	result *listenerSettings
	done   chan struct{}
	// isLate says that the update has stopped waiting for it, and has not applied result.
	isLate bool
}

// listenerReads holds the reads of one update.
type listenerReads struct {
	bySource map[settingSource]*settingRead
}

// readListenerSettings returns when each read has returned, or has run for sharedWaitTimeout.
func readListenerSettings(upserts []upsert) *listenerReads {
	reads := &listenerReads{map[settingSource]*settingRead{}}
	for _, upsert := range upserts {
		for _, source := range listSettingSources(upsert.service) {
			if reads.bySource[source] == nil {
				reads.bySource[source] = &settingRead{source: source, done: make(chan struct{})}
			}
			reads.bySource[source].services = append(reads.bySource[source].services, upsert.service)
		}
	}
	runForEach(slices.Collect(maps.Values(reads.bySource)), func(_ int, read *settingRead) {
		read.isLate = runWithTimeout(sharedWaitTimeout, func() {
			read.result = read.source.readSettings()
			close(read.done)
		}) != nil
	})
	return reads
}

// buildSettings returns nil if service names no listener. For a late read it keeps the setting of previous, which may be nil,
// if that has the same source. The caller holds the mutex of the registry.
func (r *listenerReads) buildSettings(service *config.Service, previous *instance) (settings *listenerSettings) {
	for _, source := range listSettingSources(service) {
		if settings == nil {
			settings = new(listenerSettings)
		}
		read, result := r.bySource[source], listenerSettings{}
		if read.isLate {
			if previous.hasListeners() && slices.Contains(listSettingSources(previous.service), source) {
				result = *previous.listeners.Load()
			}
			result.err, settings.pendingReads = errSettingUnread, r
		} else {
			result = *read.result
		}
		if source.isKeyFile {
			settings.bindingKey = result.bindingKey
		} else {
			settings.caller = result.caller
		}
		if result.err != nil {
			settings.err = errors.Join(settings.err, fmt.Errorf("%s: %w", source.getKeyName(), result.err))
		}
	}
	return settings
}

// isEqual accepts nil settings. Those with a pending read equal no others, since that read must replace an earlier one.
func (s *listenerSettings) isEqual(other *listenerSettings) bool {
	return (s == nil || s.pendingReads == nil) && (other == nil || other.pendingReads == nil) && reflect.DeepEqual(s, other)
}

// followLateReads applies each late read when it returns, unless another update has replaced its settings. The caller holds the mutex.
func (r *instanceRegistry) followLateReads(reads *listenerReads) {
	for _, read := range reads.bySource {
		if !read.isLate {
			continue
		}
		go func() {
			<-read.done
			r.mutex.Lock()
			defer r.mutex.Unlock()
			read.isLate = false
			var updated []*instance
			for _, service := range read.services {
				if i := r.instances[service.InstanceName()]; i.hasListeners() && i.listeners.Load().pendingReads == reads {
					i.listeners.Store(reads.buildSettings(service, i))
					updated = append(updated, i)
				}
			}
			r.publishChanges(nil, updated)
		}()
	}
}

// hasListeners is false for a nil instance.
func (i *instance) hasListeners() bool { return i != nil && i.listeners.Load() != nil }
