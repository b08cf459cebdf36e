#include "query/costs/head_start.h"

#include <algorithm>

#include "query/steps/step_source.h"
#include "query/totals/windows.h"

namespace lastin::query {
namespace {

// So that a long run costs no more than a short one.
constexpr std::uint64_t kMostStartGenerations = 16'384;

// The other component that the generation waited for last.
std::optional<std::size_t> awaited_in(const Record& record, std::span<const Component> components,
                                      std::size_t self) {
  if (record.chains.empty()) return std::nullopt;
  std::vector<Nanos> times_ns(components.size() + 1);
  for (const Link& link : record.chains.front().links) {
    const std::size_t owner = component_with(components, link.node);
    times_ns[owner] = add_times(times_ns[owner], link.duration_ns);
    if (owner != self && times_ns[owner] >= kMilli) return owner;
  }
  return std::nullopt;
}

}  // namespace

bool has_head_start(const Source& any, std::span<const Component> components, std::size_t self,
                    double work_share) {
  const std::optional<Source> steps = find_steps_of(*any.reader, any.run, components[self].ranks);
  if (!steps) return false;
  const std::optional<Record> first =
      nearest_saved(*steps, resolve(*steps, {}).settled, Direction::forward);
  if (!first || !first->step) return false;
  const Source barrier = barrier_of(*steps, *first->step);
  const Generation from = first->step->first;
  // A guessed step may begin just after the wait.
  const Span span{Generation{std::max<std::uint64_t>(raw(from), 1) - 1},
                  from + kMostStartGenerations};
  std::optional<std::size_t> first_awaited;
  std::vector<Generation> waits;  // For that one, so a turn lies between two.
  bool is_whole = true;
  Sweep{.level = kEntriesOnly,
        .detail = Detail::with_chains,
        .walked_only = true,
        .saved =
            [&](const Record& record) {
              const std::optional<std::size_t> awaited = awaited_in(record, components, self);
              if (!first_awaited) first_awaited = awaited;
              if (awaited && awaited == first_awaited) waits.push_back(record.generation);
            },
        .dropped = [&](Span, const std::string&) { is_whole = is_whole && waits.size() >= 2; }}
      .run(barrier, span.within(resolve(barrier, {}).settled));
  if (!is_whole || waits.size() < 2 || waits[0] <= from) return false;
  const std::uint64_t before = waits[0] - from;
  if (before >= waits[1] - waits[0]) return true;
  // These generations can hold the set-up, and those of the next turn a wait for a third.
  const auto time_ns = [&](Span part) {
    return static_cast<double>(period_of(barrier, part).length_ns());
  };
  const double work_ns =
      std::min(time_ns({from, waits[0]}), time_ns({Generation{raw(waits[1]) - before}, waits[1]}));
  return 2 * work_ns > work_share * time_ns({waits[0] + 1, waits[1] + 1});
}

}  // namespace lastin::query
