package disk

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"syscall"
	"unsafe"
)

// A Reader is a file that is open for reading.
type Reader interface {
	io.ReaderAt
	io.Closer
	Size() (int64, error)
}

// BlockLength is the unit in which a device fails and the page cache reads. It is a multiple of the alignment of direct I/O.
var BlockLength = int64(max(4096, os.Getpagesize()))

// openUncached falls back to the page cache on a file system without direct I/O.
func openUncached(open openFunc, path string) (Reader, error) {
	file, err := openDirect(open, path)
	if errors.Is(err, syscall.EINVAL) {
		return openFile(open, path)
	}
	if err != nil {
		return nil, err
	}
	return directFile{osFile{file}}, nil
}

// A directFile reads through an aligned buffer, as direct I/O requires.
type directFile struct{ osFile }

func (f directFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset < 0 {
		return 0, &fs.PathError{Op: "read", Path: f.Name(), Err: fs.ErrInvalid}
	}
	skippedLength := offset % BlockLength
	blocks := allocateBlocks(skippedLength + int64(len(buffer)))
	defer clear(blocks) // the file may be secret
	length, err := f.readBlocks(blocks, offset-skippedLength)
	length = copy(buffer, blocks[min(int(skippedLength), length):length])
	if err == nil && length < len(buffer) {
		err = io.EOF
	}
	return length, err
}

// readBlocks stops after a partial block, since os.File.ReadAt would continue at an unaligned offset.
func (f directFile) readBlocks(blocks []byte, offset int64) (length int, err error) {
	for length < len(blocks) && int64(length)%BlockLength == 0 {
		count, err := syscall.Pread(int(f.Fd()), blocks[length:], offset+int64(length))
		switch {
		case errors.Is(err, syscall.EINTR):
		case err != nil:
			return length, &fs.PathError{Op: "read", Path: f.Name(), Err: err}
		case count == 0:
			return length, nil
		default:
			length += count
		}
	}
	return length, nil
}

// allocateBlocks returns the whole, aligned blocks that hold length bytes.
func allocateBlocks(length int64) []byte {
	length = (length + BlockLength - 1) / BlockLength * BlockLength
	buffer := make([]byte, length+BlockLength)
	start := -int64(uintptr(unsafe.Pointer(unsafe.SliceData(buffer)))) & (BlockLength - 1) //nolint:gosec // Only the address is read.
	return buffer[start : start+length]
}

// readUncached is ReadFile from the device.
func readUncached(directory FS, name string) ([]byte, error) {
	file, err := directory.OpenUncached(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	length, err := file.ReadAt(data, 0)
	return data[:length], err
}

// OverwriteDamaged is WriteAt for a range that may begin or end in an unreadable block. The kernel cannot write part of
// such a block, so its other bytes, which are lost already, become zeros.
func OverwriteDamaged(file File, data []byte, offset int64) error {
	_, err := file.WriteAt(data, offset)
	if !errors.Is(err, syscall.EIO) {
		return err
	}
	hasUnreadableBlock := false
	for _, end := range []int64{offset, offset + int64(len(data)) - 1} {
		blockOffset := end - end%BlockLength
		if _, readErr := file.ReadAt(make([]byte, BlockLength), blockOffset); errors.Is(readErr, syscall.EIO) {
			hasUnreadableBlock = true
			if _, err := file.WriteAt(make([]byte, BlockLength), blockOffset); err != nil {
				return err
			}
		}
	}
	if hasUnreadableBlock {
		_, err = file.WriteAt(data, offset)
	}
	return err
}
