package pods

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/util/intstr"
	utilruntime "k8s.io/apimachinery/pkg/util/runtime"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/tools/record"
	"k8s.io/klog/v2"

	"github.com/lomafreight/septet/kubernetes/internal/instances"
	"github.com/lomafreight/septet/kubernetes/internal/objects"
	"github.com/lomafreight/septet/schema"
)

// A model has the pods and the Services as the test has written them, and the endpoints as the leaders have. Pods never
// become ready twice and Services never return, so each endpoint is due for one interval, and every step back is a bug.
type model struct {
	t                    *testing.T
	podAPI, serviceAPI   *fakeAPIServer
	pods                 map[string]*corev1.Pod
	services             map[string]*corev1.Service
	createdCount         int
	mutex                sync.Mutex
	leader               *fakeRegistry
	expected, registered map[string]bool // The keys are SERVICE/UID.
	withdrawn            map[string]bool
}

// A fakeRegistry adopts the endpoints of the model, and has no effect once another one has.
type fakeRegistry struct {
	*model
	uids     map[types.NamespacedName]types.UID
	declared map[string]bool
}

func (r *fakeRegistry) WaitUntilReady(ctx context.Context) error {
	time.Sleep(time.Second)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if ctx.Err() == nil {
		r.leader = r
	}
	return ctx.Err()
}

func (*fakeRegistry) GetDomain() string             { return "example.test" }
func (*fakeRegistry) GrantChanges() <-chan struct{} { return nil }

func (*fakeRegistry) GetGrant() *instances.Grant {
	return instances.NewGrant(schema.Grant{Services: []string{"*.*"}, Networks: []string{"10.0.0.0/8"}}, time.Time{})
}

func (r *fakeRegistry) SetPod(key types.NamespacedName, uid types.UID, desired []instances.Instance) error {
	time.Sleep(20 * time.Millisecond) // Pods change during DeclareAll.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.leader != r {
		return instances.ErrAdopted
	}
	var names []string
	for _, instance := range desired {
		name := instance.Service + "/" + string(uid)
		if r.withdrawn[name] {
			r.t.Errorf("endpoint %s has returned after its withdrawal", name)
		}
		names, r.registered[name], r.declared[name] = append(names, name), true, true
	}
	r.withdrawEndpoints(func(name string) bool {
		return r.declared[name] && strings.HasSuffix(name, "/"+string(r.uids[key])) && !slices.Contains(names, name)
	})
	r.uids[key] = uid
	return nil
}

func (r *fakeRegistry) MarkComplete() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.leader == r {
		r.withdrawEndpoints(func(name string) bool { return !r.declared[name] })
	}
}

func (m *model) withdrawEndpoints(isWithdrawn func(name string) bool) {
	for name := range m.registered {
		if !isWithdrawn(name) {
			continue
		}
		if m.expected[name] {
			m.t.Errorf("endpoint %s of a ready pod is withdrawn", name)
		}
		m.withdrawn[name] = true
		delete(m.registered, name)
	}
}

// changeObject takes a random pod or Service to the next stage of its life.
func (m *model) changeObject(random *rand.Rand) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.createdCount++
	labels := map[string]string{"app": fmt.Sprint(random.IntN(2))}
	if random.IntN(8) == 0 {
		m.replaceService(fmt.Sprint(random.IntN(3)), labels)
	} else {
		m.advancePod(fmt.Sprint("pod-", random.IntN(24)), labels, random.IntN(2) == 0)
	}
	clear(m.expected)
	for _, service := range m.services {
		for _, pod := range m.pods {
			if len(pod.Status.Conditions) > 0 && pod.DeletionTimestamp == nil && maps.Equal(pod.Labels, service.Spec.Selector) {
				m.expected[service.Name+".retail/"+string(pod.UID)] = true
			}
		}
	}
}

func (m *model) replaceService(slot string, selector map[string]string) {
	if previous := m.services[slot]; previous != nil {
		m.serviceAPI.applyChange(watch.Deleted, previous.DeepCopy())
	}
	m.services[slot] = &corev1.Service{
		ObjectMeta: metav1.ObjectMeta{Namespace: "retail", Name: fmt.Sprint("service-", m.createdCount)},
		Spec:       corev1.ServiceSpec{Selector: selector, Ports: []corev1.ServicePort{{Protocol: corev1.ProtocolTCP, TargetPort: intstr.FromInt(80)}}},
	}
	m.serviceAPI.applyChange(watch.Added, m.services[slot])
}

