package keystore

import (
	"bytes"
	"errors"
	"io/fs"
	"syscall"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/schema"
)

// suspectKeyFileName holds a public key, so it cannot disagree with the secrets.
const suspectKeyFileName = "suspect-key"

// MarkNextSuspect records that Next may have leaked. It cannot be discarded, since a request to rotate
// to it may still commit.
func (s *Store) MarkNextSuspect() error {
	key := schema.PublicKeyOf(s.Next)
	if bytes.Equal(s.suspectKey, key[:]) {
		return nil
	}
	err := disk.WriteFile(s.directory, suspectKeyFileName, key[:], 0o600)
	if err == nil {
		s.suspectKey = key[:]
	}
	return err
}

// IsSigningSuspect reports whether MarkNextSuspect has marked the present signing key.
func (s *Store) IsSigningSuspect() bool {
	key := schema.PublicKeyOf(s.Signing)
	return bytes.Equal(s.suspectKey, key[:])
}

// loadSuspectKey suspects the newest key if the file is unreadable. A pending rotation replaces the older one anyway.
func (s *Store) loadSuspectKey() (err error) {
	s.suspectKey, err = s.directory.ReadFile(suspectKeyFileName)
	if errors.Is(err, syscall.EIO) {
		key := schema.PublicKeyOf(s.Signing)
		if s.Next != nil {
			key = schema.PublicKeyOf(s.Next)
		}
		s.suspectKey, err = key[:], nil
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (s *Store) scrubSuspectKey() (wasDamaged bool, err error) {
	if s.suspectKey == nil {
		return false, nil
	}
	return disk.ScrubFile(s.directory, suspectKeyFileName, s.suspectKey, 0o600)
}
