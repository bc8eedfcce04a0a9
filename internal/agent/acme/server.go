// Package acme is an ACME (RFC 8555) server for the instances of one host.
//
// Each instance has a key for external account binding. An account bound with it is authorized for
// that instance's names and no others, so orders start ready and there are no challenges.
//
// Invariants: only a public key leaves this package, through Config.Issue, so no replica sees a
// binding key, an account or a nonce. A change to an account is durable before it is acknowledged.
// Replacing a binding key ends the accounts bound with it. Everything in memory is bounded.
package acme

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/host/renewal"
	"github.com/lomafreight/septet/schema"
)

// Config configures a Server. Every field is required.
type Config struct {
	// Genesis determines the names in a certificate.
	Genesis *schema.Genesis
	// OpenAccountDirectory returns the directory that holds one file of accounts per instance.
	OpenAccountDirectory func() (disk.FS, error)
	// ListNames returns what an instance may order besides its own DNS names.
	ListNames func(schema.InstanceName) (aliases, extraNames []string)
	// Issue returns a verified certificate for a key whose possession has been proven.
	Issue  func(context.Context, blocking.IssueRequest) (*renewal.Certificate, error)
	Logger *slog.Logger
}

// A Server is the http.Handler of the ACME resources. Its directory is at /directory.
type Server struct {
	config Config
	routes *http.ServeMux
	nonces nonceSet
	// lifetime ends the issuances that outlast their request.
	lifetime context.Context
	// bindings is keyed by key ID.
	bindings  map[string]*binding
	diskGuard diskGuard

	// mutex guards the accounts and orders of every binding.
	mutex sync.Mutex
}

// FormatKeyID returns the ID of an instance's binding key: <instance>.<service>.
func FormatKeyID(name schema.InstanceName) string { return name.Instance + "." + name.Service }

// NewServer returns a Server that serves no instance before SetBindingKey. Issuances in progress are
// cancelled when ctx is done.
func NewServer(ctx context.Context, config Config) *Server {
	s := &Server{config: config, routes: http.NewServeMux(), lifetime: ctx, bindings: map[string]*binding{}}
	s.diskGuard = diskGuard{logger: config.Logger, serverMutex: &s.mutex, semaphore: make(chan struct{}, 1)}
	s.routes.HandleFunc("GET /directory", serveDirectory)
	s.routes.HandleFunc("GET /new-nonce", serveNonce)
	for pattern, handle := range map[string]handler{
		"/directory":                             getDirectory,
		"/new-nonce":                             getNonce,
		newAccountPath:                           s.createAccount,
		"/key-change":                            s.changeAccountKey,
		"/new-order":                             s.createOrder,
		revokeCertificatePath:                    refuseRevocation,
		"/account/{keyID}/{account}":             updateAccount,
		"/account/{keyID}/{account}/orders":      listOrders,
		"/order/{order}":                         withOrder(getOrder),
		"/order/{order}/authorization/{dnsName}": withOrder(updateAuthorization),
		"/order/{order}/finalize":                withOrder(s.finalizeOrder),
		"/order/{order}/certificate":             withOrder(getCertificate),
	} {
		s.routes.HandleFunc(pattern, func(writer http.ResponseWriter, httpRequest *http.Request) {
			s.servePost(writer, httpRequest, handle)
		})
	}
	return s
}

// SetBindingKey sets the MAC key of an instance, whose key ID is FormatKeyID of name. A nil key ends its service, and an
// unchanged one keeps its accounts and orders. If the accounts cannot be loaded, the instance is not served until a later call.
// Calls for one instance must not overlap.
func (s *Server) SetBindingKey(name schema.InstanceName, key []byte) error {
	keyID := FormatKeyID(name)
	s.mutex.Lock()
	isUnchanged := s.bindings[keyID] != nil && bytes.Equal(s.bindings[keyID].key, key)
	if !isUnchanged {
		delete(s.bindings, keyID)
	}
	s.mutex.Unlock()
	if isUnchanged || key == nil {
		return nil
	}
	if err := s.diskGuard.acquire(s.lifetime, maintenanceTimeout); err != nil {
		return fmt.Errorf("load the accounts: %w", err)
	}
	defer s.diskGuard.release()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var loaded *binding
	err := s.diskGuard.runOperation(s.lifetime, maintenanceTimeout, func() (err error) {
		loaded, err = loadBinding(&s.config, &s.diskGuard, name, key)
		return err
	}, nil)
	if err != nil {
		return fmt.Errorf("load the accounts: %w", err)
	}
	s.bindings[keyID] = loaded
	return nil
}

// RestoreAccountFiles creates the account directory and its files again if they have been deleted.
// It holds no lock while it finds that out, so a hung volume blocks only its caller.
func (s *Server) RestoreAccountFiles() error {
	s.mutex.Lock()
	hasBindings := len(s.bindings) > 0
	s.mutex.Unlock()
	if !hasBindings {
		return nil
	}
	directory, err := s.config.OpenAccountDirectory()
	if err != nil {
		return err
	}
	fileNames, err := directory.List()
	if err != nil {
		return err
	}
	slices.Sort(fileNames)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	missing := slices.DeleteFunc(slices.Collect(maps.Values(s.bindings)), func(b *binding) bool {
		_, isStored := slices.BinarySearch(fileNames, b.getFileName())
		return isStored || len(b.accounts) == 0
	})
	if len(missing) == 0 || s.diskGuard.acquire(s.lifetime, 0) != nil { // A later call restores them.
		return nil
	}
	defer s.diskGuard.release()
	for _, b := range missing {
		if err := b.storeAccounts(s.lifetime); err != nil {
			return fmt.Errorf("store the ACME accounts of %s: %w", b.name, err)
		}
	}
	return nil
}

