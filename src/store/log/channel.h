// The way to a store's collectors, and the time: sockets, folders or a simulator. One thread.
#pragma once

#include <map>

#include "clock/time.h"
#include "store/log/protocol.h"

namespace lastin {

struct Outcome {
  Slot slot{};
  std::optional<Reply> reply;  // Its state is of that slot, among as many as the channel has.
  std::string error;           // Why there is none, as in "connection refused".
  bool refused = false;        // The key, the version or the list is wrong, so waiting is no use.
};

class Channel {
 public:
  virtual ~Channel() = default;

  [[nodiscard]] virtual std::size_t slots() const = 0;
  // For messages: an address or a folder.
  [[nodiscard]] virtual std::string name(Slot slot) const = 0;
  virtual LocalTime now() = 0;

  // A slot is busy from send() until wait() has given its outcome, which takes a bounded time.
  virtual void send(Slot slot, const Request& request) = 0;
  [[nodiscard]] virtual bool busy(Slot slot) const = 0;
  // Its process has greeted this caller, so if it gives no reply, that is likely its disk's fault.
  [[nodiscard]] virtual bool connected(Slot /*slot*/) const { return false; }
  // Part of its reply has just come, as on a slow network.
  [[nodiscard]] virtual bool receiving(Slot /*slot*/) { return false; }
  // Returns at the deadline, or as soon as there is an outcome.
  virtual std::vector<Outcome> wait(LocalTime deadline) = 0;
  // Closes the files that it has kept open for a `question`.
  virtual void rest() {}

  // Kept by polls: since when each collector that owes a reply has given none.
  std::map<Slot, LocalTime> silent_since;
  // And when one last gave up on it, unless it has been of use since.
  std::map<Slot, LocalTime> given_up_at;
  // Set by a Reader that has a Question open, and else zero. Files that have been looked at under
  // one number, and that no collector writes, need no second look under it.
  std::uint64_t question = 0;
};

inline std::vector<Slot> all_slots(std::size_t count) {
  std::vector<Slot> slots(count);
  for (std::size_t slot = 0; slot < count; ++slot) slots[slot] = static_cast<Slot>(slot);
  return slots;
}

}  // namespace lastin
