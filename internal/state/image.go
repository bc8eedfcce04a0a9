package state

import (
	"bytes"
	"fmt"
	"io"
	"math"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// An Image is a whole snapshot as one message. It needs no signed head, so it can be taken at any
// seal, and its reader must establish that Seal is the last of LogSize committed entries.
type Image struct {
	Seal    schema.Seal
	LogSize int64
	Chunks  [][]byte
}

// Wire implements the canonical encoding.
func (i *Image) Wire(c *wire.Codec) {
	i.Seal.Wire(c)
	wire.Int64(c, &i.LogSize)
	wire.ByteStrings(c, &i.Chunks, math.MaxUint16, MaxSnapshotChunkLength)
}

// BuildImage returns the Image of the View.
func (v *View) BuildImage() (Image, error) {
	image := Image{Seal: v.seal, LogSize: v.logSize}
	for chunk, err := range v.SnapshotChunks() {
		if err != nil {
			return image, err
		}
		image.Chunks = append(image.Chunks, bytes.Clone(chunk))
	}
	return image, nil
}

// Restore verifies the chunks against the seal and returns their Machine.
func (i *Image) Restore(genesis *schema.Genesis) (*Machine, error) {
	restorer, err := NewRestorer(genesis, i.Seal, i.LogSize)
	if err != nil {
		return nil, err
	}
	chunks := i.Chunks
	err = restorer.AddRemainingChunks(func() (chunk []byte, err error) {
		if len(chunks) == 0 {
			return nil, io.ErrUnexpectedEOF
		}
		chunk, chunks = chunks[0], chunks[1:]
		return chunk, nil
	})
	if err != nil {
		return nil, err
	}
	if len(chunks) > 0 {
		return nil, fmt.Errorf("image has %d chunks after the last", len(chunks))
	}
	return restorer.Finish()
}
