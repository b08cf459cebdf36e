// How lastin's own threads and helper processes start, so that no signal for the job reaches them.
// The MPI probe uses it too, so it is all in this header.
#pragma once

#include <pthread.h>

#include <csignal>
#include <thread>
#include <utility>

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

// The kernel gives a process's signal to any thread that has not blocked it, so ours block all.
template <class Thread = std::thread, class Body>
Thread start_thread(Body&& body) {
  const SignalsBlocked inherited;
  return Thread(std::forward<Body>(body));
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
