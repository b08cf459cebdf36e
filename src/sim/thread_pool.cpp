#include "sim/thread_pool.h"

#include <bit>
#include <chrono>
#include <utility>

namespace lastin::sim {
namespace {

using namespace std::chrono_literals;

// Waking a thread can take longer than a whole round, so threads sleep only in a real lull.
constexpr auto kAwake = 20ms;
constexpr auto kTurnUp = 100us;
constexpr int kLooksForEachYield = 2'000;

// Looks until `done` or the limit, and lets other programs have the core meanwhile.
template <class Done>
bool look_until(Done done, std::chrono::steady_clock::time_point limit) {
  do {
    for (int look = 0; look < kLooksForEachYield; ++look) {
      if (done()) return true;
    }
    std::this_thread::yield();
  } while (std::chrono::steady_clock::now() < limit);
  return false;
}

auto from_now(std::chrono::nanoseconds length) { return std::chrono::steady_clock::now() + length; }

template <class Visit>
void for_each_bit(std::uint64_t bits, Visit visit) {
  for (; bits != 0; bits &= bits - 1) visit(static_cast<unsigned>(std::countr_zero(bits)));
}

}  // namespace

ThreadPool::ThreadPool(unsigned jobs, std::function<void(unsigned)> work)
    : work_(std::move(work)), desks_(jobs) {
  for (unsigned job = 1; job < jobs; ++job) {
    threads_.emplace_back([this, job](const std::stop_token& stop) {
      const std::stop_callback dismiss(stop, [&state = desks_[job].state] {
        state = State::dismissed;
        state.notify_all();
      });
      serve(job);
    });
  }
}

void ThreadPool::run(std::uint64_t jobs) {
  if (jobs == 1) return work_(0);
  for_each_bit(
      jobs, [&](unsigned job) { desks_[job].state.store(State::open, std::memory_order_release); });
  // A thread on its way to sleep can miss this, and is then woken by a later round.
  for_each_bit(jobs, [&](unsigned job) { desks_[job].state.notify_one(); });
  take_if_open(0);
  const auto limit = from_now(kTurnUp);
  for_each_bit(jobs, [&](unsigned job) {
    if (!look_until([&] { return desks_[job].state != State::open; }, limit)) take_if_open(job);
  });
  std::exception_ptr error;
  for_each_bit(jobs, [&](unsigned job) {
    Desk& desk = desks_[job];
    look_until([&] { return desk.state == State::idle; },
               std::chrono::steady_clock::time_point::max());
    if (desk.error) error = std::exchange(desk.error, nullptr);
  });
  if (error) std::rethrow_exception(error);
}

void ThreadPool::take_if_open(unsigned job) {
  Desk& desk = desks_[job];
  if (State open = State::open; !desk.state.compare_exchange_strong(open, State::taken)) return;
  try {
    work_(job);
  } catch (...) {
    desk.error = std::current_exception();
  }
  desk.state.store(State::idle, std::memory_order_release);
}

void ThreadPool::serve(unsigned job) {
  const std::atomic<State>& state = desks_[job].state;
  while (state != State::dismissed) {
    if (!look_until([&] { return state != State::idle; }, from_now(kAwake)))
      state.wait(State::idle);
    take_if_open(job);
    // The caller may have taken it over.
    if (state == State::taken) std::this_thread::yield();
  }
}

}  // namespace lastin::sim
