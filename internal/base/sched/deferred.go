package sched

// A DeferredCall runs a function once after the callbacks that are already queued, however often
// it is requested meanwhile. Work that arrives together is so handled together, without a timer.
type DeferredCall struct{ pending bool }

// Request schedules function, unless a call is pending.
func (d *DeferredCall) Request(scheduler Scheduler, function func()) {
	if !d.pending {
		d.pending = true
		scheduler.After(0, func() {
			d.pending = false
			function()
		})
	}
}
