package instances

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"time"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/util/wait"
	"sigs.k8s.io/controller-runtime/pkg/client"
)

const (
	checkpointName, checkpointKey = "septet-shares", "certificates.json"
	// checkpointInterval bounds the writes to etcd, and the time whose certificates the successor of a crashed leader does not count.
	checkpointInterval = 5 * time.Second
	loadRetryDelay     = 300 * time.Millisecond
	// finalSaveTimeout bounds the delay of the release of the Lease.
	finalSaveTimeout = time.Second
	// A checkpoint rounds each expiry up to one of bucketsPerLifetime times, and has only the namespaces with the most
	// certificates. It then fits a ConfigMap.
	bucketsPerLifetime      = 8
	maxCheckpointNamespaces = 2000
)

// certificateCounts maps a namespace and a Unix minute to the number of its certificates that expire by then.
type certificateCounts map[string]map[int64]int

func (a *allowance) exportCounts(lifetime time.Duration) certificateCounts {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	bucketMinutes := int64(lifetime/bucketsPerLifetime/time.Minute) + 1
	counts, totals := certificateCounts{}, map[string]int{}
	for minute, countsByNamespace := range a.countsByMinute {
		for namespace, count := range countsByNamespace {
			if counts[namespace] == nil {
				counts[namespace] = map[int64]int{}
			}
			counts[namespace][(minute+bucketMinutes-1)/bucketMinutes*bucketMinutes] += count
			totals[namespace] += count
		}
	}
	namespaces := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(cmp.Compare(totals[b], totals[a]), cmp.Compare(a, b)) })
	for _, namespace := range namespaces[min(len(namespaces), maxCheckpointNamespaces):] {
		delete(counts, namespace)
	}
	return counts
}

func (a *allowance) importCounts(counts certificateCounts, now time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.releaseExpired(now)
	for namespace, countsByMinute := range counts {
		for minute, count := range countsByMinute {
			if minute >= a.firstMinute && count > 0 && a.budget.Reserve(namespace, count, math.MaxInt32) {
				a.addCount(namespace, minute, count)
			}
		}
	}
}

// A Checkpointer carries the namespaces' counts of unexpired certificates from one leader to the next, in a ConfigMap of
// Namespace. Septet counts them only by host, and a tenant can delete its requests.
type Checkpointer struct {
	Registry  *Registry
	Client    client.Client
	Namespace string
	Logger    *slog.Logger

	isLoaded bool
}

// Load waits for the predecessor's counts, unless the ConfigMap is missing, forbidden or invalid. Call it before the first issuance.
func (c *Checkpointer) Load(ctx context.Context) error {
	return wait.PollUntilContextCancel(ctx, loadRetryDelay, true, func(ctx context.Context) (isDone bool, _ error) {
		err := c.runStep(ctx, c.loadCounts)
		return c.isLoaded || apierrors.IsNotFound(err) || apierrors.IsForbidden(err), nil
	})
}

// Run saves the counts until ctx ends, and then once more for the successor.
func (c *Checkpointer) Run(ctx context.Context) error {
	wait.UntilWithContext(ctx, func(ctx context.Context) {
		if c.isLoaded {
			_ = c.runStep(ctx, c.saveCounts)
		} else {
			_ = c.runStep(ctx, c.loadCounts)
		}
	}, checkpointInterval)
	if c.isLoaded {
		final, cancel := context.WithTimeout(context.WithoutCancel(ctx), finalSaveTimeout)
		defer cancel()
		_ = c.runStep(final, c.saveCounts)
	}
	return nil
}

// runStep logs the error that it returns.
func (c *Checkpointer) runStep(ctx context.Context, step func(context.Context) error) error {
	call, cancel := context.WithTimeout(ctx, checkpointInterval)
	defer cancel()
	err := step(call)
	if err != nil && !errors.Is(ctx.Err(), context.Canceled) {
		c.Logger.Error("cannot keep the namespaces' counts of certificates", "configmap", checkpointName, "error", err)
	}
	return err
}

func (c *Checkpointer) loadCounts(ctx context.Context) error {
	var stored corev1.ConfigMap
	if err := c.Client.Get(ctx, types.NamespacedName{Namespace: c.Namespace, Name: checkpointName}, &stored); err != nil {
		return err
	}
	c.isLoaded = true
	var counts certificateCounts
	if err := json.Unmarshal([]byte(cmp.Or(stored.Data[checkpointKey], "{}")), &counts); err != nil {
		return fmt.Errorf("%s: %w", checkpointKey, err)
	}
	c.Registry.allowance.importCounts(counts, time.Now())
	return nil
}

// saveCounts also sends unchanged counts, since the ConfigMap may have been restored or replaced. etcd then gets no write if it was not.
func (c *Checkpointer) saveCounts(ctx context.Context) error {
	encoded, err := json.Marshal(c.Registry.allowance.exportCounts(c.Registry.config.GetLeaseLifetime()))
	if err != nil {
		return err
	}
	patch, err := json.Marshal(map[string]any{"data": map[string]string{checkpointKey: string(encoded)}})
	if err != nil {
		return err
	}
	target := &corev1.ConfigMap{ObjectMeta: metav1.ObjectMeta{Namespace: c.Namespace, Name: checkpointName}}
	return c.Client.Patch(ctx, target, client.RawPatch(types.MergePatchType, patch))
}
