package chaos

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/client/hostconfig"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/testing/history"
	"github.com/lomafreight/septet/schema"
)

// lostReplyValidity is the validity of a request whose replies are lost.
const lostReplyValidity = 3 * time.Second

// runShortLivedClients repeats operations from clients that make one call each. They start from a replica
// that is cut off from its peers. Another client then loses its replies until its request has expired.
func (e *episode) runShortLivedClients(ctx context.Context) error {
	stale := e.observer.Chain().Latest().ByName(e.targets[0])
	name := schema.InstanceName{Service: "probe", Instance: "short-lived-" + strconv.FormatInt(int64(history.Now()), 36)}
	if err := e.enrollHost(ctx, name.Instance, devcluster.HostGroup, stale.Datacenter); err != nil {
		return err
	}
	config, err := hostconfig.Load(e.getHostConfigPath(name.Instance))
	if err != nil {
		return err
	}
	config.StateFile, config.Replicas = "", []string{stale.Address}
	err = e.injectSplit(stale.Name)
	for _, address := range []string{"10.0.0.1:80", "10.0.0.2:80", "10.0.0.1:80", "", "10.0.0.1:80", ""} {
		err = errors.Join(err, e.withNewClient(config, func(calls *recorder) { calls.recordEndpointChange(ctx, name, address) }))
	}
	return errors.Join(err, e.loseReplies(ctx, config, name))
}

// withNewClient passes run a recorder with a client of its own, and closes that client.
func (e *episode) withNewClient(config client.Config, run func(*recorder)) error {
	septet, err := client.New(config)
	if err != nil {
		return err
	}
	defer septet.Close()
	run(&recorder{client: septet, writer: e.writer, Workload: Workload{WriteTimeout: recoveryTimeout}})
	return nil
}

// loseReplies lets a second client change the instance, so that the state forgets the first one's request.
func (e *episode) loseReplies(ctx context.Context, config client.Config, name schema.InstanceName) error {
	dialer := &lossyDialer{}
	lossyConfig := config
	lossyConfig.Validity, lossyConfig.DialContext = lostReplyValidity, dialer.dialContext
	var changeErr error
	err := e.withNewClient(lossyConfig, func(calls *recorder) {
		defer e.appendInterval(&history.Event{Kind: history.KindDegraded, Start: history.Now(), Recorder: runnerName, Text: "a short validity and lost replies"})
		calls.recordEndpointChange(ctx, name, "10.0.0.3:80")
		dialer.isDiscarding.Store(true)
		var group sync.WaitGroup
		defer group.Wait()
		defer dialer.resetConnections()
		group.Go(func() { calls.recordEndpointChange(ctx, name, "10.0.0.4:80") })
		changeErr = errors.Join(sleep(ctx, 2*lostReplyValidity),
			e.withNewClient(config, func(other *recorder) { other.recordEndpointChange(ctx, name, "10.0.0.5:80") }))
	})
	// A confirmed last change lets the checker count the entries before it.
	return errors.Join(err, changeErr, e.withNewClient(config, func(calls *recorder) { calls.recordEndpointChange(ctx, name, "") }))
}

// recordEndpointChange registers address, or deregisters if it is empty.
func (r *recorder) recordEndpointChange(ctx context.Context, name schema.InstanceName, address string) {
	event := &history.Event{Kind: history.KindRegister, Service: name.Service, Instance: name.Instance, Address: address}
	if address == "" {
		event.Kind = history.KindDeregister
	}
	r.recordRequest(ctx, name, event)
}

// A lossyDialer opens connections that discard what they receive while isDiscarding is set.
type lossyDialer struct {
	isDiscarding atomic.Bool
	mutex        sync.Mutex
	connections  []net.Conn
}

type lossyConnection struct {
	net.Conn
	dialer *lossyDialer
}

func (d *lossyDialer) dialContext(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, fmt.Errorf("dial %s: %w", address, err)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.connections = append(d.connections, connection)
	return lossyConnection{connection, d}, nil
}

// resetConnections closes the connections, and lets later ones receive.
func (d *lossyDialer) resetConnections() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, connection := range d.connections {
		connection.Close()
	}
	d.isDiscarding.Store(false)
}

func (c lossyConnection) Read(buffer []byte) (int, error) {
	for {
		if length, err := c.Conn.Read(buffer); err != nil || !c.dialer.isDiscarding.Load() {
			return length, err
		}
	}
}
