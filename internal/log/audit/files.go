package audit

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/lomafreight/septet/internal/log/evidence"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// maxHeadFiles bounds the checkpoints and receipts of one pass.
const maxHeadFiles = 10_000

// originLine matches the line at which the checkpoint in a receipt starts.
var originLine = regexp.MustCompile(`(?m)^\x{feff}?[ \t]*[a-z0-9.-]+/septet/[0-9a-f]{64}\s*$`)

// A headFile is a checkpoint or a receipt that someone has handed to the auditor.
type headFile struct {
	path string
	text []byte
}

var errNoCheckpoint = errors.New("it is neither a checkpoint nor a receipt")

// readHeadFiles skips the files that are no heads. UnreadableErr reports those that may be one.
func (a *Auditor) readHeadFiles() (files []headFile, unreadableErr, err error) {
	for _, path := range a.HeadPaths {
		paths := []string{path}
		if entries, err := os.ReadDir(path); err == nil {
			paths = nil
			for _, entry := range entries {
				if !entry.IsDir() && !strings.HasPrefix(entry.Name(), ".") {
					paths = append(paths, filepath.Join(path, entry.Name()))
				}
			}
		}
		if len(files)+len(paths) > maxHeadFiles {
			return nil, nil, fmt.Errorf("there are more than %d checkpoint and receipt files", maxHeadFiles)
		}
		for _, path := range paths {
			text, err := ReadHeadFile(path)
			switch {
			case errors.Is(err, errNoCheckpoint):
				a.OnEvent(&Warning{path, "no head: " + err.Error()})
			case err != nil:
				unreadableErr = fmt.Errorf("head file %s: %w", path, err)
			default:
				files = append(files, headFile{path, text})
			}
		}
	}
	return files, unreadableErr, nil
}

// ReadHeadFile returns the checkpoint in a checkpoint or receipt file, without verifying it.
func ReadHeadFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, verify.MaxTextLength+1))
	if err != nil {
		return nil, err
	}
	origin := originLine.FindIndex(text)
	if origin == nil {
		return nil, errNoCheckpoint
	}
	text = text[origin[0]:]
	_, err = verify.ParseCheckpoint(text)
	return text, err
}

// buildWitness places the head in the epoch to which most of its cosigners belong. A checkpoint has
// no seal, so the head's has only the epoch and the time, which is all that a cosignature depends on.
func (f headFile) buildWitness(chain *verify.Chain) witness {
	checkpoint, _ := verify.ParseCheckpoint(f.text) // ReadHeadFile has parsed it
	best, cosignatureTime := &schema.Head{Tree: checkpoint.Tree}, findCosignatureTime(f.text)
	for epoch := range chain.Epoch() + 1 {
		head, err := chain.AssembleHead(checkpoint, &schema.Seal{Epoch: epoch, Time: cosignatureTime}, nil)
		if err == nil && len(head.Cosignatures) >= len(best.Cosignatures) {
			best = head
		}
	}
	isMinority := !evidence.ExceedsFaultBound(chain, best) && len(evidence.ListCosigners(chain, best)) == checkpoint.CountSignatures()
	return witness{source: f.path, head: best, isMinority: isMinority}
}

// findCosignatureTime returns the time of the first member's cosignature in a checkpoint, or 0.
func findCosignatureTime(text []byte) schema.Timestamp {
	const keyIDLength, timeLength, maxSeconds = 4, 8, 1 << 40
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) == 3 && strings.Contains(fields[1], ".replica.") {
			decoded, _ := base64.StdEncoding.DecodeString(fields[2])
			if len(decoded) == keyIDLength+timeLength+len(schema.Signature{}) {
				return schema.Timestamp(min(binary.BigEndian.Uint64(decoded[keyIDLength:]), maxSeconds)) * 1000
			}
		}
	}
	return 0
}
