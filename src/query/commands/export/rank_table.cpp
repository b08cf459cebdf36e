#include "query/commands/export/rank_table.h"
#include "query/commands/profile/profile.h"
#include "query/steps/components.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>

#include "clock/calendar.h"
#include "query/read/escape.h"
#include "query/read/output.h"
#include "query/read/set_up.h"
#include "query/totals/node_times.h"

namespace lastin::query {
namespace {

constexpr std::array kRankColumns{"run",  "job",   "time", "from_ns", "to_ns",   "node",
                                  "host", "first", "last", "work_ns", "wait_ns", "off_cpu_ns"};

struct RankWindow {
  NodeId node{};
  bool began_at_work = false;  // A guess: that it began amid its longest run or wait.
  Period period;
  Nanos work_ns = 0;
  Nanos wait_ns = 0;
  Nanos off_cpu_ns = 0;

  [[nodiscard]] Nanos booked_ns() const { return add_times(work_ns, wait_ns); }
  // Each host ends a window a moment after a whole second, so this is the same for all of them.
  [[nodiscard]] Nanos nominal_start_ns() const { return period.from_ns / kSecond * kSecond; }

  void hand_over(RankWindow& to, Nanos time_ns, bool of_work) {
    Nanos RankWindow::*const part = of_work ? &RankWindow::work_ns : &RankWindow::wait_ns;
    time_ns = std::clamp<Nanos>(time_ns, 0, this->*part);
    const Nanos off_ns = of_work ? std::llround(Period{0, work_ns}.share_in({0, time_ns}) *
                                                static_cast<double>(off_cpu_ns))
                                 : 0;
    this->*part -= time_ns;
    to.*part += time_ns;
    off_cpu_ns -= off_ns;
    to.off_cpu_ns += off_ns;
  }
};

// A run of an op, or a wait, is booked in the window in which it ends. What one node's window holds
// beyond its length is moved back, as far as the earlier ones together have room. The latest comes
// first.
void spread_long_runs(std::span<RankWindow> windows) {
  constexpr double kSlack = 0.05;  // Clocks' rates differ.
  double booked_ns = 0;
  double length_ns = 1;
  for (const RankWindow& window : windows) {
    booked_ns += static_cast<double>(window.booked_ns());
    length_ns += static_cast<double>(window.period.length_ns());
  }
  const double threads = std::max(std::ceil(booked_ns / length_ns - kSlack), 1.0);
  const auto room_ns = [&](const RankWindow& window) {
    return std::llround(threads * static_cast<double>(window.period.length_ns())) -
           window.booked_ns();
  };
  Nanos earlier_room_ns = 0;
  for (const RankWindow& window : windows)
    earlier_room_ns = add_times(earlier_room_ns, room_ns(window));
  RankWindow moving;
  bool of_work = false;
  for (RankWindow& window : windows) {
    earlier_room_ns = add_times(earlier_room_ns, -room_ns(window));
    if (window.booked_ns() > 0) of_work = window.began_at_work;
    for (const bool work : {true, false}) moving.hand_over(window, moving.booked_ns(), work);
    for (const bool work : {of_work, !of_work})
      window.hand_over(
          moving, std::min<Nanos>(-room_ns(window), earlier_room_ns - moving.booked_ns()), work);
  }
}

std::vector<RankWindow> rank_windows(const RunTotals& totals, std::size_t nodes,
                                     std::optional<Period> only) {
  std::map<NodeId, std::vector<RankWindow>> by_node;
  each_booking(
      totals, nodes,
      [&](NodeId node, Period window, const NodeTimes& all, const NodeTimes& longest) {
        by_node[node].push_back({node, longest.work_ns > 0, window, std::llround(all.work_ns),
                                 std::llround(all.wait_ns), std::llround(all.off_cpu_ns)});
      });
  std::vector<RankWindow> all;
  for (; !by_node.empty(); by_node.erase(by_node.begin())) {
    std::vector<RankWindow>& its = by_node.begin()->second;
    spread_long_runs(its);
    std::ranges::reverse(its);
    std::ranges::copy_if(its, std::back_inserter(all), [&](const RankWindow& one) {
      return !only || one.period.share_in(*only) > 0;
    });
  }
  std::ranges::stable_sort(all, {}, &RankWindow::nominal_start_ns);
  return all;
}

// The saved generations that were under way in each of some windows, from one pass over them.
class StepsByTime {
 public:
  StepsByTime(const Source& source, Span settled, std::span<const RankWindow> windows) {
    for (const RankWindow& window : windows) {
      first_after_[window.period.from_ns];
      last_before_[window.period.to_ns];
    }
    auto start = first_after_.begin();
    auto end = last_before_.begin();
    std::optional<Generation> previous;
    const auto note = [&](const Record& step) {
      for (; start != first_after_.end() && start->first < step.triggered_ns; ++start)
        start->second = step.generation;
      for (; end != last_before_.end() && end->first <= step.triggered_ns - step.duration_ns; ++end)
        end->second = previous;
      previous = step.generation;
    };
    Sweep{.level = kEntriesOnly, .saved = note}.run(source, settled);
    for (; end != last_before_.end(); ++end) end->second = previous;
  }

