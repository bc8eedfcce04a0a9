package state

import (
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
		image.Chunks = append(image.Chunks, chunk)
	}
	return image, nil
}

// Restore verifies the chunks against the seal and returns their Machine.
func (i *Image) Restore(genesis *schema.Genesis) (*Machine, error) {
	restorer, err := NewRestorer(genesis, i.Seal, i.LogSize)
	if err != nil {
		return nil, err
	}
	for _, chunk := range i.Chunks {
		if err := restorer.AddChunk(chunk); err != nil {
			return nil, err
		}
	}
	return restorer.Finish()
}
