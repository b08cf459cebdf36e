// What the launchers of a run learn from each other while it goes on. A lost link is no evidence of
// anything, since firewalls reset idle ones: a host is gone only if its nodes' ports are closed
// too.
#pragma once

#include <map>
#include <set>

#include "job/launch/children.h"
#include "job/launch/exit_notifier.h"
#include "job/launch/placement.h"

namespace lastin {

class HostWatch {
 public:
  // All must outlive it.
  HostWatch(Rendezvous& hosts, const Placement& placement, const AddressTable& table,
            ExitNotifier& notifier)
      : hosts_(hosts), placement_(placement), table_(table), notifier_(notifier) {}

  void tick();
  // Tells all launchers, once, that a node has failed. Status 0 says that this host's ended well.
  void announce(const Termination& ending);
  // The first failure of a node's process that is known, on any host.
  [[nodiscard]] const std::optional<Termination>& failure() const { return failure_; }
  // That can be a survivor's. So a failed node's own launcher says with what it ended, or with
  // status 0 that it has none to give.
  void settle(const Termination& ending);
  [[nodiscard]] const std::optional<Termination>& settled() const { return settled_; }
  // Whether a launcher that is still there has yet to do so.
  [[nodiscard]] bool awaits_settling() const;
  // When a host below this one last said that it is not done. They say so every second, once this
  // one's nodes have ended well.
  [[nodiscard]] Deadline busy_below_at() const { return busy_below_at_; }

 private:
  void tell(const Termination& ending, bool settles);
  void say_busy_if_due();
  bool refuses_datagrams(std::uint32_t host);
  void tell_gone(std::uint32_t host, std::string_view how);

  Rendezvous& hosts_;
  const Placement& placement_;
  const AddressTable& table_;
  ExitNotifier& notifier_;
  std::map<std::uint32_t, Fd> probes_;
  std::set<std::uint32_t> ended_well_;
  Deadline busy_below_at_;
  Deadline say_busy_at_ = Deadline::max();
  bool lost_a_host_ = false;
  std::optional<Termination> failure_;
  std::optional<Termination> settled_;
};

}  // namespace lastin
