package acme

import (
	"bytes"
	"encoding/json"
	"net/http"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// The statuses of accounts, authorizations and orders.
const (
	statusReady       = "ready"
	statusProcessing  = "processing"
	statusValid       = "valid"
	statusInvalid     = "invalid"
	statusDeactivated = "deactivated"
)

const maxIDLength = 32

// An account is immutable. It has no contacts, since the agent sends no mail.
type account struct {
	ID            string
	PublicKeyInfo []byte
	IsDeactivated bool
}

func (a *account) Wire(c *wire.Codec) {
	c.String(&a.ID, maxIDLength)
	c.Bytes(&a.PublicKeyInfo, schema.MaxPublicKeyInfoLength)
	c.Bool(&a.IsDeactivated)
}

func (a *account) checkActive() error {
	if a.IsDeactivated {
		return newProblem(http.StatusUnauthorized, "unauthorized", "the account is deactivated") // section 7.3.6 of RFC 8555
	}
	return nil
}

func (r *request) formatAccountURL(b *binding, a *account) string {
	return r.baseURL + "/account/" + FormatKeyID(b.name) + "/" + a.ID
}

func (r *request) describeAccount(b *binding, a *account) *response {
	url, status := r.formatAccountURL(b, a), statusValid
	if a.IsDeactivated {
		status = statusDeactivated
	}
	return &response{location: url, body: object{"status": status, "orders": url + "/orders"}}
}

func (s *Server) findAccountByKey(publicKeyInfo []byte) (*binding, *account) {
	for _, b := range s.bindings {
		if found := b.findAccount(func(a *account) bool { return bytes.Equal(a.PublicKeyInfo, publicKeyInfo) }); found != nil {
			return b, found
		}
	}
	return nil, nil
}

func (s *Server) createAccount(r *request) (*response, error) {
	var payload struct {
		OnlyReturnExisting     bool
		ExternalAccountBinding json.RawMessage
	}
	if err := r.decodePayload(&payload); err != nil {
		return nil, err
	}
	switch b, existing := s.findAccountByKey(r.publicKeyInfo); {
	case existing != nil:
		return r.describeAccount(b, existing), existing.checkActive()
	case payload.OnlyReturnExisting:
		return nil, newProblem(http.StatusBadRequest, "accountDoesNotExist", "no account has this key")
	case payload.ExternalAccountBinding == nil:
		return nil, newProblem(http.StatusForbidden, "externalAccountRequired", "a new account needs the key ID <instance>.<service> and that instance's binding key")
	}
	b, err := s.verifyBinding(r, payload.ExternalAccountBinding)
	if err != nil {
		return nil, err
	}
	created := &account{ID: generateID(), PublicKeyInfo: r.publicKeyInfo}
	if err := b.putAccount(r, created); err != nil {
		return nil, err
	}
	s.config.Logger.Info("ACME account created", "instance", b.name.String(), "account", created.ID)
	result := r.describeAccount(b, created)
	result.isCreated, result.body["externalAccountBinding"] = true, payload.ExternalAccountBinding
	return result, nil
}

// verifyBinding returns the binding whose MAC covers the key that signed r.
func (s *Server) verifyBinding(r *request, encoded []byte) (*binding, error) {
	m, err := parseMessage(encoded, macAlgorithms, r.Request)
	if err != nil {
		return nil, err
	}
	if m.Nonce != "" {
		return nil, newMalformedProblem("the external account binding has a nonce")
	}
	if b := s.bindings[m.KeyID]; b != nil {
		if payload, err := m.signature.Verify(b.key); err == nil && isSameKey(payload, r.publicKeyInfo) {
			return b, nil
		}
	}
	return nil, newUnauthorizedProblem("the external account binding with key ID %q is invalid; expected <instance>.<service> and that instance's binding key", m.KeyID)
}

func (r *request) checkAccountPath() error {
	if r.PathValue("keyID") != FormatKeyID(r.binding.name) || r.PathValue("account") != r.account.ID {
		return newUnauthorizedProblem("%s belongs to another account", r.URL.Path)
	}
	return nil
}

func updateAccount(r *request) (*response, error) {
	var payload struct{ Status string }
	if err := r.checkAccountPath(); err != nil {
		return nil, err
	}
	if err := r.decodePayload(&payload); err != nil {
		return nil, err
	}
	if payload.Status != statusDeactivated {
		return r.describeAccount(r.binding, r.account), nil
	}
	changed := &account{ID: r.account.ID, PublicKeyInfo: r.publicKeyInfo, IsDeactivated: true}
	return r.describeAccount(r.binding, changed), r.binding.putAccount(r, changed)
}

func (s *Server) changeAccountKey(r *request) (*response, error) {
	inner, err := parseMessage(r.payload, signatureAlgorithms, r.Request)
	if err != nil {
		return nil, err
	}
	if inner.Nonce != "" {
		return nil, newMalformedProblem("the inner JWS has a nonce")
	}
	encoded, newPublicKeyInfo, err := inner.verifyEmbeddedKey()
	if err != nil {
		return nil, err
	}
	var payload struct {
		Account string
		OldKey  json.RawMessage
	}
	if json.Unmarshal(encoded, &payload) != nil || payload.Account != r.accountURL || !isSameKey(payload.OldKey, r.publicKeyInfo) {
		return nil, newMalformedProblem(`the inner JWS does not have the "account" and "oldKey" that signed the request`)
	}
	if b, existing := s.findAccountByKey(newPublicKeyInfo); existing != nil {
		return nil, newProblem(http.StatusConflict, "malformed", "an account has the new key").withHeader("Location", r.formatAccountURL(b, existing))
	}
	changed := &account{ID: r.account.ID, PublicKeyInfo: newPublicKeyInfo}
	return r.describeAccount(r.binding, changed), r.binding.putAccount(r, changed)
}
