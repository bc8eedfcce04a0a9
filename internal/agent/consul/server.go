// Package consul serves the part of Consul's HTTP API that Nomad, Prometheus and Traefik use. See journal/consul-api.md.
//
// Invariants: every call needs the token. A read comes from verified names that are at most 5 s old, or fails. A field,
// parameter or call that is not supported is refused by name. A change is stored before it is confirmed, and the
// registration of a service is also committed. None requests a certificate. A failed check waits for neither disk nor cluster.
package consul

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/lomafreight/septet/internal/host/submit"
)

// apiVersion is the release of Consul that clients are told. It is the oldest that Nomad supports.
const apiVersion = "1.8.0"

const maxBodyLength = 256 << 10

// A statusError is a response other than success.
type statusError struct {
	status int
	error
}

func newStatusError(status int, format string, arguments ...any) error {
	return &statusError{status, fmt.Errorf(format, arguments...)}
}

// A handler returns the value to send as JSON, or nil for an empty body.
type handler func(http.ResponseWriter, *http.Request) (any, error)

// NewHandler serves registry and catalog to the holders of token.
func NewHandler(token string, registry *Registry, catalog *Catalog) http.Handler {
	routes := http.NewServeMux()
	addRoute := func(pattern string, handle handler, parameters ...string) {
		routes.Handle(pattern, serveCall(handle, append(parameters, "token", "pretty"), strings.HasSuffix(pattern, "/register") || strings.Contains(pattern, "/update/")))
	}
	// Stale and cached allow an answer that is older than any here.
	readParameters := []string{"index", "wait", "dc", "stale", "cached"}
	addRoute("GET /v1/catalog/datacenters", catalog.listDatacenters, "stale", "cached")
	addRoute("GET /v1/catalog/services", catalog.listServices, readParameters...)
	addRoute("GET /v1/catalog/service/{name}", catalog.listCatalogEntries, append(slices.Clip(readParameters), "tag")...)
	addRoute("GET /v1/health/service/{name}", catalog.listHealthEntries, append(slices.Clip(readParameters), "tag", "passing")...)
	addRoute("GET /v1/health/state/any", catalog.listChecks, readParameters...)
	addRoute("GET /v1/agent/self", registry.describeAgent)
	addRoute("GET /v1/agent/services", registry.listServices)
	addRoute("GET /v1/agent/checks", registry.listChecks)
	addRoute("PUT /v1/agent/service/register", registry.handleRegisterService, "replace-existing-checks")
	addRoute("PUT /v1/agent/service/deregister/{id...}", registry.handleDeregisterService)
	addRoute("PUT /v1/agent/check/register", registry.handleRegisterCheck)
	addRoute("PUT /v1/agent/check/deregister/{id...}", registry.handleDeregisterCheck)
	addRoute("PUT /v1/agent/check/update/{id...}", registry.handleUpdateCheck)
	for verb, status := range map[string]checkStatus{"pass": passing, "warn": warning, "fail": critical} {
		addRoute("PUT /v1/agent/check/"+verb+"/{id...}", func(_ http.ResponseWriter, request *http.Request) (any, error) {
			return nil, registry.updateTTLCheck(request.Context(), request.PathValue("id"), status, request.URL.Query().Get("note"))
		}, "note")
	}
	routes.HandleFunc("/", func(response http.ResponseWriter, request *http.Request) {
		http.Error(response, fmt.Sprintf("Septet does not support the call %s %q", request.Method, request.URL.Path), http.StatusNotImplemented)
	})
	expected := sha256.Sum256([]byte(token))
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if actual := sha256.Sum256([]byte(getToken(request))); subtle.ConstantTimeCompare(actual[:], expected[:]) != 1 {
			http.Error(response, "ACL not found: the call needs the token of agent.consul_token_file", http.StatusForbidden)
			return
		}
		request.Body = http.MaxBytesReader(response, request.Body, maxBodyLength)
		escapeID(request.URL)
		routes.ServeHTTP(response, request)
	})
}

