package objects

import (
	"context"
	"maps"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/util/wait"
	toolscache "k8s.io/client-go/tools/cache"
)

// A failed list or watch is repeated after one to two times reconnectDelay. An informer's delay cannot be set, and
// grows to a minute, for which ended pods would stay registered after an outage of the API server.
const reconnectDelay = 300 * time.Millisecond

// resumeDuration is the time for which a reflector resumes a watch whose connection is lost, before it lists again.
const resumeDuration = time.Second

// A Store holds the objects of one kind, as type T of this package. It is safe for concurrent use.
type Store[T any] struct {
	Kind schema.GroupVersionKind
	// source gives complete objects.
	source toolscache.ListerWatcherWithContext
	// filled is closed after the first list.
	filled     chan struct{}
	markFilled func()
	// relists takes the calls of Relist to Run, each as the function that ends it.
	relists chan func()
	// invalidated has a value from a call of Invalidate until its list starts.
	invalidated chan struct{}
	listCount   atomic.Int64

	// changeMutex orders the changes and their callbacks, which may read the Store. It guards callbacks.
	changeMutex sync.Mutex
	callbacks   map[*func(previous, current *T)]bool

	mutex sync.RWMutex
	// namespaces maps a namespace and a name to an object.
	namespaces map[string]map[string]*T
}

// NewStore returns a Store that Run fills from source.
func NewStore[T any](kind schema.GroupVersionKind, source toolscache.ListerWatcherWithContext) *Store[T] {
	filled := make(chan struct{})
	return &Store[T]{
		Kind: kind, source: source, filled: filled, markFilled: sync.OnceFunc(func() { close(filled) }), relists: make(chan func()),
		invalidated: make(chan struct{}, 1), callbacks: map[*func(previous, current *T)]bool{}, namespaces: map[string]map[string]*T{},
	}
}

// Run follows the API server until ctx ends.
func (s *Store[T]) Run(ctx context.Context) {
	go s.relistAfterInvalidations(ctx)
	// pendingRelists has the calls that await a list. Only the running reflector uses it, or Run while there is none.
	var pendingRelists []func()
	onList := func() {
		for _, endRelist := range pendingRelists {
			endRelist()
		}
		pendingRelists = nil
	}
	for ctx.Err() == nil {
		reflector := toolscache.NewReflectorWithOptions(compactLists(s.source, s.compactListed), nil, storeWriter[T]{s, onList}, toolscache.ReflectorOptions{
			Name: s.Kind.Kind, TypeDescription: s.Kind.String(), Backoff: &wait.Backoff{Duration: reconnectDelay, Jitter: 1},
		})
		reflector.MaxInternalErrorRetryDuration = resumeDuration
		reflectorContext, stopReflector := context.WithCancel(ctx)
		var running wait.Group
		running.StartWithContext(reflectorContext, reflector.RunWithContext)
		var endRelist func()
		select {
		case endRelist = <-s.relists:
		case <-ctx.Done():
		}
		stopReflector()
		running.Wait()
		pendingRelists = append(pendingRelists, endRelist)
	}
}

// Invalidate makes s list again, and does not block. A list that an earlier call has started ends first, so frequent calls starve none.
func (s *Store[T]) Invalidate() {
	select {
	case s.invalidated <- struct{}{}:
	default:
	}
}

func (s *Store[T]) relistAfterInvalidations(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-s.invalidated:
			_ = s.Relist(ctx) // The error is that of ctx.
		case <-ctx.Done():
		}
	}
}

// CountLists returns the number of lists that s has applied. Each may have undone changes, since etcd may have been restored.
func (s *Store[T]) CountLists() int64 { return s.listCount.Load() }

// Relist returns nil once s has every change that precedes the call, and otherwise the error of ctx. A watch can lag by
// any time without a sign, so Relist replaces the reflector, whose first list is consistent.
func (s *Store[T]) Relist(ctx context.Context) error {
	listed, markListed := context.WithCancel(ctx)
	defer markListed()
	select {
	case s.relists <- markListed:
		<-listed.Done()
	case <-ctx.Done():
	}
	return ctx.Err()
}

