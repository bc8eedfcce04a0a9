//go:build race

package arena

import (
	"runtime"
	"unsafe"
)

const isRaceBuild = true

// The race detector does not see that Go's collector orders the last use of a Pin before the clearing of its weak
// pointer. These two functions state that order, so it reports exactly the reads that no Pin.KeepAlive follows.
func releaseReads() { runtime.RaceReleaseMerge(unsafe.Pointer(&readOrder)) }
func acquireReads() { runtime.RaceAcquire(unsafe.Pointer(&readOrder)) }

var readOrder int64
