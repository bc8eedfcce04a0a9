package verify

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/schema"
)

// MaxTextLength bounds a checkpoint or a tlog-proof in text form.
const MaxTextLength = 256 << 10

// The signature types of C2SP signed-note.
const (
	typeEd25519     = 0x01
	typeCosignature = 0x04
)

const (
	signaturePrefix = "— "
	keyIDLength     = 4
	timestampLength = 8
)

// A noteKey is a public key under the name and signature type that a signed note gives it.
type noteKey struct {
	name          string
	signatureType byte
	key           schema.PublicKey
}

func (c *Chain) getMemberNoteKey(member *schema.Member) noteKey {
	return noteKey{schema.ReplicaDNSName(c.genesis.Domain, member.Name), typeCosignature, member.SigningKey}
}

func (c *Chain) getLogNoteKey() (noteKey, error) {
	authority := c.Latest().Authority
	if authority == nil {
		return noteKey{}, fmt.Errorf("%w: no known epoch has a log key", ErrUnknownEpoch)
	}
	return noteKey{c.origin, typeEd25519, authority.LogKey}, nil
}

func (k noteKey) encode() []byte { return append([]byte{k.signatureType}, k.key[:]...) }

func (k noteKey) computeID() [keyIDLength]byte {
	hash := sha256.Sum256(append([]byte(k.name+"\n"), k.encode()...))
	return [keyIDLength]byte(hash[:])
}

// String returns the key in vkey form.
func (k noteKey) String() string {
	return fmt.Sprintf("%s+%x+%s", k.name, k.computeID(), base64.StdEncoding.EncodeToString(k.encode()))
}

func (k noteKey) wrapSignature(signature []byte) note.Signature {
	id := k.computeID()
	return note.Signature{Name: k.name, Hash: binary.BigEndian.Uint32(id[:]), Base64: base64.StdEncoding.EncodeToString(append(id[:], signature...))}
}

// FormatCheckpoint returns head as a C2SP checkpoint: a signed note with the origin signature, if
// head has one, and a cosignature/v1 line for each cosigner. It does not verify head.
func (c *Chain) FormatCheckpoint(head *schema.Head) ([]byte, error) {
	membership, err := c.Membership(head.Seal.Epoch)
	if err != nil {
		return nil, err
	}
	signed := &note.Note{Text: string(head.NoteText(c.origin))}
	if head.OriginSignature != nil {
		logKey, err := c.getLogNoteKey()
		if err != nil {
			return nil, err
		}
		signed.Sigs = append(signed.Sigs, logKey.wrapSignature(head.OriginSignature[:]))
	}
	for _, cosignature := range head.Cosignatures {
		member := membership.ByID(cosignature.Member)
		if member == nil {
			return nil, invalid.Errorf("cosigner with ID %d is not a member of epoch %d", cosignature.Member, membership.Epoch)
		}
		timestamp := binary.BigEndian.AppendUint64(nil, head.Seal.CosignatureTime())
		signed.Sigs = append(signed.Sigs, c.getMemberNoteKey(member).wrapSignature(append(timestamp, cosignature.Signature[:]...)))
	}
	return note.Sign(signed)
}

// A Checkpoint is a parsed but unverified C2SP checkpoint. Chain.AssembleHead adds its seal.
type Checkpoint struct {
	Origin string
	schema.Tree
	signatures map[noteSigner][]byte
}

type noteSigner struct {
	name  string
	keyID [keyIDLength]byte
}

// ParseCheckpoint parses a checkpoint without extension lines. It accepts CRLF line ends, a byte
// order mark, blank lines and white space around lines.
func ParseCheckpoint(text []byte) (*Checkpoint, error) {
	lines, err := splitLines(text)
	if err != nil {
		return nil, err
	}
	return parseCheckpoint(lines)
}

func parseCheckpoint(lines []line) (*Checkpoint, error) {
	if len(lines) < 4 {
		return nil, invalid.Errorf("checkpoint is truncated: expected an origin, a size, a root hash and signatures")
	}
	size, sizeErr := lines[1].parseNumber("tree size", lines[1].text)
	root, rootErr := lines[2].parseHash()
	if err := errors.Join(sizeErr, rootErr); err != nil {
		return nil, err
	}
	checkpoint := &Checkpoint{lines[0].text, schema.Tree{Size: size, Root: root}, make(map[noteSigner][]byte)}
	for _, line := range lines[3:] {
		rest, hasPrefix := strings.CutPrefix(line.text, signaturePrefix)
		name, encoded, _ := strings.Cut(rest, " ")
		decoded, err := base64.StdEncoding.Strict().DecodeString(encoded)
		if !hasPrefix || err != nil || len(decoded) <= keyIDLength {
			return nil, line.newError("expected a signature line: an em dash, a key name and base64")
		}
		signer := noteSigner{name, [keyIDLength]byte(decoded)}
		if checkpoint.signatures[signer] != nil {
			return nil, line.newError("second signature by the key of %q", name)
		}
		checkpoint.signatures[signer] = decoded[keyIDLength:]
	}
	return checkpoint, nil
}

