package keystore

import (
	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

const chainFileName = "chain"

// ReadChain verifies the copy of the epoch chain in a key directory. The error matches fs.ErrNotExist if there is none.
func ReadChain(directory disk.FS, genesisHash schema.Hash) (*verify.Chain, error) {
	data, err := directory.ReadFile(chainFileName)
	if err != nil {
		return nil, err
	}
	return verify.ParseChain(data, genesisHash)
}

// WriteChain replaces the copy durably.
func WriteChain(directory disk.FS, chain *verify.Chain) error {
	return disk.WriteFile(directory, chainFileName, chain.Marshal(), 0o600)
}
