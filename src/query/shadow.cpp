#include "query/shadow.h"

#include <algorithm>
#include <limits>
#include <numeric>

namespace lastin::query {
namespace {

constexpr double kEndless = std::numeric_limits<double>::infinity();
constexpr double kFewestRuns = 1e-3;

double sum_over_ops(const NodeLoad& load, double OpLoad::*part) {
  double sum = 0;
  for (const OpLoad& op : load.ops) sum += op.*part;
  return sum;
}

// Some runs or steps of the path, and how much of a rival's excess each of them can hide.
struct Cover {
  double count = 0;
  double depth_ns = 0;
};

// How much is hidden in each of those that are deep enough, if all hide as much as they can of the
// same amount. It is endless if they cannot hide all.
double level_ns(std::vector<Cover> covers, double hidden_ns) {
  std::ranges::sort(covers, {}, &Cover::depth_ns);
  double count = 0;
  for (const Cover& cover : covers) count += cover.count;
  for (const Cover& cover : covers) {
    if (cover.count <= 0) continue;
    if (hidden_ns <= cover.depth_ns * count) return hidden_ns / count;
    hidden_ns -= cover.count * cover.depth_ns;
    count -= cover.count;
  }
  return kEndless;
}

// A node that is charged.
struct Holder {
  const NodeLoad* load = nullptr;
  double charged_ns = 0;
  double share = 0;     // Of the steps, those in which its excess was on the path.
  double spared_ns = 0;  // What it made up there, in ops at which it is quick.
};

Holder holder_of(const NodeLoad& load, const SliceLoads& slice) {
  Holder holder{&load, sum_over_ops(load, &OpLoad::charged_ns)};
  std::pair<double, double> largest;  // An op's work, and its runs.
  for (std::size_t i = 0; i < slice.ops.size(); ++i) {
    const OpLoad& op = load.ops[i];
    holder.spared_ns += op.path_runs * op.quicker_ns;
    largest = std::max(largest, {op.runs * slice.ops[i].common_ns, op.runs});
  }
  const OpLoad& worst = *std::ranges::max_element(load.ops, {}, &OpLoad::charged_ns);
  const double runs = std::max({worst.runs, std::min(largest.second, slice.generations),
                                worst.path_runs, kFewestRuns});
  holder.share = std::max(worst.path_runs, kFewestRuns) / runs;
  return holder;
}

// What one rival had to do beyond what is common, while each holder was on the path.
class Rivalry {
 public:
  Rivalry(const SliceLoads& slice, std::span<const Holder> holders, const NodeLoad& rival)
      : slice_(slice), rival_(rival) {
    for (const Holder& holder : holders) {
      if (holder.load->node != rival.node) places_.push_back({&holder, holder.spared_ns});
    }
    double rest_ns = 0;
    for (std::size_t op = 0; op < slice.ops.size(); ++op) rest_ns += hide_in_op(op);
    hide_in_steps(rest_ns);
    hide_delays(sum_over_ops(rival, &OpLoad::delays_ns));
  }

  void each_shadow(auto take) const {
    for (const Place& place : places_) take(*place.holder, place.shadow_ns());
  }

 private:
  struct Place {
    const Holder* holder = nullptr;
    double same_ns = 0;    // In the ops that the holder ran on the path.
    double beside_ns = 0;  // In other ops.

    [[nodiscard]] double shadow_ns() const { return same_ns + std::max(beside_ns, 0.0); }
    [[nodiscard]] double lead_ns() const { return std::max(holder->charged_ns - shadow_ns(), 0.0); }
    [[nodiscard]] double lead_in_step_ns() const { return lead_ns() / holder->share; }
  };