// CountSignatures returns the number of signature lines, whoever made them.
func (p *Checkpoint) CountSignatures() int { return len(p.signatures) }

// HasOriginSignature reports whether the log key has signed the tree of head.
func (c *Chain) HasOriginSignature(head *schema.Head) bool {
	return head.OriginSignature != nil && c.verifyOriginSignature(head, c.Latest().Authority) == nil
}

func (p *Checkpoint) findSignature(key noteKey) []byte {
	return p.signatures[noteSigner{key.name, key.computeID()}]
}

// AssembleHead returns the head that a checkpoint forms with its seal, which is entry Size-1, and
// the seal's inclusion proof. It drops signatures by other keys than those of the log and of the
// seal's epoch. The caller verifies the result.
func (c *Chain) AssembleHead(checkpoint *Checkpoint, seal *schema.Seal, sealProof schema.Proof) (*schema.Head, error) {
	if checkpoint.Origin != c.origin {
		return nil, invalid.Errorf("checkpoint has origin %q, expected %q", checkpoint.Origin, c.origin)
	}
	membership, err := c.Membership(seal.Epoch)
	if err != nil {
		return nil, err
	}
	head := &schema.Head{Tree: checkpoint.Tree, Seal: *seal, SealProof: sealProof}
	if logKey, err := c.getLogNoteKey(); err == nil {
		if signature := checkpoint.findSignature(logKey); len(signature) == ed25519.SignatureSize {
			head.OriginSignature = new(schema.Signature(signature))
		} else if signature != nil {
			return nil, invalid.Errorf("origin signature has %d bytes, expected %d", len(signature), ed25519.SignatureSize)
		}
	}
	for _, member := range membership.Members {
		signature := checkpoint.findSignature(c.getMemberNoteKey(&member))
		if signature == nil {
			continue
		}
		if len(signature) != timestampLength+ed25519.SignatureSize || binary.BigEndian.Uint64(signature) != seal.CosignatureTime() {
			return nil, invalid.Errorf("cosignature of %s is not a cosignature/v1 with the seal's time %d", member.Name, seal.CosignatureTime())
		}
		head.Cosignatures = append(head.Cosignatures, schema.Cosignature{Member: member.ID, Signature: schema.Signature(signature[timestampLength:])})
	}
	return head, nil
}

// FormatPolicy returns the C2SP tlog-policy that accepts the checkpoints of one epoch.
func (c *Chain) FormatPolicy(epoch uint64) ([]byte, error) {
	membership, err := c.Membership(epoch)
	if err != nil {
		return nil, err
	}
	logKey, err := c.getLogNoteKey()
	if err != nil {
		return nil, err
	}
	text := fmt.Appendf(nil, "# Epoch %d. Each epoch has its own policy.\nlog %s\n\n", epoch, logKey)
	var names []string
	for _, member := range membership.Members {
		// Some parsers require a URL. This one identifies the replica and serves nothing.
		key := c.getMemberNoteKey(&member)
		text = fmt.Appendf(text, "witness %s %s https://%s/\n", key.name, key, key.name)
		names = append(names, key.name)
	}
	return fmt.Appendf(text, "\ngroup replicas %d %s\nquorum replicas\n", membership.Quorum(), strings.Join(names, " ")), nil
}

// LogVerifierKey returns the log key as a C2SP vkey, for clients that check only the origin signature.
func (c *Chain) LogVerifierKey() (string, error) {
	logKey, err := c.getLogNoteKey()
	if err != nil {
		return "", err
	}
	return logKey.String(), nil
}

// A line is a line of text that is not blank, without the white space around it.
type line struct {
	number int
	text   string
}

func splitLines(text []byte) ([]line, error) {
	if len(text) > MaxTextLength {
		return nil, invalid.Errorf("text has %d bytes, expected at most %d", len(text), MaxTextLength)
	}
	var lines []line
	for i, raw := range strings.Split(strings.TrimPrefix(string(text), "\ufeff"), "\n") {
		lines = append(lines, line{i + 1, strings.TrimSpace(raw)})
	}
	return slices.DeleteFunc(lines, func(l line) bool { return l.text == "" }), nil
}

func (l line) newError(format string, arguments ...any) error {
	return invalid.Errorf("line %d: %s", l.number, fmt.Sprintf(format, arguments...))
}

func (l line) parseNumber(name, digits string) (int64, error) {
	number, err := strconv.ParseInt(digits, 10, 64)
	if err != nil || number < 0 || strconv.FormatInt(number, 10) != digits {
		return 0, l.newError("expected the %s as a decimal number without sign or leading zeros", name)
	}
	return number, nil
}

func (l line) parseHash() (tlog.Hash, error) {
	decoded, err := base64.StdEncoding.Strict().DecodeString(l.text)
	if err != nil || len(decoded) != tlog.HashSize {
		return tlog.Hash{}, l.newError("expected a %d-byte hash in base64", tlog.HashSize)
	}
	return tlog.Hash(decoded), nil
}
