package trust

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"time"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/util/wait"
	"k8s.io/client-go/tools/record"
	"sigs.k8s.io/controller-runtime/pkg/client"

	"github.com/lomafreight/septet/kubernetes/internal/fairqueue"
	"github.com/lomafreight/septet/kubernetes/internal/objects"
)

const (
	// configMapInterval bounds the writes to etcd while revocations continue.
	configMapInterval    = 2 * time.Second
	configMapWorkerCount = 8
)

// A ConfigMapWriter fills each ConfigMap of its Source's issuer. It creates none, so it needs no access to any other.
// Every pod runs one, since no pod leads once the controller's key is revoked.
type ConfigMapWriter struct {
	Source     *Source
	ConfigMaps *objects.Store[objects.ConfigMap]
	Client     client.Client
	Recorder   record.EventRecorder
	Logger     *slog.Logger
}

// Run returns when ctx ends.
func (w *ConfigMapWriter) Run(ctx context.Context) error {
	return fairqueue.Run(ctx, fairqueue.Config{
		Name: w.Source.Issuer.QualifyName("configmaps"), WorkerCount: configMapWorkerCount, Watch: w.watchChanges, Reconcile: w.reconcileConfigMap, Logger: w.Logger,
	})
}

func (w *ConfigMapWriter) watchChanges(ctx context.Context, enqueue func(fairqueue.Key)) {
	var enqueued *snapshot
	go wait.UntilWithContext(ctx, func(context.Context) {
		if latest := w.Source.latest.Load(); latest != nil && latest.snapshot != enqueued {
			enqueued = latest.snapshot
			for _, configMap := range w.ConfigMaps.List(metav1.NamespaceAll) {
				enqueue(configMap.GetKey())
			}
		}
	}, configMapInterval)
	w.ConfigMaps.Watch(ctx, func(_, current *objects.ConfigMap) {
		if current != nil {
			enqueue(current.GetKey())
		}
	})
}

func (w *ConfigMapWriter) reconcileConfigMap(ctx context.Context, key fairqueue.Key) (retryDelay time.Duration, err error) {
	configMap, latest := w.ConfigMaps.Get(key), w.Source.latest.Load()
	if configMap == nil || latest == nil {
		return 0, nil
	}
	data, overflow := listChanges(configMap, latest.snapshot)
	if len(data) == 0 {
		return 0, nil
	}
	if !mayReplace(configMap, latest) {
		return configMapInterval, nil
	}
	if overflow != nil {
		w.Recorder.Event(configMap.NewReference(w.ConfigMaps.Kind), corev1.EventTypeWarning, "RevocationListTooLong", overflow.Error())
		w.Logger.Error("cannot publish the CRL", "namespace", key.Namespace, "error", overflow)
	}
	patch, err := json.Marshal(map[string]any{"metadata": map[string]any{"resourceVersion": configMap.ResourceVersion}, "data": data})
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	target := &corev1.ConfigMap{ObjectMeta: metav1.ObjectMeta{Namespace: key.Namespace, Name: key.Name}}
	err = w.Client.Patch(ctx, target, client.RawPatch(types.MergePatchType, patch), fieldOwner)
	if apierrors.IsConflict(err) || apierrors.IsNotFound(err) { // The watch brings the other change.
		return 0, nil
	}
	return 0, err
}

// mayReplace reports whether writing latest cannot undo what a pod with a later CRL has written.
func mayReplace(configMap *objects.ConfigMap, latest *confirmation) bool {
	stored := configMap.ListVersion
	switch order := latest.version.Compare(stored); {
	case order > 0:
		return stored.Number > 0 || latest.isCurrent()
	case order < 0 && stored.Number == latest.version.Number && latest.lacksRSAList:
		return false
	default: // If a later confirmation finds no later CRL, the value is a tenant's, or of a branch that a recovery has dropped.
		return latest.confirmedAt.After(configMap.ReceivedAt)
	}
}

// listChanges returns the values that configMap lacks. CRLs that do not fit are replaced by a text that says so, since
// the earlier ones would pass for current.
func listChanges(configMap *objects.ConfigMap, latest *snapshot) (data map[string]string, overflow error) {
	data = map[string]string{}
	if configMap.RootsDigest != latest.rootsDigest {
		data[objects.RootsKey] = latest.roots
	}
	revocationList, digest := latest.revocationList, latest.revocationListDigest
	if length := len(latest.roots) + len(revocationList); length > corev1.MaxSecretSize { // A ConfigMap has the same limit.
		overflow = fmt.Errorf("%s has no CRL, since the CRLs and the roots have %d bytes; fetch them from the controller over HTTP", objects.RevocationListKey, length)
		revocationList = latest.version.FormatOverflow()
		digest = objects.ComputeDigest(revocationList)
	}
	if configMap.RevocationListDigest != digest {
		data[objects.RevocationListKey] = revocationList
	}
	return data, overflow
}
