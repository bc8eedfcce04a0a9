package consul

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/lomafreight/septet/internal/testing/testutil"
)

func parseService(body string) (*serviceDefinition, []*checkDefinition, error) {
	definition := new(serviceDefinition)
	if err := decodeBody(httptest.NewRequest(http.MethodPut, "/", strings.NewReader(body)), definition); err != nil {
		return nil, nil, err
	}
	checks, err := definition.normalize()
	return definition, checks, err
}

var invalidFields = map[string]string{
	`"Kind": "connect-proxy"`:                       `"Kind" is not supported`,
	`"EnableTagOverride": true`:                     `"EnableTagOverride" is not supported`,
	`"Weights": {"Passing": 10}`:                    `"Weights" is not supported`,
	`"Address": "db.example"`:                       "expected an IP address",
	`"Meta": {"consul-id": "x"}`:                    "reserved prefix",
	`"Tags": ["a\nb"]`:                              "control characters",
	`"Tags": ["` + strings.Repeat("x", 9000) + `"]`: "expected at most 8192",
	`"Check": {"GRPC": "x", "Interval": "1s"}`:      `"GRPC" is not supported`,
	`"Check": {"TCP": "x:1"}`:                       "expected the field Interval",
	`"Check": {"TCP": "x:1", "TTL": "1s"}`:          "exactly one",
	`"Check": {"TTL": "-1s"}`:                       "negative",
	`"Check": {"TTL": "soon"}`:                      "invalid duration",
	`"Check": {"TTL": "1s", "Status": "fine"}`:      "expected one of",
	`"Check": {"HTTP": "file:///", "Interval": 1}`:  "not an http",

	`"Checks": [{"CheckID": "a", "TTL": "1s"}, {"CheckID": "a", "TTL": "2s"}]`: "listed twice",

	`"Weights": {"Passing": 0, "Warning": 0}`:  `"Weights" is not supported`,
	`"Weights": {"Passing": 1, "Warning": -1}`: `"Weights" is not supported`,
	`"port": 81`:                                                    `"port" is given twice`,
	`"ID": "a"}`:                                                    "after top-level value",
	"\"ID\": \"\xff\"":                                              "not UTF-8",
	`"Check": {"TTL": "1s", "TTL": "2s"}`:                           `"TTL" is given twice`,
	`"Check": {"TTL": "1 s"}`:                                       `field "TTL"`,
	`"Check": {"TTL": "1s", "Timeout": "1s"}`:                       `"Timeout" is not supported`,
	`"Check": {"TTL": "1s", "Method": "POST"}`:                      `"Method" is not supported`,
	`"Check": {"TTL": "1s", "FailuresBeforeCritical": 2}`:           `"FailuresBeforeCritical" is not supported`,
	`"Check": {"TTL": "1s", "ServiceID": "other"}`:                  `field ServiceID is "other"`,
	`"Check": {"TTL": "1s", "ID": "a", "CheckID": "b"}`:             `field CheckID is "b"`,
	`"Check": {"TCP": "x:1", "Interval": 1, "TLSSkipVerify": true}`: `"TLSSkipVerify" is not supported`,
	`"Check": {"HTTP": "http://x", "Interval": 1, "Method": "A B"}`: "field Method",

	`"Check": {"TCP": "x:1", "Interval": 1, "FailuresBeforeWarning": 2}`: "field FailuresBeforeWarning is 2",
}

func TestInvalidFieldIsRefusedByName(t *testing.T) {
	for field, expected := range invalidFields {
		if _, _, err := parseService(`{"Name": "web", "Port": 80, ` + field + `}`); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.60s gives error %v, expected %q", field, err, expected)
		}
	}
}

func TestEmptyFieldsAndDefaults(t *testing.T) {
	service, checks, err := parseService(`{"name": "Web", "port": 80, "Proxy": null, "Kind": "", "TaggedAddresses": {}, "Weights": {"Passing": 1, "Warning": 1},
		"Check": {"TTL": "1s", "Args": []}, "Checks": [{"TCP": "a:1", "Interval": 1000000000, "GRPCUseTLS": false}]}`)
	if err != nil {
		t.Fatal(err)
	}
	if actual := fmt.Sprint(service.ID, " ", service.Name, " ", checks[0].ID, " ", checks[1].ID, " ", checks[1].Status); actual != "Web Web service:Web:1 service:Web:2 critical" {
		t.Errorf("the IDs, the name and the status are %q", actual)
	}
}

func TestByteOrderMarkAndTimeoutOfANomadScriptAreAccepted(t *testing.T) {
	const body = `{"Name": "web", "Port": 80, "Tags": ["größe"], "Check": {"CheckID": "_nomad-check-1", "TTL": "1s", "Timeout": "1s"}}`
	for _, encoded := range []string{body, "\ufeff" + body, testutil.Must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(body))} {
		if service, _, err := parseService(encoded); err != nil || service.Tags[0] != "größe" {
			t.Errorf("%q gives service %v and error %v", encoded, service, err)
		}
	}
}

func TestThresholdsDelayAChangeOfStatus(t *testing.T) {
	c := &check{Definition: &checkDefinition{SuccessBeforePassing: 2, FailuresBeforeWarning: 2, FailuresBeforeCritical: 3}, Status: critical}
	var actual []byte
	for _, result := range "ppcpcccpp" {
		c.Status = c.applyThresholds(map[rune]checkStatus{'p': passing, 'c': critical}[result])
		actual = append(actual, c.Status[0])
	}
	if expected := "cppppwccp"; string(actual) != expected {
		t.Errorf("the statuses are %s, expected %s", actual, expected)
	}
}

// What a caller can register, the agent can load after a restart.
func FuzzAcceptedServiceCanBeStored(f *testing.F) {
	for field := range invalidFields {
		f.Add(`{"Name": "web", "Port": 80, ` + field + `}`)
	}
	f.Add(`{"Name": "web", "Port": 80, "Meta": {"a": "b"}, "Check": {"HTTP": "http://a", "Interval": "1s", "Header": {"A": ["b"]}}}`)
	f.Fuzz(func(t *testing.T, body string) {
		service, checks, err := parseService(body)
		if err != nil {
			return
		}
		r := &Registry{RegistryConfig: RegistryConfig{Directory: t.TempDir()}}
		saved := (&change{definition: service, address: "192.0.2.1:80", addedChecks: checks}).buildRegistration(nil)
		if err := r.saveRegistration(&serviceState{id: service.ID, next: saved}, saved); err != nil {
			t.Fatal(err)
		}
		loaded, err := loadRegistration(filepath.Join(r.Directory, formatFileName(service.ID)))
		expected, _ := json.Marshal(saved)
		if actual, _ := json.Marshal(loaded); err != nil || string(actual) != string(expected) {
			t.Errorf("loaded %s with error %v, expected %s", actual, err, expected)
		}
	})
}
