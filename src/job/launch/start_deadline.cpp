#include "job/launch/start_deadline.h"

#include <future>
#include <thread>

#include "base/start.h"

namespace lastin {
namespace {

struct StartDeadline {
  std::promise<void> met;
  std::thread watcher;
};

StartDeadline& start_deadline() {
  static StartDeadline deadline;
  return deadline;
}

}  // namespace

void set_start_deadline(std::chrono::seconds limit, std::function<void()> become_the_job) {
  sigset_t mask;
  pthread_sigmask(SIG_BLOCK, nullptr, &mask);
  StartDeadline& deadline = start_deadline();
  deadline.met = {};
  const SignalsBlocked inherited;
  deadline.watcher = std::thread(
      [limit, mask, become = std::move(become_the_job), met = deadline.met.get_future()] {
        constexpr std::chrono::seconds kLook{1};
        for (auto left = limit; left.count() > 0; left -= kLook) {
          if (met.wait_for(kLook) == std::future_status::ready) return;
        }
        pthread_sigmask(SIG_SETMASK, &mask, nullptr);
        become();
      });
}

bool meet_start_deadline() {
  StartDeadline& deadline = start_deadline();
  if (!deadline.watcher.joinable()) return false;
  deadline.met.set_value();
  deadline.watcher.join();
  return true;
}

}  // namespace lastin
