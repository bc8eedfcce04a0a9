// Package planner is the operator's side of an admin recovery. It surveys the members, builds the plan that the admins
// sign, collects the members' signatures and distributes the link. `septet recover` and the simulator share it.
//
// Invariants: a plan is lossless whenever a quorum can sign it as such, and otherwise exists only if the options accept
// the loss. It never drops a committed entry that a participant claims to hold. Up to f members cannot inflate a
// size or a generation beyond a small constant while the others are a quorum. The members check every plan again,
// so safety never depends on this package. It has no goroutine, clock or socket but those of its Network.
package planner

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

const (
	pollInterval = 200 * time.Millisecond
	// settleTimeout is how long the planner waits for a better result after the members' last progress.
	settleTimeout = 2 * time.Second
)

// A Call is one message to the replica at Address.
type Call struct {
	Address string
	Message protocol.Message
}

// A Reply is the outcome of a Call.
type Reply struct {
	// Key is the signing key that the replica has proved to hold. It is zero without a connection.
	Key schema.PublicKey
	// Message is nil if Err is set. A refusal is a *schema.Refusal in Err.
	Message protocol.Message
	Err     error
}

// A Network connects a Planner to the replicas, anonymously.
type Network interface {
	// CallAll makes the calls concurrently, each with a timeout of a few seconds, and returns their replies in order.
	CallAll(calls []Call) []Reply
	// Sleep fails if the operator has cancelled the command.
	Sleep(delay time.Duration) error
	Now() time.Time
}

// Config configures a Planner.
type Config struct {
	Network Network
	// Chain is any verified chain of the cluster.
	Chain *verify.Chain
	// Addresses are asked beside the members' own.
	Addresses []string
	// Timeout bounds the wait in Plan, and each of the waits in Submit.
	Timeout time.Duration
	// CollectPages is state.CollectHistoryPages, which reads the key state of a control record.
	CollectPages PageCollector
}

// A Planner is not safe for concurrent use.
type Planner struct {
	network      Network
	timeout      time.Duration
	collectPages PageCollector
	chain        *verify.Chain
	addresses    []string
	// heads holds the verified heads that no recovery in chain has dropped, by ascending size.
	heads []*schema.Head
	// failures holds the failed reply of each address that has not answered since the start of the last SyncChain.
	failures map[string]Reply
	// abandonedAddresses keep their failures during a Submit, which needs no answer from them.
	abandonedAddresses []string
	// pages holds the verified history pages.
	pages map[schema.HistoryPageID]*schema.HistoryPage
	// transferTimes holds the time that the transfers of pages have spent on each member.
	transferTimes map[schema.MemberID]time.Duration
}

// New returns a Planner that has made no call yet.
func New(config Config) *Planner {
	p := &Planner{network: config.Network, timeout: config.Timeout, collectPages: config.CollectPages, failures: map[string]Reply{}, pages: map[schema.HistoryPageID]*schema.HistoryPage{}}
	p.transferTimes = map[schema.MemberID]time.Duration{}
	p.setChain(config.Chain)
	for _, address := range config.Addresses {
		p.addAddress(address)
	}
	return p
}

// GetChain returns the chain with all links that the replicas have supplied so far.
func (p *Planner) GetChain() *verify.Chain { return p.chain }

func (p *Planner) addAddress(address string) {
	if !slices.Contains(p.addresses, address) {
		p.addresses = append(p.addresses, address)
	}
}

func (p *Planner) addMemberAddresses(members []schema.Member) {
	for _, member := range members {
		p.addAddress(member.Address)
	}
}

// callEveryAddress returns the replies to message in the order of p.addresses.
func (p *Planner) callEveryAddress(message protocol.Message) []Reply {
	calls := make([]Call, len(p.addresses))
	for i, address := range p.addresses {
		calls[i] = Call{address, message}
	}
	return p.callAll(calls)
}

// callMembers returns the replies to message in the order of callees, which have answered a survey.
func (p *Planner) callMembers(callees []*member, message protocol.Message) []Reply {
	calls := make([]Call, len(callees))
	for i, callee := range callees {
		calls[i] = Call{callee.answeredAddress, message}
	}
	return p.callAll(calls)
}

// callAll repeats the failure of an address instead of calling it, so that a machine that is down costs one timeout per survey.
func (p *Planner) callAll(calls []Call) []Reply {
	sent := slices.DeleteFunc(slices.Clone(calls), func(call Call) bool { return p.failures[call.Address].Err != nil })
	received := p.network.CallAll(sent)
	replies := make([]Reply, len(calls))
	for i, call := range calls {
		if replies[i] = p.failures[call.Address]; replies[i].Err == nil {
			replies[i], received = received[0], received[1:]
		}
	}
	for i, reply := range replies {
		if _, isRefused := errors.AsType[*schema.Refusal](reply.Err); reply.Err != nil && !isRefused {
			p.failures[calls[i].Address] = reply
		}
	}
	return replies
}

// getMessage returns the message of reply, which must have the type M.
func getMessage[M protocol.Message](reply Reply) (M, error) {
	message, isExpected := reply.Message.(M)
	if reply.Err == nil && !isExpected {
		return message, fmt.Errorf("reply has type %T, expected %T", reply.Message, message)
	}
	return message, reply.Err
}

// poll calls step until it is done, or the timeout has passed and it has seen the effect of its first call. It fails only if the Network is cancelled.
func (p *Planner) poll(step func() (isDone bool)) error {
	for start, stepCount := p.network.Now(), 1; ; stepCount++ {
		isDone := step() || stepCount > 1 && p.network.Now().Sub(start) >= p.timeout
		delay := pollInterval
		if isDone {
			delay = 0 // the calls of a cancelled step have failed, so its result is void
		}
		if err := p.network.Sleep(delay); err != nil || isDone {
			return err
		}
	}
}
