// Package fleetview collects what one replica can report about the fleet: its hosts, relays, overdue certificates and
// refused requests. See journal/fleet-view.md.
//
// Invariants: its memory and each report are bounded, and no host can displace the refusals of another. The event loop only
// counts; scans of the state run on the goroutine of a reader, one at a time. It is safe for concurrent use.
package fleetview

import (
	"container/list"
	"math"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

const (
	// The latest refusal of each instance is kept, for maxRefusalsPerSigner instances of the maxSigners signers that were refused last.
	maxSigners, maxRefusalsPerSigner = 4096, 16
	// RefusalRetention outlasts the longest delay between the retries of a host.
	RefusalRetention = 30 * time.Minute
	// MaxListedRefusals bounds Report.Refusals, and maxListedRelays Report.Relays.
	MaxListedRefusals, maxListedRelays = 200, 2000
	// scanPausePerRecord keeps the scans below about 2% of a core. A summary of a million instances is up to 20 s old.
	scanPausePerRecord = 20 * time.Microsecond
	// loadWindow is the period over which the load of a relay is averaged.
	loadWindow = 3 * heartbeat.Interval
)

// A Report is one replica's word.
type Report struct {
	// Summary is nil if the caller has not asked for it.
	Summary *state.FleetSummary `json:"summary,omitempty"`
	Relays  []Relay             `json:"relays"`
	// Refusals holds the latest first. RefusalCount includes those that it omits.
	Refusals     []Refusal `json:"refusals"`
	RefusalCount int       `json:"refusal_count"`
}

// A Relay is a registered relay with its load.
type Relay struct {
	state.RelayListing
	// ProcessCount is the number of processes whose heartbeats it forwards, which is usually one per host.
	ProcessCount int `json:"processes"`
	// RequestRate is per second, and includes the copies of hedged requests.
	RequestRate float64 `json:"requests_per_second"`
}

// A Refusal is the latest one of a validly signed request of Signer about Instance, which may be zero.
type Refusal struct {
	Time time.Time `json:"time"`
	// Signer is a host or an operator.
	Signer    string              `json:"signer"`
	Instance  schema.InstanceName `json:"instance,omitzero"`
	Operation string              `json:"operation"`
	Code      string              `json:"code"`
	Reason    string              `json:"reason"`
}

type signerRefusals struct {
	signer string
	// refusals holds the latest last.
	refusals []Refusal
}

type relayLoad struct{ rowCount, requestCount int }

// A Recorder needs only its Log set.
type Recorder struct {
	Log Log

	mutex sync.Mutex
	// signers holds *signerRefusals, the latest first.
	signers  list.List
	bySigner map[string]*list.Element
	// load is by relay host, for the window with windowNumber, and previousLoad for the one before.
	load, previousLoad map[string]relayLoad
	windowNumber       int64
	ages               ageHistory

	scanMutex sync.Mutex
	// summary is nil until the first scan.
	summary   *state.FleetSummary
	scannedAt time.Time
}

// RecordCommit takes each committed head.
func (r *Recorder) RecordCommit(head *schema.Head) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.ages = r.ages.addSample(ageSample{head.Size, head.Seal.Age})
}

