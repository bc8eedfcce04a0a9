package chaos

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/testing/history"
	"github.com/lomafreight/septet/schema"
)

const (
	// lookupTimeout bounds lookups and other reads.
	lookupTimeout = 5 * time.Second
	flushInterval = time.Second
	// maxPendingCount bounds the pending calls of each kind.
	maxPendingCount = 1024
	maxRate         = 10000
)

// A Workload is the open-loop load of one recorder. Rates are per second.
type Workload struct {
	// Name identifies the recorder, and starts the names of its instances.
	Name string
	Seed uint64
	// The services are ServicePrefix followed by 0 to ServiceCount-1. All recorders share them.
	ServicePrefix               string
	ServiceCount, InstanceCount int
	WriteRate, LookupRate       float64
	// HeadRate is that of consistency proofs, of CRLs, and of checkpoints from each of LogURLs.
	HeadRate     float64
	LogURLs      []string
	WriteTimeout time.Duration
}

// Validate checks the names, counts and rates.
func (w *Workload) Validate() error {
	if w.ServiceCount < 1 || w.InstanceCount < 1 || w.InstanceCount > maxPendingCount {
		return fmt.Errorf("%d services and %d instances, expected at least 1 and 1 to %d", w.ServiceCount, w.InstanceCount, maxPendingCount)
	}
	for _, rate := range []float64{w.WriteRate, w.LookupRate, w.HeadRate} {
		if rate != 0 && !(rate >= 1.0/maxRate && rate <= maxRate) {
			return fmt.Errorf("rate is %v, expected 0 or %v to %d", rate, 1.0/maxRate, maxRate)
		}
	}
	return errors.Join(schema.ValidateLabel("service name", w.getService(w.ServiceCount-1)),
		schema.ValidateLabel("instance name", w.getInstance(history.Now(), w.InstanceCount-1)))
}

func (w *Workload) getService(number int) string { return w.ServicePrefix + strconv.Itoa(number) }

// getInstance includes startTime, so that a recorder never contends for an earlier run's instance.
func (w *Workload) getInstance(startTime history.Time, number int) string {
	return fmt.Sprintf("%s-%s-%d", w.Name, strconv.FormatInt(int64(startTime)/1000, 36), number)
}

func (w *Workload) drawService(random *rand.Rand) string {
	return w.getService(drawSkewed(random, w.ServiceCount))
}

// drawSkewed returns a number below count. High numbers are so rare that their leases lapse.
func drawSkewed(random *rand.Rand, count int) int { return random.IntN(1 + random.IntN(count)) }

type recorder struct {
	Workload
	client *client.Client
	writer *history.Writer
	// instances[i] has a pending write while instanceLocks[i] is held.
	instances     []schema.InstanceName
	instanceLocks []sync.Mutex

	mutex      sync.Mutex
	epochCount uint64
	// lastHead has the ID headCount.
	lastHead  *schema.Head
	headCount int
}

// Record runs workload until ctx ends, and writes the record to output. It omits the calls that the
// end of ctx has cancelled.
func Record(ctx context.Context, config client.Config, workload Workload, output io.Writer) error {
	if err := workload.Validate(); err != nil {
		return err
	}
	if config.HostKey == nil {
		return client.ErrNoHostKey
	}
	septet, err := client.New(config)
	if err != nil {
		return err
	}
	defer septet.Close()
	r := &recorder{
		Workload: workload, client: septet, writer: history.NewWriter(output, workload.Name, config.GenesisHash),
		instanceLocks: make([]sync.Mutex, workload.InstanceCount),
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	random, startTime := rand.New(rand.NewPCG(r.Seed, 0)), history.Now()
	for number := range r.InstanceCount {
		r.instances = append(r.instances, schema.InstanceName{Service: r.drawService(random), Instance: r.getInstance(startTime, number)})
	}
	var group sync.WaitGroup
	runLoad := func(rate float64, call func(context.Context, *rand.Rand)) {
		stream := rand.New(rand.NewPCG(random.Uint64(), 0))
		group.Go(func() { runOpenLoop(ctx, rate, stream, call) })
	}
	runLoad(r.WriteRate, r.recordWrite)
	runLoad(r.LookupRate, r.recordLookup)
	runLoad(r.HeadRate, r.recordConsistencyProof)
	runLoad(r.HeadRate, r.recordRevocationList)
	for _, logURL := range r.LogURLs {
		runLoad(r.HeadRate, func(ctx context.Context, _ *rand.Rand) { r.recordCheckpoint(ctx, logURL) })
	}
	// A failed flush ends the recording, and Close reports it.
	recordStalls(ctx, r.writer, flushInterval, r.writer.Flush)
	cancel()
	group.Wait()
	return r.writer.Close()
}

// runOpenLoop starts call at Poisson times until ctx ends, and waits for the pending calls.
func runOpenLoop(ctx context.Context, rate float64, random *rand.Rand, call func(context.Context, *rand.Rand)) {
	var group sync.WaitGroup
	defer group.Wait()
	pending := make(chan struct{}, maxPendingCount)
	for next := time.Now(); rate > 0; {
		next = next.Add(time.Duration(random.ExpFloat64() / rate * float64(time.Second)))
		if sleep(ctx, time.Until(next)) != nil {
			return
		}
		callRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
		pending <- struct{}{}
		group.Go(func() {
			call(ctx, callRandom)
			<-pending
		})
	}
}

// recordCall times call, and appends event with the call's outcome and the head that it returns.
func (r *recorder) recordCall(ctx context.Context, timeout time.Duration, event *history.Event, call func(context.Context) (*schema.Head, error)) {
	callCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	event.Start = history.Now()
	head, err := call(callCtx)
	event.End = history.Now()
	if err != nil {
		if ctx.Err() != nil {
			return
		}
		_, event.Rejected = errors.AsType[*client.RejectedError](err)
		_, isUnavailable := errors.AsType[*client.UnavailableError](err)
		_, isUnknown := errors.AsType[*client.OutcomeUnknownError](err)
		event.Error, event.Unsent = err.Error(), isUnavailable && !isUnknown && event.Instance != ""
	}
	event.HeadID = cmp.Or(r.recordHead(head, event.End), event.HeadID)
	r.writer.Append(event)
}

// recordHead appends the client's epoch chain and head, unless they equal the last ones appended.
// It returns the ID of head, or 0 for nil.
func (r *recorder) recordHead(head *schema.Head, seenTime history.Time) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if chain := r.client.Chain(); chain != nil && chain.Epoch() >= r.epochCount {
		r.epochCount = chain.Epoch() + 1
		r.writer.Append(&history.Event{Kind: history.KindChain, Start: seenTime, End: seenTime, Data: chain.Marshal()})
	}
	if head == nil {
		return 0
	}
	if r.lastHead == nil || r.lastHead.Tree != head.Tree {
		r.lastHead = head
		r.headCount++
		r.writer.Append(&history.Event{Kind: history.KindHead, Start: seenTime, End: seenTime, HeadID: r.headCount, Data: wire.Marshal(head)})
	}
	return r.headCount
}

