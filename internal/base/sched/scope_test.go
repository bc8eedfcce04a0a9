package sched_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
)

func TestScopeCancelsDescendantsOnceAndInOrder(t *testing.T) {
	clock, cause := new(sched.Virtual), errors.New("cause")
	root := sched.NewScope(clock)
	var events []string
	record := func(event string) func() { return func() { events = append(events, event) } }
	child := root.NewChild()
	child.OnCancel(record("child"))
	root.OnCancel(record("removed"))()
	root.OnCancel(record("root"))
	child.After(time.Second, record("timer"))
	child.Sleep(time.Hour, record("sleep"))
	root.Cancel(cause)
	root.Close()
	root.NewChild().OnCancel(record("late"))
	root.OnCancel(record("late and removed"))()
	record("returned")()
	clock.RunFor(2 * time.Hour)
	if expected := []string{"child", "sleep", "root", "returned", "late"}; !slices.Equal(events, expected) || !errors.Is(child.Err(), cause) {
		t.Errorf("events are %v with cause %v, expected %v with %v", events, child.Err(), expected, cause)
	}
}

func TestScopeKeepsTheEarliestDeadline(t *testing.T) {
	clock := new(sched.Virtual)
	root := sched.NewScope(clock)
	child := root.WithTimeout(3 * time.Second).WithTimeout(time.Minute)
	clock.RunFor(time.Second)
	if remaining, hasDeadline := child.GetRemainingTime(); !hasDeadline || remaining != 2*time.Second || child.Err() != nil {
		t.Errorf("remaining time is %v with cause %v, expected 2s and none", remaining, child.Err())
	}
	clock.RunFor(2 * time.Second)
	if !errors.Is(child.Err(), context.DeadlineExceeded) || root.Err() != nil {
		t.Errorf("causes are %v and %v, expected a timeout of the child alone", child.Err(), root.Err())
	}
}

func TestEventSkipsSubscriptionsThatChangeDuringAPublication(t *testing.T) {
	var event sched.Event[int]
	var values []int
	var removeSecond func()
	event.Subscribe(func(value int) {
		values = append(values, value)
		removeSecond()
		event.Subscribe(func(value int) { values = append(values, -value) })
	})
	removeSecond = event.Subscribe(func(int) { values = append(values, 0) })
	event.Publish(1)
	event.Publish(2)
	if expected := []int{1, 2, -2}; !slices.Equal(values, expected) {
		t.Errorf("values are %v, expected %v", values, expected)
	}
}
