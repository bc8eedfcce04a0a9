package consul

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/schema"
)

// Consul reserves the prefix of these metadata keys, so no caller has one.
const (
	reservedPrefix = "consul-"
	idKey          = reservedPrefix + "id"
	// warningKey marks a member that a query for passing instances omits.
	warningKey = reservedPrefix + "warning"
)

const (
	maxIDLength = 512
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
type checkDefinition struct {
	ID, CheckID, Name, Notes, ServiceID string
	// Status holds until the first result.
	Status checkStatus

	TCP, HTTP, Method, Body, TLSServerName string
	Header                                 http.Header
	TLSSkipVerify, DisableRedirects        bool

	TTL, Interval, Timeout, DeregisterCriticalServiceAfter              duration
	SuccessBeforePassing, FailuresBeforeWarning, FailuresBeforeCritical uint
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

// decodeFields refuses a field that target lacks, unless its value is empty: clients send all the fields that they know.
func decodeFields(encoded []byte, target any) error {
	var fields map[string]any
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.UseNumber()
	if err := decoder.Decode(&fields); err != nil || decoder.More() {
		return cmp.Or(err, errors.New("there is data after the JSON object"))
	}
	maps.DeleteFunc(fields, func(_ string, value any) bool { return isEmpty(value) })
	encoded, err := json.Marshal(fields)
	if err != nil {
		return err
	}
	decoder = json.NewDecoder(bytes.NewReader(encoded))
	decoder.DisallowUnknownFields()
	err = decoder.Decode(target)
	if name, isUnknown := strings.CutPrefix(fmt.Sprint(err), "json: unknown field "); isUnknown {
		return fmt.Errorf("the field %s is not supported by Septet", name)
	}
	return err
}

func isEmpty(value any) bool {
	switch value := value.(type) {
	case map[string]any:
		return len(value) == 0
	case []any:
		return len(value) == 0
	default:
		return value == nil || value == "" || value == false || value == json.Number("0")
	}
}

func decodeBody(request *http.Request, target any) error {
	body, err := io.ReadAll(request.Body)
	if err == nil {
		err = decodeFields(body, target)
	}
	return markBadRequest(err)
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
	d.ID, d.Name = cmp.Or(d.ID, d.Name), config.NormalizeName(d.Name)
	_, addressErr := netip.ParseAddr(d.Address)
	switch {
	case len(d.ID) > maxIDLength:
		return nil, fmt.Errorf("field ID has %d bytes, expected at most %d", len(d.ID), maxIDLength)
	case d.Port < 1 || d.Port > 65535:
		return nil, fmt.Errorf("field Port is %d, expected 1 to 65535", d.Port)
	case d.Address != "" && addressErr != nil:
		return nil, fmt.Errorf("field Address is %q, expected an IP address", d.Address)
	case d.Weights != nil && (d.Weights.Passing > 1 || d.Weights.Warning > 1):
		return nil, errors.New(`the field "Weights" is not supported by Septet with a value above 1`)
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
	return checks, cmp.Or(schema.ValidateService(d.Name), labels.Validate())
}

func (d *serviceDefinition) buildLabels(isWarning bool) schema.Labels {
	labels := schema.Labels{Tags: d.Tags, Metadata: map[string]string{idKey: d.ID}}
	if maps.Copy(labels.Metadata, d.Meta); isWarning {
		labels.Metadata[warningKey] = ""
	}
	return labels
}

func (d *checkDefinition) normalize() (err error) {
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
	case d.TCP != "":
		_, _, err = net.SplitHostPort(d.TCP)
	case d.HTTP != "":
		if parsed, parseErr := url.Parse(d.HTTP); parseErr != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
			err = errors.New("field HTTP is not an http or https URL")
		}
	}
	if err = cmp.Or(err, d.Status.validate()); err != nil {
		return fmt.Errorf("check %.80q: %w", d.ID, err)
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