func (m *model) advancePod(name string, labels map[string]string, hasGracePeriod bool) {
	pod, eventType := m.pods[name].DeepCopy(), watch.Modified
	switch {
	case pod == nil:
		eventType = watch.Added
		pod = &corev1.Pod{
			ObjectMeta: metav1.ObjectMeta{Namespace: "retail", Name: name, UID: types.UID(fmt.Sprint("uid-", m.createdCount)), Labels: labels},
			Spec:       corev1.PodSpec{NodeName: "node"}, Status: corev1.PodStatus{PodIPs: []corev1.PodIP{{IP: "10.0.0.1"}}},
		}
	case len(pod.Status.Conditions) == 0:
		pod.Status.Conditions = []corev1.PodCondition{{Type: corev1.PodReady, Status: corev1.ConditionTrue}}
	case hasGracePeriod && pod.DeletionTimestamp == nil:
		pod.DeletionTimestamp = new(metav1.Now())
	default:
		eventType = watch.Deleted
	}
	m.pods[name] = pod
	if eventType == watch.Deleted {
		delete(m.pods, name)
	}
	m.podAPI.applyChange(eventType, pod)
}

// startProcess returns the function that starts a term of the process, after it has ended the previous one.
func (m *model) startProcess(ctx context.Context) (startTerm func()) {
	pods := objects.NewStore[objects.Pod](corev1.SchemeGroupVersion.WithKind("Pod"), m.podAPI)
	services := objects.NewStore[objects.Service](corev1.SchemeGroupVersion.WithKind("Service"), m.serviceAPI)
	go pods.Run(ctx)
	go services.Run(ctx)
	var running sync.WaitGroup
	endTerm := func() {}
	return func() {
		endTerm()
		running.Wait()
		term, cancel := context.WithCancel(ctx)
		endTerm = cancel
		registry := &fakeRegistry{m, map[types.NamespacedName]types.UID{}, map[string]bool{}}
		controller := &Controller{Pods: pods, Services: services, Registry: registry, Recorder: new(record.FakeRecorder), Logger: slog.New(slog.DiscardHandler)}
		running.Go(func() {
			err := controller.DeclareAll(term)
			if err == nil {
				err = controller.Run(term)
			}
			if err != nil && term.Err() == nil && !errors.Is(err, instances.ErrAdopted) {
				m.t.Errorf("the term has failed: %v", err)
			}
		})
	}
}

func (m *model) requireConvergence() {
	for _, server := range []*fakeAPIServer{m.podAPI, m.serviceAPI} {
		server.mutex.Lock()
		server.endWatches() // The keepalive ends a stalled watch.
		server.mutex.Unlock()
	}
	time.Sleep(10 * time.Second)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !maps.Equal(m.registered, m.expected) {
		m.t.Errorf("the endpoints are %v, expected %v", slices.Sorted(maps.Keys(m.registered)), slices.Sorted(maps.Keys(m.expected)))
	}
}

func runModel(t *testing.T, seed uint64, supportsStreaming bool) {
	random := rand.New(rand.NewPCG(seed, 0))
	m := &model{
		t:          t,
		podAPI:     &fakeAPIServer{supportsStreaming: supportsStreaming, bookmark: new(corev1.Pod), random: random},
		serviceAPI: &fakeAPIServer{supportsStreaming: supportsStreaming, bookmark: new(corev1.Service), random: random},
		pods:       map[string]*corev1.Pod{}, services: map[string]*corev1.Service{},
		expected: map[string]bool{}, registered: map[string]bool{}, withdrawn: map[string]bool{},
	}
	ctx, stopProcesses := context.WithCancel(klog.NewContext(t.Context(), klog.Logger{}))
	t.Cleanup(func() {
		stopProcesses()
		time.Sleep(time.Minute) // The calls that are sleeping must end before the bubble does.
	})
	processes := []func(){m.startProcess(ctx), m.startProcess(ctx)}
	processes[0]()
	for round := 0; round < 8 && !t.Failed(); round++ {
		for range 80 {
			time.Sleep(time.Duration(random.IntN(100)) * time.Millisecond)
			switch choice := random.IntN(60); {
			case choice == 0:
				processes[random.IntN(len(processes))]()
			case choice < 8:
				m.podAPI.injectFault()
			case choice < 10:
				m.serviceAPI.injectFault()
			default:
				m.changeObject(random)
			}
		}
		m.requireConvergence()
	}
	m.podAPI.mutex.Lock()
	defer m.podAPI.mutex.Unlock()
	if server := m.podAPI; supportsStreaming && server.streamedCount == 0 || !supportsStreaming && server.pagedCount == 0 {
		t.Errorf("%d lists were paged and %d streamed, with supportsStreaming %t", server.pagedCount, server.streamedCount, supportsStreaming)
	}
}

func TestEndpointsFollowTheModelThroughFailoversAndFaults(t *testing.T) {
	//nolint:reassign // The default handlers compare the bubble's clock with the real one, and then sleep for years.
	utilruntime.ErrorHandlers = nil
	// A fake watch panics when its buffer is full, and a replay fills it at once.
	watch.DefaultChanSize = 1000
	for seed := range uint64(20) {
		for name, supportsStreaming := range map[string]bool{"paged": false, "streamed": true} {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) { runModel(t, seed, supportsStreaming) })
			})
		}
	}
}
