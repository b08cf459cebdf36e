// How the collectors are, and what the runs that have not ended are waiting for.
#pragma once

#include "store/log/channel.h"

namespace lastin {

inline constexpr std::string_view kSlowToAnswer = "running, but slow to answer; check its disk";

struct CollectorStatus {
  std::string name;
  std::optional<Reply> reply;  // To Inspect.
  std::string error;
  bool older = false;  // A newer run that has not ended has other collectors.
};

// A barrier whose writer has not closed its log, in a run whose launcher has left no note.
struct BarrierStatus {
  enum class State : std::uint8_t {
    running,
    waiting,      // An open generation has been waiting for `missing`.
    root_silent,  // The root is paused, cut off or dead, so nothing is known of the others.
    unknown,      // Too few of the barrier's collectors answer to tell.
  };
  std::string run;  // Its selector.
  Log log;
  State state = State::unknown;
  Generation saved_to{};  // Exclusive.
  Generation open{};
  NodeSet missing;
  Silence silence;  // In the whole run, as far as node 0 has been told.
  RunInfo run_info;
  std::optional<Nanos> heard_ns;  // How long ago the root was last heard.
  [[nodiscard]] bool root_heard() const {
    return state == State::running || state == State::waiting;
  }
};

struct Status {
  std::vector<CollectorStatus> collectors;  // Those of each run that has not ended.
  std::vector<BarrierStatus> barriers;
  std::string doubt;  // Empty if no barrier can be missing.
};

// Waits half a second at most.
std::vector<CollectorStatus> inspect_collectors(Channel& channel);

// Whether that log's writer has given a sign of life lately.
bool is_root_heard(Channel& channel, const Log& log);

Status read_status(Channel& channel, std::optional<RunId> only = {});

}  // namespace lastin