// RecordRefusal ignores the codes that a correct host meets and overcomes by itself.
func (r *Recorder) RecordRefusal(now time.Time, signer string, operation schema.Operation, refusal *schema.Refusal) {
	if slices.Contains([]schema.RefusalCode{schema.Superseded, schema.Expired, schema.IncarnationEnded, schema.Unavailable}, refusal.Code) {
		return
	}
	added := Refusal{Time: now.UTC(), Signer: signer, Operation: reflect.TypeOf(operation).Elem().Name(), Code: refusal.Code.String(), Reason: refusal.Reason}
	if name := schema.GetTargetName(operation); name != nil {
		added.Instance = *name
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.bySigner == nil {
		r.bySigner = map[string]*list.Element{}
	}
	if r.bySigner[signer] == nil {
		if r.signers.Len() == maxSigners {
			delete(r.bySigner, r.signers.Remove(r.signers.Back()).(*signerRefusals).signer)
		}
		r.bySigner[signer] = r.signers.PushFront(&signerRefusals{signer: signer})
	}
	r.signers.MoveToFront(r.bySigner[signer])
	own := r.bySigner[signer].Value.(*signerRefusals)
	own.refusals = append(slices.DeleteFunc(own.refusals, func(other Refusal) bool {
		return other.Instance == added.Instance && other.Operation == added.Operation
	}), added)
	own.refusals = slices.Delete(own.refusals, 0, max(len(own.refusals)-maxRefusalsPerSigner, 0))
}

// RecordRelayLoad counts heartbeat rows and requests that the granted relay on host has sent.
func (r *Recorder) RecordRelayLoad(now time.Time, host string, rowCount, requestCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.advanceWindow(now)
	load := r.load[host]
	r.load[host] = relayLoad{load.rowCount + rowCount, load.requestCount + requestCount}
}

func (r *Recorder) advanceWindow(now time.Time) {
	number := now.UnixNano() / int64(loadWindow)
	if number == r.windowNumber {
		return
	}
	if r.previousLoad, r.load = r.load, map[string]relayLoad{}; number != r.windowNumber+1 {
		r.previousLoad = nil
	}
	r.windowNumber = number
}

// BuildReport returns a Report without a Summary. Unless instance is zero, it has only the refusals of that.
func (r *Recorder) BuildReport(now time.Time, relays []state.RelayListing, instance schema.InstanceName) *Report {
	report := &Report{Relays: []Relay{}}
	r.mutex.Lock()
	r.advanceWindow(now)
	for _, relay := range relays[:min(len(relays), maxListedRelays)] {
		load := r.previousLoad[relay.Host]
		report.Relays = append(report.Relays, Relay{relay, int(math.Round(float64(load.rowCount) * heartbeat.Interval.Seconds() / loadWindow.Seconds())), float64(load.requestCount) / loadWindow.Seconds()})
	}
	// The signers take turns, so that the list has as many as it can.
	turns := make([][]Refusal, maxRefusalsPerSigner)
	for element := r.signers.Front(); element != nil; element = element.Next() {
		turn := 0
		for _, refusal := range slices.Backward(element.Value.(*signerRefusals).refusals) {
			if now.Sub(refusal.Time) > RefusalRetention || instance != (schema.InstanceName{}) && refusal.Instance != instance {
				continue
			}
			if report.RefusalCount++; len(turns[turn]) < MaxListedRefusals {
				turns[turn] = append(turns[turn], refusal)
			}
			turn++
		}
	}
	r.mutex.Unlock()
	report.Refusals = append([]Refusal{}, slices.Concat(turns...)[:min(report.RefusalCount, MaxListedRefusals)]...)
	slices.SortStableFunc(report.Refusals, func(a, b Refusal) int { return b.Time.Compare(a.Time) })
	return report
}

// GetSummary scans view, unless the last scan is recent. The caller must not modify the result.
func (r *Recorder) GetSummary(now time.Time, view *state.View) *state.FleetSummary {
	r.scanMutex.Lock()
	defer r.scanMutex.Unlock()
	elapsed := now.Sub(r.scannedAt).Abs()
	if r.summary == nil || (r.summary.LogSize < view.LogSize() || elapsed >= ageResolution) && elapsed >= time.Duration(r.summary.RecordCount)*scanPausePerRecord {
		r.fillAgeGaps(view.Seal().Age - view.Parameters().CertificateLifetime)
		r.mutex.Lock()
		ages := slices.Clone(r.ages)
		r.mutex.Unlock()
		r.summary, r.scannedAt = view.SummarizeFleet(now, ages.getMaxAge), now
	}
	return r.summary
}