// compactListed returns the stored object if complete equals it, so that a second list does not double the memory.
// Equal resource versions do not suffice, since a restored etcd assigns them again.
func (s *Store[T]) compactListed(complete runtime.Object) runtime.Object {
	compact := Compact(complete)
	if stored := s.Get(getKey(complete)); reflect.DeepEqual(stored, compact) {
		return any(stored).(runtime.Object)
	}
	return compact
}

// WaitUntilFilled returns false if ctx ends before the first list.
func (s *Store[T]) WaitUntilFilled(ctx context.Context) bool {
	select {
	case <-s.filled:
		return true
	case <-ctx.Done():
		return false
	}
}

// Get returns nil if there is no object with key.
func (s *Store[T]) Get(key types.NamespacedName) *T {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.namespaces[key.Namespace][key.Name]
}

// List returns the objects of namespace, or all if that is metav1.NamespaceAll.
func (s *Store[T]) List(namespace string) (list []*T) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if namespace != metav1.NamespaceAll {
		return slices.Collect(maps.Values(s.namespaces[namespace]))
	}
	for _, objects := range s.namespaces {
		list = slices.AppendSeq(list, maps.Values(objects))
	}
	return list
}

// Watch calls callback with each object, and then with each change until ctx ends. Previous is nil for a new object, and
// current for a deleted one. The next change waits for callback.
func (s *Store[T]) Watch(ctx context.Context, callback func(previous, current *T)) {
	s.changeMutex.Lock()
	defer s.changeMutex.Unlock()
	for _, object := range s.List(metav1.NamespaceAll) {
		callback(nil, object)
	}
	s.callbacks[&callback] = true
	context.AfterFunc(ctx, func() {
		s.changeMutex.Lock()
		defer s.changeMutex.Unlock()
		delete(s.callbacks, &callback)
	})
}

// A storeWriter takes the changes of a reflector. Its methods run on one goroutine.
type storeWriter[T any] struct {
	*Store[T]
	// onList is called after each list has been applied.
	onList func()
}

// setObject deletes key if current is nil.
func (w storeWriter[T]) setObject(key types.NamespacedName, current *T) {
	w.changeMutex.Lock()
	defer w.changeMutex.Unlock()
	w.mutex.Lock()
	objects := w.namespaces[key.Namespace]
	previous := objects[key.Name]
	switch {
	case current == nil:
		if delete(objects, key.Name); len(objects) == 0 {
			delete(w.namespaces, key.Namespace)
		}
	case objects == nil:
		w.namespaces[key.Namespace] = map[string]*T{key.Name: current}
	default:
		objects[key.Name] = current
	}
	w.mutex.Unlock()
	if previous != nil || current != nil {
		for callback := range w.callbacks {
			(*callback)(previous, current)
		}
	}
}

func getKey(object any) types.NamespacedName {
	return types.NamespacedName{Namespace: object.(metav1.Object).GetNamespace(), Name: object.(metav1.Object).GetName()}
}

func (w storeWriter[T]) Add(object any) error { return w.Update(object) }

func (w storeWriter[T]) Update(object any) error {
	compact := any(Compact(object.(runtime.Object)))
	w.setObject(getKey(compact), compact.(*T))
	return nil
}

func (w storeWriter[T]) Delete(object any) error {
	w.setObject(getKey(object), nil)
	return nil
}

// Replace takes the results of compactListed, and reports only those that have changed. The deletions come first, since they are urgent.
func (w storeWriter[T]) Replace(objects []any, _ string) error {
	isListed := make(map[types.NamespacedName]bool, len(objects))
	for _, object := range objects {
		isListed[getKey(object)] = true
	}
	for _, stored := range w.List(metav1.NamespaceAll) {
		if key := getKey(stored); !isListed[key] {
			w.setObject(key, nil)
		}
	}
	for _, object := range objects {
		if key, listed := getKey(object), object.(*T); w.Get(key) != listed {
			w.setObject(key, listed)
		}
	}
	w.listCount.Add(1)
	w.markFilled()
	w.onList()
	return nil
}

func (storeWriter[T]) Resync() error { return nil }

// Transformer compacts each object of a streamed list as it arrives.
func (w storeWriter[T]) Transformer() toolscache.TransformFunc {
	return func(object any) (any, error) { return w.compactListed(object.(runtime.Object)), nil }
}
