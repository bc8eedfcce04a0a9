package instances

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/util/wait"
	"sigs.k8s.io/controller-runtime/pkg/client"
)

const (
	checkpointName, checkpointKey = "septet-shares", "certificates.json"
	// checkpointInterval bounds the writes to etcd, and the time whose certificates a successor does not count.
	checkpointInterval = 5 * time.Second
	// A checkpoint rounds each expiry up to one of bucketsPerLifetime times, and has only the namespaces with the most
	// certificates. It then fits a ConfigMap.
	bucketsPerLifetime      = 8
	maxCheckpointNamespaces = 2000
)

// certificateCounts maps a namespace and a Unix minute to the number of its certificates that expire by then.
type certificateCounts map[string]map[int64]int

func (a *allowance) exportCounts(lifetime time.Duration) certificateCounts {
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
	saved    string
}

// Run saves the counts until ctx ends.
func (c *Checkpointer) Run(ctx context.Context) error {
	wait.UntilWithContext(ctx, c.Synchronize, checkpointInterval)
	return nil
}

// Synchronize loads the predecessor's counts until that has succeeded, and afterwards saves them. Call it before the first issuance.
func (c *Checkpointer) Synchronize(ctx context.Context) {
	call, cancel := context.WithTimeout(ctx, checkpointInterval)
	defer cancel()
	step := c.saveCounts
	if !c.isLoaded {
		step = c.loadCounts
	}
	if err := step(call); err != nil && ctx.Err() == nil {
		c.Logger.Error("cannot keep the namespaces' counts of certificates", "configmap", checkpointName, "error", err)
	}
}

func (c *Checkpointer) loadCounts(ctx context.Context) error {
	var stored corev1.ConfigMap
	if err := c.Client.Get(ctx, types.NamespacedName{Namespace: c.Namespace, Name: checkpointName}, &stored); err != nil {
		return err
	}
	c.isLoaded, c.saved = true, cmp.Or(stored.Data[checkpointKey], "{}")
	var counts certificateCounts
	if err := json.Unmarshal([]byte(c.saved), &counts); err != nil {
		return fmt.Errorf("%s: %w", checkpointKey, err)
	}
	return c.Registry.client.RunOnLoop(func() { c.Registry.allowance.importCounts(counts, time.Now()) })
}

func (c *Checkpointer) saveCounts(ctx context.Context) error {
	var counts certificateCounts
	if err := c.Registry.client.RunOnLoop(func() { counts = c.Registry.allowance.exportCounts(c.Registry.config.GetLeaseLifetime()) }); err != nil {
		return err
	}
	encoded, err := json.Marshal(counts)
	if err != nil || string(encoded) == c.saved {
		return err
	}
	patch, err := json.Marshal(map[string]any{"data": map[string]string{checkpointKey: string(encoded)}})
	if err != nil {
		return err
	}
	target := &corev1.ConfigMap{ObjectMeta: metav1.ObjectMeta{Namespace: c.Namespace, Name: checkpointName}}
	if err := c.Client.Patch(ctx, target, client.RawPatch(types.MergePatchType, patch)); err != nil {
		return err
	}
	c.saved = string(encoded)
	return nil
}
