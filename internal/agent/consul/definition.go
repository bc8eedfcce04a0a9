package consul

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/schema"
)

// Consul reserves the prefix of these metadata keys, so no caller has one.
const (
	reservedPrefix = "consul-"
	idKey          = reservedPrefix + "id"
	// nameKey has the name of the service as it was registered, if that differs from its name in the log.
	nameKey = reservedPrefix + "name"
	// warningKey marks a member that a query for passing instances omits.
	warningKey = reservedPrefix + "warning"
)

const (
	maxIDLength = 512
	// nomadCheckPrefix starts the ID of each check that Nomad registers.
	nomadCheckPrefix = "_nomad-check-"
	// Consul has the same bounds and defaults.
	minInterval    = time.Second
	defaultTimeout = 10 * time.Second
)

// A checkStatus is ordered from the best to the worst by statusOrder.
type checkStatus string

const (
	passing  checkStatus = "passing"
	warning  checkStatus = "warning"
	critical checkStatus = "critical"
)

var statusOrder = []checkStatus{passing, warning, critical}

func (s checkStatus) validate() error {
	if !slices.Contains(statusOrder, s) {
		return fmt.Errorf("field Status is %q, expected one of %v", s, statusOrder)
	}
	return nil
}

// A serviceDefinition has the supported fields of a service's registration.
type serviceDefinition struct {
	ID, Name string
	Tags     []string          `json:",omitempty"`
	Meta     map[string]string `json:",omitempty"`
	Address  string
	Port     int
	// Weights are only accepted if they have no effect.
	Weights *weights `json:",omitempty"`
	// Decoding moves Check and Checks to the result of listChecks.
	Check  json.RawMessage   `json:",omitempty"`
	Checks []json.RawMessage `json:",omitempty"`
}

type weights struct{ Passing, Warning int }

// A checkDefinition has the supported fields of a check's registration. Exactly one of TCP, HTTP and TTL is set.
// The tag "types" limits a field to those results of getType.
type checkDefinition struct {
	ID, CheckID, Name, Notes, ServiceID string
	// Status holds until the first result.
	Status checkStatus

	TCP, HTTP string
	// Timeout has no effect on a TTL check, except on that of a Nomad script, to which Nomad applies it.
	TTL, Interval, Timeout, DeregisterCriticalServiceAfter duration

	SuccessBeforePassing, FailuresBeforeWarning, FailuresBeforeCritical uint `types:"tcp http"`

	Method, Body, TLSServerName     string      `types:"http"`
	Header                          http.Header `types:"http"`
	TLSSkipVerify, DisableRedirects bool        `types:"http"`
}

// A duration is written as text such as "10s", or as nanoseconds.
type duration time.Duration

func (d *duration) UnmarshalJSON(encoded []byte) error {
	var text string
	if json.Unmarshal(encoded, &text) != nil {
		return json.Unmarshal(encoded, (*time.Duration)(d))
	}
	parsed, err := time.ParseDuration(text)
	*d = duration(parsed)
	return err
}

// markBadRequest returns nil for nil.
func markBadRequest(err error) error {
	if err == nil {
		return nil
	}
	return &statusError{http.StatusBadRequest, err}
}

// normalize completes and validates d, and returns its checks. An empty Address stays so.
func (d *serviceDefinition) normalize() (checks []*checkDefinition, err error) {
	d.ID = cmp.Or(d.ID, d.Name)
	_, addressErr := netip.ParseAddr(d.Address)
	switch {
	case len(d.ID) > maxIDLength:
		return nil, fmt.Errorf("field ID has %d bytes, expected at most %d", len(d.ID), maxIDLength)
	case d.Port < 1 || d.Port > 65535:
		return nil, fmt.Errorf("field Port is %d, expected 1 to 65535", d.Port)
	case d.Address != "" && addressErr != nil:
		return nil, fmt.Errorf("field Address is %q, expected an IP address", d.Address)
	case d.Weights != nil && *d.Weights != weights{1, 1}:
		return nil, fmt.Errorf(`the field "Weights" is not supported by Septet with the values %+v, expected 1 for both`, *d.Weights)
	}
	for key := range d.Meta {
		if strings.HasPrefix(key, reservedPrefix) {
			return nil, fmt.Errorf("key %q of Meta has the reserved prefix %q", key, reservedPrefix)
		}
	}
	if d.Check != nil {
		d.Checks = slices.Insert(d.Checks, 0, d.Check)
	}
	for index, encoded := range d.Checks {
		check := new(checkDefinition)
		if err := decodeFields(encoded, check); err != nil {
			return nil, fmt.Errorf("check: %w", err)
		}
		defaultID := "service:" + d.ID
		if len(d.Checks) > 1 {
			defaultID += fmt.Sprint(":", index+1)
		}
		if check.ServiceID != "" && check.ServiceID != d.ID {
			return nil, fmt.Errorf("check: field ServiceID is %.80q, expected the ID of its service, %q", check.ServiceID, d.ID)
		}
		check.CheckID, check.ServiceID, check.Name = cmp.Or(check.CheckID, check.ID, defaultID), d.ID, cmp.Or(check.Name, "Service '"+d.Name+"' check")
		if err := check.normalize(); err != nil {
			return nil, err
		}
		if slices.ContainsFunc(checks, func(other *checkDefinition) bool { return other.ID == check.ID }) {
			return nil, fmt.Errorf("check %q is listed twice", check.ID)
		}
		checks = append(checks, check)
	}
	d.Check, d.Checks, d.Weights = nil, nil, nil
	labels := d.buildLabels(true)
	return checks, cmp.Or(schema.ValidateService(d.getService()), labels.Validate())
}