// ServeHTTP implements http.Handler.
func (s *Server) ServeHTTP(writer http.ResponseWriter, httpRequest *http.Request) {
	writer.Header().Set("Replay-Nonce", s.nonces.createNonce())
	writer.Header().Set("Cache-Control", "no-store")
	writer.Header().Set("Link", "<"+getBaseURL(httpRequest)+`/directory>;rel="index"`)
	s.routes.ServeHTTP(writer, httpRequest)
}

// getBaseURL returns the scheme and authority by which the client has reached the server, or the proxy in front of it.
// Any sender may name them, as with the Host header, since they concern only its own request and response.
func getBaseURL(httpRequest *http.Request) string {
	scheme := "http"
	if httpRequest.TLS != nil || strings.EqualFold(getForwardedValue(httpRequest, "X-Forwarded-Proto"), "https") {
		scheme = "https"
	}
	base := url.URL{Scheme: scheme, Host: cmp.Or(getForwardedValue(httpRequest, "X-Forwarded-Host"), httpRequest.Host)}
	return base.String()
}

// getForwardedValue returns what the proxy nearest to the client has put in a header, or "".
func getForwardedValue(httpRequest *http.Request, header string) string {
	first, _, _ := strings.Cut(httpRequest.Header.Get(header), ",")
	return strings.TrimSpace(first)
}

func describeDirectory(baseURL string) object {
	return object{
		"newNonce": baseURL + "/new-nonce", "newAccount": baseURL + newAccountPath, "newOrder": baseURL + "/new-order",
		"keyChange": baseURL + "/key-change", "revokeCert": baseURL + revokeCertificatePath,
		"meta": object{"externalAccountRequired": true},
	}
}

// getDirectory and getNonce serve POST-as-GET, which section 6.3 of RFC 8555 requires beside GET.
func getDirectory(r *request) (*response, error) {
	return &response{body: describeDirectory(r.baseURL)}, nil
}

func getNonce(*request) (*response, error) { return &response{body: object{}}, nil }

func serveDirectory(writer http.ResponseWriter, httpRequest *http.Request) {
	writeJSON(writer, http.StatusOK, "application/json", describeDirectory(getBaseURL(httpRequest)))
}

func serveNonce(writer http.ResponseWriter, httpRequest *http.Request) {
	if httpRequest.Method == http.MethodGet {
		writer.WriteHeader(http.StatusNoContent)
	}
}

// An object is a JSON object in a response.
type object map[string]any

// A response is the success of a POST. It has either a body or a certificateChain.
type response struct {
	isCreated        bool
	location         string
	body             object
	certificateChain []byte
}

// A handler serves an authenticated POST. It runs with Server.mutex held, and changes nothing before it returns errDiskRequired.
type handler func(*request) (*response, error)

func (s *Server) servePost(writer http.ResponseWriter, httpRequest *http.Request, handle handler) {
	result, err := s.processPost(writer, httpRequest, handle)
	if err != nil {
		failure, isProblem := errors.AsType[*problem](err)
		if !isProblem {
			s.config.Logger.Error("cannot serve an ACME request", "path", httpRequest.URL.Path, "error", err)
			failure = newProblem(http.StatusInternalServerError, "serverInternal", "the agent cannot complete the request; see its log")
		}
		failure.write(writer)
		return
	}
	if result.location != "" {
		writer.Header().Set("Location", result.location)
	}
	if result.body["status"] == statusProcessing {
		writer.Header().Set("Retry-After", "1")
	}
	switch {
	case result.certificateChain != nil:
		writer.Header().Set("Content-Type", "application/pem-certificate-chain")
		_, _ = writer.Write(result.certificateChain) // It fails only if the client has disconnected.
	case result.isCreated:
		writeJSON(writer, http.StatusCreated, "application/json", result.body)
	default:
		writeJSON(writer, http.StatusOK, "application/json", result.body)
	}
}

func (s *Server) processPost(writer http.ResponseWriter, httpRequest *http.Request, handle handler) (*response, error) {
	message, err := readMessage(writer, httpRequest)
	if err != nil {
		return nil, err
	}
	if err := s.nonces.consumeNonce(message.Nonce); err != nil {
		return nil, err
	}
	runHandler := func(holdsDiskGuard bool) (*response, error) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		authenticated, err := s.authenticateRequest(httpRequest, message)
		if err != nil {
			return nil, err
		}
		authenticated.holdsDiskGuard = holdsDiskGuard
		return handle(authenticated)
	}
	if result, err := runHandler(false); !errors.Is(err, errDiskRequired) {
		return result, err
	}
	if err := s.diskGuard.acquire(httpRequest.Context(), accountTimeout); err != nil {
		return nil, err
	}
	defer s.diskGuard.release()
	return runHandler(true)
}

func writeJSON(writer http.ResponseWriter, statusCode int, contentType string, body any) {
	writer.Header().Set("Content-Type", contentType)
	writer.WriteHeader(statusCode)
	_ = json.NewEncoder(writer).Encode(body) // It fails only if the client has disconnected.
}
