package workqueue

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestTasksStartInOrderWithinTheWorkerLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, start := New(3), time.Now()
		startSeconds := make([]int, 8)
		for index := range startSeconds {
			task := queue.NewTask(func() {
				startSeconds[index] = int(time.Since(start) / time.Second)
				time.Sleep(time.Second)
			})
			task.Schedule()
		}
		time.Sleep(time.Minute)
		queue.Close()
		if expected := []int{0, 0, 0, 1, 1, 1, 2, 2}; !slices.Equal(startSeconds, expected) {
			t.Errorf("the tasks started at seconds %v, expected %v", startSeconds, expected)
		}
	})
}

func TestSchedulingARunningTaskRunsItOnceMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var runCount atomic.Int64
		task := New(4).NewTask(func() {
			runCount.Add(1)
			time.Sleep(time.Second)
		})
		task.Schedule()
		synctest.Wait()
		task.Schedule()
		task.Schedule()
		synctest.Wait()
		countDuringFirstRun := runCount.Load()
		time.Sleep(time.Minute)
		if countDuringFirstRun != 1 || runCount.Load() != 2 {
			t.Errorf("the run count was %d and then %d, expected 1 and 2", countDuringFirstRun, runCount.Load())
		}
	})
}

func TestCloseWaitsForTheRunAndPreventsTheNext(t *testing.T) {
	for name, closeTask := range map[string]func(*Task){"task": (*Task).Close, "queue": func(task *Task) { task.queue.Close() }} {
		synctest.Test(t, func(t *testing.T) {
			var endedCount atomic.Int64
			task := New(1).NewTask(func() {
				time.Sleep(time.Second)
				endedCount.Add(1)
			})
			task.ScheduleAfter(time.Hour)
			task.ScheduleAfter(time.Second)
			time.Sleep(1500 * time.Millisecond)
			task.Schedule()
			task.ScheduleAfter(time.Minute)
			closeTask(task)
			countAtClose := endedCount.Load()
			task.Schedule()
			time.Sleep(2 * time.Hour)
			if countAtClose != 1 || endedCount.Load() != 1 {
				t.Errorf("closing the %s: %d runs had ended and %d ended in all, expected 1 and 1", name, countAtClose, endedCount.Load())
			}
		})
	}
}
