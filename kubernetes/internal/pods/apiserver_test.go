package pods

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metainternalversion "k8s.io/apimachinery/pkg/apis/meta/internalversion"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/watch"
	"sigs.k8s.io/controller-runtime/pkg/client"

	"github.com/lomafreight/septet/internal/testing/testutil"
)

// fakePageSize is below every limit, which the API permits.
const fakePageSize = 4

// A fakeAPIServer holds the objects of one kind, with their history. Its resource version is the length of that.
type fakeAPIServer struct {
	supportsStreaming bool
	// bookmark is an empty object of the kind.
	bookmark client.Object

	mutex   sync.Mutex
	random  *rand.Rand
	history []watch.Event
	// Versions before compactedVersion have expired.
	compactedVersion int
	downUntil        time.Time
	watches          []*fakeWatch
	// pagedCount and streamedCount count the complete lists.
	pagedCount, streamedCount int
}

// A fakeWatch gets each new event, unless it is stalled.
type fakeWatch struct {
	*watch.RaceFreeFakeWatcher
	isStalled bool
}

func (s *fakeAPIServer) applyChange(eventType watch.EventType, object client.Object) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	object.SetResourceVersion(strconv.Itoa(len(s.history) + 1))
	s.history = append(s.history, watch.Event{Type: eventType, Object: object})
	for _, open := range s.watches {
		if !open.isStalled {
			open.Action(eventType, object)
		}
	}
}

// injectFault compacts the history, stalls the open watches, or ends them with or without an outage.
func (s *fakeAPIServer) injectFault() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch s.random.IntN(4) {
	case 0:
		s.compactedVersion = len(s.history)
	case 1:
		s.downUntil = time.Now().Add(time.Duration(s.random.IntN(3000)) * time.Millisecond)
		s.endWatches()
	case 2:
		s.endWatches()
	default:
		for _, open := range s.watches {
			open.isStalled = true
		}
	}
}

// endWatches gives each watch the event with which client-go reports a lost connection. The caller holds the mutex.
func (s *fakeAPIServer) endWatches() {
	for _, open := range s.watches {
		open.Error(&apierrors.NewInternalError(errors.New("http2: client connection lost")).ErrStatus)
	}
	s.watches = nil
}

func (s *fakeAPIServer) listAtVersion(version int) (list []runtime.Object) {
	objectsByName := map[string]runtime.Object{}
	for _, event := range s.history[:version] {
		name := event.Object.(client.Object).GetName()
		objectsByName[name] = event.Object
		if event.Type == watch.Deleted {
			delete(objectsByName, name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(objectsByName)) {
		list = append(list, objectsByName[name])
	}
	return list
}

// chooseVersion returns the latest version only if the client demands it.
func (s *fakeAPIServer) chooseVersion(options metav1.ListOptions) int {
	if options.ResourceVersion == "" {
		return len(s.history)
	}
	return max(s.compactedVersion, testutil.Must(strconv.Atoi(options.ResourceVersion)))
}

// lockAfterLatency lets changes and faults fall between the calls of a client. The caller unlocks the mutex.
func (s *fakeAPIServer) lockAfterLatency() error {
	time.Sleep(70 * time.Millisecond)
	s.mutex.Lock()
	if time.Now().Before(s.downUntil) {
		return errors.New("the API server is down")
	}
	return nil
}

func (s *fakeAPIServer) ListWithContext(_ context.Context, options metav1.ListOptions) (runtime.Object, error) {
	err := s.lockAfterLatency()
	defer s.mutex.Unlock()
	version, offset := s.chooseVersion(options), 0
	if options.Continue != "" {
		testutil.Must(fmt.Sscan(options.Continue, &version, &offset))
	}
	if err != nil {
		return nil, err
	}
	if version < s.compactedVersion {
		return nil, apierrors.NewResourceExpired("the continue token has expired")
	}
	page := &metainternalversion.List{ListMeta: metav1.ListMeta{ResourceVersion: strconv.Itoa(version)}, Items: s.listAtVersion(version)[offset:]}
	if options.Limit > 0 && len(page.Items) > fakePageSize {
		page.Items, page.Continue = page.Items[:fakePageSize], fmt.Sprint(version, offset+fakePageSize)
	} else {
		s.pagedCount++
	}
	return page, nil
}

func (s *fakeAPIServer) WatchWithContext(_ context.Context, options metav1.ListOptions) (watch.Interface, error) {
	err := s.lockAfterLatency()
	defer s.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	open, version := &fakeWatch{RaceFreeFakeWatcher: watch.NewRaceFreeFake()}, s.chooseVersion(options)
	switch {
	case options.SendInitialEvents != nil && !s.supportsStreaming:
		return nil, apierrors.NewBadRequest("sendInitialEvents is forbidden")
	case options.SendInitialEvents != nil:
		for _, object := range s.listAtVersion(version) {
			open.Add(object)
		}
		bookmark := s.bookmark.DeepCopyObject().(client.Object)
		bookmark.SetResourceVersion(strconv.Itoa(version))
		bookmark.SetAnnotations(map[string]string{metav1.InitialEventsAnnotationKey: "true"})
		open.Action(watch.Bookmark, bookmark)
		s.streamedCount++
	case strconv.Itoa(version) != options.ResourceVersion:
		open.Error(&apierrors.NewResourceExpired("the resource version is too old").ErrStatus)
		return open, nil
	}
	for _, event := range s.history[version:] {
		open.Action(event.Type, event.Object)
	}
	s.watches = append(s.watches, open)
	return open, nil
}
