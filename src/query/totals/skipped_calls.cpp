#include "query/totals/skipped_calls.h"

#include <algorithm>
#include <optional>

namespace lastin::query {
namespace {

// The exchanges with all neighbours in two dimensions.
constexpr std::size_t kMostSkippedCalls = 8;
constexpr std::size_t kMostWaysTried = 256;

// Of a name that ends as "step:12-20 (sum to halo)" does.
struct OpLines {
  std::string_view function;
  std::string_view from;
  std::string_view to;

  static std::optional<OpLines> of(std::string_view name) {
    name = name.substr(0, name.rfind(" ("));
    const std::size_t colon = name.rfind(':');
    const std::size_t dash = name.find('-', colon);
    if (dash == std::string_view::npos) return std::nullopt;
    const std::size_t space = name.rfind(' ', colon);
    const std::size_t begin = space == std::string_view::npos ? 0 : space + 1;
    return OpLines{name.substr(begin, colon - begin), name.substr(colon + 1, dash - colon - 1),
                   name.substr(dash + 1)};
  }
};

}  // namespace

OpWays::OpWays(std::span<const Label> ops) {
  for (std::uint32_t index = 0; index < ops.size(); ++index) {
    if (const std::optional<OpLines> lines = OpLines::of(ops[index].name()))
      ops_.insert({{lines->function, lines->from}, {index, lines->to}});
  }
}

std::vector<std::vector<std::uint32_t>> OpWays::detours_of(const Label& op) const {
  const std::optional<OpLines> whole = OpLines::of(op.name());
  if (!whole) return {};
  std::vector<std::vector<std::uint32_t>> found;
  std::vector<std::pair<std::vector<std::uint32_t>, std::string_view>> ways;
  ways.emplace_back().second = whole->from;
  for (std::size_t next = 0; next < std::min(ways.size(), kMostWaysTried); ++next) {
    const auto [way, line] = ways[next];
    for (auto [part, end] = ops_.equal_range({whole->function, line}); part != end; ++part) {
      const auto [index, to] = part->second;
      // A way that comes back to its start has taken a whole turn of the loop.
      if (std::ranges::count(way, index) > 0 || (to == whole->from && to != whole->to)) continue;
      std::vector<std::uint32_t> longer = way;
      longer.push_back(index);
      if (to != whole->to) {
        if (longer.size() <= kMostSkippedCalls) ways.emplace_back(std::move(longer), to);
      } else if (!way.empty()) {
        found.push_back(std::move(longer));
      }
    }
  }
  return found;
}

}  // namespace lastin::query
