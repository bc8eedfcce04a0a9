package replica

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/lomafreight/septet/internal/protocol"
	"github.com/lomafreight/septet/internal/tiles"
)

// serveHTTP serves handler until the replica stops.
func (p *process) serveHTTP(listener net.Listener, handler http.Handler) {
	server := &http.Server{
		Handler: handler, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute, MaxHeaderBytes: 16 << 10,
		ErrorLog: slog.NewLogLogger(p.logger.Handler(), slog.LevelDebug),
	}
	context.AfterFunc(p.ctx, func() { server.Close() })
	p.background.Go(func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			p.stop(fmt.Errorf("serve HTTP on %s: %w", listener.Addr(), err))
		}
	})
}

func (p *process) newLogHandler() http.Handler {
	var readers singleflight.Group // concurrent readers share one callback on the loop
	return tiles.NewHandler(tiles.Config{
		Store:         p.node.Log(),
		CommittedSize: p.node.CommittedSize,
		Checkpoint: func() []byte {
			shared, _, _ := readers.Do("", func() (any, error) { return p.getCheckpoint(), nil })
			note, _ := shared.([]byte)
			return note
		},
	})
}

func (p *process) getCheckpoint() []byte {
	notes := make(chan []byte, 1)
	p.loop.Post(func() { p.node.GetCheckpoint(func(note []byte) { notes <- note }) })
	select {
	case note := <-notes:
		return note
	case <-p.ctx.Done():
		return nil
	}
}

func (p *process) newStatusHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /status.json", func(w http.ResponseWriter, r *http.Request) {
		var status protocol.Status
		if p.loop.Call(r.Context(), func() { status = p.node.Status() }) == nil {
			w.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(w).Encode(status) // fails only if the client has gone
		}
	})
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	return mux
}
