// The three collector processes of a one-machine store.
//
// Each launcher starts three. Where another launcher's collector has the folder's lock, the new one
// waits for it, and takes over at the same address when that one ends.
#pragma once

#include <sys/types.h>

#include <csignal>

#include <chrono>

#include "store/collector/folder.h"

namespace lastin {

// Ends one in good order. It ignores the usual signals, since those are meant for the job.
inline constexpr int kLaunchersStop = SIGPWR;

class LocalCollectors {
 public:
  // Makes the store if need be. Throws BadInput if the folder cannot be used.
  LocalCollectors(const StoreFolder& folder, const std::filesystem::path& program);
  // Gives them half a second to end in good order.
  ~LocalCollectors();
  LocalCollectors(const LocalCollectors&) = delete;
  LocalCollectors& operator=(const LocalCollectors&) = delete;

  [[nodiscard]] const std::vector<std::string>& addresses() const { return addresses_; }

  // Call it after SIGCHLD, and often while any_dead(). One that keeps dying starts once a second.
  void restart_dead();
  [[nodiscard]] bool any_dead() const;
  // Asks the kernel, so it needs no call of restart_dead().
  [[nodiscard]] bool is_alive(Slot slot) const;

 private:
  struct Child {
    std::optional<pid_t> pid;
    std::chrono::steady_clock::time_point started_at;
    int quick_restarts = 0;  // In a row.
  };

  void join(const StoreFolder& folder);
  void start(Slot slot);

  StoreFolder folder_;
  std::filesystem::path executable_;
  Fd membership_;             // A lock that all the folder's launchers share.
  std::vector<Fd> reserved_;  // Bound, so that nothing else takes the ports.
  std::vector<std::string> addresses_;
  std::array<Child, kReplicas> children_;
};

}  // namespace lastin
