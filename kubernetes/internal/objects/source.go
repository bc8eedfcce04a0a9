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

// compactLists compacts each page of a list. A reflector would otherwise hold every complete object at once, if the API
// server cannot stream them in a watch.
func compactLists(source toolscache.ListerWatcherWithContext, compact func(runtime.Object) runtime.Object) toolscache.ListerWatcher {
	listPage := func(ctx context.Context, options metav1.ListOptions) (runtime.Object, error) {
		options.Limit, options.ResourceVersion, options.ResourceVersionMatch = pageSize, "", "" // The API server ignores Limit at version "0".
		list, err := source.ListWithContext(ctx, options)
		if err != nil {
			return nil, err
		}
		listMeta, err := meta.ListAccessor(list)
		if err != nil {
			return nil, err
		}
		page := &metainternalversion.List{ListMeta: metav1.ListMeta{ResourceVersion: listMeta.GetResourceVersion(), Continue: listMeta.GetContinue()}}
		return page, meta.EachListItem(list, func(item runtime.Object) error {
			page.Items = append(page.Items, compact(item))
			return nil
		})
	}
	return &toolscache.ListWatch{ListWithContextFunc: listPage, WatchFuncWithContext: source.WatchWithContext}
}
