// A system call that goes past the C library, whose stubs, tables and errno lie in five more pages.
// After long work those cost a microsecond. It needs no C++ runtime.
#pragma once

#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>

namespace lastin {

// The fourth argument is 0. It keeps errno, and tells of no failure.
inline void direct_call(long number, long first, void* second, void* third = nullptr) {
#ifdef __x86_64__
  asm volatile("xor %%r10d, %%r10d; syscall"
               : "+a"(number)
               : "D"(first), "S"(second), "d"(third)
               : "rcx", "r10", "r11", "cc", "memory");
#else
  const int saved = errno;
  syscall(number, first, second, third, nullptr);
  errno = saved;
#endif
}

}  // namespace lastin
