package consul

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/testing/testutil"
)

func TestNoPartOfACallIsIgnored(t *testing.T) {
	handler := NewHandler("secret", testutil.Must(OpenRegistry(t.Context(), RegistryConfig{Directory: t.TempDir()})), new(Catalog))
	for _, test := range []struct{ call, body, expected string }{
		{"PUT service/deregister/a//b", "", `404 Unknown service ID "a//b"`},
		{"PUT service/deregister/a/../b/", "", `404 Unknown service ID "a/../b/"`},
		{"PUT service/deregister/a%2F%2Fb%25", "", `404 Unknown service ID "a//b%"`},
		{"PUT check/pass/..", "", `404 Unknown check ID ".."`},
		{"PUT check/pass/a", "{}", `404 Unknown check ID "a"`},
		{"PUT check/pass/a", `{"Output": "text"}`, `400 the field "Output" is not supported`},
		{"PUT check/pass/a?note=x&note=y", "", `400 the parameter "note" is given twice`},
		{"PUT check/update/a", `{"Status": "passing"}}`, "400 the body is not JSON"},
		{"PUT check/update/a", `[]`, "400 expected a JSON object"},
	} {
		method, path, _ := strings.Cut(test.call, " ")
		request, response := httptest.NewRequest(method, "/v1/agent/"+path, strings.NewReader(test.body)), httptest.NewRecorder()
		request.Header = http.Header{"X-Consul-Token": {"secret"}}
		if handler.ServeHTTP(response, request); !strings.HasPrefix(fmt.Sprint(response.Code, " ", response.Body), test.expected) {
			t.Errorf("%s with %q gives %d %q, expected %s", test.call, test.body, response.Code, response.Body, test.expected)
		}
	}
}
