// The profiler's thread in a rank. It sleeps between beats, and never calls MPI.
#pragma once

#include <atomic>
#include <future>
#include <memory>
#include <optional>

#include "mpi/rank.h"
#include "net/membership.h"

namespace lastin::mpi {

// It is never destroyed: a program may exit while the thread runs.
class Sidecar {
 public:
  // Call on the thread that initialised MPI. `ended` is called on the new thread when it reads no
  // more events, for whatever reason.
  Sidecar(Membership membership, ThreadLogs& logs, World world, void (*ended)());

  // These block for a few seconds at most, whatever state this and other ranks are in.
  void finish();
  void abort(int code);

 private:
  enum class Order { go_on, finish, abort };

  void run(Membership membership, World world);
  void obey(Rank& rank, LocalTime now);

  ThreadLogs& logs_;
  clockid_t program_clock_{};
  std::atomic<Order> order_ = Order::go_on;
  std::atomic<int> abort_code_ = 0;
  std::optional<LocalTime> ordered_;
  std::shared_future<void> done_;
};

}  // namespace lastin::mpi
