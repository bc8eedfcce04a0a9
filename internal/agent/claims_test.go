package agent

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"math/big"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lomafreight/septet/internal/agent/claimapi"
	"github.com/lomafreight/septet/internal/agent/unixsocket"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

func newTestClaimSet(maxInstances uint16) *claimSet {
	s := new(claimSet)
	s.setRules([]config.ClaimRule{{Group: "0", Services: []string{"job"}, MaxInstances: maxInstances}}, slog.New(slog.DiscardHandler))
	return s
}

func newTestClaim(userID, index int) *claim {
	return &claim{caller: unixsocket.Caller{UserID: userID}, name: schema.InstanceName{Service: "job", Instance: fmt.Sprint("j", index)}}
}

func requireTooManyRequests(t *testing.T, err error) {
	t.Helper()
	if refusal, isRefusal := errors.AsType[*claimapi.StatusError](err); !isRefusal || refusal.Status != http.StatusTooManyRequests {
		t.Fatalf("the error is %v, expected status 429", err)
	}
}

func TestInheritedClaimsDoNotWaitForTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const inheritedCount = 3 * claimBurst
		s, startedAt := newTestClaimSet(5*claimBurst), time.Now()
		for index := range inheritedCount + claimBurst + claimsPerSecond {
			held := newTestClaim(1, index)
			held.isInherited = index < inheritedCount
			testutil.RequireNoError(t, s.add(t.Context(), held))
		}
		if elapsed := time.Since(startedAt); elapsed.Round(time.Millisecond) != time.Second {
			t.Errorf("the claims have waited for %v of virtual time, expected 1s for the new ones beyond the burst", elapsed)
		}
	})
}

func TestRepeatedClaimPrecedesOthersAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestClaimSet(2)
		s.reservationDeadline = time.Now().Add(reservationTimeout)
		holder, standby, successor := newTestClaim(1, 1), newTestClaim(2, 1), newTestClaim(2, 2)
		holder.isInherited, holder.isRepeated, standby.isInherited, successor.isInherited = true, true, true, true
		standbyResult := make(chan error, 1)
		go func() { standbyResult <- s.add(t.Context(), standby) }()
		time.Sleep(reservationTimeout - time.Millisecond)
		testutil.RequireNoError(t, s.add(t.Context(), holder))
		testutil.RequireNoError(t, s.add(t.Context(), successor)) // Nobody has repeated the claim of its instance.
		err := <-standbyResult
		if refusal, isRefusal := errors.AsType[*claimapi.StatusError](err); !isRefusal || refusal.Status != http.StatusConflict {
			t.Errorf("the standby's error is %v, expected status 409", err)
		}
	})
}

func TestStoredHolderPrecedesARepeatedClaimOfAnotherUser(t *testing.T) {
	directory, previous := t.TempDir(), newTestClaimSet(2)
	testutil.RequireNoError(t, previous.add(t.Context(), newTestClaim(1, 1)))
	testutil.RequireNoError(t, writeHolders(directory, previous.listHolders()))
	synctest.Test(t, func(t *testing.T) {
		s := newTestClaimSet(2)
		s.reservationDeadline = time.Now().Add(reservationTimeout)
		if !s.loadHolders(directory) {
			t.Fatal("the stored claims are unknown")
		}
		holder, other := newTestClaim(1, 1), newTestClaim(2, 1)
		holder.isInherited, holder.isRepeated, other.isInherited, other.isRepeated = true, true, true, true
		otherResult := make(chan error, 1)
		go func() { otherResult <- s.add(t.Context(), other) }()
		time.Sleep(time.Second)
		testutil.RequireNoError(t, s.add(t.Context(), holder))
		expectError(t, <-otherResult, "holds instance")
	})
}

func TestPendingReleaseCountsTowardItsUser(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, ctx := newTestClaimSet(1), context.Background()
		first, second := newTestClaim(1, 1), newTestClaim(1, 1)
		testutil.RequireNoError(t, s.add(ctx, first))
		s.remove(first, true)
		requireTooManyRequests(t, s.add(ctx, newTestClaim(1, 2)))
		testutil.RequireNoError(t, s.add(ctx, newTestClaim(2, 2)))

		testutil.RequireNoError(t, s.add(ctx, second)) // It takes no further instance.
		s.remove(second, true)
		s.finishRelease(first)
		requireTooManyRequests(t, s.add(ctx, newTestClaim(1, 3)))
		time.AfterFunc(claimapi.ReleaseTimeout/2, func() { s.finishRelease(second) })
		testutil.RequireNoError(t, s.add(ctx, newTestClaim(1, 3)))
	})
}

func TestClaimsLeaveAReserveOfTheAllowance(t *testing.T) {
	const allowance = 2400
	s, now := newTestClaimSet(1), time.Now()
	getAllowance := func() (int64, error) { return allowance, nil }
	runJobs := func(userID int) (jobCount int) {
		for ; s.checkAllowance(userID, now, getAllowance) == nil && jobCount < allowance; jobCount++ {
			held := newTestClaim(userID, jobCount)
			_, _, err := s.insert(t.Context(), held)
			testutil.RequireNoError(t, err)
			held.recordCertificate(&x509.Certificate{SerialNumber: big.NewInt(1), NotBefore: now, NotAfter: now.Add(time.Hour)}, now)
			s.remove(held, false)
		}
		requireTooManyRequests(t, s.checkAllowance(userID, now, getAllowance))
		return jobCount
	}
	if firstCount, secondCount := runJobs(1), runJobs(2); firstCount != 2100 || secondCount != 37 {
		t.Errorf("the users have run %d and %d jobs, expected 2100 and 37", firstCount, secondCount)
	}
	now = now.Add(2 * time.Hour)
	if jobCount := runJobs(2); jobCount != 2100 {
		t.Errorf("the second user has run %d jobs after the expiry, expected 2100", jobCount)
	}
}
