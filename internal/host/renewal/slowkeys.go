package renewal

import (
	"crypto"
	"runtime"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/env"
)

// An RSA key takes up to seconds. So it is generated before its update takes a slot and starts its timeout,
// and on at most half of the processors.

// A generatedKey is the result of IdentityConfig.GenerateKey.
type generatedKey struct {
	key crypto.Signer
	err error
}

func (s *Set) queueKeyGeneration(i *Identity) {
	i.setState(generating, nil)
	i.queueEntry = s.keyQueue.PushBack(i)
	s.startKeyGenerations()
}

func (s *Set) startKeyGenerations() {
	for s.keyQueue.Len() > 0 && s.generationCount < max(1, runtime.GOMAXPROCS(0)/2) && s.env.Lifetime.Err() == nil {
		s.generationCount++
		i := s.keyQueue.Remove(s.keyQueue.Front()).(*Identity)
		env.Compute(s.env, sched.Urgent, i.config.GenerateKey, func(key crypto.Signer, err error) {
			if i.state == generating {
				i.slowKey = &generatedKey{key, err}
				i.setState(idle, nil)
				i.queueUpdate()
			}
			s.generationCount--
			s.startKeyGenerations()
		})
	}
}

// takeKeyGenerator returns the function that supplies the key of the next request. No key is used twice.
func (i *Identity) takeKeyGenerator() func() (crypto.Signer, error) {
	generated := i.slowKey
	if generated == nil {
		return i.config.GenerateKey
	}
	i.slowKey = nil
	return func() (crypto.Signer, error) { return generated.key, generated.err }
}
