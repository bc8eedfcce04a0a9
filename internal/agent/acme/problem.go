package acme

import (
	"fmt"
	"net/http"

	"github.com/go-jose/go-jose/v4"
)

const problemTypePrefix = "urn:ietf:params:acme:error:"

// A problem is an error that the client is told about, as an RFC 7807 document.
type problem struct {
	Type       string                    `json:"type"`
	Detail     string                    `json:"detail"`
	StatusCode int                       `json:"status"`
	Algorithms []jose.SignatureAlgorithm `json:"algorithms,omitempty"`

	header http.Header
}

func newProblem(statusCode int, errorType, format string, arguments ...any) *problem {
	return &problem{Type: problemTypePrefix + errorType, Detail: fmt.Sprintf(format, arguments...), StatusCode: statusCode, header: http.Header{}}
}

func newMalformedProblem(format string, arguments ...any) *problem {
	return newProblem(http.StatusBadRequest, "malformed", format, arguments...)
}

func newUnauthorizedProblem(format string, arguments ...any) *problem {
	return newProblem(http.StatusForbidden, "unauthorized", format, arguments...)
}

// withHeader adds a header to the response that carries p.
func (p *problem) withHeader(name, value string) *problem {
	p.header.Set(name, value)
	return p
}

func (p *problem) Error() string { return p.Type + ": " + p.Detail }

func (p *problem) write(writer http.ResponseWriter) {
	for name, values := range p.header {
		writer.Header()[name] = values
	}
	writeJSON(writer, p.StatusCode, "application/problem+json", p)
}
