#include "query/commands/why/step_words.h"

#include <fmt/format.h>

#include <algorithm>

#include "query/read/words.h"
#include "query/steps/derived_steps.h"
#include "query/steps/step_source.h"

namespace lastin::query {

std::string call_text(const Label& call) {
  constexpr int kShownCalls = 4;
  constexpr std::size_t kShownBytes = 72;
  constexpr std::string_view kBetween = " > ";
  const std::string_view path = call.name();
  // The user knows it by the program's call into the library that made it.
  if (const std::size_t gap = path.find(" > ... > "); gap != std::string_view::npos) {
    return fmt::format("{} > ...{}", call_text(Label(path.substr(0, gap))),
                       path.substr(path.rfind(kBetween)));
  }
  std::size_t from = path.size();
  for (int shown = 0; shown < kShownCalls && from > 0; ++shown) {
    const std::size_t before = path.rfind(kBetween, from - std::min(from, kBetween.size() + 1));
    const std::size_t next = before == std::string_view::npos ? 0 : before + kBetween.size();
    if (shown >= 2 && path.size() - next > kShownBytes) break;
    from = next;
  }
  return std::string(path.substr(from));
}

std::string phases_text(const Step& step) {
  std::string text;
  for (const Phase& phase : step.grown) {
    const std::string call = call_text(phase.call);
    const std::string took = time_text(phase.duration_ns);
    if (phase.usual_runs == 0) {
      text +=
          fmt::format("The phase up to {}, which most steps do not have, took {}. ", call, took);
    } else if (phase.runs != phase.usual_runs) {
      text += fmt::format("The loop around {} ran {} iterations where {} {} usual: {}, not {}. ",
                          call, phase.runs, phase.usual_runs, phase.usual_runs == 1 ? "is" : "are",
                          took, time_text(phase.usual_ns));
    } else {
      text += fmt::format("The phase up to {} grew from {} to {}. ", call,
                          time_text(phase.usual_ns), took);
    }
  }
  if (!text.empty()) text.pop_back();
  return text;
}

Nanos unexplained_ns(const Record& record) {
  Nanos left_ns = beyond_usual_ns(record);
  record.each_cause([&](const Cause& cause) {
    if (cause.kind != CauseKind::unknown) left_ns = add_times(left_ns, -cause.excess_ns());
  });
  return std::max<Nanos>(left_ns, 0);
}

std::string other_loop_text(const Source& source) {
  constexpr Nanos kTriflePart = 32;
  const std::vector<RecordedLoop> loops = rival_loops(source);
  const auto is_own = [&](const RecordedLoop& loop) { return loop.source.log == source.log; };
  const auto own = std::ranges::find_if(loops, is_own);
  const auto other = std::ranges::find_if_not(loops, is_own);
  if (own == loops.end() || other->lasted_ns < own->lasted_ns / kTriflePart) return "";
  return fmt::format("{} loop, of {} in {}, is read as `{}`",
                     other->source.barrier() < source.barrier() ? "an earlier" : "a later",
                     count_text(other->steps, "step"), time_text(other->lasted_ns),
                     other->source.barrier());
}

std::string origin_text(const Source& source, const Record& record) {
  const Step& step = record.step.value();
  const std::string generations =
      step.first == step.last
          ? fmt::format("generation {}", raw(step.first))
          : fmt::format("generations {} to {}", raw(step.first), raw(step.last));
  if (const auto rank = source.derived ? source.derived->rule().timed_rank : std::nullopt) {
    return fmt::format("It lies in {} of {}. A step ends as rank {} returns from {}.", generations,
                       step.barrier.name(), raw(*rank), call_text(record.call));
  }
  const std::string how =
      source.was_chosen()
          ? fmt::format("A step begins at each collective whose call path holds '{}'",
                        record.call.name())
      : record.call.name().empty()
          ? "The program marks its steps with lastin_step"
          : fmt::format("lastin found the loop, and begins steps at {}; --step-at names another",
                        call_text(record.call));
  return fmt::format("It is {} of {}. {}.", generations, step.barrier.name(), how);
}

}  // namespace lastin::query
