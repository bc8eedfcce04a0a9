package config

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/crypto/edsig"
	"github.com/lomafreight/septet/schema"
)

const requestBlockType = "SEPTET REQUEST"

// A RequestFile is a request or a recovery that collects admin signatures offline.
//
// The signed part of a request includes its author, so an unsigned request has a zero author, and
// the first signer takes that role. Copies that are made afterwards can be signed in parallel.
type RequestFile struct {
	GenesisHash schema.Hash
	// Exactly one of Request and Recovery is set.
	Request  *schema.Request
	Recovery *RecoveryRequest
}

// A RecoveryRequest has the fields of the call that asks a member to sign a recovery.
type RecoveryRequest struct {
	Plan           schema.RecoveryPlan
	Approvals      []schema.Approval
	Kept           schema.TreeProof
	ControlReports []schema.ControlReport
}

// Wire implements wire.Message.
func (r *RecoveryRequest) Wire(c *wire.Codec) {
	r.Plan.Wire(c)
	wire.List(c, &r.Approvals, 2*schema.MaxAdmins)
	r.Kept.Wire(c)
	schema.WireControlReports(c, &r.ControlReports)
	if c.Decoding() {
		if err := r.Plan.Validate(); err != nil {
			c.Fail(err)
		}
	}
}

// Wire implements wire.Message.
func (f *RequestFile) Wire(c *wire.Codec) {
	c.Version(schema.FormatVersion)
	f.GenesisHash.Wire(c)
	wire.Optional(c, &f.Request)
	var isEarlierRecovery bool
	if c.Bool(&isEarlierRecovery); isEarlierRecovery {
		c.Fail(errors.New("an earlier release has written this recovery; create another with `septet recover`"))
	}
	wire.Extension(c, &f.Recovery, wire.Optional)
	if (f.Request == nil) == (f.Recovery == nil) {
		c.Fail(errors.New("expected exactly one of a request and a recovery"))
	}
}

// LoadRequestFile reads a request file and verifies the signatures that it has so far.
func LoadRequestFile(path string) (*RequestFile, error) {
	file := new(RequestFile)
	if err := readMessage(path, requestBlockType, file); err != nil {
		return nil, err
	}
	for _, signature := range file.listSignatures() {
		if !edsig.Verify(signature.Key, file.buildSignedMessage(), signature.Signature) {
			return nil, fmt.Errorf("%s: the signature by key %s is invalid", path, signature.Key)
		}
	}
	return file, nil
}

// Encode returns the file's content: a PEM block under summary.
func (f *RequestFile) Encode(summary string) ([]byte, error) {
	const notice = "Septet request. Only the block below is signed; read it with `septet request show`.\n\n"
	return encodeMessage(notice+summary, requestBlockType, f)
}

// ListSigners returns the keys that have signed.
func (f *RequestFile) ListSigners() []schema.PublicKey {
	signers := []schema.PublicKey{}
	for _, signature := range f.listSignatures() {
		signers = append(signers, signature.Key)
	}
	return signers
}

// Sign adds the signature of key, unless the file has it.
func (f *RequestFile) Sign(key ed25519.PrivateKey) {
	if f.Request != nil && f.Request.Author == (schema.PublicKey{}) {
		f.Request.Author, f.Request.Approvals = schema.PublicKeyOf(key), nil
		f.Request.Signature = schema.Sign(key, f.buildSignedMessage())
	}
	f.addSignature(schema.Approval{Key: schema.PublicKeyOf(key), Signature: schema.Sign(key, f.buildSignedMessage())})
}

// Merge adds the signatures of another copy of the same request.
func (f *RequestFile) Merge(other *RequestFile) error {
	if !slices.Equal(f.buildSignedMessage(), other.buildSignedMessage()) {
		return errors.New("the files hold different requests: copy a request only after its first signature")
	}
	for _, signature := range other.listSignatures() {
		f.addSignature(signature)
	}
	return nil
}

func (f *RequestFile) addSignature(signature schema.Approval) {
	switch {
	case slices.Contains(f.ListSigners(), signature.Key):
	case f.Recovery != nil:
		f.Recovery.Approvals = append(f.Recovery.Approvals, signature)
	default:
		f.Request.Approvals = append(f.Request.Approvals, signature)
	}
}

func (f *RequestFile) listSignatures() []schema.Approval {
	switch {
	case f.Recovery != nil:
		return f.Recovery.Approvals
	case f.Request.Author == schema.PublicKey{}:
		return nil
	default:
		return append([]schema.Approval{{Key: f.Request.Author, Signature: f.Request.Signature}}, f.Request.Approvals...)
	}
}

func (f *RequestFile) buildSignedMessage() []byte {
	if f.Recovery != nil {
		return f.Recovery.Plan.ApprovalMessage(f.GenesisHash)
	}
	return schema.RequestMessage(f.GenesisHash, f.Request.ID(f.GenesisHash))
}
