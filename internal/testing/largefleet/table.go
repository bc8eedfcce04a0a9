package largefleet

import (
	"errors"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/lomafreight/septet/internal/names"
)

const (
	// The table has the largest head of each sizeInterval, for the first three hours of a run.
	sizeInterval, sizeCount = 100 * time.Millisecond, 108_000
	// stopRequested is the stopIndex of an instance whose removal has no receipt yet.
	stopRequested = -1
)

// A row is what the receipts have shown about one instance. Times are Unix nanoseconds, and 0 stands for not yet.
type row struct {
	// startIndex is that of an entry from which on the endpoint resolves, and startedAt the time of its receipt.
	startIndex, startedAt atomic.Int64
	// stopIndex is that of the entry that has removed the endpoint, or stopRequested.
	stopIndex atomic.Int64
	// revokedSerial is set when the revocation of a certificate is sent, and revokedAt at its receipt.
	revokedSerial, revokedAt atomic.Int64
}

// A table is a file that all processes of a run map into memory.
type table struct {
	mapping []byte
	origin  time.Time
	sizes   []atomic.Int64
	rows    []row
	// minSize is the largest of the first scannedCount sizes. They belong to this process.
	minSize      int64
	scannedCount int
}

// openTable creates the file if it is absent. Origin is the start of the run.
func openTable(path string, rowCount int, origin time.Time) (*table, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	const rowOffset = sizeCount * int(unsafe.Sizeof(atomic.Int64{}))
	length := rowOffset + rowCount*int(unsafe.Sizeof(row{}))
	if err := file.Truncate(int64(length)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	mapping, err := syscall.Mmap(int(file.Fd()), 0, length, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	return &table{
		mapping: mapping, origin: origin,
		sizes: unsafe.Slice((*atomic.Int64)(unsafe.Pointer(&mapping[0])), sizeCount), rows: unsafe.Slice((*row)(unsafe.Pointer(&mapping[rowOffset])), rowCount),
	}, nil
}

func (t *table) close() error { return syscall.Munmap(t.mapping) }

// recordHead notes that a head of size was committed by now.
func (t *table) recordHead(now time.Time, size int64) {
	if index := int(now.Sub(t.origin) / sizeInterval); index < sizeCount {
		for largest := &t.sizes[index]; ; {
			if previous := largest.Load(); previous >= size || largest.CompareAndSwap(previous, size) {
				return
			}
		}
	}
}

// getLatestSize returns the size of the largest head in a receipt.
func (t *table) getLatestSize() (size int64) {
	for i := range t.sizes {
		size = max(size, t.sizes[i].Load())
	}
	return size
}

// getMinSize returns the size of the smallest head that is fresh at now, which must not decrease between calls.
func (t *table) getMinSize(now time.Time) int64 {
	for count := min(sizeCount, int((now.Sub(t.origin)-names.MaxStaleness)/sizeInterval)); t.scannedCount < count; t.scannedCount++ {
		t.minSize = max(t.minSize, t.sizes[t.scannedCount].Load())
	}
	return t.minSize
}
