package peers

import (
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

const (
	// A replica is silent if it has not answered a datagram within dialRequestTimeout. An answer within lateResponseTimeout still counts.
	dialRequestTimeout, lateResponseTimeout = 200 * time.Millisecond, 2 * time.Second
	// loadedRequestTimeout applies instead while relays have answered within relayAnswerLifetime, as they do during a backlog.
	loadedRequestTimeout, relayAnswerLifetime = time.Second, heartbeat.Interval + time.Second
	// maxSilenceAge covers the requests to other replicas, in both formats, that follow a silence.
	maxSilenceAge = loadedRequestTimeout + 2*dialRequestTimeout
	// requestStateVersion is the first state version whose replicas all answer a protocol.DialRequest.
	requestStateVersion = 5
)

// A dialRequester holds what the dial requests to one replica need.
type dialRequester struct {
	cookie uint64
	// tagKey belongs to hostKey and memberKey.
	hostKey, memberKey schema.PublicKey
	tagKey             heartbeat.Key
	// Until probesUntil, the replica is known to answer only a protocol.DialProbe.
	probesUntil time.Duration
}

// buildDialRequest names the host's key if the host knows the replica's.
func (p *Peer) buildDialRequest(purpose protocol.DialPurpose) *protocol.DialRequest {
	s, r := p.set, &p.getGrantState().dialRequester
	request := &protocol.DialRequest{Purpose: purpose, Nonce: s.env.Random.Uint64(), Cookie: r.cookie}
	hostKey, member := s.config.GetHostKey(), p.getMember()
	if hostKey == nil || member == nil {
		return request
	}
	if request.HostKey = schema.PublicKeyOf(hostKey); request.HostKey != r.hostKey || member.SigningKey != r.memberKey {
		r.hostKey, r.memberKey = request.HostKey, member.SigningKey
		r.tagKey, _ = heartbeat.NewKeyDeriver(s.config.Trust.GetChain().GenesisHash(), hostKey).DeriveKey(member.SigningKey) // A membership has valid keys.
	}
	request.Tag = r.tagKey.ComputeDialTag(purpose)
	return request
}

// sendDialRequest records the replica's response or its silence, and then calls done.
func (p *Peer) sendDialRequest(purpose protocol.DialPurpose, done func()) {
	e := p.set.env
	wait, answers := e.Lifetime.NewChild(), e.Lifetime.WithTimeout(lateResponseTimeout)
	wait.OnCancel(done)
	receive := func(response *protocol.DialResponse) {
		answers.Close()
		p.recordResponse(purpose, response)
		wait.Close()
	}
	timeOut := func() {
		p.recordSilence()
		wait.Close()
	}
	timeout := p.chooseRequestTimeout(purpose)
	sendProbe := func() {
		p.repeatForCookie(answers, purpose, p.exchangeProbe, receive)
		wait.After(timeout, timeOut)
	}
	head := p.set.config.Trust.GetHead()
	mayBeOutdated := head == nil || head.Seal.StateVersion < requestStateVersion
	if mayBeOutdated && e.Now() < p.grant.probesUntil {
		sendProbe()
		return
	}
	p.repeatForCookie(answers, purpose, p.exchangeRequest, receive)
	if mayBeOutdated {
		wait.After(dialRequestTimeout, sendProbe)
	} else {
		wait.After(timeout, timeOut)
	}
}

// chooseRequestTimeout keeps a slow replica from looking like blocked datagrams, unless a sync waits or the replica is already silent.
func (p *Peer) chooseRequestTimeout(purpose protocol.DialPurpose) time.Duration {
	s := p.set
	if purpose.IsForSyncs() || p.grant.silenceCount > 0 || !s.fallback.health.HasAnswerSince(s.env.Now()-relayAnswerLifetime) {
		return dialRequestTimeout
	}
	return loadedRequestTimeout
}

// A dialExchange sends one datagram, and passes the response to receive, unless scope is cancelled before.
type dialExchange func(scope *sched.Scope, purpose protocol.DialPurpose, receive func(*protocol.DialResponse))

// repeatForCookie runs exchange, and runs it once more if the replica asks for the cookie of its response.
func (p *Peer) repeatForCookie(scope *sched.Scope, purpose protocol.DialPurpose, exchange dialExchange, receive func(*protocol.DialResponse)) {
	exchange(scope, purpose, func(response *protocol.DialResponse) {
		if p.grant.cookie = response.Cookie; response.Decision == protocol.DialNeedsCookie {
			exchange(scope, purpose, receive)
		} else {
			receive(response)
		}
	})
}

func (p *Peer) exchangeRequest(scope *sched.Scope, purpose protocol.DialPurpose, receive func(*protocol.DialResponse)) {
	request := p.buildDialRequest(purpose)
	p.set.config.Network.SendDatagram(scope, p.address, wire.Marshal(request), func(payload []byte) {
		if response := new(protocol.DialResponse); wire.Unmarshal(payload, response) == nil && response.Nonce == request.Nonce {
			receive(response)
		}
	})
}