// getService returns the name of the service in the log.
func (d *serviceDefinition) getService() string { return config.NormalizeName(d.Name) }

func (d *serviceDefinition) buildLabels(isWarning bool) schema.Labels {
	labels := schema.Labels{Tags: d.Tags, Metadata: map[string]string{idKey: d.ID}}
	if d.Name != d.getService() {
		labels.Metadata[nameKey] = d.Name
	}
	if maps.Copy(labels.Metadata, d.Meta); isWarning {
		labels.Metadata[warningKey] = ""
	}
	return labels
}

func (d *checkDefinition) normalize() (err error) {
	if d.ID != "" && d.CheckID != "" && d.ID != d.CheckID {
		return fmt.Errorf("check %.80q: field CheckID is %.80q, expected the same as ID", d.ID, d.CheckID)
	}
	d.ID, d.CheckID, d.Status = cmp.Or(d.CheckID, d.ID, d.Name), "", cmp.Or(d.Status, critical)
	kinds := slices.DeleteFunc([]bool{d.TCP != "", d.HTTP != "", d.TTL != 0}, func(isSet bool) bool { return !isSet })
	switch {
	case d.ID == "" || len(d.ID) > maxIDLength:
		err = fmt.Errorf("its ID has %d bytes, expected 1 to %d", len(d.ID), maxIDLength)
	case d.ServiceID == "":
		err = errors.New("a check without ServiceID is not supported by Septet")
	case len(kinds) != 1:
		err = errors.New("expected exactly one of the fields TCP, HTTP and TTL")
	case min(d.TTL, d.Interval, d.Timeout, d.DeregisterCriticalServiceAfter) < 0:
		err = errors.New("a duration is negative")
	case (d.Interval == 0) == (d.TTL == 0):
		err = errors.New("expected the field Interval with TCP and HTTP, and not with TTL")
	case d.TTL != 0 && d.Timeout != 0 && !strings.HasPrefix(d.ID, nomadCheckPrefix):
		err = errors.New(`the field "Timeout" is not supported by Septet in a check of type ttl`)
	case d.FailuresBeforeWarning > d.FailuresBeforeCritical:
		err = fmt.Errorf("field FailuresBeforeWarning is %d, expected at most FailuresBeforeCritical, %d", d.FailuresBeforeWarning, d.FailuresBeforeCritical)
	case d.Method != "" && !httpguts.ValidHeaderFieldName(d.Method): // Both are tokens of RFC 9110.
		err = fmt.Errorf("field Method is %.80q, expected an HTTP method", d.Method)
	case d.TCP != "":
		_, _, err = net.SplitHostPort(d.TCP)
	case d.HTTP != "":
		if parsed, parseErr := url.Parse(d.HTTP); parseErr != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
			err = errors.New("field HTTP is not an http or https URL")
		}
	}
	if err = cmp.Or(err, d.Status.validate(), d.checkFieldTypes()); err != nil {
		return fmt.Errorf("check %.80q: %w", d.ID, err)
	}
	return nil
}

// checkFieldTypes refuses a field that has no effect on the type of d.
func (d *checkDefinition) checkFieldTypes() error {
	for field, value := range reflect.ValueOf(*d).Fields() {
		if types, isLimited := field.Tag.Lookup("types"); isLimited && !value.IsZero() && !slices.Contains(strings.Fields(types), d.getType()) {
			return fmt.Errorf("the field %q is not supported by Septet in a check of type %s", field.Name, d.getType())
		}
	}
	return nil
}

func (d *checkDefinition) getType() string {
	switch {
	case d.TCP != "":
		return "tcp"
	case d.HTTP != "":
		return "http"
	default:
		return "ttl"
	}
}
