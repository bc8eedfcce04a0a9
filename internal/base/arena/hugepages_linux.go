package arena

import "golang.org/x/sys/unix"

// RequestHugePages asks the kernel to back memory with huge pages.
func RequestHugePages(memory []byte) {
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // It fails only on a kernel without huge pages.
}
