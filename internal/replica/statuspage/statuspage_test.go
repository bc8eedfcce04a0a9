package statuspage

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/replica/node"
	"github.com/lomafreight/septet/internal/testing/sim"
	"github.com/lomafreight/septet/schema"
)

// A repeatingLog returns one entry at every index, and counts the entries read.
type repeatingLog struct {
	entry     []byte
	readCount int64
}

func (l *repeatingLog) ReadEntries(start, end int64, _ int) (entries [][]byte, _ error) {
	for l.readCount += end - start; start < end; start++ {
		entries = append(entries, l.entry)
	}
	return entries, nil
}

func takeSnapshot(replica *node.Node) *Snapshot {
	return &Snapshot{Status: replica.Status(), Stats: replica.Stats(), Chain: replica.Chain(), View: replica.CommittedView(), Recorder: replica.FleetRecorder()}
}

func renderPath(log Log, snapshot *Snapshot, err error, path string) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	New(log, func(context.Context) (*Snapshot, error) { return snapshot, err }).ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
	return response
}

func TestPagesRenderBeforeTheFirstQuorum(t *testing.T) {
	replica := sim.New(sim.Options{Seed: 1}).Replicas[0]
	replica.Start()
	for path, expected := range map[string]string{"/": "No quorum", "/fleet": "No relay is registered", "/search": "Results may be stale", "/search?q=0": "Genesis"} {
		if response := renderPath(replica.Node.Log(), takeSnapshot(replica.Node), nil, path); !strings.Contains(response.Body.String(), expected) {
			t.Errorf("%s lacks %q:\n%s", path, expected, response.Body)
		}
	}
	if response := renderPath(nil, nil, errors.New("timeout"), "/"); response.Code != http.StatusServiceUnavailable {
		t.Errorf("status without a snapshot is %d, expected 503", response.Code)
	}
}

func TestHostileNamesInARefusalStayText(t *testing.T) {
	const markup = `"><script>alert(1)</script>`
	replica := sim.New(sim.Options{Seed: 1}).Replicas[0]
	replica.Start()
	snapshot := takeSnapshot(replica.Node)
	snapshot.Recorder.RecordRefusal(snapshot.WallTime, markup, &schema.Issue{Name: schema.InstanceName{Service: markup, Instance: markup}}, schema.Refuse(schema.Unauthorized, "%s", markup))
	if page := renderPath(replica.Node.Log(), snapshot, nil, "/fleet").Body.String(); strings.Contains(page, "<script") || strings.Count(page, "&lt;script&gt;") != 4 {
		t.Errorf("the page does not have the signer, the service, the instance and the reason as text:\n%s", page)
	}
}

func FuzzSearch(f *testing.F) {
	cluster := sim.New(sim.Options{Seed: 1})
	if _, err := cluster.Boot(time.Millisecond * 200); err != nil {
		f.Fatal(err)
	}
	snapshot := takeSnapshot(cluster.Replicas[0].Node)
	for index, entry := range cluster.Entries() {
		f.Add([]string{"", "1", "a/b", "b.a.svc", "<script>", "r1.replica"}[index%6], entry)
	}
	f.Fuzz(func(t *testing.T, query string, entry []byte) {
		log := &repeatingLog{entry: entry}
		var document strings.Builder
		if err := templates.ExecuteTemplate(&document, "search.html", runSearch(snapshot, log, query, "")); err != nil {
			t.Fatal(err)
		}
		if strings.Contains(document.String(), "<script") || log.readCount > maxScannedCount {
			t.Errorf("the search read %d entries and gave:\n%s", log.readCount, &document)
		}
	})
}

func TestChartsLeaveGapsAndHistoryIsBounded(t *testing.T) {
	var recorded history
	start := time.Now()
	for index := range 2 * maxSampleCount {
		recorded.add(sample{takenAt: start.Add(time.Duration(index) * sampleInterval), changeCount: int64(index) * 300, isCurrent: index%100 != 0, members: 7})
	}
	samples := recorded.listSamples(recorded.samples[len(recorded.samples)-1])
	if len(samples) != maxSampleCount {
		t.Fatalf("the history has %d samples, expected %d", len(samples), maxSampleCount)
	}
	charts := buildCharts(samples[:len(samples)-2])
	rate, latency := charts[1], charts[2]
	if line := rate.Lines[0]; line.Latest != "150" || rate.Maximum != "200" || rate.Span != "15 min" || strings.Count(line.Path, "M") != 5 || !strings.Contains(line.Path, " 25.0H") {
		t.Errorf("the chart is %+v, expected five segments at 150 of 200 over 15 min", rate)
	}
	if latency.Lines[0].Path != "" {
		t.Errorf("latency without requests is %q, expected no line", latency.Lines[0].Path)
	}
}

func TestPagesHaveEachMatchOnceAndInOrder(t *testing.T) {
	for _, count := range []int{0, maxInstanceRows, maxInstanceRows + 1, 1234} {
		var listed []string
		for page := (namePage{}); ; page = (namePage{after: page.last}) {
			for _, number := range rand.New(rand.NewPCG(1, 1)).Perm(count) {
				page.addMatch(fmt.Appendf(nil, "s%02d", number/70), fmt.Appendf(nil, "i%04d", number))
			}
			page.trimEndpoints()
			for _, endpoint := range page.endpoints {
				listed = append(listed, endpoint.Instance)
			}
			if page.last.Service == "" {
				break
			}
		}
		if len(listed) != count || !slices.IsSorted(listed) || len(slices.Compact(listed)) != count {
			t.Errorf("the pages of %d matches have %q", count, listed)
		}
	}
}
