// Package tiles serves a log over HTTP, as specified by C2SP tlog-tiles.
//
// Invariants: no response holds a hash or an entry beyond the committed size, and only such tiles
// are cacheable. Readers use a bounded amount of CPU and memory, however many there are.
package tiles

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/log/logstore"
)

const (
	// workerCount bounds the requests that read and compress at once, and so the cores they use.
	workerCount = 1
	// maxRequestCount bounds the tile requests that wait for a worker or for their client.
	maxRequestCount = 256
	// maxBufferedBytes bounds the responses that wait for their client.
	maxBufferedBytes = 64 << 20
	writeTimeout     = 30 * time.Second
)

// Config connects a handler to a log. The callbacks must be safe for concurrent use.
type Config struct {
	Store *logstore.Store
	// Checkpoint returns the published signed note, or nil if there is none yet.
	Checkpoint func() []byte
	// CommittedSize returns the size of the largest committed tree in Store. It is never smaller
	// than the size in an earlier result of Checkpoint.
	CommittedSize func() int64
}

type handler struct {
	Config
	limits *limits
}

// NewHandler returns the handler for /checkpoint and /tile/.
func NewHandler(config Config) http.Handler { return &handler{Config: config, limits: newLimits()} }

func (h *handler) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	// A ResponseWriter without deadlines has no client to wait for.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writeTimeout))
	path := strings.TrimPrefix(request.URL.Path, "/")
	switch tile, err := ParsePath(path); {
	case request.Method != http.MethodGet && request.Method != http.MethodHead:
		w.Header().Set("Allow", "GET, HEAD")
		http.Error(w, "the log is read-only: use GET or HEAD", http.StatusMethodNotAllowed)
	case path == "checkpoint":
		h.serveCheckpoint(w)
	case err != nil:
		http.Error(w, "unknown path: expected /checkpoint, /tile/L/N[.p/W] or /tile/entries/N[.p/W]", http.StatusNotFound)
	default:
		h.serveTile(w, request, tile)
	}
}

func (h *handler) serveCheckpoint(w http.ResponseWriter) {
	checkpoint := h.Checkpoint()
	if len(checkpoint) == 0 {
		refuseTemporarily(w, "the log has no published checkpoint yet")
		return
	}
	writeBody(w, "text/plain; charset=utf-8", checkpoint)
}

func (h *handler) serveTile(w http.ResponseWriter, request *http.Request, tile tlog.Tile) {
	if size := min(h.CommittedSize(), h.Store.Size()); !logstore.ContainsTile(size, tile) {
		http.Error(w, fmt.Sprintf("%s is beyond the committed size %d", FormatPath(tile), size), http.StatusNotFound)
		return
	}
	// Hashes are incompressible.
	useGzip := tile.L == logstore.BundleLevel && acceptsGzip(request.Header)
	body, release, err := h.limits.produceBody(request, func() ([]byte, error) {
		data, err := h.Store.ReadTile(tile)
		if err == nil && useGzip {
			return compressGzip(data)
		}
		return data, err
	})
	if err != nil {
		h.writeError(w, err)
		return
	}
	defer release()
	if tile.L == logstore.BundleLevel {
		w.Header().Set("Vary", "Accept-Encoding")
	}
	if useGzip {
		w.Header().Set("Content-Encoding", "gzip")
	}
	w.Header().Set("Cache-Control", "max-age=31536000, immutable")
	writeBody(w, "application/octet-stream", body)
}

func (h *handler) writeError(w http.ResponseWriter, err error) {
	switch {
	case errors.Is(err, logstore.ErrPruned):
		http.Error(w, fmt.Sprintf("%v; the first retained entry is %d", err, h.Store.FirstIndex()), http.StatusGone)
	case errors.Is(err, logstore.ErrMissing), errors.Is(err, logstore.ErrCorrupt):
		refuseTemporarily(w, fmt.Sprintf("%v; retry or use another replica", err))
	case errors.Is(err, errOverloaded):
		refuseTemporarily(w, err.Error())
	default:
		http.Error(w, err.Error(), http.StatusInternalServerError)
	}
}

func refuseTemporarily(w http.ResponseWriter, message string) {
	w.Header().Set("Retry-After", "1")
	http.Error(w, message, http.StatusServiceUnavailable)
}

func writeBody(w http.ResponseWriter, contentType string, body []byte) {
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_, _ = w.Write(body) // The client detects a short body by its length.
}
