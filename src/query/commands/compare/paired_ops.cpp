#include "query/commands/compare/paired_ops.h"

#include <algorithm>
#include <regex>

#include "query/commands/compare/counterpart.h"

namespace lastin::query {
namespace {

void add_side(PairedTimes& sum, const PairedTimes& more, std::size_t side) {
  sum.names.at(side) = more.names.at(side);
  sum.total_ns.at(side) = add_times(sum.total_ns.at(side), more.total_ns.at(side));
  sum.runs.at(side) += more.runs.at(side);
  sum.source = more.source;
}

std::vector<std::uint64_t> places_in(const std::string& op) {
  static const std::regex place(R"([:+-](0x[0-9a-f]{1,15}|\d{1,9}))");
  std::vector<std::uint64_t> places;
  for (std::sregex_iterator one(op.begin(), op.end(), place), end; one != end; ++one)
    places.push_back(std::stoull((*one)[1], nullptr, (*one)[1].str().starts_with("0x") ? 16 : 10));
  return places;
}

// Of ops whose names differ only in their lines. An edit moves those, but keeps their order. If it
// has added or removed one too, only their sum compares.
void pair_namesakes(const PairedOp& key, const std::vector<const PairedTimes*>& namesakes,
                    PairedOps& paired) {
  std::array<std::vector<const PairedTimes*>, 2> sides;
  for (const std::size_t side : {0, 1}) {
    std::ranges::copy_if(namesakes, std::back_inserter(sides.at(side)),
                         [&](const PairedTimes* one) { return !one->names.at(side).empty(); });
    std::ranges::sort(sides.at(side), {},
                      [](const PairedTimes* one) { return places_in(one->name(0)); });
  }
  if (std::max(sides[0].size(), sides[1].size()) == namesakes.size()) {
    for (const PairedTimes* one : namesakes) paired[{key.first, one->name(0)}] = *one;
    return;
  }
  const bool in_order = sides[0].size() == sides[1].size();
  for (const std::size_t side : {0, 1}) {
    for (std::size_t i = 0; i < sides.at(side).size(); ++i)
      add_side(paired[in_order ? PairedOp(key.first, sides[0][i]->name(0)) : key],
               *sides.at(side)[i], side);
  }
  if (!in_order) paired[key].names.fill(key.second), paired[key].source.clear();
}

}  // namespace

PairedOps paired_across_builds(const PairedOps& by_name) {
  std::map<PairedOp, std::vector<const PairedTimes*>> namesakes;
  PairedOps paired;
  for (const auto& [key, times] : by_name) {
    if (key.second.empty()) {
      paired[key] = times;
    } else {
      namesakes[{key.first, without_lines(key.second)}].push_back(&times);
    }
  }
  for (const auto& [key, alike] : namesakes) pair_namesakes(key, alike, paired);
  return paired;
}

}  // namespace lastin::query