func (r *recorder) recordWrite(ctx context.Context, random *rand.Rand) {
	number := drawSkewed(random, r.InstanceCount)
	if !r.instanceLocks[number].TryLock() {
		return
	}
	defer r.instanceLocks[number].Unlock()
	name := r.instances[number]
	kinds := []history.Kind{history.KindIssue, history.KindIssue, history.KindRegister, history.KindDeregister}
	event := &history.Event{Kind: kinds[random.IntN(len(kinds))], Service: name.Service, Instance: name.Instance}
	if event.Kind == history.KindRegister || event.Kind == history.KindIssue && random.IntN(4) > 0 {
		event.Address = drawAddress(random)
	}
	r.recordRequest(ctx, name, event)
}

// recordRequest makes the call that event describes.
func (r *recorder) recordRequest(ctx context.Context, name schema.InstanceName, event *history.Event) {
	r.recordCall(ctx, r.WriteTimeout, event, func(ctx context.Context) (_ *schema.Head, err error) {
		var receipt *schema.Receipt
		switch event.Kind {
		case history.KindIssue:
			receipt, err = r.issueCertificate(ctx, name, event)
		case history.KindRegister:
			receipt, err = r.client.Register(ctx, name, event.Address)
		default:
			receipt, err = r.client.Deregister(ctx, name)
		}
		if err == nil {
			event.Data = wire.Marshal(receipt)
		}
		return nil, err
	})
}

// issueCertificate stores the new public key and its certificate in event.
func (r *recorder) issueCertificate(ctx context.Context, name schema.InstanceName, event *history.Event) (*schema.Receipt, error) {
	key, err := client.GenerateKey("")
	if err != nil {
		return nil, err
	}
	event.PublicKeyInfo, err = x509.MarshalPKIXPublicKey(key.Public())
	if err != nil {
		return nil, err
	}
	certificate, err := r.client.Issue(ctx, client.IssueRequest{Name: name, PublicKey: key.Public(), Address: event.Address})
	if err != nil {
		return nil, err
	}
	event.Certificate = certificate.Leaf.Raw
	return certificate.Receipt, nil
}

func (r *recorder) recordLookup(ctx context.Context, random *rand.Rand) {
	event := &history.Event{Kind: history.KindLookup, Service: r.drawService(random), AllowStale: random.IntN(10) == 0}
	r.recordCall(ctx, lookupTimeout, event, func(ctx context.Context) (*schema.Head, error) {
		answer, err := r.client.Resolve(ctx, client.Query{Service: event.Service, AllowStale: event.AllowStale})
		if err != nil {
			return nil, err
		}
		event.Endpoints, event.Partial, event.TTL, event.Stale = map[string]string{}, !answer.Complete, answer.TTL, answer.Stale
		for _, endpoint := range answer.Endpoints {
			event.Endpoints[endpoint.Instance] = endpoint.Address
		}
		return answer.Head, nil
	})
}

// recordConsistencyProof links the last recorded head to the largest one that the members offer.
func (r *recorder) recordConsistencyProof(ctx context.Context, _ *rand.Rand) {
	r.mutex.Lock()
	older, event := r.lastHead, &history.Event{Kind: history.KindConsistency, OlderHeadID: r.headCount}
	r.mutex.Unlock()
	if older == nil {
		return
	}
	r.recordCall(ctx, r.WriteTimeout, event, func(ctx context.Context) (*schema.Head, error) {
		newer, err := r.client.GetHead(ctx)
		if err != nil {
			return nil, err
		}
		// The client holds newer from now on, although the call for its proof may last until the timeout.
		event.HeadID = r.recordHead(newer, history.Now())
		proof, err := r.client.GetConsistencyProof(ctx, older.Tree, newer.Tree)
		event.Data = wire.Marshal(&proof)
		return nil, err
	})
}

func (r *recorder) recordCheckpoint(ctx context.Context, logURL string) {
	event := &history.Event{Kind: history.KindCheckpoint, Text: logURL}
	r.recordCall(ctx, lookupTimeout, event, func(ctx context.Context) (_ *schema.Head, err error) {
		event.Data, err = history.FetchCheckpoint(ctx, logURL)
		return nil, err
	})
}
