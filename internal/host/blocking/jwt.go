package blocking

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/crypto/thresholdrsa"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/schema"
)

// ErrNoJWTKey says that the bundle of the client has no active JWT key.
var ErrNoJWTKey = errors.New("the cluster has no active JWT key; see `septet rsa list`")

// A JWT is an issued JWT-SVID.
type JWT struct {
	// Token is a bearer token, in the compact serialization.
	Token            string
	Key              schema.RSARootID
	IssuedAt, Expiry time.Time
	// HeadTime is the cluster's time during the call that returned the token.
	HeadTime time.Time
}

// IssueJWT returns a JWT-SVID of an instance that the host holds, once its signature and its receipt are verified. It takes the key
// from Bundle, so the caller must follow the CRL.
func (c *Client) IssueJWT(ctx context.Context, name schema.InstanceName, audiences []string) (*JWT, error) {
	if err := errors.Join(name.Validate(), schema.ValidateAudiences(audiences)); err != nil {
		return nil, err
	}
	bundle := c.Bundle()
	if bundle == nil || bundle.FindActiveJWTKey() == nil {
		return nil, ErrNoJWTKey
	}
	key := bundle.FindActiveJWTKey()
	operation := &schema.IssueJWT{Name: name, Audiences: audiences, Key: key.ID}
	blinding, err := thresholdrsa.NewBlinding(rand.Reader, key.Modulus, operation.BuildBlindingContext())
	if err != nil {
		return nil, err
	}
	operation.Blinding, operation.BlindingProof = blinding.Factor, blinding.Proof
	// Build runs again only if its request has not committed, so the blinding hides one signature.
	result, err := Await(ctx, c, func(scope *sched.Scope, done func(*submit.Result, error)) {
		c.core.Submitter.Execute(scope, submit.Request{Build: submit.Fixed(operation), NeedsCertificate: true, FailsOverQuota: true}, done)
	})
	if err != nil {
		return nil, err
	}
	parsed, _ := schema.ParseEntry(result.Receipt.Entry) // The submitter has verified it and its type.
	entry := parsed.(*schema.CertificateEntry)
	signingInput, encodingErr := pki.NewProfile(c.Chain().Genesis()).EncodeCertificateTBS(result.Receipt.Index, entry)
	signature, err := blinding.Unblind(entry.TBSHash, result.BlindedSignature)
	if err = errors.Join(encodingErr, err); err != nil {
		return nil, fmt.Errorf("JWT of entry %d: %w", result.Receipt.Index, err)
	}
	return &JWT{
		Token: pki.AssembleJWT(signingInput, signature), Key: key.ID,
		IssuedAt: entry.NotBefore.Time(), Expiry: entry.NotAfter.Time(), HeadTime: result.Receipt.Head.Seal.Time.Time(),
	}, nil
}
