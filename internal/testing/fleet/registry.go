package fleet

import (
	"fmt"
	"math"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/schema"
)

// A registry records the registrations that this shard has verified, and checks answers against them.
type registry struct {
	plan *plan
	// getDatacenter returns "" for an instance of another shard.
	getDatacenter func(instance int) string
	// mayMove, unless nil, reports whether an instance may have its moved address.
	mayMove func(instance int) bool
	// registrations holds nil for an instance until its receipt is verified.
	registrations []atomic.Pointer[confirmation]
	// confirmedCounts holds the number of registrations of each service.
	confirmedCounts []atomic.Int32

	// largestSize lets most confirmations skip the mutex.
	largestSize atomic.Int64
	mutex       sync.Mutex
	// sizes holds each increase of the largest head in a receipt.
	sizes []observedSize
}

// A confirmation is a registration whose receipt was verified at Elapsed, which is 0 before timing.
type confirmation struct {
	Instance        int
	Index, HeadSize int64
	Elapsed         time.Duration
	// LeaseEnd is a log age until which the endpoint's lease certainly lasts.
	LeaseEnd time.Duration
	// IsMoved is set if the registration has replaced the address.
	IsMoved bool
}

func newConfirmation(instance int, certificate *client.Certificate, elapsed time.Duration) confirmation {
	head, leaf := &certificate.Receipt.Head, certificate.Leaf
	// The lease is as long as the certificate, and the log ages no faster than the seals' time.
	remaining := leaf.NotAfter.Sub(head.Seal.Time.Time()) - leaf.NotAfter.Sub(leaf.NotBefore)/4
	return confirmation{Instance: instance, Index: certificate.Receipt.Index, HeadSize: head.Size, Elapsed: elapsed, LeaseEnd: head.Seal.Age + remaining}
}

type observedSize struct {
	elapsed time.Duration
	size    int64
}

// A checkedAnswer remembers the last full check of a service, so that most checks take O(1).
type checkedAnswer struct {
	endpoints      []schema.Endpoint
	complete       bool
	confirmedCount int32
	// maxSize is the largest head under which the endpoints are correct, or 0 before the first check.
	maxSize int64
}

func newRegistry(p *plan, getDatacenter func(int) string) *registry {
	return &registry{
		plan: p, getDatacenter: getDatacenter, sizes: []observedSize{{}},
		registrations:   make([]atomic.Pointer[confirmation], len(p.instances)),
		confirmedCounts: make([]atomic.Int32, len(p.serviceNames)),
	}
}

func (r *registry) confirm(confirmed confirmation) {
	r.registrations[confirmed.Instance].Store(&confirmed)
	r.confirmedCounts[r.plan.instances[confirmed.Instance].service].Add(1)
	if confirmed.HeadSize <= r.largestSize.Load() {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if last := r.sizes[len(r.sizes)-1]; confirmed.HeadSize > last.size {
		r.sizes = append(r.sizes, observedSize{max(confirmed.Elapsed, last.elapsed), confirmed.HeadSize})
		r.largestSize.Store(confirmed.HeadSize)
	}
}

// getMinSize returns the smallest head that is fresh for a lookup that starts at elapsed.
func (r *registry) getMinSize(elapsed time.Duration) int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	count := sort.Search(len(r.sizes), func(i int) bool { return r.sizes[i].elapsed > elapsed-names.MaxStaleness })
	if count == 0 {
		return 0
	}
	return r.sizes[count-1].size
}

// checkAnswer checks that an answer is fresh, that each endpoint is as planned and, if it claims to
// be complete, that it has every verified registration under its head.
func (r *registry) checkAnswer(service int, answer *blocking.Answer, minSize int64, last *checkedAnswer) error {
	if answer.Stale || answer.Head.Size < minSize {
		return fmt.Errorf("answer has a head of size %d, although size %d was committed %v earlier", answer.Head.Size, minSize, names.MaxStaleness)
	}
	checked := checkedAnswer{answer.Endpoints, answer.Complete, r.confirmedCounts[service].Load(), math.MaxInt64}
	isSameSlice := len(last.endpoints) == len(answer.Endpoints) && (len(last.endpoints) == 0 || &last.endpoints[0] == &answer.Endpoints[0])
	hasSameRegistrations := last.confirmedCount == checked.confirmedCount || (!answer.Complete && r.mayMove == nil)
	if isSameSlice && last.complete == answer.Complete && answer.Head.Size <= last.maxSize && hasSameRegistrations {
		return nil
	}
	present := make(map[int]bool, len(answer.Endpoints))
	for _, endpoint := range answer.Endpoints {
		instance, found := r.plan.findInstance(endpoint.InstanceName)
		if !found || present[instance] || r.plan.instances[instance].service != service || !r.isAsPlanned(instance, &endpoint) {
			return fmt.Errorf("answer for %s has the endpoint %+v, which was not registered or is repeated", r.plan.serviceNames[service], endpoint)
		}
		present[instance] = true
		if registered := r.registrations[instance].Load(); registered != nil && registered.IsMoved {
			precedesMove := answer.Head.Size <= registered.Index
			if precedesMove != (endpoint.Address == getAddress(instance)) {
				return fmt.Errorf("answer under a head of size %d has the endpoint %+v, whose address entry %d replaced", answer.Head.Size, endpoint, registered.Index)
			}
			if precedesMove {
				checked.maxSize = min(checked.maxSize, registered.Index)
			}
		}
	}
	if !answer.Complete && len(present) == 0 {
		return fmt.Errorf("answer for %s is an empty subset", r.plan.serviceNames[service])
	}
	for instance := r.plan.serviceStarts[service]; answer.Complete && instance < r.plan.serviceStarts[service+1]; instance++ {
		registered := r.registrations[instance].Load()
		if registered == nil || present[instance] || answer.Head.Seal.Age > registered.LeaseEnd {
			continue
		}
		if registered.Index < answer.Head.Size {
			return fmt.Errorf("answer under a head of size %d lacks %s, which entry %d registered", answer.Head.Size, r.plan.getName(instance), registered.Index)
		}
		checked.maxSize = min(checked.maxSize, registered.Index)
	}
	*last = checked
	return nil
}

func (r *registry) isAsPlanned(instance int, endpoint *schema.Endpoint) bool {
	datacenter := r.getDatacenter(instance)
	isPlannedAddress := endpoint.Address == getAddress(instance) ||
		(r.mayMove != nil && r.mayMove(instance) && endpoint.Address == r.plan.getMovedAddress(instance))
	return isPlannedAddress && (datacenter == "" || endpoint.Datacenter == datacenter)
}
