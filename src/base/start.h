// How lastin's own threads and helper processes start, so that no signal for the job reaches them.
// The MPI probe uses it too, so it is all in this header.
#pragma once

#include <link.h>
#include <pthread.h>

#include <csignal>
#include <span>

namespace lastin {

// All signals but those by which a thread learns of its own fault.
inline sigset_t outside_signals() {
  sigset_t all;
  sigfillset(&all);
  for (const int fault : {SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP}) sigdelset(&all, fault);
  return all;
}

// While it lives, the calling thread takes none of them. Nor does a thread that it starts, ever.
class SignalsBlocked {
 public:
  SignalsBlocked() {
    const sigset_t all = outside_signals();
    pthread_sigmask(SIG_BLOCK, &all, &before_);
  }
  ~SignalsBlocked() { pthread_sigmask(SIG_SETMASK, &before_, nullptr); }
  SignalsBlocked(const SignalsBlocked&) = delete;
  SignalsBlocked& operator=(const SignalsBlocked&) = delete;

 private:
  sigset_t before_{};
};

// For a thread that runs only lastin's code. The default follows `ulimit -s`, which can be
// gigabytes.
inline constexpr std::size_t kHelperStackBytes = std::size_t{2} << 20;

// The C library takes a thread's copy of the program's thread-local data out of its stack.
inline std::size_t with_thread_local_data(std::size_t stack_bytes) {
  dl_iterate_phdr(
      [](dl_phdr_info* object, std::size_t /*size*/, void* sum) {
        for (const ElfW(Phdr) & part : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
          if (part.p_type == PT_TLS) *static_cast<std::size_t*>(sum) += part.p_memsz + part.p_align;
        }
        return 0;
      },
      &stack_bytes);
  return stack_bytes;
}

// As pthread_create, with that much stack free. The kernel gives a process's signal to any thread
// that has not blocked it, so ours block all.
inline int start_pthread(pthread_t& thread, std::size_t stack_bytes, void* (*body)(void*),
                         void* argument) {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, with_thread_local_data(stack_bytes));
  const SignalsBlocked inherited;
  const int error = pthread_create(&thread, &attributes, body, argument);
  pthread_attr_destroy(&attributes);
  return error;
}

// For lastin's own programs, whose threads would else each take what `ulimit -s` allows a model.
inline void use_usual_thread_stacks() {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, with_thread_local_data(std::size_t{8} << 20));
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
}

// For a helper process, first of all. Batch systems signal every process of a job, to warn it or to
// end it, and the last records are yet to come then. This lasts through exec.
inline void ignore_job_signals() {
  for (const int signal :
       {SIGHUP, SIGINT, SIGQUIT, SIGPIPE, SIGALRM, SIGTERM, SIGUSR1, SIGUSR2, SIGXCPU, SIGXFSZ}) {
    std::signal(signal, SIG_IGN);
  }
  for (int signal = SIGRTMIN; signal <= SIGRTMAX; ++signal) std::signal(signal, SIG_IGN);
  sigset_t none;
  sigemptyset(&none);
  pthread_sigmask(SIG_SETMASK, &none, nullptr);
}

}  // namespace lastin
