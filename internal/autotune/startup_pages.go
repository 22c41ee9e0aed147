package autotune

import (
	"debug/elf"
	"os"

	"golang.org/x/sys/unix"
)

// unmapStartupPages drops the read-only pages of the executable from the resident set; those in
// use return on their next access. All roles share one binary, so about half were touched only by
// package initialization and registration. They stay in the page cache, as the first to be evicted.
func unmapStartupPages() {
	executable, err := elf.Open("/proc/self/exe")
	if err != nil {
		return
	}
	defer executable.Close()
	pageSize := uint64(os.Getpagesize())
	for _, segment := range executable.Progs {
		// Only ET_EXEC is mapped at the addresses in its headers.
		if executable.Type == elf.ET_EXEC && segment.Type == elf.PT_LOAD && segment.Flags&elf.PF_W == 0 && segment.Vaddr%pageSize == 0 {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, uintptr(segment.Vaddr), uintptr(segment.Filesz/pageSize*pageSize), unix.MADV_DONTNEED)
		}
	}
}
