package host_test

import (
	"crypto/ed25519"
	"errors"
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/host/read"
	"github.com/lomafreight/septet/internal/host/revocation"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/testing/hosttest"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
	"github.com/lomafreight/septet/verify/verifytest"
)

// The simulator reproduces a run only while the components use no concurrency, clock or randomness of their own.
func TestComponentsUseOnlyTheScheduler(t *testing.T) {
	forbidden := regexp.MustCompile(`^(sync\.|os\.|time\.(Now|Since|Until|Sleep|After|Tick|New)|sched\.(BootTime|NewLoop)|rand\.(N$|Int|Uint|Float|Perm|Shuffle|Read))`)
	paths := slices.Concat(testutil.Must(filepath.Glob("*.go")), testutil.Must(filepath.Glob("*/*.go")))
	for _, path := range paths {
		if filepath.Dir(path) == "blocking" || strings.HasSuffix(path, "_test.go") {
			continue
		}
		for node := range ast.Preorder(testutil.Must(parser.ParseFile(token.NewFileSet(), path, nil, 0))) {
			switch node := node.(type) {
			case *ast.GoStmt, *ast.ChanType:
				t.Errorf("%s has a %T", path, node)
			case *ast.SelectorExpr:
				if qualifier, isName := node.X.(*ast.Ident); isName && forbidden.MatchString(qualifier.Name+"."+node.Sel.Name) {
					t.Errorf("%s uses %s.%s", path, qualifier.Name, node.Sel.Name)
				}
			}
		}
	}
}

func ignoreResult[T any](done func(error)) func(T, error) {
	return func(_ T, err error) { done(err) }
}

// A caller that waits for a callback which never runs would block Close for ever.
func TestEveryOperationEndsOnceAfterItsCancellation(t *testing.T) {
	log, key := verifytest.NewLog(7), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	head, request := log.Commit(), submit.Request{Build: submit.Fixed(&schema.RenewEnrolment{})}
	operations := map[string]func(*host.Host, *sched.Scope, func(error)){
		"GetChain": func(h *host.Host, s *sched.Scope, done func(error)) {
			h.Reader.GetChain(s, ignoreResult[*verify.Chain](done))
		},
		"GetCheckpoint": func(h *host.Host, s *sched.Scope, done func(error)) {
			h.Reader.GetCheckpoint(s, ignoreResult[*schema.Head](done))
		},
		"GetReceipt": func(h *host.Host, s *sched.Scope, done func(error)) {
			h.Reader.GetReceipt(s, 0, ignoreResult[read.Entry](done))
		},
		"GetStatus": func(h *host.Host, s *sched.Scope, done func(error)) {
			h.Reader.GetStatus(s, ignoreResult[[]read.MemberStatus](done))
		},
		"CheckPinnedTree": func(h *host.Host, s *sched.Scope, done func(error)) {
			h.Reader.CheckPinnedTree(s, schema.Tree{Size: 1000}, done)
		},
		"Execute": func(h *host.Host, s *sched.Scope, done func(error)) {
			h.Submitter.Execute(s, request, ignoreResult[*submit.Result](done))
		},
		"RotateHostKey": func(h *host.Host, s *sched.Scope, done func(error)) {
			h.Submitter.RotateHostKey(s, key, ignoreResult[*submit.Result](done))
		},
		"FetchLatest": func(h *host.Host, s *sched.Scope, done func(error)) {
			h.Revocations.FetchLatest(s, ignoreResult[*revocation.List](done))
		},
		"FetchStale": func(h *host.Host, s *sched.Scope, done func(error)) {
			h.Revocations.FetchStale(s, ignoreResult[*revocation.List](done))
		},
		"Resolve": func(h *host.Host, s *sched.Scope, done func(error)) {
			h.Lookups.Resolve(s, names.Query{Service: "web"}, ignoreResult[names.Answer](done))
		},
	}
	configs := map[string]host.Config{
		"genesis hash": {GenesisHash: log.Chain.GenesisHash(), Replicas: []string{"r1.test:1"}, HostKey: key},
		"chain":        {Chain: log.Chain, HostKey: key},
		"head":         {Chain: log.Chain, Head: head, HostKey: key},
	}
	for name, start := range operations {
		for held, config := range configs {
			for _, delay := range []time.Duration{-1, 0, time.Millisecond, 300 * time.Millisecond, 2 * time.Second, 11 * time.Second} {
				for _, isStopped := range []bool{false, true} {
					h, callCount := hosttest.New(t, config), 0
					scope := h.Lifetime.NewChild()
					cancel := scope.Close
					if isStopped {
						cancel = func() { h.Stop(func() {}) }
					}
					if delay < 0 {
						cancel()
					}
					start(h.Host, scope, func(error) { callCount++ })
					h.Clock.RunFor(max(delay, 0))
					cancel()
					h.Clock.RunFor(0)
					promptCount := callCount
					if h.Clock.RunFor(time.Minute); promptCount != 1 || callCount != 1 {
						t.Errorf("%s with a %s, cancelled after %v (isStopped=%t), has ended %d times at once and %d in all, expected once",
							name, held, delay, isStopped, promptCount, callCount)
					}
				}
			}
		}
	}
}

func TestRequestsBeyondTheLimitWaitAndEndWithTheHost(t *testing.T) {
	log := verifytest.NewLog(7)
	head := log.Commit()
	h := hosttest.New(t, host.Config{Chain: log.Chain, Head: head, HostKey: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))})
	h.Clock.Origin = head.Seal.Time.Time()
	const requestCount = submit.MaxRequestsInFlight + 10
	builtCount, endedCount, first := 0, 0, h.Lifetime.NewChild()
	request := submit.Request{Build: func(*schema.Head) schema.Operation {
		builtCount++
		return &schema.RenewEnrolment{}
	}}
	h.Submitter.Execute(first, request, func(*submit.Result, error) {})
	for range requestCount {
		h.Submitter.Execute(h.Lifetime, request, func(_ *submit.Result, err error) {
			if errors.Is(err, env.ErrClosed) && peers.IsUnavailable(err) {
				endedCount++
			}
		})
	}
	first.Close()
	if h.Clock.RunFor(time.Second); builtCount != submit.MaxRequestsInFlight+1 {
		t.Errorf("%d requests are signed after one has ended, expected %d", builtCount, submit.MaxRequestsInFlight+1)
	}
	h.Stop(func() {})
	if h.Clock.RunFor(0); endedCount != requestCount {
		t.Errorf("%d requests have ended with ErrClosed, expected %d", endedCount, requestCount)
	}
}
