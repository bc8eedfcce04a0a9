package objects

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	utilruntime "k8s.io/apimachinery/pkg/util/runtime"
	"k8s.io/apimachinery/pkg/watch"
)

// A fakeServer has pods, and no streamed lists.
type fakeServer struct {
	mutex  sync.Mutex
	isDown bool
	// versions has the resource version of each pod by its name.
	versions map[string]string
	watcher  *watch.FakeWatcher
	// nodeName is that of every pod.
	nodeName string
}

func newTestPod(name, version string) *corev1.Pod {
	return &corev1.Pod{ObjectMeta: metav1.ObjectMeta{Namespace: "retail", Name: name, ResourceVersion: version}}
}

func (s *fakeServer) ListWithContext(context.Context, metav1.ListOptions) (runtime.Object, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isDown {
		return nil, errors.New("the API server is down")
	}
	list := &corev1.PodList{ListMeta: metav1.ListMeta{ResourceVersion: "9"}}
	for name, version := range s.versions {
		pod := newTestPod(name, version)
		pod.Spec.NodeName = s.nodeName
		list.Items = append(list.Items, *pod)
	}
	return list, nil
}

func (s *fakeServer) WatchWithContext(_ context.Context, options metav1.ListOptions) (watch.Interface, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isDown || options.SendInitialEvents != nil {
		return nil, errors.New("the watch is refused")
	}
	s.watcher = watch.NewFake()
	return s.watcher, nil
}

func (s *fakeServer) changeState(change func()) {
	s.mutex.Lock()
	change()
	s.mutex.Unlock()
	synctest.Wait()
}

func TestStoreReportsTheChangesOfAnOutageWithinASecondOfItsEnd(t *testing.T) {
	//nolint:reassign // The default handlers compare the bubble's clock with the real one, and then sleep for years.
	utilruntime.ErrorHandlers = nil
	synctest.Test(t, func(t *testing.T) {
		server := &fakeServer{versions: map[string]string{"kept": "1", "changed": "2", "deleted": "3"}}
		store := NewStore[Pod](corev1.SchemeGroupVersion.WithKind("Pod"), server)
		go store.Run(t.Context())
		store.WaitUntilFilled(t.Context())
		changes := make(chan string, 10)
		formatPod := func(pod *Pod) string {
			if pod == nil {
				return "none"
			}
			return pod.Name + "@" + pod.ResourceVersion
		}
		store.Watch(t.Context(), func(previous, current *Pod) { changes <- fmt.Sprint(formatPod(previous), " to ", formatPod(current)) })
		requireChanges := func(expected ...string) {
			t.Helper()
			var actual []string
			for synctest.Wait(); len(changes) > 0; {
				actual = append(actual, <-changes)
			}
			if slices.Sort(actual); !slices.Equal(actual, expected) {
				t.Fatalf("the changes are %q, expected %q", actual, expected)
			}
		}
		requireChanges("none to changed@2", "none to deleted@3", "none to kept@1")
		server.changeState(func() {
			server.watcher.Add(newTestPod("brief", "4"))
			server.watcher.Delete(newTestPod("brief", "5"))
		})
		requireChanges("brief@4 to none", "none to brief@4")

		server.changeState(func() {
			server.isDown, server.versions = true, map[string]string{"kept": "1", "changed": "6", "added": "7"}
			server.watcher.Stop()
		})
		time.Sleep(10 * time.Minute)
		requireChanges()
		server.changeState(func() { server.isDown = false })
		time.Sleep(time.Second)
		requireChanges("changed@2 to changed@6", "deleted@3 to none", "none to added@7")
		if count := len(store.List("retail")); count != 3 {
			t.Errorf("the store has %d pods, expected 3", count)
		}
	})
}

func TestInvalidationReplacesAnObjectWhoseVersionIsReusedAndEndsAnOverlappingRelist(t *testing.T) {
	//nolint:reassign // The default handlers compare the bubble's clock with the real one, and then sleep for years.
	utilruntime.ErrorHandlers = nil
	synctest.Test(t, func(t *testing.T) {
		server := &fakeServer{versions: map[string]string{"shop": "1"}, nodeName: "lost"}
		store := NewStore[Pod](corev1.SchemeGroupVersion.WithKind("Pod"), server)
		go store.Run(t.Context())
		store.WaitUntilFilled(t.Context())
		server.changeState(func() { server.isDown, server.nodeName = true, "restored" })
		relisted := make(chan error, 1)
		go func() { relisted <- store.Relist(t.Context()) }()
		synctest.Wait()
		store.Invalidate()
		synctest.Wait()
		server.changeState(func() { server.isDown = false })
		time.Sleep(time.Second)
		if nodeName := store.List("retail")[0].NodeName; nodeName != "restored" || len(relisted) == 0 {
			t.Errorf("the pod has the node %q, and %d calls of Relist have ended; expected the restored node and 1", nodeName, len(relisted))
		}
	})
}
