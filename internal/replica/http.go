package replica

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/lomafreight/septet/internal/base/httpserver"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/log/tiles"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/signing"
)

// branchCheckTimeout bounds how long after its start a replica without a quorum withholds its log.
const branchCheckTimeout = 2 * time.Second

// serveHTTP serves handler until the replica stops.
func (p *process) serveHTTP(listener net.Listener, handler http.Handler) {
	p.background.Go(func() { p.stop(httpserver.Serve(p.ctx, listener, handler, p.logger)) })
}

func (p *process) newLogHandler() http.Handler {
	var readers singleflight.Group // concurrent readers share one callback on the loop
	mux := http.NewServeMux()
	mux.HandleFunc("GET /chain/{epoch}", p.serveChain)
	mux.HandleFunc("GET /recoveries", func(w http.ResponseWriter, r *http.Request) {
		p.serveFromLoop(w, r, func() wire.Message { return p.node.BuildRecoveriesReply() })
	})
	mux.HandleFunc("GET /recoveries.evicted", func(w http.ResponseWriter, r *http.Request) {
		p.serveFromLoop(w, r, func() wire.Message { return p.node.ListEvictedRecoveries() })
	})
	mux.HandleFunc("GET /crl/{name}", p.serveRevocationList)
	mux.HandleFunc("GET /first-index", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Cache-Control", "no-store")
		fmt.Fprintln(w, p.node.Log().FirstIndex())
	})
	mux.Handle("GET /snapshot", newSnapshotHandler(p.node.OpenReplayStart))
	mux.Handle("/", tiles.NewHandler(tiles.Config{
		Store:         p.node.Log(),
		CommittedSize: p.node.CommittedSize,
		Checkpoint: func() []byte {
			shared, _, _ := readers.Do("", func() (any, error) { return p.getCheckpoint(), nil })
			note, _ := shared.([]byte)
			return note
		},
	}))
	return forbidCachedErrors(p.refuseDroppedBranch(mux))
}

// refuseDroppedBranch holds requests until the replica has caught up with a quorum, or for branchCheckTimeout after
// its start. By then any reachable peer has shown whether an admin recovery has dropped the end of its log.
func (p *process) refuseDroppedBranch(handler http.Handler) http.HandlerFunc {
	timedOut := make(chan struct{})
	time.AfterFunc(branchCheckTimeout, func() { close(timedOut) })
	return func(w http.ResponseWriter, r *http.Request) {
		select {
		case <-p.node.GetCatchUpSignal():
		case <-timedOut:
		case <-r.Context().Done():
			return
		}
		if p.node.IsOnDroppedBranch() {
			http.Error(w, "the log of this replica contradicts a committed head, as after an admin recovery with a loss", http.StatusServiceUnavailable)
			return
		}
		handler.ServeHTTP(w, r)
	}
}

// forbidCachedErrors adds no-store to every error of handler, since a cache may keep a 404 that has no Cache-Control.
func forbidCachedErrors(handler http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) { handler.ServeHTTP(uncachedErrorWriter{w}, r) }
}

type uncachedErrorWriter struct{ http.ResponseWriter }

func (w uncachedErrorWriter) WriteHeader(status int) {
	if status >= http.StatusBadRequest {
		w.Header().Set("Cache-Control", "no-store")
	}
	w.ResponseWriter.WriteHeader(status)
}

// Unwrap lets an http.ResponseController set deadlines.
func (w uncachedErrorWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// serveChain answers /chain/N with a protocol.ChainReply that includes the genesis.
func (p *process) serveChain(w http.ResponseWriter, r *http.Request) {
	epoch, err := strconv.ParseUint(r.PathValue("epoch"), 10, 64)
	if err != nil {
		http.Error(w, "the path does not end with an epoch number", http.StatusBadRequest)
		return
	}
	p.serveFromLoop(w, r, func() wire.Message {
		return p.node.BuildChainReply(&protocol.GetChain{WithGenesis: true, Epoch: epoch})
	})
}

// serveFromLoop answers with the message that buildReply returns on the event loop.
func (p *process) serveFromLoop(w http.ResponseWriter, r *http.Request, buildReply func() wire.Message) {
	replies := make(chan wire.Message, 1)
	p.post(p.readerGate, func() { replies <- buildReply() })
	select {
	case reply := <-replies:
		w.Header().Set("Content-Type", "application/octet-stream")
		w.Header().Set("Cache-Control", "no-store")
		_, _ = w.Write(wire.Marshal(reply)) // fails only if the client has gone
	case <-r.Context().Done():
	}
}

// serveRevocationList serves a CRL distribution point.
func (p *process) serveRevocationList(w http.ResponseWriter, r *http.Request) {
	var der []byte
	outcomes, name := make(chan error, 1), r.PathValue("name")
	p.post(p.readerGate, func() {
		var err error
		der, err = p.node.FindRevocationList(name)
		outcomes <- err
	})
	select {
	case err := <-outcomes:
		if errors.Is(err, signing.ErrUnknownList) {
			http.Error(w, err.Error(), http.StatusNotFound)
			return
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("Content-Type", "application/pkix-crl")
		w.Header().Set("Cache-Control", "max-age=5")
		_, _ = w.Write(der) // fails only if the client has gone
	case <-r.Context().Done():
	}
}

// newSnapshotHandler serves the snapshot from which an auditor replays a pruned log.
func newSnapshotHandler(openSnapshot func() (*ledger.SnapshotFile, error)) http.HandlerFunc {
	const maxDownloadsPerSource, downloadTimeout = 2, 10 * time.Minute
	downloads := httpserver.SourceBudget{Capacity: 2 * maxDownloadsPerSource}
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-store")
		release := downloads.Reserve(r, 1)
		if release == nil {
			w.Header().Set("Retry-After", "5")
			http.Error(w, "too many snapshot downloads", http.StatusServiceUnavailable)
			return
		}
		defer release()
		snapshot, err := openSnapshot()
		if err != nil {
			http.Error(w, "no snapshot is stored; unless entries are pruned, replay starts at entry 0", http.StatusNotFound)
			return
		}
		defer snapshot.Close()
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(downloadTimeout)) // net/http supports it
		w.Header().Set("Content-Type", "application/octet-stream")
		http.ServeContent(w, r, "", time.Time{}, snapshot)
	}
}

func (p *process) getCheckpoint() []byte {
	notes := make(chan []byte, 1)
	p.loop.Post(func() { p.node.GetCheckpoint(func(note []byte) { notes <- note }) })
	select {
	case note := <-notes:
		return p.node.SaveServedCheckpoint(note)
	case <-time.After(loopTimeout): // the loop has stopped
		return nil
	}
}
