package disk

import (
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
)

var errPreempted = fmt.Errorf("another write needs the space: %w", syscall.ENOSPC)

// A Preemptor keeps the write of an optional file from failing the other writes of a process. If one of those lacks space or
// quota, it empties the optional files that are being written, and repeats that write. It never repeats a sync.
// It is safe for concurrent use.
type Preemptor struct {
	optionalNames []string
	// discardCount counts the optional files that have been emptied.
	discardCount atomic.Uint64

	mutex sync.Mutex
	// openFiles is the set of the optional files that are being written.
	openFiles map[*optionalFile]bool
}

// NewPreemptor returns a Preemptor for which a WriteStream or WriteFile of one of optionalNames is optional.
func NewPreemptor(optionalNames ...string) *Preemptor {
	p := &Preemptor{openFiles: map[*optionalFile]bool{}}
	for _, name := range optionalNames {
		p.optionalNames = append(p.optionalNames, formatTemporaryName(name))
	}
	return p
}

// Wrap returns an FS whose writes share their space with those of the other results of Wrap.
func (p *Preemptor) Wrap(directory FS) FS { return preemptingFS{directory, p} }

// runRequired repeats operation for as long as it lacks space that an optional file has held since its start.
func (p *Preemptor) runRequired(operation func() error) error {
	for {
		discardCount := p.discardCount.Load()
		err := operation()
		if !IsFull(err) {
			return err
		}
		p.mutex.Lock()
		files := slices.Collect(maps.Keys(p.openFiles))
		p.mutex.Unlock()
		for _, file := range files {
			file.preempt()
		}
		if p.discardCount.Load() == discardCount {
			return err
		}
	}
}

type preemptingFS struct {
	FS
	preemptor *Preemptor
}

func (d preemptingFS) Open(name string) (File, error) {
	file, err := d.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return requiredFile{file, d.preemptor}, nil
}

func (d preemptingFS) Create(name string, mode fs.FileMode) (file File, err error) {
	if slices.Contains(d.preemptor.optionalNames, name) {
		return d.createOptional(name, mode)
	}
	err = d.preemptor.runRequired(func() (err error) {
		file, err = d.FS.Create(name, mode)
		return err
	})
	if err != nil {
		return nil, err
	}
	return requiredFile{file, d.preemptor}, nil
}

func (d preemptingFS) createOptional(name string, mode fs.FileMode) (File, error) {
	file, err := d.FS.Create(name, mode)
	if err != nil {
		return nil, err
	}
	optional := &optionalFile{File: file, preemptor: d.preemptor}
	d.preemptor.mutex.Lock()
	defer d.preemptor.mutex.Unlock()
	d.preemptor.openFiles[optional] = true
	return optional, nil
}

func (d preemptingFS) Rename(oldName, newName string) error {
	return d.preemptor.runRequired(func() error { return d.FS.Rename(oldName, newName) })
}

func (d preemptingFS) Sub(name string) (FS, error) {
	subdirectory, err := d.FS.Sub(name)
	if err != nil {
		return nil, err
	}
	return d.preemptor.Wrap(subdirectory), nil
}

type requiredFile struct {
	File
	preemptor *Preemptor
}

func (f requiredFile) WriteAt(data []byte, offset int64) (length int, err error) {
	err = f.preemptor.runRequired(func() (err error) {
		length, err = f.File.WriteAt(data, offset)
		return err
	})
	return length, err
}

// An optionalFile holds no space once a call has failed, and then fails every later call.
type optionalFile struct {
	File
	preemptor *Preemptor

	// mutex is held during each call.
	mutex    sync.Mutex
	failure  error
	isClosed bool
}

func (f *optionalFile) preempt() { _ = f.runOperation(func() error { return errPreempted }) }

func (f *optionalFile) runOperation(operation func() error) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isClosed {
		return fs.ErrClosed
	}
	if f.failure != nil {
		return f.failure
	}
	f.failure = operation()
	if IsFull(f.failure) && f.Truncate(0) == nil {
		f.preemptor.discardCount.Add(1)
	}
	return f.failure
}

func (f *optionalFile) WriteAt(data []byte, offset int64) (length int, err error) {
	err = f.runOperation(func() (err error) {
		length, err = f.File.WriteAt(data, offset)
		return err
	})
	return length, err
}

func (f *optionalFile) Sync() error { return f.runOperation(f.File.Sync) }

// Close fails for a file that was emptied, which must not be renamed.
func (f *optionalFile) Close() error {
	f.mutex.Lock()
	f.isClosed = true
	failure := f.failure
	f.mutex.Unlock()
	f.preemptor.mutex.Lock()
	delete(f.preemptor.openFiles, f)
	f.preemptor.mutex.Unlock()
	if err := f.File.Close(); err != nil {
		return err
	}
	return failure
}
