package objects

import (
	"context"
	"fmt"
	"time"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/meta"
	metainternalversion "k8s.io/apimachinery/pkg/apis/meta/internalversion"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/types"
	toolscache "k8s.io/client-go/tools/cache"
	"sigs.k8s.io/controller-runtime/pkg/cache"
	"sigs.k8s.io/controller-runtime/pkg/client"
)

// pageSize bounds the objects of one list call.
const pageSize = 500

// NewUnstructured returns an empty object of kind.
func NewUnstructured(kind schema.GroupVersionKind) *unstructured.Unstructured {
	object := new(unstructured.Unstructured)
	object.SetGroupVersionKind(kind)
	return object
}

// NewCacheOptions returns the options of a cache for OpenStore. The cache's own Get and List cannot be used.
// Each issuer needs its own cache, since a field selector has one value.
func NewCacheOptions(apis APIs, issuer Issuer) cache.Options {
	options := cache.Options{
		SyncPeriod:  new(time.Duration),
		NewInformer: newInformer,
		DefaultTransform: func(object any) (any, error) {
			if complete, isObject := object.(runtime.Object); isObject {
				return Compact(complete), nil
			}
			return object, nil
		},
		ByObject: map[client.Object]cache.ByObject{
			&corev1.Service{}:   {Label: labels.SelectorFromSet(labels.Set{RegisterLabel: "true"})},
			&corev1.ConfigMap{}: {Field: fields.OneTermEqualSelector("metadata.name", issuer.QualifyName(ConfigMapName))},
		},
	}
	if !apis.PodRequest.Empty() {
		options.ByObject[NewUnstructured(apis.PodRequest)] = cache.ByObject{Field: fields.OneTermEqualSelector("spec.signerName", issuer.QualifyName(SignerName))}
	}
	return options
}

// newInformer compacts each page of a list. An informer would otherwise hold every complete object at once, if the API
// server cannot stream them in a watch.
func newInformer(source toolscache.ListerWatcher, example runtime.Object, resyncPeriod time.Duration, indexers toolscache.Indexers) toolscache.SharedIndexInformer {
	if _, isRequest := example.(*unstructured.Unstructured); isRequest {
		indexers = nil // Nothing lists the requests of a namespace.
	}
	complete := toolscache.ToListerWatcherWithContext(source)
	listPage := func(ctx context.Context, options metav1.ListOptions) (runtime.Object, error) {
		options.Limit, options.ResourceVersion, options.ResourceVersionMatch = pageSize, "", "" // The API server ignores Limit at version "0".
		list, err := complete.ListWithContext(ctx, options)
		if err != nil {
			return nil, err
		}
		listMeta, err := meta.ListAccessor(list)
		if err != nil {
			return nil, err
		}
		page := &metainternalversion.List{ListMeta: metav1.ListMeta{ResourceVersion: listMeta.GetResourceVersion(), Continue: listMeta.GetContinue()}}
		return page, meta.EachListItem(list, func(item runtime.Object) error {
			page.Items = append(page.Items, Compact(item))
			return nil
		})
	}
	compacting := &toolscache.ListWatch{ListWithContextFunc: listPage, WatchFuncWithContext: complete.WatchWithContext}
	return &informer{toolscache.NewSharedIndexInformer(compacting, example, resyncPeriod, indexers), complete}
}

type informer struct {
	toolscache.SharedIndexInformer
	// source gives complete objects, with the informer's selectors.
	source toolscache.ListerWatcherWithContext
}

// A Store holds the objects of one kind, as type T of this package. It is safe for concurrent use.
type Store[T any] struct {
	Kind     schema.GroupVersionKind
	informer *informer
}

// OpenStore returns the Store of kind, whose Go type is that of example. It is filled once source has started.
func OpenStore[T any](ctx context.Context, source cache.Cache, kind schema.GroupVersionKind, example client.Object) (*Store[T], error) {
	opened, err := source.GetInformer(ctx, example)
	if err != nil {
		return nil, fmt.Errorf("watch %s: %w", kind.Kind, err)
	}
	return &Store[T]{kind, opened.(*informer)}, nil
}

func convertObject[T any](object any) *T {
	if deleted, isDeleted := object.(toolscache.DeletedFinalStateUnknown); isDeleted {
		object = deleted.Obj
	}
	converted, _ := object.(*T)
	return converted
}

// Get returns nil if there is no object with key.
func (s *Store[T]) Get(key types.NamespacedName) *T {
	object, _, _ := s.informer.GetIndexer().GetByKey(key.String()) // An indexer in memory does not fail.
	return convertObject[T](object)
}

// List returns the objects of namespace, or all if that is metav1.NamespaceAll. A Store of requests supports only the latter.
func (s *Store[T]) List(namespace string) []*T {
	var stored []any
	if namespace == metav1.NamespaceAll {
		stored = s.informer.GetIndexer().List()
	} else {
		stored, _ = s.informer.GetIndexer().ByIndex(toolscache.NamespaceIndex, namespace) // The cache has created the index.
	}
	list := make([]*T, len(stored))
	for index, object := range stored {
		list[index] = convertObject[T](object)
	}
	return list
}

// Watch calls callback with each object, and then with each change until ctx ends. Previous is nil for a new object, and
// current for a deleted one.
func (s *Store[T]) Watch(ctx context.Context, callback func(previous, current *T)) error {
	registration, err := s.informer.AddEventHandler(toolscache.ResourceEventHandlerFuncs{
		AddFunc:    func(object any) { callback(nil, convertObject[T](object)) },
		UpdateFunc: func(previous, current any) { callback(convertObject[T](previous), convertObject[T](current)) },
		DeleteFunc: func(object any) { callback(convertObject[T](object), nil) },
	})
	if err == nil {
		context.AfterFunc(ctx, func() { _ = s.informer.RemoveEventHandler(registration) }) // It fails only for another informer's registration.
	}
	return err
}
