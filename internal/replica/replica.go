// Package replica runs a node.Node as a process: on a real event loop, disk and network, with its
// HTTP listeners.
//
// Invariant: every connection has a bounded number of callbacks on the loop, so a flooding peer
// or client uses bounded memory. Clients' callbacks run between the others, in short time slices.
package replica

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/internal/replica/node"
	"github.com/lomafreight/septet/internal/replica/signing"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// Init creates a replica's key and data directories, and returns its signing key.
func Init(keyDirectory, dataDirectory string) (schema.PublicKey, error) {
	keys, err := disk.MakeDirectory(keyDirectory)
	if err != nil {
		return schema.PublicKey{}, err
	}
	data, err := disk.MakeDirectory(dataDirectory)
	if err != nil {
		return schema.PublicKey{}, err
	}
	return node.Init(keys, data, rand.Reader)
}

// A process is one running replica.
type process struct {
	// ctx ends when the replica stops, with the reason as its cause.
	ctx    context.Context
	stop   context.CancelCauseFunc
	logger *slog.Logger
	loop   *sched.Loop
	node   *node.Node
	inbox  Inbox
	// isNodeStarted belongs to the loop.
	isNodeStarted bool
	fullDisk      fullDisk

	network *network
	// readerGate admits the HTTP listeners' callbacks one at a time.
	readerGate gate
	// background holds the goroutines that Run waits for.
	background sync.WaitGroup
}

// Run runs a replica until ctx is done, which is a clean shutdown, or until it fails.
func Run(ctx context.Context, settings *config.Replica, genesis *schema.SignedGenesis, logger *slog.Logger) error {
	return RunWith(ctx, settings, genesis, logger, Options{})
}

// Options replace parts of a replica, for tests. A nil field selects the production part.
type Options struct {
	Open   Opener
	Dialer transport.Dialer
}

// RunWith is Run with options.
func RunWith(ctx context.Context, settings *config.Replica, genesis *schema.SignedGenesis, logger *slog.Logger, options Options) error {
	if options.Open == nil {
		options.Open = openNode
	}
	if err := verify.CheckGenesis(genesis); err != nil {
		return fmt.Errorf("genesis: %w", err)
	}
	data := &dataDirectory{path: disk.Directory(settings.DataDirectory), keys: disk.Directory(settings.KeyDirectory), logger: logger}
	keyLock, err := data.keys.Lock()
	if err != nil {
		return fmt.Errorf("lock %s: %w", data.keys, err)
	}
	defer keyLock.Close()
	if err := data.open(); err != nil {
		return err
	}
	defer data.close()
	var full fullDisk
	for {
		err := runProcess(ctx, settings, genesis, logger, options, data, full)
		isForSpace := full.observeStop(err)
		if err != nil && !isForSpace && !errors.Is(err, errVolumeMounted) && !errors.Is(err, node.ErrReopenDue) {
			return err
		}
		if err := full.pruneIfDue(data.pinned, logger); err != nil {
			return fmt.Errorf("prune the data directory: %w", err)
		}
		// A clean stop switches too, since the next process cannot reach a directory that a mount hides.
		if switchErr := data.switchToVolume(); switchErr != nil || err == nil {
			return switchErr
		}
		logger.Info("starting again", "cause", err)
	}
}

func runProcess(
	ctx context.Context, settings *config.Replica, genesis *schema.SignedGenesis, logger *slog.Logger, options Options, directory *dataDirectory, full fullDisk,
) (err error) {
	keys, data := directory.keys, directory.pinned
	var listeners [3]net.Listener
	for i, address := range []string{settings.Listen, settings.LogListen, settings.StatusListen} {
		listeners[i], err = new(net.ListenConfig).Listen(ctx, "tcp", address)
		if err != nil {
			return err
		}
		defer listeners[i].Close()
	}

	p := &process{logger: logger, loop: sched.NewLoop(), readerGate: make(gate, 1), fullDisk: full}
	p.ctx, p.stop = context.WithCancelCause(ctx)
	defer p.stop(nil)
	datagrams := p.serveDatagrams(listeners[0].Addr())
	defer datagrams.close()
	var isStormPossible atomic.Bool
	go tuneCollector(p.ctx, isStormPossible.Load)
	p.network = newNetwork(p, listeners[0], genesis.Genesis.Hash(), options.Dialer)
	p.node, p.inbox, err = options.Open(node.Config{
		Name: settings.Name, Genesis: &genesis.Genesis, KeyDirectory: keys, DataDirectory: data, PeerHints: settings.PeerHints,
		Scheduler: p.loop, Network: p.network, Random: rand.Reader, Logger: logger, OnFailure: func(err error) { p.handleFailure(err, keys, data) },
		CoreCount: runtime.GOMAXPROCS(0), CountRecoveryConnections: p.network.countRecoveryConnections, GetDataDirectoryFault: directory.getFault,
		ReadOnlyCause: full.startErr, MissedChain: full.missedChain,
	})
	if disk.IsFull(err) && full.startErr == nil {
		return fullStartError{err}
	}
	if disk.IsFull(err) {
		for _, listener := range listeners {
			_ = listener.Close() // so that dialers are refused at once
		}
		datagrams.close()
		logger.Error("cannot start until the disk has free space", "error", err)
		return waitForSpace(ctx, keys, data)
	}
	if err != nil {
		return err
	}
	p.network.computeReadDelay = p.node.ComputeReadDelay
	p.loop.Post(func() {
		p.node.Start()
		p.isNodeStarted = true
	})
	p.background.Go(func() { p.watchForVolume(directory) })
	sched.Every(p.loop, tuningInterval, func() { isStormPossible.Store(signing.PredictStormSize(p.node.CommittedView()) > 0) })
	datagrams.isNodeOpen.Store(true)
	p.serveHTTP(listeners[1], p.newLogHandler())
	p.serveHTTP(listeners[2], p.newStatusHandler(settings.DataDirectory))
	logger.Info("replica started", "name", settings.Name, "listen", settings.Listen, "size", p.node.Log().Size())

	p.loop.Run(p.ctx)
	err = p.network.close()
	p.background.Wait()
	if ctx.Err() == nil {
		err = errors.Join(context.Cause(p.ctx), err)
	}
	err = errors.Join(err, p.node.Close())
	if err == nil {
		logger.Info("replica stopped")
	}
	return err
}

// A gate bounds the callbacks that its users have on the loop.
type gate chan struct{}

// post queues callback on the loop, and blocks while the gate is full.
func (p *process) post(g gate, callback func()) {
	select {
	case g <- struct{}{}:
		p.loop.Post(func() {
			callback()
			<-g
		})
	case <-p.ctx.Done():
	}
}