func getToken(request *http.Request) string {
	scheme, bearerToken, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		bearerToken = ""
	}
	return strings.TrimSpace(cmp.Or(request.URL.Query().Get("token"), request.Header.Get("X-Consul-Token"), bearerToken))
}

// escapeID makes the ID at the end of a path below /v1/agent one segment. The ServeMux would redirect "a//b" to the ID "a/b".
func escapeID(target *url.URL) {
	if segments := strings.SplitAfterN(target.Path, "/", 6); len(segments) == 6 && strings.HasPrefix(target.Path, "/v1/agent/") {
		target.RawPath = strings.Join(segments[:5], "") + strings.ReplaceAll(url.PathEscape(segments[5]), ".", "%2E")
	}
}

// serveCall refuses any parameter that is not supported, and any field in the body unless handle decodes that.
func serveCall(handle handler, supported []string, decodesBody bool) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		var result any
		err := checkParameters(request, supported)
		if err == nil && !decodesBody && request.ContentLength != 0 {
			err = decodeBody(request, new(struct{}))
		}
		if err == nil {
			result, err = handle(response, request)
		}
		if err != nil {
			http.Error(response, err.Error(), classifyError(err))
		} else if result != nil {
			writeJSON(response, result, request.URL.Query().Has("pretty"))
		}
	}
}

// An encodedArray has elements that json.Marshal has returned.
type encodedArray []json.RawMessage

var responseBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// writeJSON sends the body with its length. It copies an encodedArray, which an Encoder would parse again.
func writeJSON(response http.ResponseWriter, result any, isIndented bool) {
	body := responseBuffers.Get().(*bytes.Buffer)
	defer responseBuffers.Put(body)
	body.Reset()
	if elements, isEncoded := result.(encodedArray); isEncoded && !isIndented {
		body.WriteByte('[')
		for index, element := range elements {
			if index > 0 {
				body.WriteByte(',')
			}
			body.Write(element)
		}
		body.WriteString("]\n")
	} else {
		encoder := json.NewEncoder(body)
		if isIndented {
			encoder.SetIndent("", "    ")
		}
		if err := encoder.Encode(result); err != nil {
			http.Error(response, err.Error(), http.StatusInternalServerError)
			return
		}
	}
	response.Header().Set("Content-Type", "application/json")
	response.Header().Set("Content-Length", strconv.Itoa(body.Len()))
	_, _ = response.Write(body.Bytes()) // It fails only if the caller has disconnected.
}

func checkParameters(request *http.Request, supported []string) error {
	parameters, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return newStatusError(http.StatusBadRequest, "parse the parameters: %w", err)
	}
	for _, name := range slices.Sorted(maps.Keys(parameters)) {
		if !slices.Contains(supported, name) {
			return newStatusError(http.StatusBadRequest, "Septet does not support the parameter %q of this call", name)
		}
		if len(parameters[name]) > 1 && name != "tag" {
			return newStatusError(http.StatusBadRequest, "the parameter %q is given twice", name)
		}
	}
	for _, name := range []string{"X-Consul-Namespace", "X-Consul-Partition"} {
		if request.Header.Get(name) != "" {
			return newStatusError(http.StatusBadRequest, "Septet does not support the header %s", name)
		}
	}
	return nil
}

func classifyError(err error) int {
	if known, isKnown := errors.AsType[*statusError](err); isKnown {
		return known.status
	}
	if submit.FindRejection(err) != nil {
		return http.StatusForbidden
	}
	return http.StatusServiceUnavailable
}

// isFlagSet reports whether the parameter name is present, and neither false nor 0.
func isFlagSet(request *http.Request, name string) (bool, error) {
	if parameters := request.URL.Query(); parameters.Get(name) == "" {
		return parameters.Has(name), nil
	}
	value, err := strconv.ParseBool(request.URL.Query().Get(name))
	if err != nil {
		return false, newStatusError(http.StatusBadRequest, "parameter %s: %w", name, err)
	}
	return value, nil
}
