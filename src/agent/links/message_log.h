// Reads one thread's entries for the messages around a call. Each look goes over a bounded number
// of them.
#pragma once

#include "agent/links/transfer.h"
#include "agent/timelines/ranks.h"

namespace lastin::agent {

// The waiter's side of an exchange.
struct NearEnd {
  std::uint64_t position = 0;
  std::vector<AwaitedMessage> messages;  // Never empty.
  Load load;
  timeline::Spread spread = 0;  // The widest of its own messages.
  Nanos lost_ns = 0;

  [[nodiscard]] RunTime from() const { return messages.front().from; }
  [[nodiscard]] RunTime to() const { return messages.front().to; }
};

class MessageLog {
 public:
  // Valid until the ranks are refreshed.
  MessageLog(Rank& rank, const LaneHistory& lane, const RunClock& clock)
      : rank_(rank), lane_(lane), clock_(clock) {}

  [[nodiscard]] std::uint64_t position_at(RunTime time) const {
    return lane_.first_after(clock_.ticks_at(time));
  }
  // Well before `position`, but past the program's first steps and safe from being overwritten.
  [[nodiscard]] std::uint64_t long_before(std::uint64_t position) const {
    return lane_.oldest() + (position - std::min(position, lane_.oldest())) / 4;
  }

  // The call that begins there, if it waited only for messages of known peers and sizes.
  [[nodiscard]] std::optional<NearEnd> call_at(std::uint64_t position) const;
  // Such calls at `site`, in order: up to `each_way` before `position`, and as many from it on.
  [[nodiscard]] std::vector<NearEnd> calls_around(std::uint64_t site, std::uint64_t position,
                                                  std::size_t each_way) const;
  // If this thread is the message's peer.
  [[nodiscard]] std::optional<FarEnd> far_end(const AwaitedMessage& message, Nanos error_ns) const;
  // Of its sends to other hosts within a window, and of the collectives that it had under way.
  [[nodiscard]] std::uint64_t largest_bytes(RunTime from, RunTime to,
                                            const Placement& placement) const;

 private:
  // Gives `visit` each entry and its position until it returns false: those before `position`,
  // latest first, or those from it on.
  void scan_back(std::uint64_t position, auto visit) const;
  void scan_on(std::uint64_t position, auto visit) const;
  [[nodiscard]] std::optional<std::uint64_t> bytes_at(std::uint64_t position) const;
  [[nodiscard]] timeline::Spread spread_at(std::uint64_t position) const;
  [[nodiscard]] bool is_in_call(std::uint64_t position,
                                std::initializer_list<std::string_view> prefixes) const;
  [[nodiscard]] std::uint64_t largest_collective_bytes(RunTime from, RunTime to) const;
  [[nodiscard]] std::optional<Load> load_at(std::uint64_t position) const;

  Rank& rank_;
  const LaneHistory& lane_;
  const RunClock& clock_;
};

}  // namespace lastin::agent
