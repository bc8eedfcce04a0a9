package trust

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"time"

	corev1 "k8s.io/api/core/v1"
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
		if latest := w.Source.latest.Load(); latest != enqueued {
			enqueued = latest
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
	configMap := w.ConfigMaps.Get(key)
	if configMap == nil {
		return 0, nil
	}
	if !w.Source.HasQuorum() { // A successor may have written later values.
		return configMapInterval, nil
	}
	data, err := listChanges(configMap, w.Source.latest.Load())
	if err != nil {
		w.Recorder.Event(configMap.NewReference(w.ConfigMaps.Kind), corev1.EventTypeWarning, "RevocationListTooLong", err.Error())
		w.Logger.Error("cannot publish the CRL", "namespace", key.Namespace, "error", err)
	}
	if len(data) == 0 {
		return 0, nil
	}
	patch, err := json.Marshal(map[string]any{"data": data})
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	target := &corev1.ConfigMap{ObjectMeta: metav1.ObjectMeta{Namespace: key.Namespace, Name: key.Name}}
	return 0, client.IgnoreNotFound(w.Client.Patch(ctx, target, client.RawPatch(types.MergePatchType, patch), fieldOwner))
}

// listChanges returns the values that configMap lacks. With an error it still returns the roots.
func listChanges(configMap *objects.ConfigMap, latest *snapshot) (data map[string]string, err error) {
	data = map[string]string{}
	if configMap.RootsDigest != latest.rootsDigest {
		data[objects.RootsKey] = latest.roots
	}
	if length := len(latest.roots) + len(latest.revocationList); length > corev1.MaxSecretSize { // A ConfigMap has the same limit.
		return data, fmt.Errorf("%s is out of date, since the CRL and the roots have %d bytes; fetch it from the controller over HTTP", objects.RevocationListKey, length)
	}
	if configMap.RevocationListDigest != latest.revocationListDigest {
		data[objects.RevocationListKey] = latest.revocationList
	}
	return data, nil
}
