// A part's latest state, and what it has sent that a writer may not have sealed yet. Both change in
// one step, so a successor that goes on from that state and sends those again leaves no gap.
#pragma once

#include <deque>
#include <span>
#include <string>

#include "base/redo_log.h"
#include "clock/time.h"

namespace lastin::agent {

// In which the first agent's writer seals what it has been given.
inline constexpr Nanos kSealedWithinNs = 5 * kSecond;

class SentLog {
 public:
  struct Piece {
    Nanos sent_ns = 0;
    std::string bytes;
  };

  // It begins with what predecessors left.
  explicit SentLog(RedoLog& redo);

  // Empty if none was written.
  [[nodiscard]] const std::string& state() const { return state_; }
  [[nodiscard]] const std::deque<Piece>& pieces() const { return pieces_; }
  // Call it before the pieces are sent. It forgets those that were sent by `sealed_ns`.
  void write(std::string state, std::span<const std::string> pieces, Nanos now_ns, Nanos sealed_ns);

 private:
  void forget_sealed(Nanos sealed_ns);

  RedoLog& redo_;
  std::string state_;
  std::deque<Piece> pieces_;
};

}  // namespace lastin::agent
