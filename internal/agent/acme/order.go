package acme

import (
	"bytes"
	"context"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/crypto/pkcs10"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/schema"
)

const (
	// maxOrderCount bounds the orders of a binding. A new one evicts the oldest that is not processing.
	maxOrderCount = 32
	orderLifetime = time.Hour
	// issueTimeout bounds how long an order is processing.
	issueTimeout = time.Minute
	// finalizeTimeout is how long a finalize request waits before it leaves the client to poll.
	finalizeTimeout = 5 * time.Second
)

// An order is kept only in memory. After a restart of the agent, the client creates another.
type order struct {
	id, accountID string
	// dnsNames holds the value of each identifier, which may be an IP address.
	dnsNames []string
	// aliases holds the first label of each of dnsNames that is an alias.
	aliases []string
	// extraNames holds each of dnsNames that is an extra name of the instance.
	extraNames []string
	expiry     time.Time

	status string
	// deactivatedNames holds those whose authorization the client has deactivated.
	deactivatedNames map[string]bool
	certificateChain []byte
	failure          *problem
}

type identifier struct {
	Type  string `json:"type"`
	Value string `json:"value"`
}

// makeIdentifier gives an IP address the type of RFC 8738.
func makeIdentifier(name string) identifier {
	if _, err := netip.ParseAddr(name); err == nil {
		return identifier{"ip", name}
	}
	return identifier{"dns", name}
}

func (r *request) formatOrderURL(o *order) string { return r.baseURL + "/order/" + o.id }

func (r *request) describeOrder(o *order) *response {
	url := r.formatOrderURL(o)
	var identifiers []identifier
	var authorizations []string
	for _, name := range o.dnsNames {
		identifiers, authorizations = append(identifiers, makeIdentifier(name)), append(authorizations, url+"/authorization/"+name)
	}
	body := object{"status": o.status, "expires": o.expiry, "identifiers": identifiers, "authorizations": authorizations, "finalize": url + "/finalize"}
	if o.certificateChain != nil {
		body["certificate"] = url + "/certificate"
	}
	if o.failure != nil {
		body["error"] = o.failure
	}
	return &response{location: url, body: body}
}

// normalizeNames returns names in lower case, sorted and without duplicates.
func normalizeNames(names []string) (normalized []string) {
	for _, name := range names {
		normalized = append(normalized, strings.ToLower(name))
	}
	slices.Sort(normalized)
	return slices.Compact(normalized)
}

func (s *Server) createOrder(r *request) (*response, error) {
	var payload struct {
		Identifiers         []identifier
		NotBefore, NotAfter string
	}
	if err := r.decodePayload(&payload); err != nil {
		return nil, err
	}
	if len(payload.Identifiers) == 0 || payload.NotBefore != "" || payload.NotAfter != "" {
		return nil, newMalformedProblem(`expected "identifiers" and neither "notBefore" nor "notAfter", which the cluster sets`)
	}
	b := r.binding
	aliases, extraNames := s.config.ListNames(b.name)
	allowedNames := slices.Concat(b.dnsNames, extraNames)
	for _, alias := range aliases {
		allowedNames = append(allowedNames, s.getAliasName(alias))
	}
	var names []string
	for _, requested := range payload.Identifiers {
		if expected := makeIdentifier(requested.Value).Type; requested.Type != expected {
			return nil, newProblem(http.StatusBadRequest, "unsupportedIdentifier", "identifier type is %q, expected %s", requested.Type, expected)
		}
		if !slices.Contains(allowedNames, strings.ToLower(requested.Value)) {
			return nil, newProblem(http.StatusBadRequest, "rejectedIdentifier", "identifier is %q, expected one of %q for an account of %s", requested.Value, allowedNames, b.name)
		}
		names = append(names, requested.Value)
	}
	// Caddy and lego renew under the common name. Had they ordered only another, their copy would expire.
	names = normalizeNames(names)
	aliases = slices.DeleteFunc(slices.Clone(aliases), func(alias string) bool { return !slices.Contains(names, s.getAliasName(alias)) })
	if len(aliases) == 0 && !slices.Contains(names, b.renewalName) {
		return nil, newProblem(http.StatusBadRequest, "rejectedIdentifier", "identifiers are %q, expected them to include %q, whose certificate covers %q",
			names, b.renewalName, b.dnsNames)
	}
	if err := b.chargeChange(); err != nil {
		return nil, err
	}
	if b.hasUnstoredUse && s.diskGuard.acquire(r.Context(), 0) == nil { // The rate limit bounds these writes. A full disk must not stop a renewal.
		if err := b.storeAccounts(r.Context()); err != nil {
			s.config.Logger.Warn("cannot record the use of an ACME account", "file", b.getFileName(), "error", err)
		}
		s.diskGuard.release()
	}
	if len(b.orders) == maxOrderCount {
		index := slices.IndexFunc(b.orders, func(o *order) bool { return o.status != statusProcessing })
		if index < 0 {
			return nil, newProblem(http.StatusTooManyRequests, "rateLimited", "%d orders of %s are processing", maxOrderCount, b.name).withHeader("Retry-After", "5")
		}
		b.orders = slices.Delete(b.orders, index, index+1)
	}
	created := &order{
		id: generateID(), accountID: r.account.ID, dnsNames: names, aliases: aliases, expiry: time.Now().Add(orderLifetime).UTC().Truncate(time.Second),
		status: statusReady, deactivatedNames: map[string]bool{},
	}
	created.extraNames = slices.DeleteFunc(slices.Clone(extraNames), func(name string) bool { return !slices.Contains(names, name) })
	b.orders = append(b.orders, created)
	result := r.describeOrder(created)
	result.isCreated = true
	return result, nil
}

