package controller

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/util/wait"
	"k8s.io/client-go/kubernetes/fake"
	clienttesting "k8s.io/client-go/testing"
	"k8s.io/client-go/tools/leaderelection/resourcelock"
	"k8s.io/klog/v2"

	"github.com/lomafreight/septet/internal/testing/testutil"
)

// A candidate is a pod whose links to the API server and to the replicas can be cut.
type candidate struct {
	isLeader, lacksAPIServer, lacksQuorum atomic.Bool
	stop                                  context.CancelFunc
}

// newAPIServer adds the check of resource versions, which the fake lacks.
func newAPIServer() *fake.Clientset {
	server, version := fake.NewClientset(), ""
	server.PrependReactor("update", "leases", func(action clienttesting.Action) (bool, runtime.Object, error) {
		lease := action.(clienttesting.UpdateAction).GetObject().(metav1.Object)
		if lease.GetResourceVersion() != version {
			return true, nil, errors.New("conflict")
		}
		version += "1"
		lease.SetResourceVersion(version)
		return false, nil, nil
	})
	return server
}

func startCandidate(t *testing.T, server *fake.Clientset, podName string) *candidate {
	c, link := new(candidate), new(fake.Clientset)
	link.AddReactor("*", "*", func(action clienttesting.Action) (bool, runtime.Object, error) {
		if c.lacksAPIServer.Load() {
			return true, nil, errors.New("unreachable")
		}
		object, err := server.Invokes(action, nil)
		return true, object, err
	})
	lock := &resourcelock.LeaseLock{
		LeaseMeta: metav1.ObjectMeta{Namespace: "system", Name: name}, Client: link.CoordinationV1(), LockConfig: resourcelock.ResourceLockConfig{Identity: podName},
	}
	ctx, stop := context.WithCancel(klog.NewContext(t.Context(), klog.Logger{}))
	go wait.UntilWithContext(ctx, func(ctx context.Context) {
		_ = (&election{lock, func() bool { return !c.lacksQuorum.Load() }}).runTerm(ctx, func(ctx context.Context) error { // It returns why the term has ended.
			c.isLeader.Store(true)
			defer c.isLeader.Store(false)
			<-ctx.Done()
			return nil
		})
	}, termInterval)
	c.stop = stop
	return c
}

func TestLeaderStaysUntilItSeesASuccessor(t *testing.T) {
	type step struct {
		change                        func(first, second *candidate)
		duration                      time.Duration
		isFirstLeader, isSecondLeader bool
	}
	for name, steps := range map[string][]step{
		"stop": {{func(first, _ *candidate) { first.stop() }, 2 * time.Second, false, true}},
		"the leader loses the API server": {
			{func(first, _ *candidate) { first.lacksAPIServer.Store(true) }, 9 * time.Second, true, true},
			{func(first, _ *candidate) { first.lacksAPIServer.Store(false) }, 2 * time.Second, false, true},
		},
		"the API server is down": {{func(first, second *candidate) {
			first.lacksAPIServer.Store(true)
			second.lacksAPIServer.Store(true)
		}, 5 * time.Minute, true, false}},
		"the leader loses the replicas": {
			{func(first, _ *candidate) { first.lacksQuorum.Store(true) }, 2 * time.Second, true, true},
			{func(first, _ *candidate) { first.lacksQuorum.Store(false) }, 2 * time.Second, false, true},
		},
		"there is no quorum": {{func(first, second *candidate) {
			second.lacksQuorum.Store(true)
			time.Sleep(2 * retryPeriod)
			first.lacksQuorum.Store(true)
		}, 5 * time.Minute, true, false}},
	} {
		synctest.Test(t, func(t *testing.T) {
			server := newAPIServer()
			first := startCandidate(t, server, "first")
			time.Sleep(time.Second)
			second := startCandidate(t, server, "second")
			for index, step := range append([]step{{func(_, _ *candidate) {}, time.Minute, true, false}}, steps...) {
				step.change(first, second)
				if time.Sleep(step.duration); first.isLeader.Load() != step.isFirstLeader || second.isLeader.Load() != step.isSecondLeader {
					t.Errorf("%s: after step %d the leaders are %v and %v, expected %v and %v", name, index, first.isLeader.Load(), second.isLeader.Load(), step.isFirstLeader, step.isSecondLeader)
				}
			}
		})
	}
}

func TestFormerLeaderDoesNotReleaseTheLeaseOfItsSuccessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newAPIServer()
		first, leases := startCandidate(t, server, "first"), server.CoordinationV1().Leases("system")
		time.Sleep(time.Second + retryPeriod/2)
		lease := testutil.Must(leases.Get(t.Context(), name, metav1.GetOptions{}))
		lease.Spec.HolderIdentity = new("second")
		testutil.Must(leases.Update(t.Context(), lease, metav1.UpdateOptions{}))
		first.stop()
		synctest.Wait()
		if holder := *testutil.Must(leases.Get(t.Context(), name, metav1.GetOptions{})).Spec.HolderIdentity; holder != "second" {
			t.Errorf("the holder is %q, expected second", holder)
		}
	})
}
