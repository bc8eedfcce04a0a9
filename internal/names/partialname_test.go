package names_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/names/delta"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/testing/namestest"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

const (
	slowLinkRate = 2_000_000 / 8 // bytes a second
	// longLeafLength is about the length of each result of makeLongEndpoints in a reply.
	longLeafLength = 260
)

// makeLongEndpoints returns endpoints that are as long and as incompressible as the leaves of labels.
func makeLongEndpoints(service string, count int) []schema.Endpoint {
	endpoints, random := namestest.MakeEndpoints(service, count), rand.NewChaCha8([32]byte{})
	for index := range endpoints {
		address := make([]byte, schema.MaxAddressLength)
		_, _ = random.Read(address)
		endpoints[index].Address = string(address)
	}
	return endpoints
}

// awaitWholeName repeats a lookup of service until it has all endpoints, and requires that web stays fresh meanwhile.
func (f *fixture) awaitWholeName(service string, timeout time.Duration) {
	f.Helper()
	query, startedAt := names.Query{Service: service, All: true}, f.clock.Now()
	for {
		if _, err := f.resolver.Lookup(query); err == nil {
			break
		} else if f.clock.Now() > startedAt+timeout {
			f.Fatalf("%s gives %v after %v and %d received bytes", service, err, timeout, f.client.ReplyLength)
		}
		f.resolver.Resolve(query, func(names.Answer, error) {})
		f.requireNoRefusal(allWebQuery, 200*time.Millisecond)
	}
	f.Logf("%s has arrived after %v, with %d bytes in total", service, f.clock.Now()-startedAt, f.client.ReplyLength)
	f.requireCurrent(service)
}

func TestNameLongerThanAReplyArrivesWhileOthersStayFresh(t *testing.T) {
	testutil.SkipIfShort(t, "it transfers 18 MB twice")
	t.Parallel()
	const count = 70_000
	f := newFixture(t, names.ResolverConfig{})
	f.Commit(makeLongEndpoints("large", count)...)
	f.startChurn()
	relay := f.NewRelay()
	f.requireReady(relay, 5*time.Second)

	f.resolver, f.client = f.NewResolver(names.ResolverConfig{}, relay)
	f.requireCurrent("web")
	if f.awaitWholeName("large", 5*time.Second); f.client.SyncCount > 0 {
		t.Errorf("the resolver has called the replicas %d times, expected only its relay", f.client.SyncCount)
	}
	f.resolver.Close()

	f.resolver, f.client = f.NewResolver(names.ResolverConfig{})
	f.client.NeedsWholeReplies = true
	f.requireCurrent("web")
	f.awaitWholeName("large", 10*time.Second)
}

func TestLargeNameCrossesASlowLinkOnce(t *testing.T) {
	t.Parallel()
	for _, relayCount := range []int{0, 3} {
		t.Run(fmt.Sprint(relayCount, " relays"), func(t *testing.T) { checkLargeNameOnSlowLink(t, relayCount) })
	}
}

func checkLargeNameOnSlowLink(t *testing.T, relayCount int) {
	const count, length = 20_000, 20_000 * longLeafLength
	f, relays := newRelayFixture(t, relayCount)
	f.resolver, f.client = f.NewResolver(names.ResolverConfig{}, relays...)
	endpoints := makeLongEndpoints("large", count)
	f.Commit(endpoints[100:]...)
	f.clock.RunFor(2 * time.Second)
	for index, endpoint := range endpoints[:100] {
		f.clock.After(time.Duration(index)*100*time.Millisecond, func() { f.Commit(endpoint, makeRemoval("large", endpoints[100+index].Instance)) })
	}
	f.client.LinkRate = slowLinkRate
	f.requireCurrent("web")
	if f.awaitWholeName("large", 3*length/slowLinkRate/2*time.Second); f.client.ReplyLength > length*5/4 {
		t.Errorf("the link has carried %d bytes for %d", f.client.ReplyLength, length)
	}
}

func TestResolverWithALongCacheSyncsAgainAfterAPause(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name                        string
		serviceCount, instanceCount int
	}{{"two large names", 2, 8000}, {"many small names", 2000, 8}} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t, names.ResolverConfig{})
			f.requireCurrent("web")
			var endpoints []schema.Endpoint
			for service := range test.serviceCount {
				endpoints = append(endpoints, makeLongEndpoints(fmt.Sprint("s", service), test.instanceCount)...)
			}
			f.Commit(endpoints...)
			f.clock.RunFor(time.Second)
			answeredCount := 0
			for service := range test.serviceCount {
				hasAnswer := false
				testutil.Must(f.resolver.Watch(names.Query{Service: fmt.Sprint("s", service), All: true}, func(answer names.Answer, err error) {
					if isAnswer := err == nil && len(answer.Endpoints) == test.instanceCount; isAnswer && !hasAnswer {
						answeredCount, hasAnswer = answeredCount+1, true
					} else if !isAnswer && hasAnswer {
						answeredCount, hasAnswer = answeredCount-1, false
					}
				}))
			}
			requireAnswers := func(timeout time.Duration) {
				t.Helper()
				if !f.clock.RunUntil(timeout, func() bool { return answeredCount == test.serviceCount }) {
					t.Fatalf("%d of %d watches have an answer after %v: %+v", answeredCount, test.serviceCount, timeout, f.resolver.Status())
				}
			}
			requireAnswers(5 * time.Second)

			f.client.IsPartitioned, f.client.LinkRate = true, slowLinkRate
			f.Commit(namestest.MakeEndpoints("unrelated", 1)...)
			f.clock.RunFor(30 * time.Second)
			f.client.IsPartitioned = false
			if !f.clock.RunUntil(15*time.Second, func() bool { return f.resolver.Status().TTL > 0 }) {
				t.Fatalf("the resolver has the status %+v, expected a fresh head", f.resolver.Status())
			}
			f.requireCurrent("web")
			f.requireNoRefusal(allWebQuery, 20*time.Second)
			requireAnswers(20 * time.Second)
		})
	}
}

