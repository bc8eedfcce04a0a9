package disk

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"
)

// A Monitor detects two faults that return no error: a write that blocks, and an open file that
// another process has deleted. It is safe for concurrent use.
type Monitor struct {
	getTime func() time.Duration

	mutex sync.Mutex
	// writeStarts holds the start time of each write in progress, in ascending order.
	writeStarts []time.Duration
	// openFiles omits the files that were removed or replaced through the Monitor.
	openFiles map[*monitoredFile]location
}

type location struct {
	directory monitoredFS
	name      string
}

func (l location) getPath() string { return l.directory.path + "/" + l.name }

// NewMonitor returns a Monitor that reads monotonic time from getTime.
func NewMonitor(getTime func() time.Duration) *Monitor {
	return &Monitor{getTime: getTime, openFiles: map[*monitoredFile]location{}}
}

// Wrap returns an FS through which the Monitor observes directory. Path names it in ListDeletedFiles.
func (m *Monitor) Wrap(directory FS, path string) FS { return monitoredFS{directory, m, path} }

// MeasureStall returns the age of the oldest write or sync in progress, or 0.
func (m *Monitor) MeasureStall() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.writeStarts) == 0 {
		return 0
	}
	return m.getTime() - m.writeStarts[0]
}

// ListDeletedFiles returns the sorted paths of the open files that no longer exist. It reads the disk.
func (m *Monitor) ListDeletedFiles() (paths []string) {
	absent := m.copyOpenFiles()
	maps.DeleteFunc(absent, func(_ *monitoredFile, l location) bool { return Exists(l.directory.FS, l.name) })
	// A file that was closed, renamed or removed meanwhile is absent by intention.
	for file, current := range m.copyOpenFiles() {
		if absent[file].name == current.name {
			paths = append(paths, current.getPath())
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

// Exists is false if directory has no file called name, and true also if it cannot tell.
func Exists(directory FS, name string) bool {
	file, err := directory.Open(name)
	if err == nil {
		_ = file.Close() // nothing was written
	}
	return !errors.Is(err, fs.ErrNotExist)
}

func (m *Monitor) copyOpenFiles() map[*monitoredFile]location {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return maps.Clone(m.openFiles)
}

func (m *Monitor) beginWrite() (start time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	start = m.getTime()
	m.writeStarts = append(m.writeStarts, start)
	return start
}

func (m *Monitor) endWrite(start time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	index := slices.Index(m.writeStarts, start)
	m.writeStarts = slices.Delete(m.writeStarts, index, index+1)
}

func (m *Monitor) trackFiles(l location, files ...*monitoredFile) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, file := range files {
		if !file.isClosed {
			m.openFiles[file] = l
		}
	}
}

func (m *Monitor) untrackFiles(l location) (files []*monitoredFile) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for file, other := range m.openFiles {
		if other.name == l.name && other.directory.path == l.directory.path {
			files = append(files, file)
			delete(m.openFiles, file)
		}
	}
	return files
}

type monitoredFS struct {
	FS
	monitor *Monitor
	path    string
}

func (d monitoredFS) wrapFile(name string, file File, err error) (File, error) {
	if err != nil {
		return nil, err
	}
	wrapped := &monitoredFile{File: file, monitor: d.monitor}
	d.monitor.trackFiles(location{d, name}, wrapped)
	return wrapped, nil
}

func (d monitoredFS) Open(name string) (File, error) {
	file, err := d.FS.Open(name)
	return d.wrapFile(name, file, err)
}

func (d monitoredFS) Create(name string, mode fs.FileMode) (File, error) {
	defer d.monitor.endWrite(d.monitor.beginWrite())
	file, err := d.FS.Create(name, mode)
	return d.wrapFile(name, file, err)
}

func (d monitoredFS) Rename(oldName, newName string) error {
	defer d.monitor.endWrite(d.monitor.beginWrite())
	d.monitor.untrackFiles(location{d, newName})
	renamed := d.monitor.untrackFiles(location{d, oldName})
	err := d.FS.Rename(oldName, newName)
	if err == nil {
		d.monitor.trackFiles(location{d, newName}, renamed...)
	}
	return err
}

func (d monitoredFS) Remove(name string) error {
	defer d.monitor.endWrite(d.monitor.beginWrite())
	d.monitor.untrackFiles(location{d, name})
	return d.FS.Remove(name)
}

func (d monitoredFS) Sync() error {
	defer d.monitor.endWrite(d.monitor.beginWrite())
	return d.FS.Sync()
}

func (d monitoredFS) Sub(name string) (FS, error) {
	subdirectory, err := d.FS.Sub(name)
	if err != nil {
		return nil, err
	}
	return d.monitor.Wrap(subdirectory, location{d, name}.getPath()), nil
}

type monitoredFile struct {
	File
	monitor  *Monitor
	isClosed bool // guarded by the Monitor's mutex
}

func (f *monitoredFile) WriteAt(data []byte, offset int64) (int, error) {
	defer f.monitor.endWrite(f.monitor.beginWrite())
	return f.File.WriteAt(data, offset)
}

func (f *monitoredFile) Truncate(size int64) error {
	defer f.monitor.endWrite(f.monitor.beginWrite())
	return f.File.Truncate(size)
}

func (f *monitoredFile) Sync() error {
	defer f.monitor.endWrite(f.monitor.beginWrite())
	return f.File.Sync()
}

func (f *monitoredFile) Close() error {
	f.monitor.mutex.Lock()
	f.isClosed = true
	delete(f.monitor.openFiles, f)
	f.monitor.mutex.Unlock()
	return f.File.Close()
}
