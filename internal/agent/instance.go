package agent

import (
	"context"
	"crypto"
	"errors"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/credentials"
)

const (
	// A failed delivery is repeated after a backoff within these bounds.
	minDeliveryDelay = 500 * time.Millisecond
	maxDeliveryDelay = 30 * time.Second
	// revocationListTimeout bounds how long the first delivery waits for a CRL, so that a workload
	// that needs one normally finds it together with its first certificate.
	revocationListTimeout = 2 * time.Second
	// minGenerationLifetime separates two writes, unless it exceeds a tenth of the certificate's
	// lifetime. A write removes the generation before the previous one, which a reader may be opening.
	minGenerationLifetime = 5 * time.Second
)

// A snapshot is what the agent has verified for an instance. Either field may be nil.
type snapshot struct {
	credential     *client.Credential
	revocationList *client.RevocationList
}

// An instance is one configured service instance.
type instance struct {
	service  *config.Service
	client   *client.Client
	identity *client.Identity
	logger   *slog.Logger
	// store is nil if the instance has no files.
	store *fileStore

	renewalCount, deliveryFailureCount atomic.Uint64

	mutex   sync.Mutex
	current snapshot
	// changed is closed and replaced when current changes.
	changed chan struct{}
	// delivered is the credential in the files, and deliveryErr the result of the last write and reload.
	delivered   *client.Credential
	deliveryErr error
	// healthErr is why the health check has withdrawn the endpoint.
	healthErr error
}

// startInstance starts renewal and registration. They end when cluster is closed.
func startInstance(cluster *client.Client, service *config.Service, logger *slog.Logger) (*instance, error) {
	i := &instance{service: service, client: cluster, logger: logger.With("instance", service.InstanceName().String()), changed: make(chan struct{})}
	settings := client.IdentityConfig{
		Name:        service.InstanceName(),
		GenerateKey: func() (crypto.Signer, error) { return client.GenerateKey(service.KeyType) },
		OnIssue:     i.acceptCredential,
	}
	if service.Health == nil {
		settings.Address = service.Address
	}
	var err error
	if service.Files != nil {
		if i.store, err = newFileStore(service.Files); err != nil {
			return nil, err
		}
		settings.Stored = i.loadStoredCredential()
		i.current.credential = settings.Stored
	}
	i.identity, err = cluster.NewIdentity(settings)
	return i, err
}

// loadStoredCredential returns the credential in the files, so that restarting every agent in a
// datacenter issues nothing. It returns nil unless the credential verifies and fits the settings.
func (i *instance) loadStoredCredential() *client.Credential {
	chain := i.client.Chain()
	if chain == nil {
		return nil
	}
	credential, err := credentials.Load(i.service.Files.Directory, chain)
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			i.logger.Warn("ignoring the stored credential", "error", err)
		}
		return nil
	}
	name, err := client.ParseInstanceName(credential.Leaf)
	if err != nil || name != i.service.InstanceName() || credential.Key == nil || credentials.GetKeyType(credential.Leaf.PublicKey) != i.service.KeyType {
		return nil
	}
	return credential
}

func (i *instance) acceptCredential(credential *client.Credential) {
	i.renewalCount.Add(1)
	i.logger.Info("certificate issued", "index", credential.Receipt.Index, "not_after", credential.Leaf.NotAfter)
	i.updateSnapshot(func(current *snapshot) { current.credential = credential })
}

func (i *instance) updateSnapshot(change func(*snapshot)) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	change(&i.current)
	close(i.changed)
	i.changed = make(chan struct{})
}

// getSnapshot returns the current snapshot and a channel that is closed when there is a newer one.
func (i *instance) getSnapshot() (snapshot, <-chan struct{}) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.current, i.changed
}

func (i *instance) listComponents() []component {
	var components []component
	if i.store != nil {
		components = append(components, i.deliverFiles)
	}
	if i.service.Health != nil {
		components = append(components, i.followHealthCheck)
	}
	return components
}

func (i *instance) followHealthCheck(ctx context.Context) error {
	runHealthCheck(ctx, i.service.Health, func(healthErr error) {
		address := i.service.Address
		if healthErr == nil {
			i.logger.Info("health check passed; registering the endpoint", "address", address)
		} else {
			i.logger.Warn("health check failed; withdrawing the endpoint", "error", healthErr)
			address = ""
		}
		i.mutex.Lock()
		i.healthErr = healthErr
		i.mutex.Unlock()
		if err := i.identity.SetAddress(address); err != nil {
			i.logger.Error("cannot change the endpoint", "error", err)
		}
	})
	return nil
}

// deliverFiles writes each snapshot and reloads the workload. It also delivers the snapshot with
// which the agent starts, which applies new owners and modes and repeats a reload that a crash lost.
func (i *instance) deliverFiles(ctx context.Context) error {
	var written snapshot
	var firstCredentialTime, nextWriteTime time.Time
	for delay := minDeliveryDelay; ; {
		current, changed := i.getSnapshot()
		if current.credential != nil && firstCredentialTime.IsZero() {
			firstCredentialTime = time.Now()
		}
		var retry <-chan time.Time
		switch remaining := revocationListTimeout - time.Since(firstCredentialTime); {
		case current.credential == nil:
		case current.revocationList == nil && remaining > 0:
			retry = time.After(remaining)
		case current != written && time.Now().Before(nextWriteTime):
			retry = time.After(time.Until(nextWriteTime))
		case i.deliver(ctx, current, &written):
			leaf := current.credential.Leaf
			delay, nextWriteTime = minDeliveryDelay, time.Now().Add(min(minGenerationLifetime, leaf.NotAfter.Sub(leaf.NotBefore)/10))
		default:
			retry, delay = time.After(delay/2+rand.N(delay/2)), min(2*delay, maxDeliveryDelay)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-changed:
		case <-retry:
		}
	}
}

// deliver writes current unless it equals *written, reloads the workload and reports success.
func (i *instance) deliver(ctx context.Context, current snapshot, written *snapshot) bool {
	var err error
	if current != *written {
		if err = i.writeFiles(current); err == nil {
			*written = current
		}
	}
	if err == nil {
		err = i.store.reload(ctx)
	}
	if err != nil && ctx.Err() == nil {
		i.deliveryFailureCount.Add(1)
		i.logger.Error("cannot deliver the files", "directory", i.service.Files.Directory, "error", err)
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.delivered, i.deliveryErr = written.credential, err
	return err == nil
}

func (i *instance) writeFiles(current snapshot) error {
	files, err := credentials.Encode(current.credential, i.client.Chain())
	if err != nil {
		return err
	}
	// After a restart, a replica could serve an older CRL than the one in the files, or none.
	list, _ := credentials.LoadRevocationList(i.service.Files.Directory, current.credential.Root)
	if fetched := current.revocationList; fetched != nil && (list == nil || fetched.Number.Cmp(list.Number) > 0) {
		list = fetched.RevocationList
	}
	if list != nil {
		files[credentials.RevocationListFile] = credentials.EncodeRevocationList(list)
	}
	return i.store.write(files)
}
