// Package claimapi defines the HTTP API on which a local process claims an instance from the agent, and is its client.
// docs/run.md documents it.
//
// Invariant: a claim lasts exactly as long as the connection of its request.
package claimapi

import (
	"cmp"
	"crypto/rand"
	"errors"
	"regexp"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/schema"
)

const (
	// ClaimsPath takes a Request, and answers with one Update per line.
	ClaimsPath = "/v1/claims"
	// TrustPath is like ClaimsPath, but claims nothing, and its updates have only the roots and the CRL.
	TrustPath = "/v1/trust"
	// WorkloadAPIPath upgrades a connection to WorkloadAPIProtocol, for one instance that the caller's user has claimed.
	WorkloadAPIPath = ClaimsPath + "/{service}/{instance}/workload-api"
	// WorkloadAPIProtocol is the value of the header Upgrade.
	WorkloadAPIProtocol = "spiffe-workload-api"
	// RepeatHeader has the value "true" if the caller has held the instance until its last connection ended.
	// It is no field of Request, since an agent refuses a field that it does not know.
	RepeatHeader = "Septet-Repeat"
	// UntilExitHeader has the value "true" if the calling process repeats its claim until it exits. A restarted agent then
	// keeps the instance for that process.
	UntilExitHeader = "Septet-Until-Exit"
	// ReleaseTimeout bounds the wait for the release of an instance whose caller has ended its side of the connection.
	ReleaseTimeout = 3 * time.Second
)

var randomIDPattern = regexp.MustCompile(`^run-[a-z2-7]{16}$`)

// GenerateInstanceID returns an ID that no other instance has.
func GenerateInstanceID() string { return "run-" + strings.ToLower(rand.Text()[:16]) }

// IsGeneratedID reports whether id has the form of a result of GenerateInstanceID.
func IsGeneratedID(id string) bool { return randomIDPattern.MatchString(id) }

// A Request names an instance. Only Service and Instance are required.
type Request struct {
	Service         string `json:"service"`
	Instance        string `json:"instance"`
	Address         string `json:"address,omitempty"`
	KeyType         string `json:"key_type,omitempty"`
	LifetimeSeconds uint32 `json:"lifetime_seconds,omitempty"`
	// Issuer, TrustRSA and ExtraNames are those of config.Service.
	Issuer     schema.IssuerKind `json:"issuer,omitempty"`
	TrustRSA   bool              `json:"trust_rsa,omitempty"`
	ExtraNames []string          `json:"extra_names,omitempty"`
	// OmitCRL is that of config.Workload.
	OmitCRL bool `json:"omit_crl,omitempty"`
	// IsRepeated is sent as RepeatHeader.
	IsRepeated bool `json:"-"`
	// LastsUntilExit is sent as UntilExitHeader.
	LastsUntilExit bool `json:"-"`
}

// An Update has either the files that have changed, by name, or the error that ends the claim.
type Update struct {
	Files map[string]string `json:"files,omitempty"`
	Error string            `json:"error,omitempty"`
}

// Normalize gives r its canonical spelling, and returns its settings unless they are invalid.
func (r *Request) Normalize() (config.Service, error) {
	var addressErr, keyTypeErr, issuerErr, namesErr error
	r.Service, r.Instance = config.NormalizeName(r.Service), config.NormalizeName(r.Instance)
	if r.Address != "" {
		r.Address, addressErr = config.NormalizeServiceAddress(r.Address)
	}
	r.KeyType, keyTypeErr = config.NormalizeKeyType(r.KeyType)
	r.Issuer, issuerErr = config.NormalizeIssuer(string(r.Issuer))
	r.ExtraNames, namesErr = config.NormalizeExtraNames(r.ExtraNames)
	service := config.Service{Name: r.Service, Instance: r.Instance, Address: r.Address, KeyType: r.KeyType, Issuer: r.Issuer, TrustRSA: r.TrustRSA, ExtraNames: r.ExtraNames}
	service.Lifetime.Duration = time.Duration(r.LifetimeSeconds) * time.Second
	return service, errors.Join(service.InstanceName().Validate(), addressErr, keyTypeErr, issuerErr, namesErr, schema.ValidateLifetime("lifetime", service.Lifetime.Duration))
}

// A StatusError is the agent's answer to a request that it has not served. Its body is an Update with that error.
type StatusError struct {
	Status  int
	Message string
}

func (e *StatusError) Error() string { return cmp.Or(e.Message, "the agent has given no reason") }
