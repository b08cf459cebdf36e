#include "sim/crew.h"

#include <bit>
#include <utility>

namespace lastin::sim {
namespace {

// Going to sleep and waking costs as much as tens of rounds, so look for about that long first.
constexpr int kLooksBeforeSleep = 200'000;

template <class T>
void await_change(const std::atomic<T>& value, T old) {
  for (int look = 0; look < kLooksBeforeSleep; ++look) {
    if (value.load(std::memory_order_acquire) != old) return;
  }
  value.wait(old);
}

}  // namespace

Crew::Crew(unsigned threads, std::function<void(unsigned)> work) : work_(std::move(work)) {
  for (unsigned thread = 1; thread < threads; ++thread) {
    threads_.emplace_back(&Crew::serve, this, thread);
  }
}

Crew::~Crew() {
  dismissed_ = true;
  ++round_;
  round_.notify_all();
}

void Crew::run(std::uint64_t jobs) {
  if (std::has_single_bit(jobs)) {
    work_(static_cast<unsigned>(std::countr_zero(jobs)));
    return;
  }
  unfinished_ = std::popcount(jobs);
  unclaimed_ = jobs;
  ++round_;
  round_.notify_all();
  take_jobs(0);
  for (int left = unfinished_; left != 0; left = unfinished_) await_change(unfinished_, left);
  if (error_) std::rethrow_exception(std::exchange(error_, nullptr));
}

void Crew::take_jobs(unsigned favourite) {
  for (std::uint64_t open = unclaimed_; open != 0; open = unclaimed_) {
    const int distance = std::countr_zero(std::rotr(open, static_cast<int>(favourite)));
    const unsigned job = (favourite + static_cast<unsigned>(distance)) % kMaxJobs;
    const std::uint64_t bit = std::uint64_t{1} << job;
    if ((unclaimed_.fetch_and(~bit) & bit) == 0) continue;
    try {
      work_(job);
    } catch (...) {
      const std::scoped_lock lock(error_mutex_);
      error_ = std::current_exception();
    }
    if (--unfinished_ == 0) unfinished_.notify_one();
  }
}

void Crew::serve(unsigned favourite) {
  for (std::uint32_t round = round_; !dismissed_; round = round_) {
    take_jobs(favourite);
    await_change(round_, round);
  }
}

}  // namespace lastin::sim
