package client_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

func TestLookupsBeforeTheFirstContactFailWithErrNotFresh(t *testing.T) {
	ctx, cluster := startCluster(t)
	for _, id := range allMembers {
		cluster.Stop(id)
	}
	c := newClient(t, cluster)
	lookupCtx, cancelLookup := context.WithTimeout(ctx, 100*time.Millisecond)
	defer cancelLookup()
	if _, err := c.Lookup(lookupCtx, "web"); !errors.Is(err, client.ErrNotFresh) {
		t.Errorf("error of Lookup is %v, expected ErrNotFresh", err)
	}
	watchCtx, cancelWatch := context.WithCancel(ctx)
	defer cancelWatch()
	var reported error
	_ = c.Watch(watchCtx, client.Query{Service: "web"}, func(_ client.Answer, err error) { reported = err; cancelWatch() })
	if !errors.Is(reported, client.ErrNotFresh) {
		t.Errorf("Watch has reported %v, expected ErrNotFresh", reported)
	}
}

func TestContradictoryQueryIsInvalid(t *testing.T) {
	ctx, cluster := startCluster(t)
	c := newClient(t, cluster)
	for _, query := range []client.Query{{Service: "@wiki", Instance: "a"}, {Service: "web", Port: "db", Withdrawn: true}} {
		if _, err := c.Resolve(ctx, query); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("error for %+v is %v, expected ErrInvalid", query, err)
		}
	}
}

func TestDialOfALargeServiceIgnoresADatacenterThatIsNotALabel(t *testing.T) {
	ctx, cluster := startCluster(t)
	c, err := client.New(client.Config{GenesisHash: cluster.GenesisHash, Replicas: cluster.Addresses, HostKey: client.GenerateSigningKey(), Datacenter: "US_East"})
	testutil.RequireNoError(t, err)
	defer c.Close()
	for index := range 49 {
		_, err := c.Register(ctx, schema.InstanceName{Service: "web", Instance: fmt.Sprint(index)}, cluster.Addresses[0])
		testutil.RequireNoError(t, err)
	}
	connection, err := c.Dial(ctx, "web")
	testutil.RequireNoError(t, err)
	connection.Close()
}

func TestLookupsAfterCloseDuringAnOutageFailWithErrClosed(t *testing.T) {
	ctx, cluster := startCluster(t)
	c := newClient(t, cluster)
	testutil.Must(c.Lookup(ctx, "web"))
	for _, id := range allMembers {
		cluster.Stop(id)
	}
	waitUntil(ctx, t, "Lookup fails with ErrNotFresh", func() bool {
		_, err := c.Lookup(ctx, "web")
		return errors.Is(err, client.ErrNotFresh)
	})
	c.Close()
	errorsByMethod := map[string]error{}
	_, errorsByMethod["Lookup"] = c.Lookup(ctx, "web")
	_, errorsByMethod["ResolveCached"] = c.ResolveCached(client.Query{Service: "web"})
	_, errorsByMethod["Dial"] = c.Dial(ctx, "web")
	_, errorsByMethod["GetRevocationList"] = c.GetRevocationList(ctx)
	for method, err := range errorsByMethod {
		if !errors.Is(err, client.ErrClosed) || errors.Is(err, client.ErrNotFresh) {
			t.Errorf("error of %s is %v, expected only ErrClosed", method, err)
		}
	}
}
