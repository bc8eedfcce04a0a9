package submit

import (
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/host/trust"
	"github.com/lomafreight/septet/schema"
)

// A recovery that loses a RotateHostKey leaves the host with a key that the log does not know, so that it can read
// nothing, not even its own state. It therefore keeps its earlier keys, and repeats the rotations.

const (
	// maxKeptRotations bounds the rotations that one loss may contain. The oldest is forgotten.
	maxKeptRotations  = 64
	repetitionTimeout = time.Minute
)

// A keyRotation is a committed RotateHostKey of this host.
type keyRotation struct {
	oldKey, newKey ed25519.PrivateKey
	position       trust.Position
	isLost         bool
}

func (s *Submitter) recordRotation(result *Result) {
	s.rotations = append(s.rotations[max(0, len(s.rotations)+1-maxKeptRotations):],
		&keyRotation{oldKey: result.Signers[0], newKey: result.Signers[1], position: trust.GetReceiptPosition(result.Receipt)})
}

func (s *Submitter) markLostRotations(trust.Loss) {
	for _, rotation := range s.rotations {
		rotation.isLost = rotation.isLost || s.config.Trust.ContainsLost(rotation.position)
	}
	if !s.isRepeatingRotations {
		s.repeatLostRotations(0)
	}
}

// repeatLostRotations commits them in order. A rejection says that the recovered log has kept the rotation, or lacks the host.
func (s *Submitter) repeatLostRotations(failureCount int) {
	index := slices.IndexFunc(s.rotations, func(rotation *keyRotation) bool { return rotation.isLost })
	if s.isRepeatingRotations = index >= 0; index < 0 {
		return
	}
	rotation, scope := s.rotations[index], s.env.Lifetime.WithTimeout(repetitionTimeout)
	request := Request{Build: Fixed(&schema.RotateHostKey{NewKey: schema.PublicKeyOf(rotation.newKey)}), Signers: []ed25519.PrivateKey{rotation.oldKey, rotation.newKey}}
	s.ExecuteAtLatestHead(scope, request, func(result *Result, err error) {
		if scope.Close(); err != nil && FindRejection(err) == nil {
			s.env.Lifetime.After(s.env.ComputeRetryDelay(failureCount+1), func() {
				s.env.Logger.Warn("cannot repeat a rotation of the host key that an admin recovery has lost", "error", err)
				s.repeatLostRotations(failureCount + 1)
			})
			return
		}
		if rotation.isLost = false; err == nil {
			rotation.position = trust.GetReceiptPosition(result.Receipt)
		}
		s.HostKeyChanges.Publish(s.GetHostKey())
		s.repeatLostRotations(0)
	})
}
