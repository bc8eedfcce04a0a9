package consul

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lomafreight/septet/internal/host/reconcile"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

// Calls, restarts and the ends of pauses are at multiples of one second, and deadlines fall between those. So the
// model does not depend on the moment at which the Registry notices a deadline.
const (
	modelTTL               = 20*time.Second + 500*time.Millisecond
	modelDeregistrationAge = time.Minute + 100*time.Millisecond
)

type modelCheck struct {
	status                checkStatus
	expiresAt, criticalAt time.Time
}

type modelService struct {
	// address is empty for the host's.
	name, address string
	port          int
	checks        map[string]modelCheck
}

// A model has what the callers have asked for, by service ID. Stored is what a restart may not lose.
type model struct {
	*fixture
	random           *rand.Rand
	services, stored map[string]modelService
}

func cloneServices(services map[string]modelService) map[string]modelService {
	cloned := map[string]modelService{}
	for id, service := range services {
		service.checks = maps.Clone(service.checks)
		cloned[id] = service
	}
	return cloned
}

// applyDeadlines follows each second, and each start.
func (m *model) applyDeadlines() {
	for id, service := range m.services {
		for checkID, c := range service.checks {
			if c.status != critical && time.Now().After(c.expiresAt) {
				service.checks[checkID] = modelCheck{status: critical, criticalAt: c.expiresAt}
			} else if c.status == critical && time.Since(c.criticalAt) > modelDeregistrationAge && !m.isDiskBroken {
				delete(m.services, id)
			}
		}
	}
	if !m.isDiskBroken {
		m.stored = cloneServices(m.services)
	}
}

func (m *model) advanceTime(seconds int) {
	for range seconds {
		time.Sleep(time.Second)
		synctest.Wait()
		m.applyDeadlines()
	}
}

// requireChange makes a call, and reports whether that must have succeeded. Refusal is 0 unless it must fail on any disk.
func (m *model) requireChange(refusal int, path, body string) bool {
	m.t.Helper()
	if refusal == 0 && m.isDiskBroken {
		refusal = http.StatusServiceUnavailable
	}
	m.requireStatus(cmp.Or(refusal, http.StatusOK), path, body)
	return refusal == 0
}

func refuseUnless(exists bool) int {
	if exists {
		return 0
	}
	return http.StatusNotFound
}

func (s modelService) addCheck(id string, status checkStatus) {
	s.checks[id] = modelCheck{cmp.Or(s.checks[id].status, status), time.Now().Add(modelTTL), time.Now()}
}

func (m *model) registerService(id, checkID, checkBody string, status checkStatus) {
	name, port, replacesChecks := []string{"web", "web", "db"}[m.random.IntN(3)], 80+m.random.IntN(2), m.random.IntN(2) == 0
	path := fmt.Sprint("service/register?replace-existing-checks=", replacesChecks)
	address := []string{"10.0.0.1", ""}[m.random.IntN(2)]
	body := fmt.Sprintf(`{"ID": %q, "Name": %q, "Address": %q, "Port": %d, "Check": %s}`, id, name, address, port, checkBody)
	if m.cluster.isDown {
		m.registerDuringOutage(id, path, body)
		return
	}
	refusal := 0
	if m.random.IntN(6) == 0 {
		refusal = http.StatusForbidden
	}
	m.cluster.update(func() { m.cluster.isRefusing = refusal != 0 })
	if !m.requireChange(refusal, path, body) {
		return
	}
	service := modelService{name, address, port, map[string]modelCheck{}}
	maps.Copy(service.checks, m.services[id].checks)
	service.addCheck(checkID, status)
	maps.DeleteFunc(service.checks, func(other string, _ modelCheck) bool { return replacesChecks && other != checkID })
	m.services[id] = service
}

// registerDuringOutage lets the checks of id change while the call waits. The service is deregistered only after the call.
func (m *model) registerDuringOutage(id, path, body string) {
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		m.requireStatus(http.StatusServiceUnavailable, path, body)
	}()
	service, exists := m.services[id]
	for range changeTimeout/time.Second + 1 {
		if exists {
			m.services[id] = service
		}
		m.advanceTime(1)
	}
	<-ended
}

func (m *model) updateCheck(id, checkID string, status checkStatus) {
	c, exists := m.services[id].checks[checkID]
	path, body := "check/update/"+checkID, fmt.Sprintf(`{"Status": %q}`, status)
	if exists && status == critical && c.status == critical {
		if !m.isDiskBroken { // Otherwise the status depends on whether the file has an earlier failure.
			m.requireStatus(http.StatusOK, path, body)
		}
		return
	}
	m.requireChange(refuseUnless(exists), path, body)
	if exists { // It takes effect even if it is not stored.
		m.services[id].checks[checkID] = modelCheck{status, time.Now().Add(modelTTL), time.Now()}
	}
}

func (m *model) restart() {
	m.restartAgent(time.Duration(m.random.IntN(3)) * 8 * time.Second)
	m.services = cloneServices(m.stored)
	for _, service := range m.services {
		for id, c := range service.checks {
			if time.Now().After(c.expiresAt) {
				c.status = critical
			}
			c.criticalAt = time.Now()
			service.checks[id] = c
		}
	}
}

