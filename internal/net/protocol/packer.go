package protocol

import "github.com/lomafreight/septet/internal/base/sched"

// A Packer combines the frames that one connection sends in one turn of the event loop into runs. It keeps the order of
// one call's frames, and uses no timer.
type Packer struct {
	scheduler sched.Scheduler
	send      func(Frame)
	// wrap is nil until the other end is known to accept runs.
	wrap func([]Frame) Message

	frames    []Frame
	byteCount int
	flushing  sched.DeferredCall
}

// NewCallPacker returns the Packer of a client's connection.
func NewCallPacker(scheduler sched.Scheduler, send func(Frame)) *Packer {
	return &Packer{scheduler: scheduler, send: send, wrap: func(calls []Frame) Message { return &Run{calls} }}
}

// NewReplyPacker returns the Packer of a server's connection. It forms runs once UnpackCalls has seen one.
func NewReplyPacker(scheduler sched.Scheduler, send func(Frame)) *Packer {
	return &Packer{scheduler: scheduler, send: send}
}

// UnpackCalls returns the calls of a frame that a server has received.
func (p *Packer) UnpackCalls(frame Frame) []Frame {
	run, isRun := frame.Message.(*Run)
	if !isRun {
		return []Frame{frame}
	}
	p.wrap = func(replies []Frame) Message { return &RunReply{replies} }
	return run.Calls
}

// Send passes frame on after the callbacks that are already queued, or at once if no run can hold it.
func (p *Packer) Send(frame Frame) {
	byteCount, isPackable := measureInRun(frame.Message)
	if !isPackable || len(p.frames) == MaxRunLength || p.byteCount+byteCount > maxRunByteCount {
		p.Flush()
	}
	if !isPackable || p.wrap == nil {
		p.send(frame)
		return
	}
	if len(p.frames) == 0 {
		p.flushing.Request(p.scheduler, p.Flush)
	}
	p.frames, p.byteCount = append(p.frames, frame), p.byteCount+byteCount
}

// Flush passes on the frames that wait. A lone one needs no run.
func (p *Packer) Flush() {
	frames := p.frames
	p.frames, p.byteCount = nil, 0
	if len(frames) == 1 {
		p.send(frames[0])
	} else if len(frames) > 1 {
		p.send(Frame{Message: p.wrap(frames)})
	}
}