// listAccountOrders returns the unexpired orders of the account that signed r.
func (r *request) listAccountOrders() []*order {
	return slices.DeleteFunc(slices.Clone(r.binding.orders), func(o *order) bool { return o.accountID != r.account.ID || time.Now().After(o.expiry) })
}

func listOrders(r *request) (*response, error) {
	urls := []string{}
	for _, o := range r.listAccountOrders() {
		if o.status != statusInvalid {
			urls = append(urls, r.formatOrderURL(o))
		}
	}
	return &response{body: object{"orders": urls}}, r.checkAccountPath()
}

// withOrder returns a handler that passes handle the order in the path, if it is the account's.
func withOrder(handle func(*request, *order) (*response, error)) handler {
	return func(r *request) (*response, error) {
		for _, o := range r.listAccountOrders() {
			if o.id == r.PathValue("order") {
				return handle(r, o)
			}
		}
		return nil, newProblem(http.StatusNotFound, "malformed", "the account has no order %q; create another", r.PathValue("order"))
	}
}

func getOrder(r *request, o *order) (*response, error) { return r.describeOrder(o), nil }

// updateAuthorization returns an authorization, which the account's binding has made valid.
func updateAuthorization(r *request, o *order) (*response, error) {
	name := r.PathValue("dnsName")
	if !slices.Contains(o.dnsNames, name) {
		return nil, newProblem(http.StatusNotFound, "malformed", "the order has no identifier %q", name)
	}
	var payload struct{ Status string }
	if err := r.decodePayload(&payload); err != nil {
		return nil, err
	}
	if payload.Status == statusDeactivated {
		o.deactivatedNames[name] = true
		if o.status == statusReady {
			o.status = statusInvalid
		}
	}
	status := statusValid
	if o.deactivatedNames[name] {
		status = statusDeactivated
	}
	return &response{body: object{"status": status, "expires": o.expiry, "identifier": makeIdentifier(name), "challenges": []object{}}}, nil
}

func (s *Server) finalizeOrder(r *request, o *order) (*response, error) {
	if o.status != statusReady {
		return nil, newProblem(http.StatusForbidden, "orderNotReady", "the order is %s, expected ready", o.status)
	}
	var payload struct{ CSR string }
	if err := r.decodePayload(&payload); err != nil {
		return nil, err
	}
	csr, err := verifyCSR(payload.CSR, o.dnsNames, r.publicKeyInfo)
	if err == nil {
		err = checkCommonName(r.binding, o, csr.Subject.CommonName)
	}
	if err != nil {
		return nil, newProblem(http.StatusBadRequest, "badCSR", "%v", err)
	}
	o.status = statusProcessing
	done := make(chan struct{})
	go func() {
		defer close(done)
		s.completeOrder(r.binding, o, csr)
	}()
	s.mutex.Unlock()
	select {
	case <-done:
	case <-time.After(finalizeTimeout):
	}
	s.mutex.Lock()
	if o.failure != nil {
		return nil, o.failure
	}
	return r.describeOrder(o), nil
}

