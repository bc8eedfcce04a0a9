package history

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"
)

// Version is the version of the record format.
const Version = 1

const maxLineLength = 64 << 20

// A Time is a reading of the recorder's wall clock, in microseconds since the Unix epoch.
type Time int64

// Now returns the current Time.
func Now() Time { return Time(time.Now().UnixMicro()) }

// Add returns t plus duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration.Microseconds()) }

// Sub returns t minus other.
func (t Time) Sub(other Time) time.Duration { return time.Duration(t-other) * time.Microsecond }

func (t Time) String() string {
	return time.UnixMicro(int64(t)).UTC().Format("2006-01-02T15:04:05.000Z")
}

// A Kind selects the meaning of an Event's fields.
type Kind string

// The kinds of events that a client observes.
const (
	KindChain       Kind = "chain"       // Data is an epoch chain
	KindHead        Kind = "head"        // Data is a head, which later events refer to as HeadID
	KindCheckpoint  Kind = "checkpoint"  // Data is the C2SP checkpoint at the URL in Text
	KindConsistency Kind = "consistency" // Data proves that OlderHeadID is a prefix of HeadID
	KindIssue       Kind = "issue"       // Data is the receipt of Certificate
	KindRegister    Kind = "register"    // Data is the receipt
	KindDeregister  Kind = "deregister"  // Data is the receipt
	KindRevoke      Kind = "revoke"      // Data is the receipt of the revocation of Certificate
	KindCRL         Kind = "crl"         // Data is the receipt of CRL
	KindLookup      Kind = "lookup"      // Endpoints answer for Service under HeadID
	KindEntry       Kind = "entry"       // Data is the next entry of the final log
)

// The kinds of events that a workload observes at an agent, which gives it no head.
const (
	KindDNS        Kind = "dns"        // Endpoints are the SRV records of Service
	KindConsul     Kind = "consul"     // Endpoints are the passing instances of Service in Datacenter
	KindCredential Kind = "credential" // Certificate came with Roots and CRL, and with the tlog-proof in Data unless that is empty
	KindJWT        Kind = "jwt"        // Text is a JWT-SVID of Service for Audience, and Data the JWK Set
	KindPresent    Kind = "present"    // Address must be a live endpoint of Service throughout the interval
	KindAbsent     Kind = "absent"     // it must not be one at any time of the interval
)

// The kinds of events that describe the run. Text gives the cause.
const (
	KindOutage   Kind = "outage"   // no quorum could communicate
	KindDegraded Kind = "degraded" // calls may fail: all calls, or those of Recorder
	KindLoss     Kind = "loss"     // the admins gave up the entries from KeptSize on, which clients held in the interval
	KindRecovery Kind = "recovery" // the admins signed a recovery with KeptSize and LostSize
	KindClock    Kind = "clock"    // the clocks of all replicas were ahead by Offset
	KindFault    Kind = "fault"    // a fault was injected; this excuses nothing
	KindStall    Kind = "stall"    // the machine delayed a timer or an fsync; this excuses nothing
	KindFailure  Kind = "failure"  // a replica exited by itself or did not recover
)

