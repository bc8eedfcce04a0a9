package audit

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

const (
	stateName     = "state"
	formatVersion = 1
)

// savedState is the content of the state file, which ends with its SHA-256.
type savedState struct {
	chain       []byte
	head        schema.Head
	unconfirmed []schema.Head
	firstIndex  int64
	image       *state.Image
	progress    savedProgress
}

// savedProgress extends the state file. It is absent from one without these fields set.
type savedProgress struct {
	isCatchingUp      bool
	pendingAlertCount int64
	// adminsStartSize starts the last adminTerm.
	adminsStartSize int64
	// reserved is ignored. It is not zero if unexpiredGapAge is set.
	reserved        [16]byte
	unexpiredGapAge time.Duration
}

func codeProgress(c *wire.Codec, p *savedProgress) {
	c.Bool(&p.isCatchingUp)
	wire.Int64(c, &p.pendingAlertCount)
	wire.Int64(c, &p.adminsStartSize)
	wire.Extension(c, &p.reserved, func(c *wire.Codec, reserved *[16]byte) { c.Fixed(reserved[:]) })
	wire.Extension(c, &p.unexpiredGapAge, schema.WireDuration)
}

func (s *savedState) Wire(c *wire.Codec) {
	c.Version(formatVersion)
	c.Bytes(&s.chain, math.MaxInt32)
	s.head.Wire(c)
	wire.List(c, &s.unconfirmed, maxUnconfirmedHeads)
	wire.Int64(c, &s.firstIndex)
	wire.Optional(c, &s.image)
	wire.Extension(c, &s.progress, codeProgress)
}

func (a *Auditor) checkOutput() error {
	if a.GetOutputError == nil {
		return nil
	}
	if err := a.GetOutputError(); err != nil {
		return fmt.Errorf("an event could not be written, so the next run starts from the last saved state: %w", err)
	}
	return nil
}

// saveIfDue makes every replayed entry searchable, also if the state is not yet due.
func (a *Auditor) saveIfDue() error {
	if a.isShared() {
		return a.checkOutput()
	}
	if time.Since(a.savedAt) >= saveInterval {
		return a.save()
	}
	if err := a.checkOutput(); err != nil || !a.isDirty {
		return err
	}
	if err := a.index.flushTail(a.getSize()); err != nil {
		return fmt.Errorf("save the search index: %w", err)
	}
	return nil
}

// save writes the index first. After a crash in between, Open drops its surplus records.
func (a *Auditor) save() error {
	if err := a.checkOutput(); err != nil || !a.isDirty || a.head == nil {
		return err
	}
	var data []byte
	var encodeErr error
	var encoder sync.WaitGroup
	encoder.Go(func() { data, encodeErr = a.encodeState() })
	err := a.index.flush(a.getSize())
	encoder.Wait()
	if err != nil {
		return fmt.Errorf("save the search index: %w", err)
	}
	if encodeErr != nil {
		return encodeErr
	}
	if err := disk.WriteFile(a.directory, stateName, data, 0o600); err != nil {
		return fmt.Errorf("save the audit state: %w", err)
	}
	a.savedAt, a.isDirty = time.Now(), false
	return nil
}

func (a *Auditor) encodeState() ([]byte, error) {
	saved := &savedState{chain: a.chain.Marshal(), head: *a.head, unconfirmed: a.unconfirmed, firstIndex: a.firstIndex}
	saved.progress = savedProgress{isCatchingUp: a.isCatchingUp, pendingAlertCount: a.pendingAlertCount, reserved: [16]byte{15: 1}, unexpiredGapAge: a.unexpiredGapAge}
	estimatedLength := len(saved.chain) + 1<<16
	if a.view != nil {
		image, err := a.view.BuildImage()
		if err != nil {
			return nil, err
		}
		saved.image, saved.progress.adminsStartSize = &image, a.adminTerms[len(a.adminTerms)-1].startSize
		for _, chunk := range image.Chunks {
			estimatedLength += len(chunk) + 4
		}
	}
	data := wire.Append(make([]byte, 0, estimatedLength), saved)
	checksum := sha256.Sum256(data)
	return append(data, checksum[:]...), nil
}

func (a *Auditor) load() error {
	data, err := a.directory.ReadFile(stateName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = a.decodeState(data)
	}
	if err != nil {
		return fmt.Errorf("audit state in %s is unusable; give another directory to audit from the start: %w", a.Directory, err)
	}
	a.savedAt = time.Now()
	return nil
}

func parseSavedState(data []byte) (saved savedState, err error) {
	length := max(0, len(data)-sha256.Size)
	if checksum := sha256.Sum256(data[:length]); !bytes.Equal(checksum[:], data[length:]) {
		return saved, errors.New("checksum does not match")
	}
	err = wire.Unmarshal(data[:length], &saved)
	return saved, err
}

// readFirstIndex returns the end of the latest gap, or 0 if there is none or the state is unreadable.
func readFirstIndex(directory string) int64 {
	data, _ := disk.Directory(directory).ReadFile(stateName)
	saved, _ := parseSavedState(data)
	return saved.firstIndex
}

func (a *Auditor) decodeState(data []byte) error {
	saved, err := parseSavedState(data)
	if err != nil {
		return err
	}
	a.chain, err = verify.ParseChain(saved.chain, a.Client.GenesisHash())
	if err != nil {
		return err
	}
	a.head, a.unconfirmed, a.firstIndex = &saved.head, saved.unconfirmed, saved.firstIndex
	a.isCatchingUp, a.pendingAlertCount = saved.progress.isCatchingUp || saved.image == nil, saved.progress.pendingAlertCount
	if saved.image != nil {
		if saved.image.LogSize > saved.head.Size {
			return fmt.Errorf("state has size %d, expected at most the head's %d", saved.image.LogSize, saved.head.Size)
		}
		a.machine, err = saved.image.Restore(a.chain.Genesis())
		if err != nil {
			return err
		}
		a.view, a.unexpiredGapAge = a.machine.View(), saved.progress.unexpiredGapAge
		if startSize := saved.progress.adminsStartSize; startSize > 0 {
			a.adminTerms = []adminTerm{{startSize, a.view.Admins()}}
		}
		a.recordAdmins()
	}
	return nil
}