  // Puts the rival's runs in place of the holders', and returns the part of their excess that the
  // holders' own excess in this op cannot have hidden.
  double hide_in_op(std::size_t op) {
    const OpLoad& its = rival_.ops[op];
    const auto [common_ns, path_runs] = slice_.ops[op];
    // The path went through other ops at the same time as these.
    const double bypassed = std::max(its.runs - path_runs, 0.0);
    const auto cover_of = [&](const Place& place) {
      const OpLoad& own = place.holder->load->ops[op];
      return Cover{own.path_runs, own.charged_ns / std::max(own.path_runs, kFewestRuns)};
    };
    double hidden_in_run_ns = 0;
    double rest_ns = its.hidden_ns;
    if (its.hidden_ns > 0) {
      std::vector<Cover> covers{{bypassed, kEndless}};
      std::ranges::transform(places_, std::back_inserter(covers), cover_of);
      // No deeper than it is in the runs that it has to spread over.
      hidden_in_run_ns = std::min(level_ns(covers, its.hidden_ns), deepest_ns(its, covers));
      rest_ns -= bypassed * hidden_in_run_ns;
    }
    for (Place& place : places_) {
      const NodeLoad& own = *place.holder->load;
      const auto [runs, depth_ns] = cover_of(place);
      const double hidden_ns = runs * std::min(hidden_in_run_ns, depth_ns);
      rest_ns -= hidden_ns;
      place.same_ns += hidden_ns - runs * its.quicker_ns;
      double more_runs = place.holder->share * (its.runs - own.ops[op].runs);
      more_runs = std::min(more_runs, bypassed);
      if (rival_.is_member || own.is_member) {
        place.beside_ns += (more_runs > 0 && !rival_.is_member ? 0 : more_runs) * common_ns;
      }
      place.beside_ns += std::max(more_runs, 0.0) * (hidden_in_run_ns - its.quicker_ns);
    }
    return std::max(rest_ns, 0.0);
  }

  static double deepest_ns(const OpLoad& its, std::span<const Cover> covers) {
    double most_ns = its.hidden_ns / std::max(its.runs - its.path_runs, 1.0);
    for (const Cover& cover : covers.subspan(1)) most_ns = std::max(most_ns, cover.depth_ns);
    return most_ns;
  }

  // Excess that was hidden by the holders' excess in other ops.
  void hide_in_steps(double hidden_ns) {
    std::vector<Cover> covers;
    for (Place& place : places_) {
      const NodeLoad& own = *place.holder->load;
      if (rival_.is_member || own.is_member) {
        place.beside_ns +=
            place.holder->share * ((rival_.is_member ? rival_.other_ns : 0) - own.other_ns);
      }
      covers.push_back({place.holder->share, place.lead_in_step_ns()});
    }
    const double in_step_ns = level_ns(covers, hidden_ns);
    for (Place& place : places_) {
      place.same_ns += place.holder->share * std::min(in_step_ns, place.lead_in_step_ns());
    }
    // Two that were on the path too often to have taken turns were on it together, and then the
    // other's excess would go on hiding the rival.
    for (Place& place : places_) {
      if (place.beside_ns <= 0) continue;
      for (const Place& other : places_) {
        const double together = place.holder->share + other.holder->share - 1;
        if (&other != &place && together > 0)
          place.beside_ns -= together * other.holder->charged_ns / other.holder->share;
      }
    }
  }

  // Delays are hidden by the longest delays.
  void hide_delays(double delays_ns) {
    if (delays_ns <= 0) return;
    const auto room_ns = [](const Place& place) {
      return std::min(place.lead_ns(), place.holder->charged_ns - place.holder->load->led_ns);
    };
    std::ranges::sort(places_, std::greater(),
                      [&](const Place& place) { return room_ns(place) / place.holder->share; });
    double all_room_ns = 0;
    std::size_t hiding = 0;
    for (const Place& place : places_) {
      if (all_room_ns >= delays_ns && 2 * room_ns(place) < delays_ns) break;
      all_room_ns += std::max(room_ns(place), 0.0);
      ++hiding;
    }
    for (std::size_t i = 0; i < places_.size(); ++i) {
      Place& place = places_[i];
      const double part_ns =
          i < hiding ? room_ns(place) * delays_ns / std::max(all_room_ns, delays_ns) : 0;
      place.same_ns += std::max(part_ns, std::min(delays_ns, place.holder->load->tied_ns));
    }
  }

  const SliceLoads& slice_;
  const NodeLoad& rival_;
  std::vector<Place> places_;
};

}  // namespace

std::vector<double> shadows_ns(const SliceLoads& slice) {
  std::vector<Holder> holders;
  for (const NodeLoad& load : slice.charged) holders.push_back(holder_of(load, slice));
  std::vector<double> shadows(holders.size());
  for (const NodeLoad& rival : slice.rivals) {
    Rivalry(slice, holders, rival).each_shadow([&](const Holder& holder, double shadow_ns) {
      double& most_ns = shadows[&holder - holders.data()];
      most_ns = std::max(most_ns, std::min(shadow_ns, holder.charged_ns));
    });
  }
  return shadows;
}

}  // namespace lastin::query
