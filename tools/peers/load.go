package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// runAtRate starts count requests open loop, and returns the milliseconds from the scheduled start
// of each to its end.
func runAtRate(ctx context.Context, count int, rate float64, request func(ctx context.Context, index int) error) ([]float64, error) {
	group, groupCtx := errgroup.WithContext(ctx)
	latencies, start := make([]float64, count), time.Now()
	for index := 0; index < count && groupCtx.Err() == nil; index++ {
		scheduled := start.Add(time.Duration(float64(index) / rate * float64(time.Second)))
		time.Sleep(time.Until(scheduled))
		group.Go(func() error {
			err := request(groupCtx, index)
			latencies[index] = 1000 * time.Since(scheduled).Seconds()
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return latencies, ctx.Err()
}

// drainBacklog makes count requests, all due at once, on workerCount workers. It returns the
// seconds until the last has ended.
func drainBacklog(ctx context.Context, count, workerCount int, request func(ctx context.Context, worker, index int) error) (float64, error) {
	group, groupCtx := errgroup.WithContext(ctx)
	var startedCount atomic.Int64
	start := time.Now()
	for worker := range min(workerCount, count) {
		group.Go(func() error {
			for index := int(startedCount.Add(1)) - 1; index < count; index = int(startedCount.Add(1)) - 1 {
				if err := request(groupCtx, worker, index); err != nil {
					return fmt.Errorf("request %d: %w", index, err)
				}
			}
			return nil
		})
	}
	err := group.Wait()
	return time.Since(start).Seconds(), err
}

// postJSON sends input and decodes a successful response into output.
func postJSON(ctx context.Context, client *http.Client, url string, input, output any) error {
	body, err := json.Marshal(input)
	if err != nil {
		return err
	}
	body, err = sendRequest(ctx, client, http.MethodPost, url, body)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, output)
}

// sendRequest returns the body of a response with a status below 300.
func sendRequest(ctx context.Context, client *http.Client, method, url string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	if err == nil && response.StatusCode >= http.StatusMultipleChoices {
		err = fmt.Errorf("%s: %s: %.300s", url, response.Status, body)
	}
	return body, err
}
