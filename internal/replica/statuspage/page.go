// Package statuspage renders a replica's read-only status page as HTML and SVG.
//
// Invariants: the page has no script and loads nothing from another origin; all text passes
// through html/template; a request costs the event loop one Snapshot, and reads a bounded part of
// the log off the loop. The page is one replica's view, and the browser verifies none of it.
package statuspage

import (
	"bytes"
	"context"
	"embed"
	"html/template"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/fleetview"
	"github.com/lomafreight/septet/internal/replica/node"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/verify"
)

const (
	contentSecurityPolicy = "default-src 'none'; style-src 'self'; img-src 'self'; form-action 'self'; base-uri 'none'; frame-ancestors 'none'"
	// maxConcurrentRenders bounds the processor time that readers take from the replica.
	maxConcurrentRenders = 2
	// renderQueueTimeout is how long a request waits for one of those.
	renderQueueTimeout = 5 * time.Second
)

//go:embed assets
var assets embed.FS

var templates = template.Must(template.New("").Funcs(template.FuncMap{
	"formatCount": formatCount, "formatDuration": formatDuration, "formatTime": formatTime,
}).ParseFS(assets, "assets/*.html"))

// A Snapshot is a replica's state at one moment. It is immutable.
type Snapshot struct {
	protocol.Status
	Stats node.Stats
	Chain *verify.Chain
	// View is the state at the committed head.
	View     *state.View
	Recorder *fleetview.Recorder
}

// A Log is the part of a logstore.Store that the page reads.
type Log interface {
	ReadEntries(start, end int64, maxBytes int) ([][]byte, error)
}

// A Page is an http.Handler for the overview, the fleet, the search and their assets.
type Page struct {
	log         Log
	getSnapshot func(context.Context) (*Snapshot, error)
	routes      *http.ServeMux
	renders     *semaphore.Weighted
	history     history
}

// New returns a Page, whose charts are empty unless RecordHistory runs.
func New(log Log, getSnapshot func(context.Context) (*Snapshot, error)) *Page {
	p := &Page{log: log, getSnapshot: getSnapshot, routes: http.NewServeMux(), renders: semaphore.NewWeighted(maxConcurrentRenders)}
	p.addView("GET /{$}", "overview.html", func(snapshot *Snapshot, request *http.Request) any {
		return buildOverview(snapshot, p.history.listSamples(newSample(snapshot)), !request.URL.Query().Has("paused"))
	})
	p.addView("GET /search", "search.html", func(snapshot *Snapshot, request *http.Request) any {
		return runSearch(snapshot, p.log, request.URL.Query().Get("q"), request.URL.Query().Get("after"))
	})
	p.addView("GET /fleet", "fleet.html", func(snapshot *Snapshot, _ *http.Request) any { return buildFleet(snapshot) })
	for _, name := range []string{"style.css", "icon.svg"} {
		p.routes.HandleFunc("GET /"+name, func(response http.ResponseWriter, request *http.Request) {
			http.ServeFileFS(response, request, assets, "assets/"+name)
		})
	}
	return p
}

// ServeHTTP implements http.Handler.
func (p *Page) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	header := response.Header()
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Cache-Control", "no-store")
	p.routes.ServeHTTP(response, request)
}

// A modelBuilder returns the data for a template.
type modelBuilder func(*Snapshot, *http.Request) any

func (p *Page) addView(pattern, templateName string, buildModel modelBuilder) {
	p.routes.HandleFunc(pattern, func(response http.ResponseWriter, request *http.Request) {
		document, err := p.render(request, templateName, buildModel)
		if err != nil {
			response.Header().Set("Refresh", "5") // so that an unattended display recovers
			http.Error(response, "the status is unavailable: "+err.Error(), http.StatusServiceUnavailable)
			return
		}
		response.Header().Set("Content-Type", "text/html; charset=utf-8")
		_, _ = response.Write(document) // fails only if the client has gone
	})
}

// render fills a buffer, so that a slow reader does not hold the semaphore.
func (p *Page) render(request *http.Request, templateName string, buildModel modelBuilder) ([]byte, error) {
	ctx, cancel := context.WithTimeout(request.Context(), renderQueueTimeout)
	defer cancel()
	if err := p.renders.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer p.renders.Release(1)
	snapshot, err := p.getSnapshot(request.Context())
	if err != nil {
		return nil, err
	}
	var document bytes.Buffer
	err = templates.ExecuteTemplate(&document, templateName, buildModel(snapshot, request))
	return document.Bytes(), err
}
