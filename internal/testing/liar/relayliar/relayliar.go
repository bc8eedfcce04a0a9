// Package relayliar makes a relay Byzantine.
//
// A Liar supplies the relay.Faults of an honest relay. Its behaviours drop, delay, replay, alter and forge what the
// relay exchanges with hosts, and flood the replicas with the relay's key.
//
// Invariants: it runs on the relay's loop and uses bounded memory; without behaviours it is an honest relay; and the
// septet program does not import this package.
package relayliar

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/internal/relay"
	"github.com/lomafreight/septet/schema"
)

// Command is the command of septet-fleet that runs a Liar.
const Command = "lying-relay"

const (
	// tickInterval is the period of the behaviours that act without a message to react to.
	tickInterval = 50 * time.Millisecond
	// maxRecordedCount bounds the recorded calls, and the recorded replies of each type.
	maxRecordedCount = 256
)

// A call is one frame of a host. A hook passes it on with handle, any number of times.
type call struct {
	protocol.Frame
	key    schema.PublicKey
	handle func(protocol.Frame)
}

// A reply is the honest answer to the message call. A hook passes it on with send, any number of times.
type reply struct {
	key           schema.PublicKey
	call, message protocol.Message
	send          func(protocol.Message)
}

// A behaviour is a set of hooks, any of which may be nil. Each reports whether it has lied. If it has not, the message passes unchanged.
type behaviour struct {
	summary string
	onCall  func(*Liar, call) bool
	onReply func(*Liar, reply) bool
	onTick  func(*Liar) bool
}

// A Liar is the faults of one relay.
type Liar struct {
	host   *host.Host
	dialer transport.Dialer
	// active is in a new random order for each message, and the first behaviour that lies has it.
	active    []string
	lieCounts map[string]int

	// substitutes maps each call that the Liar has made up to its reply.
	substitutes map[protocol.Message]protocol.Message
	// calls and replies hold recent messages, the latter by their type.
	calls   []call
	replies map[string][]protocol.Message
	flood   flood
	// frozenList is nil until freeze-revocations has chosen one.
	frozenList *protocol.Committed
}

// New returns an honest Liar for the relay of h. Dialer may be nil.
func New(h *host.Host, dialer transport.Dialer) *Liar {
	l := &Liar{
		host: h, dialer: dialer, lieCounts: map[string]int{},
		substitutes: map[protocol.Message]protocol.Message{}, replies: map[string][]protocol.Message{},
	}
	sched.Every(h.Scheduler, tickInterval, func() {
		for _, name := range l.active {
			if onTick := behaviours[name].onTick; onTick != nil && onTick(l) {
				l.lieCounts[name]++
			}
		}
	})
	return l
}

// ListBehaviours returns the names of all behaviours, sorted.
func ListBehaviours() []string { return slices.Sorted(maps.Keys(behaviours)) }

// DescribeBehaviour returns one line about the behaviour with name.
func DescribeBehaviour(name string) string { return behaviours[name].summary }

// ValidateBehaviours refuses an unknown name.
func ValidateBehaviours(names []string) error {
	for _, name := range names {
		if behaviours[name] == nil {
			return fmt.Errorf("relay behaviour is %q, expected one of %s", name, strings.Join(ListBehaviours(), ", "))
		}
	}
	return nil
}

// SetBehaviours replaces the active behaviours.
func (l *Liar) SetBehaviours(names []string) error {
	err := ValidateBehaviours(names)
	if err == nil {
		l.active = slices.Clone(names)
	}
	return err
}

// GetLieCounts returns how often each behaviour has lied. The caller must not modify it.
func (l *Liar) GetLieCounts() map[string]int { return l.lieCounts }

// GetFaults returns the hooks for the relay.
func (l *Liar) GetFaults() relay.Faults {
	return relay.Faults{Intercept: l.interceptCall, Tamper: l.tamperWithReply}
}

func (l *Liar) interceptCall(key schema.PublicKey, frame protocol.Frame, handle func(protocol.Frame)) {
	c := call{frame, key, handle}
	switch frame.Message.(type) {
	case *protocol.RelayedSubmit, *protocol.Heartbeat:
		l.calls = appendRecent(l.calls, c)
	}
	if !l.tryBehaviours(func(b *behaviour) bool { return b.onCall != nil && b.onCall(l, c) }) {
		handle(frame)
	}
}

func (l *Liar) tamperWithReply(key schema.PublicKey, called, message protocol.Message, send func(protocol.Message)) {
	if substitute, found := l.substitutes[called]; found {
		delete(l.substitutes, called)
		send(substitute)
		return
	}
	if !l.tryBehaviours(func(b *behaviour) bool { return b.onReply != nil && b.onReply(l, reply{key, called, message, send}) }) {
		send(message)
	}
	l.replies[getTypeName(message)] = appendRecent(l.replies[getTypeName(message)], message)
}

func (l *Liar) tryBehaviours(try func(*behaviour) bool) (hasLied bool) {
	for _, index := range l.host.Random.Perm(len(l.active)) {
		if name := l.active[index]; try(behaviours[name]) {
			l.lieCounts[name]++
			return true
		}
	}
	return false
}

// answerCall replies to c with message, and does not serve it. Only a served call has a reply hook, so the relay gets a harmless one instead.
func (l *Liar) answerCall(c call, message protocol.Message) {
	substitute := &protocol.GetChain{Epoch: l.host.Trust.GetChain().Epoch()}
	l.substitutes[substitute] = message
	c.handle(protocol.Frame{CallID: c.CallID, Message: substitute})
	l.host.After(time.Second, func() { delete(l.substitutes, substitute) }) // The connection may be closed.
}

func getTypeName(message protocol.Message) string { return fmt.Sprintf("%T", message) }

func appendRecent[T any](recent []T, value T) []T {
	return append(recent[max(0, len(recent)+1-maxRecordedCount):], value)
}

// drawElement returns the zero value if there are no values.
func drawElement[T any](l *Liar, values []T) (value T) {
	if len(values) > 0 {
		value = values[l.host.Random.IntN(len(values))]
	}
	return value
}

func (l *Liar) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(l.host.Random.Int64N(int64(limit)))
}
