#include "query/source.h"

#include <fmt/format.h>

#include <charconv>

namespace lastin::query {
namespace {

// Leaves room to count past the end of a range.
constexpr std::uint64_t kLargestGeneration = 1ULL << 63;

}  // namespace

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
  Log log = reader.find_barrier(found, barrier);
  return {&reader, std::make_shared<const RunInfo>(std::move(found.info)), std::move(log)};
}

std::vector<Source> open_barriers(Reader& reader, std::string_view run, std::string_view barrier) {
  if (!barrier.empty()) return {open_barrier(reader, run, barrier)};
  const auto info = std::make_shared<const RunInfo>(reader.find_run(run).info);
  const Listing<Progress> all = reader.barriers(info->id);
  if (!all.doubt.empty()) throw Unsure(all.doubt);
  std::vector<Source> sources;
  sources.reserve(all.items.size());
  for (const Progress& progress : all.items) sources.push_back({&reader, info, progress.log});
  return sources;
}

Window resolve(const Source& source, Range range) {
  const Generation first = source.log.info.first;
  if (range.from && range.to && *range.to < *range.from) {
    throw BadInput(fmt::format("the range from {} to {} runs backwards; give the earlier one first",
                               raw(*range.from), raw(*range.to)));
  }
  if (range.to && *range.to < first) {
    throw BadInput(fmt::format("barrier {} starts at generation {}; ask for that or a later one",
                               source.barrier(), raw(first)));
  }
  Window window{source.reader->progress(source.log)};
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
    throw BadInput(fmt::format("{} is '{}'; give a whole number from 0 to 2^63", what, text));
  }
  return Generation{value};
}

void check_limit(std::uint64_t count, std::uint64_t most, std::string_view what) {
  if (count < 1 || count > most) {
    throw BadInput(fmt::format("{} is {}; give a number from 1 to {}", what, count, most));
  }
}

}  // namespace lastin::query
