package disk

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"syscall"
)

// NewOverlay returns an FS that starts with the content of base, and keeps every change in memory. Nothing that is
// written to it is durable, although Sync succeeds. Its memory grows with the bytes written, not with the size of a changed file.
func NewOverlay(base FS) FS { return newOverlayDirectory(base, new(sync.RWMutex)) }

type overlayDirectory struct {
	// base is nil for a directory that exists only in memory.
	base FS
	// mutex guards the directories and the inodes of one overlay.
	mutex *sync.RWMutex
	// inodes has each name that was opened or changed. The value of a removed name is nil.
	inodes         map[string]*overlayInode
	subdirectories map[string]*overlayDirectory
}

// An overlayInode is the first baseLength bytes of the file baseName, followed by zeros, with writes applied in order.
type overlayInode struct {
	// baseName is empty for a file that exists only in memory.
	baseName           string
	baseLength, length int64
	writes             []overlayWrite
}

type overlayWrite struct {
	offset int64
	data   []byte
}

func newOverlayDirectory(base FS, mutex *sync.RWMutex) *overlayDirectory {
	return &overlayDirectory{base: base, mutex: mutex, inodes: map[string]*overlayInode{}, subdirectories: map[string]*overlayDirectory{}}
}

// findInode requires the write lock.
func (d *overlayDirectory) findInode(name string) (*overlayInode, error) {
	inode, isKnown := d.inodes[name]
	if inode != nil {
		return inode, nil
	}
	if isKnown || d.base == nil {
		return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.ENOENT}
	}
	file, err := d.base.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	length, err := file.Size()
	if err != nil {
		return nil, err
	}
	d.inodes[name] = &overlayInode{baseName: name, baseLength: length, length: length}
	return d.inodes[name], nil
}

func (d *overlayDirectory) Open(name string) (File, error) {
	d.mutex.Lock()
	inode, err := d.findInode(name)
	d.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	file := &overlayFile{inode: inode, mutex: d.mutex}
	if inode.baseName != "" {
		file.base, err = d.base.Open(inode.baseName)
	}
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (d *overlayDirectory) OpenUncached(name string) (Reader, error) { return d.Open(name) }

func (d *overlayDirectory) Create(name string, _ fs.FileMode) (File, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	_, err := d.findInode(name)
	if err == nil {
		err = &fs.PathError{Op: "create", Path: name, Err: syscall.EEXIST}
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	d.inodes[name] = new(overlayInode)
	return &overlayFile{inode: d.inodes[name], mutex: d.mutex}, nil
}

func (d *overlayDirectory) ReadFile(name string) ([]byte, error) {
	d.mutex.RLock()
	_, isKnown := d.inodes[name]
	d.mutex.RUnlock()
	if !isKnown && d.base != nil {
		return d.base.ReadFile(name) // unlike Open, it needs no write permission
	}
	return readUncached(d, name)
}

func (d *overlayDirectory) Rename(oldName, newName string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	inode, err := d.findInode(oldName)
	if err == nil {
		d.inodes[oldName] = nil
		d.inodes[newName] = inode
	}
	return err
}

func (d *overlayDirectory) Remove(name string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	_, err := d.findInode(name)
	if err == nil {
		d.inodes[name] = nil
	}
	return err
}

func (d *overlayDirectory) listBase() ([]string, error) {
	if d.base == nil {
		return nil, nil
	}
	return d.base.List()
}

func (d *overlayDirectory) List() ([]string, error) {
	names, err := d.listBase()
	if err != nil {
		return nil, err
	}
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	names = slices.AppendSeq(names, maps.Keys(d.inodes))
	names = slices.DeleteFunc(names, func(name string) bool {
		inode, isKnown := d.inodes[name]
		return isKnown && inode == nil
	})
	names = slices.AppendSeq(names, maps.Keys(d.subdirectories))
	slices.Sort(names)
	return slices.Compact(names), nil
}

func (d *overlayDirectory) Sync() error { return nil }

func (d *overlayDirectory) Sub(name string) (FS, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.subdirectories[name] != nil {
		return d.subdirectories[name], nil
	}
	var base FS
	names, err := d.listBase()
	if slices.Contains(names, name) {
		base, err = d.base.Sub(name)
	}
	if err != nil {
		return nil, err
	}
	d.subdirectories[name] = newOverlayDirectory(base, d.mutex)
	return d.subdirectories[name], nil
}

type overlayFile struct {
	// base is nil if the inode has no baseName.
	base  Reader
	inode *overlayInode
	mutex *sync.RWMutex
}

func (f *overlayFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset < 0 {
		return 0, fs.ErrInvalid
	}
	f.mutex.RLock()
	inode := *f.inode
	f.mutex.RUnlock()
	content := cutAtOffset(buffer, offset, inode.length)
	clear(content)
	if stored := cutAtOffset(content, offset, inode.baseLength); len(stored) > 0 {
		if _, err := f.base.ReadAt(stored, offset); err != nil {
			return 0, err
		}
	}
	for _, write := range inode.writes {
		start := max(offset, write.offset)
		if start-offset < int64(len(content)) && start-write.offset < int64(len(write.data)) {
			copy(content[start-offset:], write.data[start-write.offset:])
		}
	}
	if len(content) < len(buffer) {
		return len(content), io.EOF
	}
	return len(content), nil
}

// cutAtOffset returns the part of data, which starts at offset, that precedes endOffset.
func cutAtOffset(data []byte, offset, endOffset int64) []byte {
	return data[:min(int64(len(data)), max(0, endOffset-offset))]
}

func (f *overlayFile) WriteAt(data []byte, offset int64) (int, error) {
	if offset < 0 {
		return 0, fs.ErrInvalid
	}
	if len(data) == 0 {
		return 0, nil
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.inode.writes = append(f.inode.writes, overlayWrite{offset, slices.Clone(data)})
	f.inode.length = max(f.inode.length, offset+int64(len(data)))
	return len(data), nil
}

func (f *overlayFile) Truncate(length int64) error {
	if length < 0 {
		return fs.ErrInvalid
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var writes []overlayWrite // a reader may hold the previous slice
	for _, write := range f.inode.writes {
		writes = append(writes, overlayWrite{write.offset, cutAtOffset(write.data, write.offset, length)})
	}
	f.inode.writes = writes
	f.inode.baseLength = min(f.inode.baseLength, length)
	f.inode.length = length
	return nil
}

func (f *overlayFile) Size() (int64, error) {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return f.inode.length, nil
}

func (f *overlayFile) Sync() error { return nil }

func (f *overlayFile) Close() error {
	if f.base == nil {
		return nil
	}
	return f.base.Close()
}
