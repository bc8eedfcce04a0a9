// Package signer answers PodCertificateRequests and cert-manager's CertificateRequests.
//
// Invariants:
//   - A certificate has only names of its request's namespace, and the extra names that the Namespace permits. It is handed
//     out only after its receipt is verified and its roots are published.
//   - A refusal is final in Kubernetes, so it is given only for what the request asks. Without a quorum, with a revoked host
//     key or over a limit, the request stays pending.
//   - The signer's only state is in the API server. A failover can log a second certificate for a request, and loses none.
package signer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/tools/record"
	"sigs.k8s.io/controller-runtime/pkg/client"

	"github.com/lomafreight/septet/internal/host/renewal"
	"github.com/lomafreight/septet/kubernetes/internal/fairqueue"
	"github.com/lomafreight/septet/kubernetes/internal/instances"
	"github.com/lomafreight/septet/kubernetes/internal/objects"
	"github.com/lomafreight/septet/schema"
)

const (
	// workerCount sustains 1,000 requests a second at a latency of 250 ms.
	workerCount = 256
	// maxCertificateAge is how long a certificate is kept for another write. With schema.LimitedBackdating it is below maxPodBackdating.
	maxCertificateAge = 2 * time.Minute
	callTimeout       = 30 * time.Second
	maxMessageLength  = 1024
	reasonNotGranted  = "NotGranted"
)

// A refusal is the final answer to a request that can get no certificate.
type refusal struct{ reason, message string }

func (r *refusal) Error() string { return r.message }

// refuseIf returns nil if err is nil. It bounds the message, which may quote the request.
func refuseIf(reason string, err error) error {
	if err == nil {
		return nil
	}
	return &refusal{reason, strings.ToValidUTF8(fmt.Sprintf("%.*s", maxMessageLength, err.Error()), "?")}
}

// A requestKind holds what differs between the two kinds of request.
type requestKind interface {
	// buildIssue returns a *refusal if no certificate can satisfy request.
	buildIssue(request *objects.Request, domain string) (*schema.Issue, error)
	// issueCertificate may return a *refusal too.
	issueCertificate(ctx context.Context, registry *instances.Registry, request *objects.Request, issue *schema.Issue) (*renewal.Certificate, error)
	formatIssued(request *objects.Request, certificate *renewal.Certificate) (status map[string]any)
	formatRefused(request *objects.Request, cause *refusal) (status map[string]any)
}

func newCondition(conditionType string, status metav1.ConditionStatus, reason, message string) objects.Condition {
	return objects.Condition{Type: conditionType, Status: status, Reason: reason, Message: message, LastTransitionTime: metav1.Now()}
}

func formatLogIndex(certificate *renewal.Certificate) string {
	return fmt.Sprint("log index ", certificate.Receipt.Index)
}

// Config configures a Signer.
type Config struct {
	// Issuer selects among Requests. Each has its own workers, so a root that cannot sign delays no other.
	Issuer   objects.Issuer
	Requests *objects.Store[objects.Request]
	Registry *instances.Registry
	Client   client.Client
	// PublishRoots returns once the roots that the Registry's client holds are in the API server.
	PublishRoots func(context.Context) error
	Recorder     record.EventRecorder
	// Answers has the labels kind and result.
	Answers *prometheus.CounterVec
	Logger  *slog.Logger
}

// An answer is what is known about a request that the cache still shows as pending.
type answer struct {
	uid         types.UID
	certificate *renewal.Certificate
	issuedAt    time.Time
	// answered is the object of the cache whose status has been written. A list replaces it, and after a restore of etcd may show it as pending.
	answered *objects.Request
}

// A Signer answers one kind of request for one issuer.
type Signer struct {
	Config
	kind requestKind
	// answers maps a fairqueue.Key to its *answer, which only that key's worker uses.
	answers sync.Map
}

// Run answers requests until ctx ends.
func (s *Signer) Run(ctx context.Context) error {
	return fairqueue.Run(ctx, fairqueue.Config{
		Name: s.Issuer.QualifyName(strings.ToLower(s.Requests.Kind.Kind)), WorkerCount: workerCount, Reconcile: s.reconcileRequest, Logger: s.Logger,
		Watch: func(ctx context.Context, enqueue func(fairqueue.Key)) {
			s.Requests.Watch(ctx, func(previous, current *objects.Request) {
				if s.isPending(current) {
					enqueue(current.GetKey())
				} else if s.isPending(previous) {
					enqueue(previous.GetKey())
				}
			})
		},
	})
}

