package grpcresolver_test

import (
	"context"
	"errors"
	"net/url"
	"testing"
	"time"

	"google.golang.org/grpc/resolver"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/client/grpcresolver"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

// A recordingChannel sends nil for each state, and each error.
type recordingChannel struct {
	resolver.ClientConn
	results chan error
}

func (c recordingChannel) ReportError(err error) { c.results <- err }

func (c recordingChannel) UpdateState(resolver.State) error {
	c.results <- nil
	return nil
}

func TestResolverRestartsAfterAnOverload(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cluster := mockcluster.Start(t, time.Hour)
	c, err := client.New(client.Config{GenesisHash: cluster.GenesisHash, Replicas: cluster.Addresses, HostKey: client.GenerateSigningKey()})
	testutil.RequireNoError(t, err)
	defer c.Close()
	watchContext, cancelWatches := context.WithCancel(ctx)
	defer cancelWatches()
	for err == nil {
		results := make(chan error, 1)
		sendResult := func(err error) {
			select {
			case results <- err:
			default:
			}
		}
		go func() {
			sendResult(c.Watch(watchContext, client.Query{Service: "other"}, func(client.Answer, error) { sendResult(nil) }))
		}()
		err = <-results
	}

	channel := recordingChannel{results: make(chan error, 1024)}
	built, err := grpcresolver.NewBuilder(c).Build(resolver.Target{URL: url.URL{Path: "/web"}}, channel, resolver.BuildOptions{})
	testutil.RequireNoError(t, err)
	defer built.Close()
	if err = <-channel.results; !errors.Is(err, client.ErrOverloaded) {
		t.Fatalf("first result is %v, expected ErrOverloaded", err)
	}
	cancelWatches()
	for err != nil {
		select {
		case err = <-channel.results:
		case <-ctx.Done():
			t.Fatalf("last result is %v, expected a state", err)
		}
	}
}
