package keystore

import (
	"bytes"
	"fmt"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/verify"
)

// ChainFileName is that of the epoch chain in a key directory.
const ChainFileName = "chain"

// ReadChain verifies the stored epoch chain, unless that equals known, which it then returns. The error matches
// fs.ErrNotExist if there is none.
func (s *Store) ReadChain(known *verify.Chain) (*verify.Chain, error) {
	data, err := s.directory.ReadFile(ChainFileName)
	if err != nil {
		return nil, err
	}
	if bytes.Equal(data, known.Marshal()) {
		return known, nil
	}
	return verify.ParseChain(data, known.GenesisHash())
}

// WriteChain replaces the stored chain durably.
func (s *Store) WriteChain(chain *verify.Chain) error {
	if err := disk.WriteFile(s.directory, ChainFileName, chain.Marshal(), 0o600); err != nil {
		return fmt.Errorf("store %q in the key directory: %w", ChainFileName, err)
	}
	return nil
}

// ScrubChain rewrites the stored chain if it differs from chain.
func (s *Store) ScrubChain(chain *verify.Chain) (wasDamaged bool, err error) {
	if chain.Epoch() == 0 {
		return false, nil
	}
	return disk.ScrubFile(s.directory, ChainFileName, chain.Marshal(), 0o600)
}
