#include "query/read/source.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <map>

#include "query/steps/derived_steps.h"
#include "query/steps/step_source.h"

namespace lastin::query {
namespace {

// Leaves room to count past the end of a range.
constexpr std::uint64_t kLargestGeneration = UINT64_MAX - 1;

}  // namespace

const std::string& Source::barrier() const {
  if (derived) return derived->name();
  static const auto step_names = [] {
    std::map<std::string, std::string> by_log;
    for (std::size_t i = 0; i < kMostStepsLogs; ++i)
      by_log[loop_name(kStepsLog, i)] = loop_name(kStep, i);
    return by_log;
  }();
  const auto found = step_names.find(log.info.name);
  return found != step_names.end() && log.holds_steps() ? found->second : log.info.name;
}

bool Source::was_chosen() const { return cut || (derived && derived->rule().named); }

Progress Source::progress() const {
  if (derived) return derived->progress();
  return cut ? cut->progress : reader->progress(log);
}

Progress Source::wait_for(Generation generation, Nanos timeout_ns) const {
  if (derived) return derived->wait_for(generation, timeout_ns);
  return reader->wait_for(log, generation, timeout_ns);
}

std::optional<Entry> Source::entry(Generation generation) const {
  if (log.holds_steps() && generation < log.info.first) {
    throw BadInput(
        fmt::format("steps count from {}; ask for that or a later one", raw(log.info.first)));
  }
  if (derived) return derived->entry(generation);
  if (!cut) return reader->entry(log, generation);
  const auto found = std::ranges::upper_bound(cut->entries, generation, {}, &Entry::end);
  return found != cut->entries.end() ? std::optional(*found) : std::nullopt;
}

void Source::read(Generation from, Generation end, const Reader::Visit& visit) const {
  if (derived) return derived->read(from, end, visit);
  if (!cut) return reader->read(log, from, end, visit);
  auto entry = std::ranges::upper_bound(cut->entries, from, {}, &Entry::end);
  for (; entry != cut->entries.end() && entry->first < end; ++entry) visit(*entry);
}

std::vector<StoredSummary> Source::summaries(Block first, std::uint64_t count) const {
  if (derived) return derived->summaries(first, count);
  return cut ? std::vector<StoredSummary>() : reader->summaries(log, first, count);
}

std::string_view Source::host_of(NodeId node) const {
  // Launchers mostly deal nodes out in equal blocks, and there can be thousands of hosts.
  const auto& hosts = run->hosts;
  const std::size_t likely = raw(node) * hosts.size() / std::max(run->nodes, 1U);
  for (std::size_t i = 0; i < hosts.size(); ++i) {
    const HostInfo& host = hosts[(likely + i) % hosts.size()];
    if (host.nodes.contains(node)) return host.name;
  }
  return {};
}

Source open_barrier(Reader& reader, std::string_view run, std::string_view barrier) {
  Run found = reader.find_run(run);
  if (found.info.mpi && barrier.starts_with(kStep)) {
    const auto steps = find_steps(reader, std::make_shared<const RunInfo>(found.info), barrier);
    if (steps) return *steps;
    if (barrier == kStep) refuse_steps(reader, found.info);
  }
  Log log = reader.find_barrier(found, barrier);
  return {&reader, std::make_shared<const RunInfo>(std::move(found.info)), std::move(log)};
}

std::vector<Source> open_barriers(Reader& reader, std::string_view run, std::string_view barrier) {
  if (!barrier.empty()) return {open_barrier(reader, run, barrier)};
  const auto info = std::make_shared<const RunInfo>(reader.find_run(run).info);
  if (const auto steps = info->mpi ? find_steps(reader, info) : std::nullopt) return {*steps};
  const std::vector<Progress> all = reader.barriers(info->id).whole();
  std::vector<Source> sources;
  sources.reserve(all.size());
  for (const Progress& progress : all) sources.push_back({&reader, info, progress.log});
  return sources;
}

void check_order(Range range) {
  if (range.from && range.to && *range.to < *range.from) {
    throw BadInput(fmt::format("the range from {} to {} runs backwards; give the earlier one first",
                               raw(*range.from), raw(*range.to)));
  }
}

Window resolve(const Source& source, Range range) {
  check_order(range);
  const Generation first = source.log.info.first;
  if (range.to && *range.to < first) {
    throw BadInput(fmt::format("barrier {} starts at generation {}; ask for that or a later one",
                               source.barrier(), raw(first)));
  }
  Window window{source.progress()};
  const Progress& progress = window.progress;
  window.all = {std::max(first, range.from.value_or(first)),
                range.to ? *range.to + 1 : progress.end + progress.pending};
  window.settled = window.all.within({first, progress.end});
  if (!range.to || *range.to >= progress.end) window.doubt = progress.doubt;
  return window;
}

Generation parse_generation(std::string_view text, std::string_view what) {
  std::uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end() || value > kLargestGeneration) {
    throw BadInput(fmt::format("{} is '{}'; give a whole number from 0 to 2^64 - 2", what, text));
  }
  return Generation{value};
}

void check_limit(std::uint64_t count, std::uint64_t most, std::string_view what) {
  if (count < 1 || count > most) {
    throw BadInput(fmt::format("{} is {}; give a number from 1 to {}", what, count, most));
  }
}

}  // namespace lastin::query
