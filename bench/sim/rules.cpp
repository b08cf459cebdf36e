// Two random nodes end a known gap apart. How often does each rule name the later one?
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>

#include "oracle/trial.h"

namespace lastin::oracle {
namespace {

constexpr std::uint32_t kNodes = 1'000;
constexpr std::uint64_t kSettlingSteps = 40;
constexpr std::uint64_t kStepsForEachGap = 300;
constexpr std::array kGapsUs{0.5, 2.0, 5.0, 10.0, 20.0, 50.0, 200.0};
constexpr std::uint64_t kSteps = kSettlingSteps + kStepsForEachGap * kGapsUs.size();

Json placed_pairs(const Json& links) {
  Json workload = Json::parse(R"({"barriers": {"step": "all"},
    "clocks": {"offset_us": 50, "drift_ppm": 20}, "ops": [{"name": "work", "us": 10000,
    "jitter_us": 5000, "after": [{"barrier": "step", "lag": 1}], "arrive": "step"}]})");
  workload["nodes"] = kNodes;
  workload["steps"] = kSteps;
  workload["simulation"] = {{"links", links}, {"clocks", {{"wander_ppm_s", 1}}}};
  sim::Random random(1);
  for (std::uint64_t step = 0; step < kSteps; ++step) {
    const Nanos later = random.up_to(kNodes - 1);
    const Nanos earlier = (later + 1 + random.up_to(kNodes - 2)) % kNodes;
    const double end_us = 25'000.0 * static_cast<double>(step + 1);
    const double gap_us = kGapsUs[step % kGapsUs.size()];
    for (const auto& [node, us] : {std::pair{later, end_us}, {earlier, end_us - gap_us}}) {
      workload["delays"].push_back(
          {{"op", "work"}, {"node", node}, {"step", step}, {"end_us", us}});
    }
  }
  return workload;
}

std::uint32_t largest_timestamp(const Trial& trial, std::uint64_t generation) {
  return std::ranges::max(
             trial.history().arrivals(0, generation), {},
             [&](const Run* run) {
               return trial.simulation().machine(NodeId{run->node})->clock().local({run->end_ns});
             })
      ->node;
}

void compare(std::string_view links) {
  constexpr std::array kRules{"Largest timestamp", "Tree order",
                              "Edge brackets: first in `ready_last`", "alone in it", "in it"};
  Trial trial(placed_pairs(Json::parse(links)));
  const Findings findings = trial.finish();
  std::array<std::array<double, kGapsUs.size()>, kRules.size()> percent{};
  std::vector<Nanos> errors_ns;
  for (const Record& record : std::span(trial.records()).subspan(kSettlingSteps)) {
    const std::uint64_t step = raw(record.generation);
    const std::uint32_t later = trial.history().arrivals(0, step)[0]->node;
    const bool first = raw(record.ready_last) == later;
    const std::array<bool, kRules.size()> right{
        largest_timestamp(trial, step) == later, raw(record.waited_on.value().node) == later, first,
        first && record.ties.empty(), first || record.ties.contains(NodeId{later})};
    for (std::size_t rule = 0; rule < kRules.size(); ++rule) {
      if (right[rule]) percent[rule][step % kGapsUs.size()] += 100.0 / kStepsForEachGap;
    }
    errors_ns.push_back(record.error_ns);
  }
  std::ranges::sort(errors_ns);
  fmt::print("Links {}: median error_ns {}, wrong records {}\n\n| Rule | {} us |\n|{}\n", links,
             errors_ns[errors_ns.size() / 2], findings.wrong, fmt::join(kGapsUs, " us | "),
             fmt::join(std::vector<std::string>(kGapsUs.size() + 1, " --- |"), ""));
  for (std::size_t rule = 0; rule < kRules.size(); ++rule) {
    fmt::print("| {} | {:.0f}% |\n", kRules[rule], fmt::join(percent[rule], "% | "));
  }
  fmt::print("\n");
}

}  // namespace
}  // namespace lastin::oracle

int main() {
  lastin::oracle::compare(R"({"jitter_us": 20, "send_us": 3})");
  lastin::oracle::compare(R"({"uneven_us": 20, "jitter_us": 5, "send_us": 3})");
}
