package verify

import (
	"encoding/base64"
	"errors"
	"strings"

	"github.com/transparency-dev/formats/proof"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

const tlogProofHeader = "c2sp.org/tlog-proof@v1"

// proofExtra is the part of a receipt that travels in the extra line of a tlog-proof.
type proofExtra schema.Receipt

func (r *proofExtra) Wire(c *wire.Codec) {
	c.Version(schema.FormatVersion)
	c.Bytes(&r.Entry, schema.MaxEntryLength)
	r.Head.Seal.Wire(c)
	r.Head.SealProof.Wire(c)
}

// FormatReceipt returns receipt as a C2SP tlog-proof. The extra line holds a version byte, the
// entry with a 2-byte length, the seal and the seal's inclusion proof. It does not verify receipt.
func (c *Chain) FormatReceipt(receipt *schema.Receipt) ([]byte, error) {
	checkpoint, err := c.FormatCheckpoint(&receipt.Head)
	if err != nil {
		return nil, err
	}
	extra, err := wire.Encode((*proofExtra)(receipt))
	if err != nil {
		return nil, invalid.MarkError(err)
	}
	encoded := proof.TLogProof{Index: uint64(receipt.Index), Checkpoint: checkpoint, ExtraData: extra}
	for _, hash := range receipt.Proof {
		encoded.Hashes = append(encoded.Hashes, hash)
	}
	return encoded.Marshal(), nil
}

// ParseReceipt parses what FormatReceipt returns, with the tolerance of ParseCheckpoint. The caller
// verifies the result.
func (c *Chain) ParseReceipt(text []byte) (*schema.Receipt, error) {
	lines, err := splitLines(text)
	if err != nil {
		return nil, err
	}
	if len(lines) == 0 || lines[0].text != tlogProofHeader {
		return nil, invalid.Errorf("receipt does not start with the line %q", tlogProofHeader)
	}
	if len(lines) < 3 {
		return nil, invalid.Errorf("receipt is truncated: expected an extra line and an index line")
	}
	receipt := new(schema.Receipt)
	if err := errors.Join(parseExtraLine(lines[1], receipt), parseIndexLine(lines[2], receipt)); err != nil {
		return nil, err
	}
	// The origin line ends the proof. It is never 32 bytes of base64, since it is longer.
	hashLength := base64.StdEncoding.EncodedLen(len(receipt.Head.Root))
	for lines = lines[3:]; len(lines) > 0 && len(lines[0].text) <= hashLength; lines = lines[1:] {
		hash, err := lines[0].parseHash()
		if err != nil {
			return nil, err
		}
		receipt.Proof = append(receipt.Proof, hash)
	}
	checkpoint, err := parseCheckpoint(lines)
	if err != nil {
		return nil, err
	}
	head, err := c.AssembleHead(checkpoint, &receipt.Head.Seal, receipt.Head.SealProof)
	if err != nil {
		return nil, err
	}
	receipt.Head = *head
	return receipt, nil
}

func parseExtraLine(l line, receipt *schema.Receipt) error {
	encoded, hasPrefix := strings.CutPrefix(l.text, "extra ")
	extra, err := base64.StdEncoding.Strict().DecodeString(encoded)
	if !hasPrefix || err != nil {
		return l.newError(`expected "extra" and base64`)
	}
	if err := wire.Unmarshal(extra, (*proofExtra)(receipt)); err != nil {
		return l.newError("%v", err)
	}
	return nil
}

func parseIndexLine(l line, receipt *schema.Receipt) (err error) {
	digits, hasPrefix := strings.CutPrefix(l.text, "index ")
	if !hasPrefix {
		return l.newError(`expected "index" and a number`)
	}
	receipt.Index, err = l.parseNumber("index", digits)
	return err
}
