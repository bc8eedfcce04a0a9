package jwt

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// A fixture issues the tokens "1", "2" and so on, each valid for a minute, under the last key of bundle.
type fixture struct {
	*Cache
	t            *testing.T
	bundle       *verify.Bundle
	delay        time.Duration
	err          error
	requestCount int
	// clockError is by how much the local clock is ahead of the cluster's.
	clockError time.Duration
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, bundle: &verify.Bundle{JWTKeys: []schema.JWTKey{{ID: 1}}}, delay: 100 * time.Millisecond}
	f.Cache = NewCache(func(context.Context, schema.InstanceName, []string) (*blocking.JWT, error) {
		f.requestCount++
		now := time.Now().Add(-f.clockError)
		token, err := &blocking.JWT{Token: fmt.Sprint(f.requestCount), Key: f.bundle.JWTKeys[0].ID, IssuedAt: now, Expiry: now.Add(time.Minute), HeadTime: now}, f.err
		time.Sleep(f.delay)
		return token, err
	})
	return f
}

func (f *fixture) requireToken(expected string, expectedErr error, audiences ...string) {
	f.t.Helper()
	if actual, err := f.GetToken(f.t.Context(), schema.InstanceName{Service: "web"}, audiences, f.bundle); actual != expected || !errors.Is(err, expectedErr) {
		f.t.Errorf("the token for %q is %q with the error %v, expected %q and %v", audiences, actual, err, expected, expectedErr)
	}
}

func TestTokenIsSharedAndRenewedAfterHalfItsLifetime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		var callers sync.WaitGroup
		for range 5 {
			callers.Go(func() { f.requireToken("1", nil, "a", "b") })
		}
		callers.Wait()
		time.Sleep(29 * time.Second)
		f.requireToken("1", nil, "b", "a", "b")
		time.Sleep(time.Second)
		f.requireToken("2", nil, "a", "b")
		f.requireToken("3", nil, "a")
		time.Sleep(retryInterval)
		f.bundle = &verify.Bundle{JWTKeys: []schema.JWTKey{{ID: 2}}}
		f.requireToken("4", nil, "a")
	})
}

func TestWrongLocalClockNeitherDelaysNorRepeatsRenewal(t *testing.T) {
	for _, clockError := range []time.Duration{-time.Hour, -40 * time.Second, 40 * time.Second, time.Hour} {
		t.Run(clockError.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t)
				f.clockError = clockError
				f.requireToken("1", nil, "a")
				time.Sleep(29 * time.Second)
				f.requireToken("1", nil, "a")
				time.Sleep(2 * time.Second)
				f.requireToken("2", nil, "a")
				f.err = errors.New("no quorum")
				time.Sleep(time.Minute)
				f.requireToken("", f.err, "a")
			})
		})
	}
}

// A leader may date a token back by as much as the token is backdated, so the local clock still decides.
func TestTokenOfASlowLeaderExpiresByTheLocalClock(t *testing.T) {
	now := time.Now()
	headTime := now.Add(-20 * time.Second)
	token := &blocking.JWT{IssuedAt: headTime.Add(-30 * time.Second), HeadTime: headTime, Expiry: headTime.Add(time.Minute)}
	if actual := computeLocalExpiry(token, now, now.Add(time.Second)); !actual.Equal(token.Expiry) {
		t.Errorf("the local expiry is %v, expected %v", actual, token.Expiry)
	}
}

func TestTokenOutlastsAnOutageUntilItExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.requireToken("1", nil, "a")
		f.delay, f.err = 20*time.Second, errors.New("no quorum")
		time.Sleep(45 * time.Second)
		f.requireToken("1", nil, "a")
		time.Sleep(15 * time.Second)
		f.requireToken("", f.err, "a")
		f.requireToken("", f.err, "a")
		f.delay, f.err = 0, nil
		time.Sleep(retryInterval)
		f.requireToken("3", nil, "a")
	})
}

func TestInstanceHasABoundedNumberOfTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		for index := range maxTokensPerInstance {
			f.requireToken(fmt.Sprint(index+1), nil, fmt.Sprint("audience", index))
		}
		f.requireToken("", ErrTooManyAudiences, "further")
		f.requireToken("1", nil, "audience0")
		time.Sleep(time.Minute)
		f.requireToken(fmt.Sprint(maxTokensPerInstance+1), nil, "further")
	})
}

func TestTokenLastsAtMostItsLifetimeIfTheClocksAreSetBackBeforeItsReceipt(t *testing.T) {
	now := time.Now()
	token := &blocking.JWT{IssuedAt: now.Add(7 * time.Hour), Expiry: now.Add(7*time.Hour + time.Minute), HeadTime: now.Add(-7 * time.Hour)}
	if timeLeft := computeLocalExpiry(token, now, now).Sub(now); timeLeft > time.Minute {
		t.Errorf("the token is served for %v, expected at most its lifetime", timeLeft)
	}
}

// The bundle loses the key during the wait, which has the effect of a timer that fires after the token's expiry.
func TestCallerWaitsForTheRenewalOfATokenThatEndsDuringItsWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.requireToken("1", nil, "a")
		time.Sleep(40 * time.Second)
		f.issueJWT = func(context.Context, schema.InstanceName, []string) (*blocking.JWT, error) {
			f.mutex.Lock()
			f.bundle.JWTKeys[0].ID = 2
			f.mutex.Unlock()
			time.Sleep(2 * renewalWaitTimeout)
			now := time.Now()
			return &blocking.JWT{Token: "2", Key: 2, IssuedAt: now, Expiry: now.Add(time.Minute), HeadTime: now}, nil
		}
		f.requireToken("2", nil, "a")
		time.Sleep(2 * renewalWaitTimeout)
	})
}
