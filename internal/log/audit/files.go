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
	"slices"
	"strings"

	"github.com/lomafreight/septet/internal/base/textfile"
	"github.com/lomafreight/septet/internal/log/evidence"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// maxHeadFiles bounds the files of one pass, and maxHeadPaths those together with their directories.
const maxHeadFiles, maxHeadPaths = 10_000, 30_000

// originLine matches the line at which the checkpoint in a receipt starts.
var originLine = regexp.MustCompile(`(?m)^\x{feff}?[ \t]*[a-z0-9.-]+/septet/[0-9a-f]{64}\s*$`)

// A headFile is a checkpoint or a receipt that someone has handed to the auditor.
type headFile struct {
	path string
	text []byte
}

var errNoCheckpoint = errors.New("it is neither a checkpoint nor a receipt")

// readHeadFiles skips the files of a directory that are no heads. UnreadableErr reports those that may be one.
func (a *Auditor) readHeadFiles() (files []headFile, unreadableErr, err error) {
	lister := headLister{visited: map[string]bool{}}
	for _, path := range a.HeadPaths {
		if info, err := os.Stat(path); err == nil && info.IsDir() {
			lister.addPath(path)
		} else {
			lister.paths = append(lister.paths, path)
		}
	}
	if len(lister.paths) > maxHeadFiles || len(lister.visited) > maxHeadPaths {
		return nil, nil, fmt.Errorf("there are more than %d checkpoint and receipt files, or more than %d paths", maxHeadFiles, maxHeadPaths)
	}
	for _, path := range lister.skippedPaths {
		a.OnEvent(&Warning{path, "no head: it is not a regular file"})
	}
	for _, path := range lister.paths {
		if text, isCached := a.CachedHeads[path]; isCached {
			files = append(files, headFile{path, text})
			continue
		}
		text, err := ReadHeadFile(path)
		switch {
		case errors.Is(err, errNoCheckpoint) && !slices.Contains(a.HeadPaths, path):
			a.OnEvent(&Warning{path, "no head: " + err.Error()})
		case err != nil:
			lister.err = fmt.Errorf("head file %s: %w", path, err)
		default:
			files = append(files, headFile{path, text})
		}
	}
	return files, lister.err, nil
}

// A headLister lists the regular files below directories, each once, without those whose names start with a dot.
type headLister struct {
	paths []string
	// skippedPaths are FIFOs, sockets and devices, on which a read could block.
	skippedPaths []string
	// visited holds paths without symbolic links.
	visited map[string]bool
	err     error
}

func (l *headLister) addPath(path string) {
	resolved, err := filepath.EvalSymlinks(path)
	if err == nil && l.visited[resolved] || len(l.visited) > maxHeadPaths {
		return
	}
	l.visited[resolved] = true
	var info os.FileInfo
	var entries []os.DirEntry
	if err == nil {
		info, err = os.Stat(path)
	}
	if err == nil && info.IsDir() {
		entries, err = os.ReadDir(path)
	} else if err == nil && info.Mode().IsRegular() {
		l.paths = append(l.paths, path)
	} else if err == nil {
		l.skippedPaths = append(l.skippedPaths, path)
	}
	if err != nil {
		l.err = fmt.Errorf("head file %s: %w", path, err)
	}
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), ".") && entry.Name() != "lost+found" {
			l.addPath(filepath.Join(path, entry.Name()))
		}
	}
}

// ReadHeadFile returns the text of a checkpoint or receipt file, which ParseHeadFile accepts. It verifies nothing.
func ReadHeadFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, 2*(verify.MaxTextLength+2))) // it may be UTF-16
	if err != nil {
		return nil, err
	}
	text = []byte(textfile.Decode(text))
	_, err = ParseHeadFile(text)
	return text, err
}

// ParseHeadFile returns the checkpoint in the text of a checkpoint or a receipt, without verifying it.
func ParseHeadFile(text []byte) (*verify.Checkpoint, error) {
	origin := originLine.FindIndex(text)
	if origin == nil {
		return nil, errNoCheckpoint
	}
	return verify.ParseCheckpoint(text[origin[0]:])
}

// buildWitness places the head in the epoch to which most of its cosigners belong. A checkpoint has
// no seal, so the head's has only the epoch and the time, which is all that a cosignature depends on.
// A receipt keeps its seal if that is proven, and of a generation in chain.
func (f headFile) buildWitness(chain *verify.Chain) witness {
	checkpoint, _ := ParseHeadFile(f.text) // ReadHeadFile has parsed it
	best, cosignatureTime := &schema.Head{Tree: checkpoint.Tree}, findCosignatureTime(f.text)
	for epoch := range chain.Epoch() + 1 {
		head, err := chain.AssembleHead(checkpoint, &schema.Seal{Epoch: epoch, Time: cosignatureTime}, nil)
		if err == nil && len(head.Cosignatures) >= len(best.Cosignatures) {
			best = head
		}
	}
	if receipt, err := chain.ParseReceipt(f.text); err == nil && receipt.Head.Tree == best.Tree && evidence.HasProvenSeal(&receipt.Head) &&
		receipt.Head.Seal.Generation <= chain.Generation() && len(receipt.Head.Cosignatures) >= len(best.Cosignatures) {
		best = &receipt.Head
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