// An Event is one line of a record. A call was made after Start and had returned by End.
type Event struct {
	Kind  Kind   `json:"kind"`
	Start Time   `json:"start,omitempty"`
	End   Time   `json:"end,omitempty"`
	Data  []byte `json:"data,omitempty"`
	Text  string `json:"text,omitempty"`
	// Error is set if the call failed, and Rejected if the client reported that failure as final.
	Error    string `json:"error,omitempty"`
	Rejected bool   `json:"rejected,omitempty"`
	// Unsent is set if the client reported that the call sent no request.
	Unsent bool `json:"unsent,omitempty"`

	Service       string `json:"service,omitempty"`
	Instance      string `json:"instance,omitempty"`
	Address       string `json:"address,omitempty"`
	PublicKeyInfo []byte `json:"public_key_info,omitempty"`
	Certificate   []byte `json:"certificate,omitempty"`
	CRL           []byte `json:"crl,omitempty"`

	// Roots and CRL are PEM in an event of KindCredential. Lifetime and Issuer are as requested, or zero for the default.
	Roots      []byte        `json:"roots,omitempty"`
	Lifetime   time.Duration `json:"lifetime_ns,omitempty"`
	Issuer     string        `json:"issuer,omitempty"`
	ExtraNames []string      `json:"extra_names,omitempty"`
	Audience   string        `json:"audience,omitempty"`
	Datacenter string        `json:"datacenter,omitempty"`
	Offset     time.Duration `json:"offset_ns,omitempty"`

	HeadID      int `json:"head_id,omitempty"`
	OlderHeadID int `json:"older_head_id,omitempty"`
	// Endpoints maps instances to addresses. Partial is set if the answer is declared a subset.
	Endpoints map[string]string `json:"endpoints,omitempty"`
	Partial   bool              `json:"partial,omitempty"`
	TTL       time.Duration     `json:"ttl_ns,omitempty"`
	// AllowStale is set if the caller accepted a stale answer, and Stale if it was marked as one.
	AllowStale bool `json:"allow_stale,omitempty"`
	Stale      bool `json:"stale,omitempty"`

	Recorder string `json:"recorder,omitempty"`
	// ExcusedKinds, unless empty, are the only kinds of event that a degraded interval excuses.
	ExcusedKinds []Kind `json:"excused_kinds,omitempty"`
	// Readable is set on an outage in which every recorder could reach a correct replica.
	Readable bool `json:"readable,omitempty"`
	// KeptSize is the size of the tree in the recovery that the admins signed.
	KeptSize int64 `json:"kept_size,omitempty"`
	// LostSize is the signed size of the dropped branch, or 0.
	LostSize int64 `json:"lost_size,omitempty"`
}

// A Header is the first line of a record.
type Header struct {
	Version     int    `json:"version"`
	Recorder    string `json:"recorder"`
	GenesisHash []byte `json:"genesis_hash"`
}

// A Record holds the events of one process.
type Record struct {
	Header
	Events []*Event
	// Truncated is set if the writer was not closed.
	Truncated bool
}

// A Writer appends events to a record. It is safe for concurrent use.
type Writer struct {
	mutex      sync.Mutex
	compressor *gzip.Writer
	err        error
}

// NewWriter starts a record on output. Flush and Close report the first write error.
func NewWriter(output io.Writer, recorder string, genesisHash [32]byte) *Writer {
	w := &Writer{compressor: gzip.NewWriter(output)}
	w.err = json.NewEncoder(w.compressor).Encode(Header{Version, recorder, genesisHash[:]})
	return w
}

// Append adds event to the record.
func (w *Writer) Append(event *Event) {
	_ = w.runLocked(func() error { return json.NewEncoder(w.compressor).Encode(event) }) // The error is kept.
}

// Flush writes the appended events to the output.
func (w *Writer) Flush() error { return w.runLocked(w.compressor.Flush) }

// Close completes the record. It does not close the output.
func (w *Writer) Close() error { return w.runLocked(w.compressor.Close) }

func (w *Writer) runLocked(operation func() error) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err == nil {
		w.err = operation()
	}
	return w.err
}

// ReadRecord reads a record. Of a truncated record it returns the complete lines.
func ReadRecord(input io.Reader) (*Record, error) {
	decompressor, err := gzip.NewReader(input)
	if err != nil {
		return nil, fmt.Errorf("read the gzip header: %w", err)
	}
	lines := bufio.NewScanner(decompressor)
	lines.Buffer(nil, maxLineLength)
	lines.Split(func(data []byte, _ bool) (int, []byte, error) { return bufio.ScanLines(data, false) })
	record := new(Record)
	if !lines.Scan() {
		return nil, errors.Join(errors.New("record has no header"), lines.Err())
	}
	if err := json.Unmarshal(lines.Bytes(), &record.Header); err != nil {
		return nil, fmt.Errorf("line 1: %w", err)
	}
	if record.Version != Version {
		return nil, fmt.Errorf("record version is %d, expected %d", record.Version, Version)
	}
	for lines.Scan() {
		event := new(Event)
		if err := json.Unmarshal(lines.Bytes(), event); err != nil {
			return nil, fmt.Errorf("line %d: %w", len(record.Events)+2, err)
		}
		record.Events = append(record.Events, event)
	}
	record.Truncated = errors.Is(lines.Err(), io.ErrUnexpectedEOF)
	if record.Truncated {
		return record, nil
	}
	return record, lines.Err()
}
