package trust

import (
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// AppendRecovery adds record without verifying it.
func (s *Store) AppendRecovery(record *schema.RecoveryRecord) {
	s.editSnapshot(func(next *snapshot) { next.recoveries = append(next.recoveries, record) })
}

// EncodeStateFile returns a state file with chain and head, which may be nil or invalid.
func EncodeStateFile(chain *verify.Chain, head *schema.Head) []byte {
	return new(Config).encodeStateFile(&snapshot{chain: chain, head: head})
}
