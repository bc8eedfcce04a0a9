package objects

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"k8s.io/apimachinery/pkg/api/meta"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/resourceversion"
	"k8s.io/apimachinery/pkg/util/wait"
	"k8s.io/apimachinery/pkg/watch"
)

const (
	// replaySeconds is how long the API server gets to send the changes that it already has. It accepts no less.
	replaySeconds = 1
	// catchUpTimeout bounds one attempt, and catchUpRetryDelay follows its failure.
	catchUpTimeout, catchUpRetryDelay = 10 * time.Second, time.Second
	catchUpPollInterval               = 10 * time.Millisecond
)

// WaitUntilCurrent returns once s has every change that precedes the call, or with the end of ctx. A watch that has
// synced can lag while it reconnects. See journal/bugs/endpoints/kubernetes-successor-with-outdated-watch.md.
func (s *Store[T]) WaitUntilCurrent(ctx context.Context, logger *slog.Logger) error {
	return wait.PollUntilContextCancel(ctx, catchUpRetryDelay, true, func(ctx context.Context) (bool, error) {
		attempt, cancel := context.WithTimeout(ctx, catchUpTimeout)
		defer cancel()
		version, err := s.findLatestChange(attempt)
		if err == nil {
			err = wait.PollUntilContextCancel(attempt, catchUpPollInterval, true, func(context.Context) (bool, error) {
				order, err := resourceversion.CompareResourceVersion(s.getVersion(), version)
				return order >= 0, err
			})
		}
		if err != nil && ctx.Err() == nil {
			logger.Warn("waiting for a watch to catch up", "kind", s.Kind.Kind, "resource_version", s.getVersion(), "expected", version, "error", err)
		}
		return err == nil, nil
	})
}

// findLatestChange returns a resource version that s will reach, and after which no change precedes the call. That of a
// list is of all kinds, so s might reach it only with the next bookmark. A second watch shows the changes up to there.
func (s *Store[T]) findLatestChange(ctx context.Context) (version string, err error) {
	list, err := s.source.ListWithContext(ctx, metav1.ListOptions{Limit: 1})
	if err != nil {
		return "", err
	}
	listMeta, err := meta.ListAccessor(list)
	if err != nil {
		return "", err
	}
	version, startedAt := s.getVersion(), time.Now()
	events, err := s.source.WatchWithContext(ctx, metav1.ListOptions{ResourceVersion: version, TimeoutSeconds: new(int64(replaySeconds))})
	if err != nil {
		return "", err
	}
	defer events.Stop()
	for {
		if order, err := resourceversion.CompareResourceVersion(version, listMeta.GetResourceVersion()); err != nil || order >= 0 {
			return version, err
		}
		event, isOpen := <-events.ResultChan()
		switch object, isObject := event.Object.(metav1.Object); {
		case !isOpen && time.Since(startedAt) < replaySeconds*time.Second:
			return "", fmt.Errorf("the watch from resource version %s has ended early", version)
		case !isOpen:
			return version, ctx.Err()
		case event.Type == watch.Error || !isObject: // The API server no longer has those changes.
			return listMeta.GetResourceVersion(), nil
		case event.Type != watch.Bookmark:
			version = object.GetResourceVersion()
		}
	}
}
