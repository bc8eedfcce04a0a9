package consul

import (
	"cmp"
	"net/http"
	"strings"
)

// This file has the calls below /v1/agent.

// A serviceEntry is a service in a response.
type serviceEntry struct {
	ID, Service, Address, Datacenter string
	Port                             int
	Tags                             []string
	Meta                             map[string]string
	Weights                          weights
	EnableTagOverride                bool
}

// newServiceEntry gives Tags and Meta no null value.
func newServiceEntry(d *serviceDefinition, datacenter string) serviceEntry {
	entry := serviceEntry{d.ID, d.Name, d.Address, datacenter, d.Port, append([]string{}, d.Tags...), map[string]string{}, weights{1, 1}, false}
	for key, value := range d.Meta {
		if !strings.HasPrefix(key, reservedPrefix) {
			entry.Meta[key] = value
		}
	}
	return entry
}

// A checkEntry is a check in a response.
type checkEntry struct {
	Node, CheckID, Name, Notes, Output, ServiceID, ServiceName, Type string
	Status                                                           checkStatus
	ServiceTags                                                      []string
}

func (r *Registry) describeAgent(http.ResponseWriter, *http.Request) (any, error) {
	type object = map[string]any
	return object{
		"Config":      object{"Datacenter": r.Datacenter, "NodeName": r.NodeName, "Server": false, "Version": apiVersion, "Revision": "septet"},
		"DebugConfig": object{"ConnectEnabled": false, "GRPCPort": -1, "GRPCTLSPort": -1},
		"Member":      object{"Name": r.NodeName, "Tags": object{"segment": ""}},
	}, nil
}

func (r *Registry) listServices(http.ResponseWriter, *http.Request) (any, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	entries := map[string]serviceEntry{}
	for id, s := range r.services {
		if s.current != nil {
			entries[id] = newServiceEntry(&s.current.Definition, r.Datacenter)
		}
	}
	return entries, nil
}

func (r *Registry) listChecks(http.ResponseWriter, *http.Request) (any, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	entries := map[string]checkEntry{}
	for _, s := range r.services {
		for _, c := range s.current.listChecks() {
			d, service := c.Definition, &s.current.Definition
			entries[d.ID] = checkEntry{r.NodeName, d.ID, d.Name, d.Notes, c.output, service.ID, service.Name, d.getType(), c.Status, append([]string{}, service.Tags...)}
		}
	}
	return entries, nil
}

func (r *Registry) handleRegisterService(_ http.ResponseWriter, request *http.Request) (any, error) {
	var definition serviceDefinition
	replacesChecks, err := isFlagSet(request, "replace-existing-checks")
	if err = cmp.Or(err, decodeBody(request, &definition)); err != nil {
		return nil, err
	}
	checks, err := definition.normalize()
	if err != nil {
		return nil, markBadRequest(err)
	}
	return nil, r.changeService(request.Context(), definition.ID, &change{definition: &definition, addedChecks: checks, replacesChecks: replacesChecks})
}

func (r *Registry) handleDeregisterService(_ http.ResponseWriter, request *http.Request) (any, error) {
	return nil, r.deregisterService(request.Context(), request.PathValue("id"))
}

func (r *Registry) handleRegisterCheck(_ http.ResponseWriter, request *http.Request) (any, error) {
	definition := new(checkDefinition)
	if err := decodeBody(request, definition); err != nil {
		return nil, err
	}
	if err := definition.normalize(); err != nil {
		return nil, markBadRequest(err)
	}
	return nil, r.changeService(request.Context(), definition.ServiceID, &change{addedChecks: []*checkDefinition{definition}})
}

func (r *Registry) handleDeregisterCheck(_ http.ResponseWriter, request *http.Request) (any, error) {
	id := request.PathValue("id")
	r.mutex.Lock()
	s, removed := r.findCheck(id)
	r.mutex.Unlock()
	if removed == nil {
		return nil, refuseUnknownID("check", id)
	}
	return nil, r.changeService(request.Context(), s.id, &change{removedCheckID: id})
}

func (r *Registry) handleUpdateCheck(_ http.ResponseWriter, request *http.Request) (any, error) {
	var update struct {
		Status checkStatus
		Output string
	}
	if err := decodeBody(request, &update); err != nil {
		return nil, err
	}
	if err := update.Status.validate(); err != nil {
		return nil, markBadRequest(err)
	}
	return nil, r.updateTTLCheck(request.Context(), request.PathValue("id"), update.Status, update.Output)
}
