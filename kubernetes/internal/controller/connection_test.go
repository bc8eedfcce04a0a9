package controller

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/runtime/schema"
)

func TestSocketsAreClosedAtGrowingIntervalsUntilAProbeIsAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 220*time.Second)
		defer cancel()
		start := time.Now()
		probe := func(context.Context) error {
			if elapsed := time.Since(start); elapsed >= 160*time.Second && elapsed <= 210*time.Second {
				return apierrors.NewNotFound(schema.GroupResource{}, name)
			}
			return context.DeadlineExceeded
		}
		var closedAt []float64
		reconnectAfterFailures(ctx, probe, func() { closedAt = append(closedAt, time.Since(start).Seconds()) }, slog.New(slog.DiscardHandler))
		if actual, expected := fmt.Sprint(closedAt), "[6 18 42 90 150 216]"; actual != expected {
			t.Errorf("the sockets are closed after %s seconds, expected %s", actual, expected)
		}
	})
}
