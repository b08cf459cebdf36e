#include "query/costs/shadow.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <span>

namespace lastin::query {
namespace {

constexpr double kEndless = std::numeric_limits<double>::infinity();
constexpr double kFewestRuns = 1e-3;
constexpr double kFrequentShare = 0.1;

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
  double share = 0;  // Of the steps, those in which its excess was on the path.
};

Holder holder_of(const NodeLoad& load, const SliceLoads& slice) {
  Holder holder{&load, sum_over_ops(load, &OpLoad::charged_ns)};
  std::pair<double, double> largest;  // An op's work, and its runs.
  for (std::size_t i = 0; i < slice.ops.size(); ++i) {
    const OpLoad& op = load.ops[i];
    largest = std::max(largest, {op.runs * slice.ops[i].common_ns, op.runs});
  }
  const OpLoad& worst = *std::ranges::max_element(load.ops, {}, &OpLoad::charged_ns);
  const double runs = std::max(
      {worst.runs, std::min(largest.second, slice.generations), worst.path_runs, kFewestRuns});
  holder.share = std::max(worst.path_runs, kFewestRuns) / runs;
  return holder;
}

// The rival began and ended its runs when the holder did, so it waited out all of the holder's lead
// there. That lead then has no bearing on other ops, nor have theirs on it.
bool is_waited_out(const OpLoad& own, const OpLoad& rivals) {
  constexpr double kMostApart = 0.25;
  if (!own.with_wait_ns || !rivals.with_wait_ns) return false;
  const double uneven_ns = std::max({(own.charged_ns + own.hidden_ns) / own.runs,
                                     std::abs(own.offset_ns), std::abs(rivals.offset_ns)});
  return std::abs(*own.with_wait_ns - *rivals.with_wait_ns) < kMostApart * uneven_ns;
}

// What one rival had to do beyond what is common, while each holder was on the path.
class Rivalry {
 public:
  Rivalry(const SliceLoads& slice, std::span<const Holder> holders, const NodeLoad& rival)
      : slice_(slice), rival_(rival) {
    for (const Holder& holder : holders) {
      if (holder.load->node != rival.node) places_.push_back({&holder});
    }
    double rest_ns = 0;
    for (std::size_t op = 0; op < slice.ops.size(); ++op) rest_ns += hide_in_op(op);
    for (Place& place : places_) add_other_ops(place);
    hide_in_steps(rest_ns);
    let_others_hide();
    hide_delays(sum_over_ops(rival, &OpLoad::delays_ns));
  }

  void each_shadow(auto take) const {
    for (const Place& place : places_) take(*place.holder, place.shadow_ns());
  }

 private:
  struct Place {
    const Holder* holder = nullptr;
    double open_ns = 0;    // The shadow in ops whose leads add up,
    double beside_ns = 0;  // to which the rival's work in other ops than the holder's is added.
    // The charges of ops that were waited out, and the shadow on those.
    double closed_charged_ns = 0;
    double closed_ns = 0;
    double hid_ns = 0;   // Of the rival's usual excess, in the same ops.
    double late_ns = 0;  // By which the rival began those later than the holder.

    [[nodiscard]] double shadow_ns() const {
      return closed_ns +
             std::clamp(open_ns, 0.0, std::max(holder->charged_ns - closed_charged_ns, 0.0));
    }
    [[nodiscard]] double lead_ns() const { return holder->charged_ns - shadow_ns(); }
    [[nodiscard]] double open_lead_in_step_ns() const {
      return std::max(holder->charged_ns - closed_charged_ns - open_ns, 0.0) / holder->share;
    }
  };

  // Puts the rival's runs in place of the holders', and returns the part of their excess that the
  // holders' own excess in this op cannot have hidden.
  double hide_in_op(std::size_t op) {
    const OpLoad& its = rival_.ops[op];
    // The path went through other ops at the same time as these.
    const double bypassed = std::max(its.runs - slice_.ops[op].path_runs, 0.0);
    const auto cover_of = [&](const Place& place) {
      const OpLoad& own = place.holder->load->ops[op];
      return Cover{own.path_runs, own.charged_ns / std::max(own.path_runs, kFewestRuns)};
    };
    double in_run_ns = 0;
    if (its.hidden_ns > 0) {
      std::vector<Cover> covers;
      std::ranges::transform(places_, std::back_inserter(covers), cover_of);
      double deepest_ns = 0;
      for (const Cover& cover : covers) deepest_ns = std::max(deepest_ns, cover.depth_ns);
      // No run hides more than the rival's usual excess, however long it was delayed.
      deepest_ns = std::max(std::min(deepest_ns, its.around_ns.value_or(kEndless)),
                            its.hidden_ns / std::max(its.runs - its.path_runs, 1.0));
      covers.push_back({bypassed, deepest_ns});
      in_run_ns = std::min(level_ns(covers, its.hidden_ns), deepest_ns);
    }
    double rest_ns = its.hidden_ns - bypassed * in_run_ns;
    for (Place& place : places_) {
      const OpLoad& own = place.holder->load->ops[op];
      const auto [runs, depth_ns] = cover_of(place);
      const double hidden_ns = runs * std::min(in_run_ns, depth_ns);
      rest_ns -= hidden_ns;
      place.hid_ns += hidden_ns;
      const double shadow_ns =
          hidden_ns + std::min(runs, its.runs) * its.offset_ns - own.uncharged_ns;
      if (is_waited_out(own, its)) {
        place.closed_charged_ns += own.charged_ns;
        place.closed_ns += std::max(std::min(shadow_ns, own.charged_ns), 0.0);
        if (own.charged_ns > 0)
          place.late_ns += runs * std::max(*own.with_wait_ns - *its.with_wait_ns, 0.0);
      } else {
        place.open_ns += shadow_ns;
      }
      const double more_runs = std::min(place.holder->share * (its.runs - own.runs), bypassed);
      if (more_runs > 0) place.beside_ns += more_runs * (in_run_ns + its.offset_ns);
      if (more_runs > 0 ? rival_.is_member : is_held_against(place))
        place.beside_ns += more_runs * slice_.ops[op].common_ns;
    }
    return std::max(rest_ns, 0.0);
  }

