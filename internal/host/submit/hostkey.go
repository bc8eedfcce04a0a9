package submit

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/backoff"
	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/schema"
)

const (
	// enrolmentPollInterval is the mean time between two checks for a recent commit. A renewal ends before the next check.
	enrolmentPollInterval    = 10 * time.Minute
	enrolmentRenewalInterval = schema.MinAbsence / 4
)

// GetHostKey returns the current key, or nil. It may be called from any goroutine.
func (s *Submitter) GetHostKey() ed25519.PrivateKey { return *s.hostKey.Load() }

// GetLastCommit returns the log index of the host's latest request and a time before its creation, or zeros.
func (s *Submitter) GetLastCommit() (index int64, createdAt time.Duration) {
	return s.lastCommitIndex, s.lastCommitCreatedAt
}

// RotateHostKey replaces the host key in the log and in the host. After an *OutcomeUnknownError, the host
// adopts newKey if the request of that error is submitted again, and has committed.
func (s *Submitter) RotateHostKey(scope *sched.Scope, newKey ed25519.PrivateKey, done func(*Result, error)) {
	oldKey := s.GetHostKey()
	if oldKey == nil {
		done(nil, ErrNoHostKey)
		return
	}
	if len(newKey) != ed25519.PrivateKeySize {
		done(nil, invalid.Errorf("new key has %d bytes, expected %d", len(newKey), ed25519.PrivateKeySize))
		return
	}
	request := Request{Build: Fixed(&schema.RotateHostKey{NewKey: schema.PublicKeyOf(newKey)}), Signers: []ed25519.PrivateKey{oldKey, newKey}}
	s.ExecuteAtLatestHead(scope, request, func(result *Result, err error) {
		if err == nil {
			s.recordRotation(result)
			s.SetHostKey(newKey)
		} else if _, isUnknown := errors.AsType[*OutcomeUnknownError](err); isUnknown {
			s.pendingHostKeys = append(s.pendingHostKeys, newKey)
		}
		done(result, err)
	})
}

// completeRotation adopts the new key if result is that of a RotateHostKey with an unknown outcome.
func (s *Submitter) completeRotation(result *Result) {
	rotation, isRotation := result.Request.Operation.(*schema.RotateHostKey)
	if !isRotation {
		return
	}
	index := slices.IndexFunc(s.pendingHostKeys, func(key ed25519.PrivateKey) bool { return schema.PublicKeyOf(key) == rotation.NewKey })
	if index >= 0 && result.Request.Author == schema.PublicKeyOf(s.GetHostKey()) {
		result.Signers = []ed25519.PrivateKey{s.GetHostKey(), s.pendingHostKeys[index]}
		s.recordRotation(result)
		s.SetHostKey(result.Signers[1])
	}
}

// SetHostKey makes key sign the host's later requests, and authenticate its later connections.
func (s *Submitter) SetHostKey(key ed25519.PrivateKey) {
	s.pendingHostKeys = nil
	s.hostKey.Store(&key)
	s.HostKeyChanges.Publish(key)
}

// MaintainEnrolment keeps the host from counting as absent until scope is cancelled. It logs a request only if the
// host has committed none since its start, or for enrolmentRenewalInterval.
func (s *Submitter) MaintainEnrolment(scope *sched.Scope) {
	renewWhileIdle(s.env, scope, 0, func() (hasCommit bool) {
		hasCommit, s.hasHostCommit = s.hasHostCommit, false
		return hasCommit
	}, func() { s.renewEnrolment(scope) })
}

// renewWhileIdle calls renew at each poll from renewAt on. A true result of takeCommit postpones that by enrolmentRenewalInterval.
func renewWhileIdle(e *env.Env, scope *sched.Scope, renewAt time.Duration, takeCommit func() bool, renew func()) {
	scope.After(backoff.Draw(e.Random, enrolmentPollInterval/2, enrolmentPollInterval*3/2), func() {
		if takeCommit() {
			renewAt = e.Now() + enrolmentRenewalInterval
		} else if e.Now() > renewAt {
			renew()
		}
		renewWhileIdle(e, scope, renewAt, takeCommit, renew)
	})
}

func (s *Submitter) renewEnrolment(scope *sched.Scope) {
	callScope := scope.WithTimeout(enrolmentPollInterval / 2)
	s.Execute(callScope, Request{IsRepeated: true, Build: func(*schema.Head) schema.Operation {
		return &schema.RenewEnrolment{}
	}}, func(_ *Result, err error) {
		if callScope.Close(); err != nil && scope.Err() == nil {
			s.env.Logger.Warn("cannot renew the host's enrolment", "error", err)
		}
	})
}
