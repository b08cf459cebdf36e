#include "steps/loop_cut.h"

namespace lastin {

LoopCalls::LoopCalls(const SavedRun& run, const StepRule& rule)
    : run_(run), rule_(rule), whole_path_(run.calls.contains(hash_name(rule.loop.once.name()))) {
  for (const auto& [hash, call] : run.calls) {
    if (role_of(call.path).once) once_.insert(hash);
  }
}

LoopCalls::Role LoopCalls::role_of(std::string_view path) const {
  const std::string_view once = rule_.loop.once.name();
  if (rule_.named) {
    const bool fits = whole_path_ ? path == once : path.find(once) != std::string_view::npos;
    return {fits, fits};
  }
  path = inner_path(path);
  return {path == inner_path(once), path == inner_path(rule_.loop.begins.name())};
}

std::optional<std::uint64_t> LoopCalls::turns_in(const CallCounts& counts) const {
  std::uint64_t turns = 0;
  for (const auto& [call, runs] : counts.runs) {
    if (!run_.calls.contains(call)) return std::nullopt;
    turns += once_.contains(call) ? runs : 0;
  }
  return turns;
}

void LoopCut::resume(std::uint64_t steps) {
  due_.reset();
  turns_ = steps;
  next_ = rule_->first + steps;
  if (!goes_by_count()) return;
  // The step of the next `once` may have begun already, unless that call begins it.
  armed_ = rule_->loop.begins == rule_->loop.once;
  if (!armed_) ++next_;
}

void LoopCut::save(ByteWriter& out) const {
  out.id(next_);
  out.u8(due_ ? 1 : 0);
  out.u8(armed_ ? 1 : 0);
  out.varint(turns_);
  out.varint(calls_in_step_);
  out.zigzag(once_ns_);
}

void LoopCut::restore(ByteReader& in) {
  next_ = in.id<Generation>();
  due_ = in.u8() != 0 ? std::optional(Generation{raw(next_) - 1}) : std::nullopt;
  armed_ = in.u8() != 0;
  turns_ = in.varint();
  calls_in_step_ = in.varint();
  once_ns_ = in.zigzag();
}

}  // namespace lastin
