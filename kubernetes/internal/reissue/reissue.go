// Package reissue makes cert-manager replace each certificate that is revoked, or whose root is retired. cert-manager reads no
// CRL, and a new pod would mount the same Secret.
//
// Invariant: a request affects only its owner, in its own namespace, and only while it is that Certificate's latest revision.
package reissue

import (
	"context"
	"encoding/json"
	"log/slog"
	"slices"
	"sync"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/util/wait"
	"sigs.k8s.io/controller-runtime/pkg/client"

	"github.com/lomafreight/septet/internal/host/revocation"
	"github.com/lomafreight/septet/kubernetes/internal/fairqueue"
	"github.com/lomafreight/septet/kubernetes/internal/objects"
	"github.com/lomafreight/septet/schema"
)

const (
	workerCount = 8
	// scanInterval bounds the scans of all requests while revocations continue.
	scanInterval = 2 * time.Second
	// progressInterval separates the reads of a Certificate that cert-manager is issuing.
	progressInterval = 30 * time.Second
	// failureDelay follows a failed issuance, as in cert-manager, which repeats only those that it has started itself.
	failureDelay     = time.Hour
	callTimeout      = 30 * time.Second
	conditionIssuing = "Issuing"
)

// A Controller sets the condition Issuing of Certificates, as `cmctl renew` does.
type Controller struct {
	// Requests has cert-manager's CertificateRequests.
	Requests *objects.Store[objects.Request]
	// GetList returns the latest confirmed CRL.
	GetList func() *revocation.List
	Client  client.Client
	Logger  *slog.Logger

	// replaced maps the key of each request whose certificate is no longer in use to its replacement.
	replaced sync.Map
}

// A replacement holds only until the next list of the requests, since a restore of etcd can bring a certificate back into use.
type replacement struct {
	uid       types.UID
	listCount int64
}

// A certificateStatus has the fields of a Certificate that a Controller reads.
type certificateStatus struct {
	Status struct {
		Revision        int64       `json:"revision"`
		LastFailureTime metav1.Time `json:"lastFailureTime"`
		// Conditions are written back, so they keep every field.
		Conditions []map[string]any `json:"conditions"`
	} `json:"status"`
}

// Run returns when ctx ends.
func (c *Controller) Run(ctx context.Context) error {
	return fairqueue.Run(ctx, fairqueue.Config{Name: "certificates", WorkerCount: workerCount, Watch: c.watchChanges, Reconcile: c.reconcileRequest, Logger: c.Logger})
}

func (c *Controller) watchChanges(ctx context.Context, enqueue func(fairqueue.Key)) {
	enqueueIfEnded := func(request *objects.Request) {
		if c.checkCertificate(request) != nil {
			enqueue(request.GetKey())
		}
	}
	c.Requests.Watch(ctx, func(previous, current *objects.Request) {
		if current == nil {
			c.replaced.Delete(previous.GetKey())
		}
		enqueueIfEnded(current)
	})
	var scanned *revocation.List
	var scannedListCount int64
	go wait.UntilWithContext(ctx, func(context.Context) {
		if list, listCount := c.GetList(), c.Requests.CountLists(); list != scanned || listCount != scannedListCount {
			scanned, scannedListCount = list, listCount
			for _, request := range c.Requests.List(metav1.NamespaceAll) {
				enqueueIfEnded(request)
			}
		}
	}, scanInterval)
}

// checkCertificate returns why the certificate of request, which may be nil, must be replaced, or nil.
func (c *Controller) checkCertificate(request *objects.Request) error {
	if request == nil || request.Issued == nil {
		return nil
	}
	if stored, _ := c.replaced.Load(request.GetKey()); stored == (replacement{request.UID, c.Requests.CountLists()}) {
		return nil
	}
	name := schema.InstanceName{Service: request.Issued.OwnerName, Instance: string(request.UID)}
	return revocation.CheckCertificate(c.GetList(), name, request.Issued.GetLeaf(), time.Time{}) // cert-manager handles the expiry.
}

func (c *Controller) reconcileRequest(ctx context.Context, key fairqueue.Key) (retryDelay time.Duration, err error) {
	listCount, request := c.Requests.CountLists(), c.Requests.Get(key)
	cause := c.checkCertificate(request)
	if cause == nil {
		return 0, nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	issued, owner := request.Issued, objects.NewUnstructured(c.Requests.Kind.GroupVersion().WithKind(objects.CertificateKind))
	if err := c.Client.Get(ctx, types.NamespacedName{Namespace: key.Namespace, Name: issued.OwnerName}, owner); client.IgnoreNotFound(err) != nil {
		return 0, err
	}
	var fields certificateStatus
	if err := runtime.DefaultUnstructuredConverter.FromUnstructured(owner.Object, &fields); err != nil {
		return 0, err
	}
	status := &fields.Status
	isIssuing := slices.ContainsFunc(status.Conditions, func(c map[string]any) bool { return c["type"] == conditionIssuing && c["status"] == "True" })
	switch remainingDelay := time.Until(status.LastFailureTime.Add(failureDelay)); {
	case owner.GetUID() != issued.OwnerUID || status.Revision > issued.Revision:
		c.replaced.Store(key, replacement{request.UID, listCount})
		return 0, nil
	case isIssuing || status.Revision < issued.Revision:
		return progressInterval, nil
	case remainingDelay > 0:
		return remainingDelay, nil
	}
	conditions := slices.DeleteFunc(status.Conditions, func(c map[string]any) bool { return c["type"] == conditionIssuing })
	conditions = append(conditions, map[string]any{
		"type": conditionIssuing, "status": "True", "reason": "Revoked", "message": cause.Error(), "lastTransitionTime": metav1.Now(), "observedGeneration": owner.GetGeneration(),
	})
	patch, err := json.Marshal(map[string]any{"metadata": map[string]any{"resourceVersion": owner.GetResourceVersion()}, "status": map[string]any{"conditions": conditions}})
	if err != nil {
		return 0, err
	}
	if err = c.Client.Status().Patch(ctx, owner, client.RawPatch(types.MergePatchType, patch)); apierrors.IsConflict(err) {
		return scanInterval, nil
	}
	return progressInterval, err
}
