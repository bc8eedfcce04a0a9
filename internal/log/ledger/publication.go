package ledger

import (
	"crypto/sha256"
	"io"
	"math"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// The file publicationName holds a SignedPublication and its SHA-256.
const publicationName = "publication"

// A SignedPublication is a committed publication with its threshold signatures, which only a quorum can make again.
type SignedPublication struct {
	state.Publication
	// Head covers the publication's entries.
	Head schema.Head
	// Signatures has the signature of each of Lists.
	Signatures []schema.Signature
}

// Wire implements the stored encoding.
func (p *SignedPublication) Wire(c *wire.Codec) {
	c.Version(1)
	wire.Int64(c, &p.Index)
	wire.Slice(c, &p.Lists, schema.MaxSigningRoots, func(c *wire.Codec, list *state.PublishedList) {
		wire.Int64(c, &list.Index)
		list.Entry.Issuance.Wire(c)
		list.Entry.Issuer.Wire(c)
		tbs := list.JoinTBS()
		if c.Bytes(&tbs, math.MaxInt32); c.Decoding() {
			list.Segments = [][]byte{tbs}
		}
	})
	c.Bytes(&p.Bundle, math.MaxInt32)
	p.BundleHash.Wire(c)
	p.Head.Wire(c)
	wire.List(c, &p.Signatures, schema.MaxSigningRoots)
}

// SavePublication durably replaces the stored publication.
func (l *Ledger) SavePublication(publication *SignedPublication) error {
	data := wire.Marshal(publication)
	checksum := sha256.Sum256(data)
	return disk.WriteFile(l.directory, publicationName, append(data, checksum[:]...), 0o600)
}

// loadPublication sets stored.Publication, unless it precedes an admin recovery, or a loss of data has removed its head from the log.
func (l *Ledger) loadPublication(stored *Stored) error {
	file, err := l.directory.Open(publicationName)
	if err != nil {
		return err
	}
	defer file.Close()
	content, err := verifyChecksum(file)
	if err != nil {
		return err
	}
	data, err := io.ReadAll(content)
	if err != nil {
		return err
	}
	publication := new(SignedPublication)
	if err := wire.Unmarshal(data, publication); err != nil {
		return err
	}
	if publication.Head.Seal.Generation == stored.Chain.Generation() && l.containsHead(stored.Chain, &publication.Head) {
		stored.Publication = publication
	}
	return nil
}
