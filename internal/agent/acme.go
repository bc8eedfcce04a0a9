package agent

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/agent/acme"
	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/httpserver"
	"github.com/lomafreight/septet/internal/base/workqueue"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/host/renewal"
	"github.com/lomafreight/septet/schema"
)

// accountRetryDelay separates the attempts to load an instance's ACME accounts.
const accountRetryDelay = 2 * time.Second

// acmeBindings passes the binding key of each changed instance to the ACME server, which reads its accounts from the disk.
type acmeBindings struct {
	// server is nil until the listener starts.
	server atomic.Pointer[acme.Server]
	// task calls applyBindingKeys, and applyMutex orders the calls.
	task       *workqueue.Task
	applyMutex sync.Mutex

	mutex sync.Mutex
	// changedNames has the instances whose key the server may lack.
	changedNames map[schema.InstanceName]struct{}
}

func (b *acmeBindings) addName(name schema.InstanceName) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.changedNames[name] = struct{}{}
}

// markChanged does nothing in an agent without an ACME listener.
func (b *acmeBindings) markChanged(name schema.InstanceName) {
	if b.task != nil {
		b.addName(name)
		b.task.Schedule()
	}
}

// serveACME issues certificates for the instances that have a binding key. The agent's own
// certificate for such an instance keeps its lease and endpoint between the client's renewals.
func (a *agent) serveACME(ctx context.Context) error {
	if a.host.Agent.ACMEListen == "" {
		return nil
	}
	listener, err := net.Listen("tcp", a.host.Agent.ACMEListen)
	if err != nil {
		return fmt.Errorf("agent.acme_listen: %w", err)
	}
	defer listener.Close()
	defer a.acmeBindings.server.Store(nil) // This ends the retries.
	// The domain is in the genesis, so on the very first start connections wait for a replica's answer.
	select {
	case <-a.resolverStarted:
	case <-ctx.Done():
		return nil
	}
	handler := acme.NewServer(ctx, acme.Config{
		Genesis: a.client.Chain().Genesis(), Issue: a.issueForACME, ListNames: a.listOrderableNames, Logger: a.logger,
		OpenAccountDirectory: func() (disk.FS, error) { return disk.MakeDirectory(filepath.Join(a.host.StateDirectory, "acme")) },
	})
	a.acmeBindings.server.Store(handler)
	a.applyBindingKeys()
	if index := a.host.FindACMEServerInstance(); index >= 0 {
		name := a.host.Services[index].InstanceName()
		// An ACME client has no certificate yet. Its requests are signed instead.
		listener = tls.NewListener(listener, &tls.Config{GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			if i := a.instances.getInstance(name); i != nil && i.getLifecycle().isRunning() {
				return i.identity.ServerTLSConfig().GetCertificate(hello)
			}
			return nil, fmt.Errorf("instance %s is not running", name)
		}})
	}
	if err := httpserver.Serve(ctx, listener, handler, a.logger); err != nil {
		return fmt.Errorf("agent.acme_listen: %w", err)
	}
	return nil
}

// applyBindingKeys gives the server the key of each changed instance, and schedules the repetition of a failure.
func (a *agent) applyBindingKeys() {
	b := &a.acmeBindings
	b.applyMutex.Lock()
	defer b.applyMutex.Unlock()
	server := b.server.Load()
	if server == nil {
		return
	}
	b.mutex.Lock()
	names := b.changedNames
	b.changedNames = map[schema.InstanceName]struct{}{}
	b.mutex.Unlock()
	for name := range names {
		i := a.instances.getInstance(name)
		if !i.hasListeners() {
			_ = server.SetBindingKey(name, nil) // Only a key can cause an error.
			continue
		}
		err := server.SetBindingKey(name, i.listeners.Load().bindingKey)
		i.mutex.Lock()
		previousErr := i.acmeErr
		i.acmeErr = err
		i.mutex.Unlock()
		if err == nil {
			continue
		}
		if previousErr == nil {
			i.getLogger().Error("cannot serve an instance over ACME", "error", err)
		}
		b.addName(name)
		b.task.ScheduleAfter(accountRetryDelay)
	}
}

func (a *agent) listOrderableNames(name schema.InstanceName) (aliases, extraNames []string) {
	if i := a.instances.getInstance(name); i != nil {
		return i.service.Aliases, i.service.ExtraNames
	}
	return nil, nil
}

// issueForACME uses the issuer and the lifetime of the instance's settings.
func (a *agent) issueForACME(ctx context.Context, request blocking.IssueRequest) (*renewal.Certificate, error) {
	i := a.instances.getInstance(request.Name)
	if i == nil {
		return nil, fmt.Errorf("instance %s is no longer configured", request.Name)
	}
	request.Issuer, request.Lifetime = i.service.Issuer, i.service.Lifetime.Duration
	return a.client.Issue(ctx, request)
}
