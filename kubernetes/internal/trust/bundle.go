package trust

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/util/wait"
	"sigs.k8s.io/controller-runtime/pkg/client"

	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/kubernetes/internal/objects"
	"github.com/lomafreight/septet/verify"
)

const (
	// repairInterval is the time after which a ClusterTrustBundle that somebody has deleted is back.
	repairInterval = 10 * time.Second
	writeTimeout   = 30 * time.Second
	fieldOwner     = client.FieldOwner("septet-kubernetes")
)

// A BundlePublisher keeps each issuer's ClusterTrustBundle equal to the roots of Septet. It is safe for concurrent use.
type BundlePublisher struct {
	// Kind is empty if the API server has no ClusterTrustBundle.
	Kind   schema.GroupVersionKind
	Client client.Client
	// Septet is the client that obtains the certificates, so its roots cover each of them.
	Septet *blocking.Client
	// IsActive reports whether Run may write. A quorum must have confirmed the roots of Septet in the last seconds.
	IsActive func() bool
	Logger   *slog.Logger

	writeMutex sync.Mutex
	published  atomic.Pointer[verify.Bundle]
}

// Run publishes each change until ctx ends.
func (p *BundlePublisher) Run(ctx context.Context) error {
	go p.Septet.WatchListState(ctx, func() {})
	var repairAt time.Time
	wait.UntilWithContext(ctx, func(ctx context.Context) {
		if !p.IsActive() {
			return
		}
		isRepairDue := time.Now().After(repairAt)
		if isRepairDue {
			repairAt = time.Now().Add(repairInterval)
		}
		if err := p.publishRoots(ctx, isRepairDue); err != nil && isRepairDue && ctx.Err() == nil {
			p.Logger.Error("cannot publish the roots", "error", err)
		}
	}, time.Second)
	return nil
}

// PublishRoots writes the roots unless they are published. Call it between the issuance of a certificate and its delivery: a
// rotation activates a root once every valid certificate was delivered with it.
func (p *BundlePublisher) PublishRoots(ctx context.Context) error { return p.publishRoots(ctx, false) }

func (p *BundlePublisher) publishRoots(ctx context.Context, isForced bool) error {
	isPublished := func(bundle *verify.Bundle) bool { return !isForced && bundle == p.published.Load() }
	if p.Kind.Empty() || isPublished(p.Septet.Bundle()) {
		return nil
	}
	p.writeMutex.Lock()
	defer p.writeMutex.Unlock()
	bundle := p.Septet.Bundle()
	if isPublished(bundle) {
		return nil
	}
	if err := errors.Join(p.writeBundle(ctx, objects.IssuerFROST, bundle), p.writeBundle(ctx, objects.IssuerRSA, bundle.WithRSA())); err != nil {
		return err
	}
	p.published.Store(bundle)
	return nil
}

func (p *BundlePublisher) writeBundle(ctx context.Context, issuer objects.Issuer, bundle *verify.Bundle) error {
	signerName, object := issuer.QualifyName(objects.SignerName), objects.NewUnstructured(p.Kind)
	name := strings.ReplaceAll(signerName, "/", ":") + ":roots" // The API server requires the signer's name as the prefix.
	object.SetName(name)
	object.Object["spec"] = map[string]any{"signerName": signerName, "trustBundle": encodeDistinctRoots(bundle)}
	patch, err := json.Marshal(object)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	if err := p.Client.Patch(ctx, object, client.RawPatch(types.ApplyPatchType, patch), fieldOwner, client.ForceOwnership); err != nil {
		return fmt.Errorf("write ClusterTrustBundle %s: %w", name, err)
	}
	return nil
}

// encodeDistinctRoots omits what makes the API server reject the whole bundle: an extra root that is a duplicate or no CA.
func encodeDistinctRoots(bundle *verify.Bundle) (encoded string) {
	for _, root := range bundle.ListCertificates() {
		if block := string(credentials.EncodeCertificate(root)); root.IsCA && !strings.Contains(encoded, block) {
			encoded += block
		}
	}
	return encoded
}
