package keystore

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

const dataMarkFileName = "data-mark"

// A DataMark describes the data directory that holds the replica's votes, so that the replica can
// recognize it after a start without it.
type DataMark struct {
	// LogSize is a durable size of its log, and the last one while it is awaited. A copy with a shorter log is a backup.
	LogSize uint64
	// LastDirectory is the ID of the directory that the latest start has opened.
	LastDirectory schema.Hash
	// The remaining fields are zero unless a start has found the directory with the votes absent. They are then
	// its ID, the key whose votes it holds, and the learner mark that its absence alone has caused.
	AwaitedDirectory schema.Hash
	SigningKey       schema.PublicKey
	LearnerMark      schema.Hash
}

// Wire implements the stored encoding.
func (m *DataMark) Wire(c *wire.Codec) {
	c.Version(1)
	wire.Uint64(c, &m.LogSize)
	m.LastDirectory.Wire(c)
	m.AwaitedDirectory.Wire(c)
	m.SigningKey.Wire(c)
	m.LearnerMark.Wire(c)
}

// IsAwaitedBy reports whether keys are a learner's that have signed no vote since the directory became absent.
func (m DataMark) IsAwaitedBy(keys *Keys) bool {
	return !keys.MayVote() && keys.Learner.Mark == m.LearnerMark && schema.PublicKeyOf(keys.Signing) == m.SigningKey
}

// FollowsOtherDirectory reports whether the latest start is known to have opened another directory than that with id.
func (m DataMark) FollowsOtherDirectory(id schema.Hash) bool {
	return m != DataMark{} && m.LastDirectory != id
}

// ReadDataMark returns the mark in a key directory, or the zero mark if there is none.
func ReadDataMark(directory disk.FS) (DataMark, error) {
	return readFile[DataMark](directory, dataMarkFileName)
}

// WriteDataMark replaces the mark durably. It may run concurrently with the methods of a Store.
func WriteDataMark(directory disk.FS, mark DataMark) error {
	return disk.WriteFile(directory, dataMarkFileName, appendChecksum(wire.Marshal(&mark)), 0o600)
}

// readFile decodes a checksummed file. It returns the zero value if the file is absent or on an error.
func readFile[T any, P wire.Pointer[T]](directory disk.FS, name string) (value T, err error) {
	if err := decodeFile(directory, name, P(&value)); err != nil {
		return *new(T), err
	}
	return value, nil
}

// decodeFile leaves message unchanged if the file is absent.
func decodeFile(directory disk.FS, name string, message wire.Message) error {
	data, err := directory.ReadFile(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("read %q in the key directory: %w", name, err)
	}
	if encoded, isIntact := splitChecksum(data); !isIntact || wire.Unmarshal(encoded, message) != nil {
		return fmt.Errorf("file %q in the key directory is corrupt", name)
	}
	return nil
}
