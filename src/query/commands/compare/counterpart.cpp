#include "query/commands/compare/counterpart.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <regex>
#include <set>

#include "query/read/sweep.h"
#include "query/steps/components.h"
#include "query/steps/derived_steps.h"
#include "query/steps/step_source.h"
#include "store/reader/run_pattern.h"

namespace lastin::query {
namespace {

using CallCounts = std::map<std::string, std::uint64_t, std::less<>>;

// By call path, amid the run.
CallCounts calls_on(const Source& any, const std::string& name) {
  constexpr std::uint64_t kSampledGenerations = 4096;
  const Source barrier{any.reader, any.run, any.reader->find_barrier({*any.run}, name)};
  const Span all = resolve(barrier, {}).settled;
  const Generation middle = all.from + all.size() / 2;
  CallCounts counts;
  const auto note = [&](const Record& record) { ++counts[std::string(record.call.name())]; };
  Sweep{.level = kEntriesOnly, .saved = note}.run(
      barrier, all.within({middle, middle + kSampledGenerations}));
  return counts;
}

// The call paths of its widest barrier.
std::set<std::string> loop_calls(const Source& any, const Component& component) {
  std::set<std::string> calls;
  if (component.barriers.empty()) return calls;
  for (const auto& [path, count] : calls_on(any, component.barriers[0]))
    calls.insert(without_lines(path));
  return calls;
}

// Null unless they were guessed, and each makes one call just once.
const StepRule* plain_guess(const Source& steps) {
  if (!steps.derived || steps.was_chosen()) return nullptr;
  const StepRule& rule = steps.derived->rule();
  return rule.marks.empty() && !rule.loop.repeats && rule.loop.least_gap_ns == 0 ? &rule : nullptr;
}

std::optional<Source> steps_of_ranks(const Source& guess, const NodeSet& ranks,
                                     std::optional<StepChoice> choice) {
  if (!guess.was_chosen()) return find_steps_of(*guess.reader, guess.run, ranks);
  if (!choice) return std::nullopt;
  choice->ranks = ranks;
  return cut_steps(*guess.reader, full_name(*guess.run), *choice, {});
}

Source of_same_component(const Source& steps, const Source& guess, std::optional<StepChoice> choice,
                         bool any_that_fits) {
  const std::vector<Component> own = components_of(*steps.reader, *steps.run);
  std::vector<Component> others = components_of(*guess.reader, *guess.run);
  const std::string_view name = owner_name(own, steps);
  const std::string guessed(owner_name(others, guess));
  if (name.empty() && guessed.empty()) return guess;

  const Component& wanted = name.empty() ? own.at(0) : find_component(own, name);
  const auto keep_if_any = [&](auto fits) {
    if (std::ranges::none_of(others, fits)) return false;
    std::erase_if(others, std::not_fn(fits));
    return true;
  };
  const std::set<std::string> calls = loop_calls(steps, wanted);
  const auto has_its_name = [&](const Component& one) {
    return one.name == wanted.name && (!one.named_by_ranks || steps.run->id == guess.run->id);
  };
  const auto has_its_calls = [&](const Component& one) {
    return std::ranges::any_of(loop_calls(guess, one),
                               [&](auto& call) { return calls.contains(call); });
  };
  if (keep_if_any(has_its_name) || keep_if_any(has_its_calls)) {
    keep_if_any([&](const Component& one) { return one.ranks == wanted.ranks; });
    if (any_that_fits && std::ranges::count(others, guessed, &Component::name) > 0) return guess;
    if (others.size() == 1) {
      if (others[0].name == guessed) return guess;
      if (const auto found = steps_of_ranks(guess, others[0].ranks, std::move(choice)))
        return *found;
    }
  }
  throw BadInput(fmt::format(
      "the steps of run {} are those of component {}, and no one component with steps in run {} "
      "has its name or its calls; see `lastin profile --by component`, or name a barrier",
      steps.run->name, wanted.name, guess.run->name));
}

}  // namespace

std::string without_lines(std::string_view op) {
  static const std::regex place(R"(:\d+(-\d+)?|\+0x[0-9a-f]+)");
  return std::regex_replace(std::string(op), place, "");
}

// Each run's loop is guessed alone, and partly by its times.
std::string unlike_loops(const Source& steps, const Source& other) {
  const StepRule* const own = plain_guess(steps);
  const StepRule* const others = plain_guess(other);
  if (own == nullptr || others == nullptr) return "";
  const std::string call = without_lines(own->loop.once.name());
  if (call == without_lines(others->loop.once.name())) return "";
  CallCounts counts = calls_on(other, others->barrier);
  const std::uint64_t turns = counts[std::string(others->loop.once.name())];
  bool makes_it = false;
  for (const auto& [path, count] : counts) {
    if (without_lines(path) != call) continue;
    if (2 * std::max(count, turns) <= 3 * std::min(count, turns) + 2) return "";
    makes_it = true;
  }
  if (!makes_it) return "";
  return fmt::format(
      "the steps of run {} were guessed from {}, and those of run {} from {}, which is in another "
      "loop",
      steps.run->name, own->loop.once.name(), other.run->name, others->loop.once.name());
}

Source counterpart(const Source& steps, const Source& guess, std::optional<StepChoice> choice) {
  if (!steps.log.holds_steps() || !guess.log.holds_steps()) return guess;
  Source like = of_same_component(steps, guess, std::move(choice), false);
  if (const std::string unlike = unlike_loops(steps, like); !unlike.empty())
    throw BadInput(unlike + "; name a call of each step with --step-at");
  return like;
}

Source sequel(const Source& steps, const Source& guess, std::optional<StepChoice> choice) {
  return of_same_component(steps, guess, std::move(choice), true);
}

}  // namespace lastin::query