func TestMirrorFillsOverASlowLink(t *testing.T) {
	t.Parallel()
	f := newFixture(t, names.ResolverConfig{})
	f.Log.StateVersion = protocol.PagedRepliesVersion
	f.Commit(slices.Concat(namestest.MakeServices(2000, 20), makeLongEndpoints("large", 8000))...)
	f.startChurn()
	f.resolver, f.client = f.NewResolver(names.ResolverConfig{Mirror: true, GetHead: func() *schema.Head { return f.Log.Head }})
	f.client.LinkRate = slowLinkRate
	if !f.clock.RunUntil(time.Minute, func() bool { return f.resolver.Status().TTL > 0 }) {
		t.Fatalf("the mirror has the status %+v after %d received bytes", f.resolver.Status(), f.client.ReplyLength)
	}
	t.Logf("the mirror is complete after %v and %d bytes", f.clock.Now(), f.client.ReplyLength)
	f.requireCurrent("large")
}

func TestLiarThatDefersEveryNameDelaysItByOneSync(t *testing.T) {
	f := newFixture(t, names.ResolverConfig{})
	liar, isDeferred := f.Replicas[0], false
	liar.AlterRequest = func(request *names.SyncRequest) {
		isDeferred = len(request.Add) > 0
		for index := range request.Add {
			request.Add[index].Sampled = true
		}
	}
	liar.AlterReply = func(reply *names.SyncReply) { reply.IsDeferred = isDeferred }
	if f.requireCurrent("web"); f.clock.Now() > time.Second {
		t.Errorf("the lookup has taken %v", f.clock.Now())
	}
}

// The replicas refuse every page, as they do if the keys of a name were chosen to share one.
func TestNameWhosePageExceedsAReplyFailsOnlyItself(t *testing.T) {
	t.Parallel()
	f := newFixture(t, names.ResolverConfig{})
	f.Commit(makeLongEndpoints("large", 2000)...)
	f.client.Tier = names.NewTier(pageRefusingTransport{f.client})
	f.requireCurrent("web")
	var lastError error
	testutil.Must(f.resolver.Watch(names.Query{Service: "large", All: true}, func(_ names.Answer, err error) { lastError = err }))
	f.requireNoRefusal(allWebQuery, 80*time.Second)
	if f.requireCurrent("db"); !errors.Is(lastError, names.ErrAnswerTooLarge) || f.client.SyncCount > 150 {
		t.Errorf("the watch has the error %v after %d syncs", lastError, f.client.SyncCount)
	}
}

type pageRefusingTransport struct{ *namestest.Client }

func (p pageRefusingTransport) Sync(member schema.MemberID, payload []byte, reply func([]byte, error)) {
	var request names.SyncRequest
	_ = wire.Unmarshal(payload, &request)
	isRange := func(selector delta.Selector) bool { return selector.Prefix.Len() > nametrie.ServiceBits }
	p.Client.Sync(member, payload, func(payload []byte, err error) {
		if slices.ContainsFunc(request.Add, isRange) {
			payload, err = nil, schema.Refuse(schema.Conflict, "selected names exceed the reply limit")
		}
		reply(payload, err)
	})
}

// Each of three services has the labels of 1,600 instances with 8 KiB.
func TestLabelsDoNotCountAsCachedEndpoints(t *testing.T) {
	testutil.SkipIfShort(t, "it caches 150,000 leaves")
	t.Parallel()
	f := newFixture(t, names.ResolverConfig{})
	editor := f.Trie.Edit()
	var queries []names.Query
	for service := range 3 {
		queries = append(queries, names.Query{Service: fmt.Sprint("s", service), All: true, Details: true})
		details := nametrie.EndpointDetails{Host: strings.Repeat("h", 10)}
		for _, endpoint := range namestest.MakeEndpoints(queries[service].Service, 1600*32) {
			leaf := &nametrie.Leaf{Endpoint: endpoint, Section: nametrie.Section{Kind: nametrie.Details}}
			leaf.Address = details.SplitChunks()[0]
			editor.Set(leaf.GetKey(), wire.Marshal(leaf))
		}
	}
	f.Trie = editor.Commit()
	f.Commit()
	for _, query := range queries {
		testutil.Must(f.resolve(query))
	}
	f.requireCurrent("web")
	f.clock.RunFor(3 * time.Second)
	for _, query := range queries {
		if _, err := f.resolver.Lookup(query); err != nil {
			t.Errorf("%s is not cached: %v", query.Service, err)
		}
	}
}