  [[nodiscard]] Span during(Period window) const {
    const std::optional<Generation> first = first_after_.at(window.from_ns);
    const std::optional<Generation> last = last_before_.at(window.to_ns);
    return first && last ? Span{*first, *last + 1} : Span{};
  }

 private:
  std::map<Nanos, std::optional<Generation>> first_after_;
  std::map<Nanos, std::optional<Generation>> last_before_;
};

std::string zoned_time_text(Nanos unix_ns, std::time_t zone_s) {
  return fmt::format("{:%FT%T}.{:03}{}{:02}:{:02}", fmt::gmtime(unix_ns / kSecond + zone_s),
                     unix_ns % kSecond / kMilli, zone_s < 0 ? '-' : '+', std::abs(zone_s) / 3600,
                     std::abs(zone_s) / 60 % 60);
}

void append_rank_row(fmt::memory_buffer& out, const std::array<Json, kRankColumns.size()>& cells,
                     TableFormat format) {
  if (format == TableFormat::json) {
    Json row;
    for (std::size_t i = 0; i < cells.size(); ++i) row[kRankColumns.at(i)] = cells.at(i);
    return append(out, dump(row) + '\n');
  }
  for (const Json& cell : cells) {
    if (cell.is_string()) append_csv_text(out, cell.get_ref<const std::string&>());
    if (cell.is_number()) append_number(out, cell.get<std::uint64_t>());
    append(out, &cell == &cells.back() ? "\n" : ",");
  }
}

}  // namespace

Experiment alone(const Source& source) {
  const Window window = resolve(source, {});
  return {.jobs = {{source.run->name, source, window.all}}, .doubt = window.doubt};
}

void export_ranks(const Experiment& experiment, Range range, TableFormat format,
                  const std::optional<std::string>& component, const Write& write) {
  // One zone throughout, since pandas takes a column with two for text.
  const std::time_t zone_s =
      local_calendar(experiment.jobs[0].source.run->started_unix_ns / kSecond).tm_gmtoff;
  Output out(write);
  std::string doubt = experiment.doubt;
  bool begun = false;
  for (const auto& [job, own] : experiment.parts(range)) {
    const Source& source = job->source;
    const RunTotals totals(source);
    if (doubt.empty()) doubt = totals.doubt();
    if (!totals.has_nodes()) continue;
    if (!std::exchange(begun, true) && format == TableFormat::csv)
      append(out.buffer(), fmt::format("{}\n", fmt::join(kRankColumns, ",")));
    const Span settled = resolve(source, own).settled;
    const std::vector<RankWindow> windows = rank_windows(
        totals, source.run->nodes,
        range.from || range.to ? std::optional(period_of(source, settled)) : std::nullopt);
    const StepsByTime steps(source, resolve(source, {}).settled, windows);
    const std::optional<Nanos> start_ns = set_up_ns(*source.reader, *source.run);
    const RunOwner owner = owner_of(*source.reader, *source.run);
    const NodeSet ranks = component ? ranks_of_component(*source.reader, *source.run, *component)
                                    : all_nodes(*source.run);
    for (const RankWindow& one : windows) {
      if (!ranks.contains(one.node)) continue;
      const Span span = steps.during(one.period);
      const Nanos unix_ns =
          source.run->started_unix_ns + start_ns.value_or(0) + one.nominal_start_ns();
      append_rank_row(
          out.buffer(),
          {job->selector, text_or_null(owner.job),
           start_ns ? Json(zoned_time_text(unix_ns, zone_s)) : Json(), one.period.from_ns,
           one.period.to_ns, one.node, text_or_null(source.host_of(one.node)),
           span.empty() ? Json() : Json(span.from + job->shift),
           span.empty() ? Json() : Json(span.last() + job->shift), one.work_ns, one.wait_ns,
           source.run->mpi ? Json(one.off_cpu_ns) : Json()},
          format);
    }
  }
  out.flush();
  if (!doubt.empty()) throw Unsure(doubt);
  if (!begun) throw NotFound("no totals of work and waiting are saved, so there is no such table");
}

}  // namespace lastin::query
