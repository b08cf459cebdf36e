#include "query/counterpart.h"

#include <fmt/format.h>

#include <algorithm>
#include <regex>
#include <set>

#include "query/components.h"
#include "query/step_source.h"
#include "query/sweep.h"

namespace lastin::query {
namespace {

// The call paths of its widest barrier, amid the run.
std::set<std::string> loop_calls(const Source& any, const Component& component) {
  constexpr std::uint64_t kSampledGenerations = 4096;
  if (component.barriers.empty()) return {};
  const Source barrier{any.reader, any.run,
                       any.reader->find_barrier({*any.run}, component.barriers[0])};
  const Span all = resolve(barrier, {}).settled;
  const Generation middle = all.from + all.size() / 2;
  std::set<std::string> paths;
  const auto note = [&](const Record& record) { paths.emplace(record.call.name()); };
  Sweep{.level = kEntriesOnly, .saved = note}.run(
      barrier, all.within({middle, middle + kSampledGenerations}));
  std::set<std::string> calls;
  for (const std::string& path : paths) calls.insert(without_lines(path));
  return calls;
}

}  // namespace

std::string without_lines(std::string_view op) {
  static const std::regex place(R"(:\d+(-\d+)?|\+0x[0-9a-f]+)");
  return std::regex_replace(std::string(op), place, "");
}

Source counterpart(const Source& steps, const Source& guess) {
  if (!steps.log.holds_steps() || !guess.log.holds_steps()) return guess;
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
    if (others.size() == 1) {
      if (others[0].name == guessed) return guess;
      if (const auto found = steps.was_chosen()
                                 ? std::nullopt
                                 : find_steps_of(*guess.reader, guess.run, others[0].ranks))
        return *found;
    }
  }
  throw BadInput(fmt::format(
      "the steps of run {} are those of component {}, and no one component with steps in run {} "
      "has its name or its calls; see `lastin profile --by component`, or name a barrier",
      steps.run->name, wanted.name, guess.run->name));
}

}  // namespace lastin::query