// verifyCSR returns a base64url CSR if it proves possession and requests exactly dnsNames.
func verifyCSR(encoded string, dnsNames []string, accountPublicKeyInfo []byte) (*x509.CertificateRequest, error) {
	der, err := base64.RawURLEncoding.DecodeString(encoded)
	if err != nil {
		return nil, fmt.Errorf("the CSR is not unpadded base64url: %w", err)
	}
	csr, err := pkcs10.Parse(der)
	if err != nil {
		return nil, fmt.Errorf("parse the CSR: %w", err)
	}
	if err := pkcs10.CheckSignature(csr); err != nil {
		return nil, fmt.Errorf("verify the CSR: %w", err)
	}
	publicKeyInfo, err := encodePublicKey(csr.PublicKey)
	if err != nil {
		return nil, err
	}
	requested := slices.Clone(csr.DNSNames)
	for _, address := range csr.IPAddresses {
		requested = append(requested, address.String())
	}
	if csr.Subject.CommonName != "" {
		requested = append(requested, csr.Subject.CommonName)
	}
	switch requested = normalizeNames(requested); {
	case bytes.Equal(publicKeyInfo, accountPublicKeyInfo):
		return nil, errors.New("the CSR has the account's key")
	case !slices.Equal(requested, dnsNames) || len(csr.EmailAddresses)+len(csr.URIs) > 0:
		return nil, fmt.Errorf("the CSR has the names %q, expected %q and no name of another type", requested, dnsNames)
	}
	return csr, pkcs10.CheckContents(csr, dnsNames, "")
}

// checkCommonName refuses a name that cannot be the certificate's subject. lego stores a certificate under
// the CSR's common name and its successor under the certificate's, so the first file would expire.
func checkCommonName(b *binding, o *order, commonName string) error {
	subjects := slices.DeleteFunc(slices.Clone(o.dnsNames), func(name string) bool {
		return name != b.renewalName && slices.Contains(b.dnsNames, name) || slices.Contains(o.extraNames, name)
	})
	if commonName != "" && !slices.Contains(subjects, strings.ToLower(commonName)) {
		return fmt.Errorf("the CSR has the common name %q, expected one of %q, under which the certificate is renewed; list that name first", commonName, subjects)
	}
	return nil
}

func (s *Server) getAliasName(alias string) string {
	return schema.AliasDNSName(s.config.Genesis.Domain, alias)
}

// chooseAliases makes an alias the subject if the client will renew under it: it is the CSR's common name, or the
// order lacks the usual subject.
func (s *Server) chooseAliases(b *binding, o *order, commonName string) schema.EndpointOptions {
	index := slices.IndexFunc(o.aliases, func(alias string) bool { return strings.EqualFold(s.getAliasName(alias), commonName) })
	return schema.EndpointOptions{
		Aliases:        slices.Concat(o.aliases[max(index, 0):], o.aliases[:max(index, 0)]),
		IsAliasSubject: index >= 0 || !slices.Contains(o.dnsNames, b.renewalName),
	}
}

func (s *Server) completeOrder(b *binding, o *order, csr *x509.CertificateRequest) {
	ctx, cancel := context.WithTimeout(s.lifetime, issueTimeout)
	defer cancel()
	certificate, err := s.config.Issue(ctx, blocking.IssueRequest{Name: b.name, PublicKey: csr.PublicKey, Options: s.chooseAliases(b, o, csr.Subject.CommonName), ExtraNames: o.extraNames})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil {
		s.config.Logger.Warn("cannot complete an ACME order", "instance", b.name.String(), "error", err)
		o.status, o.failure = statusInvalid, newProblem(http.StatusServiceUnavailable, "serverInternal", "%v", err)
		if submit.FindRejection(err) != nil {
			o.failure = newUnauthorizedProblem("%v", err)
		}
		return
	}
	s.config.Logger.Info("certificate issued through ACME", "instance", b.name.String(), "account", o.accountID, "index", certificate.Leaf.SerialNumber)
	// Without an intermediate the chain ends with the root, since certbot rejects a chain of one certificate.
	chain := certificate.ListChain()
	if len(chain) == 1 {
		chain = append(chain, certificate.Root)
	}
	o.status, o.certificateChain = statusValid, credentials.EncodeCertificate(chain...)
}

func getCertificate(_ *request, o *order) (*response, error) {
	if o.certificateChain == nil {
		return nil, newProblem(http.StatusNotFound, "malformed", "the order is %s and has no certificate", o.status)
	}
	return &response{certificateChain: o.certificateChain}, nil
}

// refuseRevocation refuses because the cluster takes a revocation only from an operator.
func refuseRevocation(*request) (*response, error) {
	return nil, newUnauthorizedProblem("only an operator can revoke a certificate, with `septet cert revoke`")
}