  // Of two outsiders neither is known to have more to do.
  [[nodiscard]] bool is_held_against(const Place& place) const {
    return rival_.is_member || place.holder->load->is_member;
  }

  void add_other_ops(Place& place) const {
    if (is_held_against(place)) {
      place.beside_ns += place.holder->share *
                         ((rival_.is_member ? rival_.other_ns : 0) - place.holder->load->other_ns);
    }
    place.open_ns += place.beside_ns;
  }

  // Excess that was hidden by the holders' excess in other ops.
  void hide_in_steps(double hidden_ns) {
    for (Place& place : places_) {
      const double late_ns = std::max(
          std::min({place.closed_charged_ns - place.closed_ns, place.late_ns, hidden_ns}), 0.0);
      place.closed_ns += late_ns;
      hidden_ns -= late_ns;
    }
    // A stray delay hides no more than the rival has in a step. A spell can: the rival's may be as
    // short, and then its mean is too low.
    double most_ns = 0;
    for (const OpLoad& op : rival_.ops) {
      if (op.hidden_ns <= 0) continue;
      most_ns += op.runs * std::max(op.hidden_ns / std::max(op.runs - op.path_runs, 1.0),
                                    op.around_ns.value_or(0));
    }
    const auto room_ns = [&](const Place& place) {
      if (place.holder->share > kFrequentShare) return kEndless;
      return std::max(most_ns - place.hid_ns / place.holder->share, 0.0);
    };
    std::vector<Cover> covers;
    double shares = 0;
    for (const Place& place : places_) {
      covers.push_back(
          {place.holder->share, std::min(place.open_lead_in_step_ns(), room_ns(place))});
      if (covers.back().depth_ns > 0) shares += place.holder->share;
    }
    // Holders that share a step each face all that the rival has in it.
    const double in_step_ns = level_ns(covers, hidden_ns) * std::max(shares, 1.0);
    for (Place& place : places_) {
      const double lead_ns = place.open_lead_in_step_ns();
      place.open_ns += place.holder->share *
                       std::min({in_step_ns, std::max(lead_ns, hidden_ns), room_ns(place)});
    }
  }

  // Two that were on the path too often to have taken turns were on it together, and then the
  // other's excess would go on hiding the rival.
  void let_others_hide() {
    std::vector<Place> frequent;
    std::ranges::copy_if(places_, std::back_inserter(frequent),
                         [](const Place& place) { return place.holder->share > kFrequentShare; });
    for (Place& place : places_) {
      const double share = place.holder->share;
      const double in_step_ns = std::max(place.open_ns, 0.0) / share;
      for (const Place& other : frequent) {
        const double together = share + other.holder->share - 1;
        if (other.holder == place.holder || together <= 0) continue;
        const double hides_ns = other.holder->charged_ns - other.closed_charged_ns;
        place.open_ns -= together * std::min(hides_ns / other.holder->share, in_step_ns);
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
      // A rival with less to do has time to spare for them.
      const double left_ns =
          std::max(delays_ns + std::min(place.open_ns, 0.0) / place.holder->share, 0.0);
      const double part_ns =
          i < hiding ? room_ns(place) * left_ns / std::max(all_room_ns, delays_ns) : 0;
      place.closed_ns += std::max(part_ns, std::min(left_ns, place.holder->load->tied_ns));
    }
  }

  const SliceLoads& slice_;
  const NodeLoad& rival_;
  std::vector<Place> places_;
};

}  // namespace

std::vector<double> shadows_ns(const SliceLoads& slice) {
  std::vector<Holder> holders;
  std::vector<double> shadows;
  for (const NodeLoad& load : slice.charged) {
    holders.push_back(holder_of(load, slice));
    shadows.push_back(load.shared_ns);
  }
  for (const NodeLoad& rival : slice.rivals) {
    Rivalry(slice, holders, rival).each_shadow([&](const Holder& holder, double shadow_ns) {
      double& most_ns = shadows[&holder - holders.data()];
      most_ns = std::max(most_ns, std::min(shadow_ns, holder.charged_ns));
    });
  }
  return shadows;
}

}  // namespace lastin::query