func (m *model) changeAddress() {
	m.cluster.update(func() { m.hostAddress = m.hostAddress.Next() })
	if m.random.IntN(2) == 0 {
		m.restart()
	} else {
		m.advanceTime(int(addressInterval/time.Second) + 1)
	}
}

func (m *model) deleteFiles() {
	m.setDiskBroken(false)
	testutil.RequireNoError(m.t, os.RemoveAll(m.directory))
	testutil.RequireNoError(m.t, os.Mkdir(m.directory, 0o700))
	m.advanceTime(2)
}

// The variants of changeIdentity.
const (
	upgradeFiles = iota
	rejoinHost
	cloneHost
)

// changeIdentity restarts the agent on files that lack its key.
func (m *model) changeIdentity(variant int) {
	m.setDiskBroken(false)
	m.setClusterDown(false)
	m.advanceTime(int(ownerRetryDelay/time.Second) + 1)
	m.stopAgent()
	c := m.cluster
	previous := maps.Clone(c.desired)
	switch variant {
	case upgradeFiles: // Earlier programs have stored no host.
		for _, entry := range testutil.Must(os.ReadDir(m.directory)) {
			path := filepath.Join(m.directory, entry.Name())
			content := regexp.MustCompile(`,"Host":\{.*?\}`).ReplaceAll(testutil.Must(os.ReadFile(path)), nil)
			testutil.RequireNoError(m.t, os.WriteFile(path, content, 0o600))
		}
	case rejoinHost:
		m.host.Key += "+"
		clear(c.desired)
	case cloneHost:
		m.host = hostIdentity{m.host.Key + "+", m.host.Name + "+"}
		for name := range previous {
			c.isForeign[name] = true
		}
		clear(c.desired)
		clear(m.stored)
	}
	m.restart()
	synctest.Wait()
	var current map[schema.InstanceName]*reconcile.Endpoint
	c.update(func() { current = maps.Clone(c.desired) })
	if variant == upgradeFiles && !maps.EqualFunc(previous, current, func(_, _ *reconcile.Endpoint) bool { return true }) {
		m.t.Errorf("the upgrade has changed the instances from %v to %v", previous, current)
	}
	m.advanceTime(1)
}

func (m *model) runStep() {
	id, status := fmt.Sprint("s", m.random.IntN(3)), statusOrder[m.random.IntN(5)%len(statusOrder)]
	checkID := fmt.Sprint(id, "-", m.random.IntN(2))
	checkBody := fmt.Sprintf(`{"ID": %q, "ServiceID": %q, "Status": %q, "TTL": "%v", "DeregisterCriticalServiceAfter": "%v"}`, checkID, id, status, modelTTL, modelDeregistrationAge)
	service, exists := m.services[id]
	switch choice := m.random.IntN(29); {
	case choice < 5:
		m.registerService(id, checkID, checkBody, status)
	case choice < 11:
		m.updateCheck(id, checkID, status)
	case choice < 13:
		if m.requireChange(refuseUnless(exists), "check/register", checkBody) {
			service.addCheck(checkID, status)
		}
	case choice < 14:
		if m.requireChange(refuseUnless(service.checks[checkID].status != ""), "check/deregister/"+checkID, "") {
			delete(service.checks, checkID)
		}
	case choice < 15:
		if m.requireChange(refuseUnless(exists), "service/deregister/"+id, "") {
			delete(m.services, id)
		}
	case choice < 17:
		m.setClusterDown(m.random.IntN(3) == 0)
	case choice < 19:
		m.setDiskBroken(m.random.IntN(3) == 0)
		m.advanceTime(1)
	case choice < 21:
		m.restart()
	case choice < 22:
		m.changeAddress()
	case choice < 23:
		m.deleteFiles()
	case choice < 26:
		m.changeIdentity(choice - 23)
	default:
		m.advanceTime(m.random.IntN(40))
	}
	if !m.isDiskBroken {
		m.stored = cloneServices(m.services)
	}
}

func (m *model) listEndpoints() (endpoints []string) {
	for id, service := range m.services {
		worstIndex := 0
		for _, c := range service.checks {
			worstIndex = max(worstIndex, slices.Index(statusOrder, c.status))
		}
		endpoints = append(endpoints, formatEndpoint(id, service.name, fmt.Sprint(cmp.Or(service.address, m.hostAddress.String()), ":", service.port), statusOrder[worstIndex]))
	}
	slices.Sort(endpoints)
	return endpoints
}

func TestRandomCallsAndFaultsLeaveWhatWasConfirmed(t *testing.T) {
	for seed := range uint64(40) {
		runWithFixture(t, func(f *fixture) {
			m := &model{fixture: f, random: rand.New(rand.NewPCG(seed, 0)), services: map[string]modelService{}}
			for step := 0; step < 150 && !f.t.Failed(); step++ {
				m.runStep()
				if !f.cluster.isDown {
					f.requireEndpoints(m.listEndpoints()...)
				}
				if f.t.Failed() {
					f.t.Logf("seed %d has failed at step %d", seed, step)
				}
			}
		})
	}
}
