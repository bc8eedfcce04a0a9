package audittest

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/log/logclient"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// Timeout is that of NewClient.
const Timeout = 10 * time.Second

// NewClient returns a client that reaches sources and the Log's members in memory, so that its
// timeouts take no time in a synctest bubble.
func (l *Log) NewClient(sources ...http.Handler) *logclient.Client {
	var urls []string
	transport := memoryTransport{}
	for i, source := range sources {
		host := fmt.Sprint("source", i)
		urls, transport[host] = append(urls, "http://"+host), source
	}
	client := testutil.Must(logclient.New(l.hash, urls, Timeout))
	client.HTTP, client.DialMember = &http.Client{Transport: transport}, l.NewMemberDialer(7)
	return client
}

// A memoryTransport maps a host to its handler.
type memoryTransport map[string]http.Handler

func (t memoryTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	t[request.URL.Host].ServeHTTP(recorder, request.Clone(request.Context()))
	if err := request.Context().Err(); err != nil {
		return nil, err
	}
	return recorder.Result(), nil
}

// NewMemberDialer returns a logclient.Client.DialMember that reaches the first reachableCount members.
func (l *Log) NewMemberDialer(reachableCount int) func(context.Context, schema.Member) (logclient.Caller, error) {
	return func(_ context.Context, member schema.Member) (logclient.Caller, error) {
		if int(member.ID) > reachableCount {
			return nil, errors.New("connection refused")
		}
		return func(call protocol.Message) (protocol.Message, error) {
			switch call := call.(type) {
			case *protocol.GetChain:
				return buildChainReply(l.chain, l.head, call.Epoch), nil
			case *protocol.GetAttestation:
				key := l.keys[l.chain.Latest().ByID(member.ID).SigningKey]
				signature := schema.Sign(key, verify.AttestationMessage(l.chain.GetSigningDomain(), tlog.RecordHash(call.Nonce[:]), l.head.Size))
				return &protocol.AttestationReply{Attestation: verify.Attestation{Member: member.ID, Size: l.head.Size, Signature: signature}}, nil
			case *protocol.GetRecoveries:
				return l.buildRecoveriesReply(call.EndEpoch), nil
			default:
				return nil, fmt.Errorf("call is a %T, expected a GetChain, a GetAttestation or a GetRecoveries", call)
			}
		}, nil
	}
}

func buildChainReply(chain *verify.Chain, head *schema.Head, epoch uint64) *protocol.ChainReply {
	links := chain.LinksFrom(epoch)
	return &protocol.ChainReply{Genesis: chain.Genesis(), Links: links[:min(len(links), protocol.MaxLinksPerReply)], Head: head}
}
