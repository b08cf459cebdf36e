#include "steps/timed_calls.h"

#include <algorithm>

namespace lastin {

std::map<std::string, TimedCall> timed_calls(const SavedRun& run, const std::string& log,
                                             std::string_view text) {
  std::map<std::uint32_t, TimedCalls::Op> ops;
  std::map<std::string, Nanos> known_until_ns;  // For calls of which some were lost.
  run.read_pieces(log, 0, run.pieces.at(log), [&](std::string_view piece) {
    for (TimedCalls::Op& more : decode_timed_calls(piece).ops) {
      const auto known = ops.find(more.index);
      if (known == ops.end()) {
        if (more.call.find(text) != std::string::npos) ops.emplace(more.index, more);
        continue;
      }
      // An agent that starts again may tell of runs a second time.
      TimedCalls::Op& op = known->second;
      op.last = more.last && more.first_run <= op.left_ns.size();
      if (more.first_run > op.left_ns.size())
        known_until_ns.try_emplace(op.call, op.left_ns.empty() ? 0 : op.left_ns.back());
      for (std::uint64_t next = more.first_run; const Nanos left_ns : more.left_ns) {
        if (next++ == op.left_ns.size()) op.left_ns.push_back(left_ns);
      }
    }
  });
  std::map<std::string, TimedCall> calls;
  std::map<std::string, const TimedCalls::Op*> busiest;
  for (const auto& [index, op] : ops) {
    TimedCall& call = calls.try_emplace(op.call, TimedCall{op.began_ns}).first->second;
    call.began_ns = std::min(call.began_ns, op.began_ns);
    call.whole = call.whole && op.last;
    std::ranges::inplace_merge(
        call.left_ns,
        call.left_ns.insert(call.left_ns.end(), op.left_ns.begin(), op.left_ns.end()));
    const TimedCalls::Op*& most = busiest.try_emplace(op.call, &op).first->second;
    if (op.left_ns.size() > most->left_ns.size()) most = &op;
  }
  for (auto& [path, call] : calls) {
    if (call.whole || call.left_ns.empty()) continue;
    // A call that was given up may be reached in a new way later.
    const Nanos until_ns =
        known_until_ns.try_emplace(path, busiest.at(path)->left_ns.back()).first->second;
    call.left_ns.erase(std::ranges::upper_bound(call.left_ns, until_ns), call.left_ns.end());
  }
  return calls;
}

}  // namespace lastin
