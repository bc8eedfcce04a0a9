package objects

import (
	"context"

	"k8s.io/apimachinery/pkg/api/meta"
	metainternalversion "k8s.io/apimachinery/pkg/apis/meta/internalversion"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/watch"
	toolscache "k8s.io/client-go/tools/cache"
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

// NewSource lists and watches the complete objects of kind that match selectors. A kind of the core group has its Go
// type, and any other is unstructured.
func NewSource(server client.WithWatch, kind schema.GroupVersionKind, selectors ...client.ListOption) toolscache.ListerWatcherWithContext {
	prepareCall := func(options metav1.ListOptions) (client.ObjectList, *client.ListOptions) {
		listKind, converted := kind.GroupVersion().WithKind(kind.Kind+"List"), &client.ListOptions{Raw: &options, Limit: options.Limit, Continue: options.Continue}
		if typed, err := server.Scheme().New(listKind); err == nil && kind.Group == "" {
			return typed.(client.ObjectList), converted.ApplyOptions(selectors)
		}
		list := new(unstructured.UnstructuredList)
		list.SetGroupVersionKind(listKind)
		return list, converted.ApplyOptions(selectors)
	}
	return &toolscache.ListWatch{
		ListWithContextFunc: func(ctx context.Context, options metav1.ListOptions) (runtime.Object, error) {
			list, converted := prepareCall(options)
			return list, server.List(ctx, list, converted)
		},
		WatchFuncWithContext: func(ctx context.Context, options metav1.ListOptions) (watch.Interface, error) {
			list, converted := prepareCall(options)
			return server.Watch(ctx, list, converted)
		},
	}
}

// compactLists gives a reflector each list as one page of compact objects, since it would otherwise hold every complete
// object at once. The list has every change that precedes the call, whatever resource version the reflector accepts.
// If a continue token expires, the list fails, and the reflector repeats it.
func compactLists(source toolscache.ListerWatcherWithContext, compact func(runtime.Object) runtime.Object) toolscache.ListerWatcher {
	listAll := func(ctx context.Context, _ metav1.ListOptions) (runtime.Object, error) {
		all := new(metainternalversion.List)
		for {
			page, err := source.ListWithContext(ctx, metav1.ListOptions{Limit: pageSize, Continue: all.Continue})
			if err != nil {
				return nil, err
			}
			pageMeta, err := meta.ListAccessor(page)
			if err != nil {
				return nil, err
			}
			all.ResourceVersion, all.Continue = pageMeta.GetResourceVersion(), pageMeta.GetContinue()
			err = meta.EachListItem(page, func(item runtime.Object) error {
				all.Items = append(all.Items, compact(item))
				return nil
			})
			if err != nil || all.Continue == "" {
				return all, err
			}
		}
	}
	return &toolscache.ListWatch{ListWithContextFunc: listAll, WatchFuncWithContext: source.WatchWithContext}
}