// isPending reports whether request, which may be nil, awaits the answer of s.
func (s *Signer) isPending(request *objects.Request) bool {
	return request != nil && request.Pending != nil && request.Pending.GetIssuer() == s.Issuer
}

func (s *Signer) reconcileRequest(ctx context.Context, key fairqueue.Key) (retryDelay time.Duration, err error) {
	request := s.Requests.Get(key)
	if !s.isPending(request) {
		s.answers.Delete(key)
		return 0, nil
	}
	stored, _ := s.answers.Load(key)
	known, _ := stored.(*answer)
	if known == nil || known.uid != request.UID || known.answered != request && time.Since(known.issuedAt) > maxCertificateAge {
		known = &answer{uid: request.UID}
		s.answers.Store(key, known)
	}
	if known.answered == request {
		return 0, nil
	}
	if known.certificate == nil {
		known.certificate, err = s.obtainCertificate(ctx, request)
		known.issuedAt = time.Now()
	}
	if cause, isRefused := errors.AsType[*refusal](err); isRefused {
		err = s.writeStatus(ctx, request, known, "refused", s.kind.formatRefused(request, cause))
	} else if err == nil {
		if err = s.PublishRoots(ctx); err == nil {
			err = s.writeStatus(ctx, request, known, "issued", s.kind.formatIssued(request, known.certificate))
		}
	}
	return s.reportDelay(ctx, request, err)
}

// reportDelay tells the request's owner why it is still pending.
func (s *Signer) reportDelay(ctx context.Context, request *objects.Request, err error) (retryDelay time.Duration, _ error) {
	if errors.Is(err, instances.ErrNotHeld) || errors.Is(err, errPodUnknown) || errors.Is(err, errGrantOutdated) {
		// Another queue, watch or poll is usually about to catch up.
		return min(max(time.Since(request.Pending.ReceivedAt)/2, 2*time.Millisecond), instances.GrantInterval), nil
	}
	if err == nil || ctx.Err() != nil {
		return 0, err
	}
	s.Recorder.Eventf(request.NewReference(s.Requests.Kind), corev1.EventTypeWarning, "Delayed", "%.*s", maxMessageLength, err.Error())
	if delayed, isDelayed := errors.AsType[*instances.DelayError](err); isDelayed {
		return delayed.Delay, nil
	}
	return 0, err
}

var errGrantOutdated = errors.New("the grant has not been read since the request arrived")

func (s *Signer) obtainCertificate(ctx context.Context, request *objects.Request) (*renewal.Certificate, error) {
	issue, err := s.kind.buildIssue(request, s.Registry.GetDomain())
	if err != nil {
		return nil, err
	}
	grant := s.Registry.GetGrant()
	if err := cmp.Or(grant.CheckService(issue.Name.Service), grant.CheckIssuer(s.Issuer.GetKind()), grant.CheckExtraNames(issue.ExtraNames, s.Registry.GetDomain())); err != nil {
		if grant.ReadAt.Before(request.Pending.ReceivedAt) {
			return nil, errGrantOutdated
		}
		return nil, refuseIf(reasonNotGranted, err)
	}
	if err := s.checkNamespacePermits(ctx, request.Namespace, issue.ExtraNames); err != nil {
		return nil, err
	}
	issue.AcceptsTerms, issue.UsesRSA = true, s.Issuer == objects.IssuerRSA
	return s.kind.issueCertificate(ctx, s.Registry, request, issue)
}

// writeStatus changes only the version of request that was read. The watch brings any later one.
func (s *Signer) writeStatus(ctx context.Context, request *objects.Request, known *answer, result string, status map[string]any) error {
	patch, err := json.Marshal(map[string]any{"metadata": map[string]any{"resourceVersion": request.ResourceVersion}, "status": status})
	if err != nil {
		return err
	}
	target := new(metav1.PartialObjectMetadata) // The response then omits the certificate.
	target.SetGroupVersionKind(s.Requests.Kind)
	target.Namespace, target.Name = request.Namespace, request.Name
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	switch err = s.Client.Status().Patch(ctx, target, client.RawPatch(types.MergePatchType, patch)); {
	case err == nil:
		known.answered = request
		s.Answers.WithLabelValues(s.Requests.Kind.Kind, result).Inc()
	case !apierrors.IsConflict(err) && !apierrors.IsNotFound(err):
		return fmt.Errorf("write the status: %w", err)
	}
	return nil
}
