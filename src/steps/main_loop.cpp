#include "steps/main_loop.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <functional>
#include <utility>

#include "steps/step_builder.h"

namespace lastin {
namespace {

constexpr std::size_t kSettledTurns = 8;
constexpr std::size_t kMostStages = 4;
constexpr std::size_t kMostFixedIterations = 64;
// So many of the calls that are made most often are all tried as the loop around another.
constexpr std::size_t kMostCallsTried = 64;
// A sample of turns is enough for their median.
constexpr std::size_t kMostRuns = 256;

constexpr std::string_view kMayBeLow =
    "if a step's work came before the loop's communicator was made, each number is one too low";
constexpr std::string_view kMayBeHigh =
    "if the loop makes its first collective before any work, each number is one too high";
constexpr std::string_view kMayBeMidStep =
    "if the work before the loop's first collective was a step's, that call lies in mid-step: what "
    "comes before it is then in the step before, and the last step may be missing";
constexpr std::string_view kMayBeginElsewhere =
    "if the same calls from another line, just before the loop, were a step, each number is one "
    "too low";
constexpr std::string_view kOnlyByPauses =
    "only the long work between solves tells them apart, and a long delay can pass for it";

using CallSite = CallHistory::CallSite;

// How a rarer call breaks a frequent one into runs.
struct Runs {
  std::size_t median = 0;
  bool vary = false;
  bool in_each = false;  // Hardly any run is empty.
  Nanos turn_ns = 0;     // Of the frequent one,
  Nanos between_ns = 0;  // and from the end of one run to the start of the next.

  [[nodiscard]] Nanos run_ns() const { return turn_ns * static_cast<Nanos>(median); }
};

// Runs of one call's turns, with a long turn between each two.
struct Solves {
  std::size_t count = 0;
  std::size_t few = 0;  // The quartiles of their lengths.
  std::size_t many = 0;
  Nanos iteration_ns = 0;
  Nanos between_ns = 0;
};

template <class Value>
Value median_of(std::vector<Value> values) {
  if (values.empty()) return {};
  const auto middle = values.begin() + static_cast<std::ptrdiff_t>(values.size() / 2);
  std::nth_element(values.begin(), middle, values.end());
  return *middle;
}

// How many frames two call paths share, from the outermost.
std::ptrdiff_t shared_frames(const Label& one, const Label& other) {
  const std::string_view path = one.name();
  return std::count(path.begin(), std::ranges::mismatch(path, other.name()).in1, '>');
}

// Whether two paths differ only in the line that leads to the same two frames or more. The first of
// a deep call's namesakes does not have that line.
bool differ_in_way_in(std::string_view first, std::string_view later) {
  const auto [first_end, later_end] =
      std::ranges::mismatch(first.rbegin(), first.rend(), later.rbegin(), later.rend());
  if (std::count(first.rbegin(), first_end, '>') < 3) return false;
  const auto without_line = [](std::string_view way_in) {
    return way_in.substr(0, way_in.find_last_of(":@"));
  };
  return first_end == first.rend() || without_line({first.begin(), first_end.base()}) ==
                                          without_line({later.begin(), later_end.base()});
}

// Only ever picks one of two readings that the order and the times leave open. The other is named.
bool sounds_like_output(const Label& call) {
  constexpr std::array kWords{"output", "write", "wrt",     "print", "dump",    "save",
                              "plot",   "hist",  "restart", "snap",  "checkpo", "report"};
  std::string path(call.name());
  for (char& c : path) c = static_cast<char>(std::tolower(static_cast<unsigned char>(c)));
  return std::ranges::any_of(
      kWords, [&](const char* word) { return path.find(word) != std::string::npos; });
}

std::string doubt_of_work(std::size_t turns) {
  return fmt::format("about one in {} has far more work, so they may be a solver's iterations",
                     turns);
}

std::uint64_t links_of(const Record& record) {
  if (record.chains.empty()) return 0;
  return record.chains.front().links.size() + record.chains.front().fold.value_or(Fold{}).links;
}

// Once a path has left the members, only the links that are listed are known to be theirs.
Nanos time_on_others_ns(const Record& record, const NodeSet& members) {
  if (record.chains.empty()) return 0;
  const Chain& chain = record.chains.front();
  Nanos own_ns = 0;
  bool leaves = false;
  for (const Link& link : chain.links) {
    leaves = leaves || !members.contains(link.node);
    if (members.contains(link.node)) own_ns += link.duration_ns + link.wait_ns;
  }
  return leaves ? std::max<Nanos>(record.duration_ns - own_ns, 0) : 0;
}

}  // namespace

std::string doubt_about(const Label& rival) {
  constexpr std::size_t kShownBytes = 120;
  std::string_view path = rival.name();
  while (path.size() > kShownBytes && path.find(" > ") != std::string_view::npos)
    path.remove_prefix(path.find(" > ") + 3);
  return fmt::format("the calls also fit one step for each {}", path);
}

class CallHistory::Search {
 public:
  Search(const CallHistory& history, const Making* making)
      : ends_ns_(history.ends_ns_),
        details_(history.details_),
        gaps_(history.gaps_),
        making_(making) {
    for (const auto& [name, site] : history.sites_) sites_.emplace_back(site);
    // A loop that reads the input may make more calls than the main one, but is soon over.
    Nanos longest_ns = 0;
    std::erase_if(sites_, [](const CallSite& site) { return site.at.size() < 2; });
    for (const CallSite& site : sites_) {
      if (site.at.size() >= kLeastTurns) longest_ns = std::max(longest_ns, covers_ns(site));
    }
    std::erase_if(sites_, [&](const CallSite& site) { return 3 * covers_ns(site) < longest_ns; });
    std::ranges::sort(sites_, [](const CallSite& one, const CallSite& other) {
      return std::pair(other.at.size(), one.at[0]) < std::pair(one.at.size(), other.at[0]);
    });
    if (sites_.size() > kMostCallsTried) thin_out();
  }

  [[nodiscard]] std::optional<MainLoop> main_loop() const {
    if (sites_.empty() || sites_[0].get().at.size() < kLeastTurns) return std::nullopt;
    const CallSite& most_made = sites_[0];
    const CallSite* innermost = &most_made;
    const CallSite* once = &outermost(most_made);
    if (once == &most_made) {
      if (std::optional<MainLoop> around = loop_of_runs(*once)) return around;
    }
    if (const CallSite* steady = loop_between_bursts(most_made)) {
      if (once == &most_made || is_part_of_output(*once, most_made, *steady))
        once = &outermost(*(innermost = steady));
    }
    std::string doubt = doubt_of_level(*innermost, *once);
    once = &widest_like(*once);

    // The loop's body is what is called at least as often, and it starts with the earliest of that.
    const CallSite* begins = once;
    for (const CallSite& site : sites_) {
      if (site.at[0] < begins->at[0] && runs_of(site, *once).in_each) begins = &site;
    }
    if (once == &most_made && begins == once) {
      if (std::optional<MainLoop> around = loop_around_solves(*once)) {
        // Then the long work comes only every few solves, as periodic physics does.
        const CallSite* after_solves = call_after_each_solve(*once, around->steps);
        if (after_solves == nullptr) return around;
        doubt = fmt::format("about one in {} has far more work, which may come once in each step",
                            (after_solves->at.size() + around->steps / 2) / around->steps);
        once = after_solves;
      }
    }
    if (doubt.empty() && once == &most_made) doubt = doubt_of_long_turns(*once);
    if (doubt.empty()) doubt = doubt_of_bursts(*once);
    // The only other call may be that of output, whose runs vary as the solves do.
    if (once != &most_made && loop_around(most_made) == once) {
      std::optional<MainLoop> around = loop_around_solves(most_made);
      if (around && around->steps > kMostStages * once->at.size()) {
        if (sounds_like_output(once->call)) {
          if (around->doubt.empty()) around->doubt = doubt_about(once->call);
          return around;
        }
        doubt = fmt::format("each holds about {} solves, which may be a step each",
                            around->steps / once->at.size());
      }
    }
    const Nanos turn_ns = covers_ns(*once) / static_cast<Nanos>(once->at.size() - 1);
    const bool turning = is_turning(*once, turn_ns);
    const bool too_rare_to_tell = std::ranges::any_of(sites_, [&](const CallSite& site) {
      return site.at.size() < kLeastTurns && runs_of(*once, site).turn_ns < 10 * kShortTurnNs;
    });
    MainLoop loop{.once = once->call,
                  .begins = begins->call,
                  .steps = once->at.size(),
                  .covers_ns = covers_ns(*once),
                  .settled = turning && once->at.size() >= kSettledTurns && !too_rare_to_tell &&
                             (turn_ns >= kShortTurnNs || once != &most_made),
                  .doubt = std::move(doubt)};
    place_work(loop, *begins, *once, turn_ns);
    return loop;
  }

  // For a history of two calls.
  [[nodiscard]] Nesting nesting() const {
    if (sites_.size() < 2) return {};
    const CallSite& inner = sites_[0];
    const CallSite& once = outermost(inner);
    if (&once == &inner) return {false, doubt_of_level(inner, once)};
    // A library's output at fixed times of the model, or a check now and then, breaks steps into
    // runs that vary too.
    const Runs runs = runs_of(inner, once);
    if (sounds_like_output(once.call) || (runs.vary && runs.between_ns < 3 * runs.turn_ns / 2))
      return {false, doubt_about(once.call)};
    return {true, doubt_of_level(inner, once)};
  }

 private:
  // Keeps a few calls of each frequency, since the steps' may be far rarer than many others.
  void thin_out() {
    constexpr std::size_t kKeptOfEach = 8;
    std::vector<std::reference_wrapper<const CallSite>> kept;
    std::size_t count = 0;
    std::size_t alike = 0;
    for (const CallSite& site : sites_) {
      if (kept.empty() || 5 * site.at.size() <= 4 * count) {
        count = site.at.size();
        alike = 0;
      }
      if (++alike <= kKeptOfEach || kept.size() < kMostCallsTried) kept.emplace_back(site);
    }
    sites_ = std::move(kept);
  }

  [[nodiscard]] Nanos covers_ns(const CallSite& site) const {
    return ends_ns_[site.at.back()] - ends_ns_[site.at.front()];
  }

  [[nodiscard]] bool is_too_fast(const CallSite& site) const {
    return is_solvers(site.at.size(), covers_ns(site));
  }

  [[nodiscard]] bool is_turning(const CallSite& site, Nanos turn_ns) const {
    return ends_ns_.back() - ends_ns_[site.at.back()] <= 4 * turn_ns + 100 * kMilli;
  }

  [[nodiscard]] Details details(std::uint32_t at) const {
    const auto found = details_.find(at);
    return found != details_.end() ? found->second : Details{ends_ns_[at] - ends_ns_[at - 1]};
  }

  [[nodiscard]] bool is_made_in_loop(const CallSite& begins, Nanos usual_ns) const {
    // A program's start may take about as long as a shorter step by chance.
    constexpr Nanos kLeastTellingNs = 5 * kMilli;
    const std::ptrdiff_t shared = shared_frames(making_->call, begins.call);
    const auto parts_sooner = [&](const CallSite& site) {
      return site.at.size() >= kLeastTurns && shared_frames(site.call, begins.call) < shared;
    };
    const std::ptrdiff_t frames = shared_frames(begins.call, begins.call);
    const bool same_statement = shared > 0 && shared == frames;
    if (making_->again || same_statement || std::ranges::any_of(sites_, parts_sooner)) return true;
    // Or by the function that makes the collective, after just one step's work.
    return shared + 1 == frames && usual_ns >= kLeastTellingNs &&
           8 * std::abs(making_->lead_in_ns - usual_ns) < usual_ns;
  }

  // What the first step may have worked before the barrier's first generation.
  [[nodiscard]] Nanos lead_in_ns(const CallSite& begins, Nanos usual_ns) const {
    if (begins.at[0] != 0 || making_ == nullptr) return 0;
    if (making_->call.name().empty()) return std::min<Nanos>(making_->lead_in_ns, 0);
    return is_made_in_loop(begins, usual_ns) ? std::max<Nanos>(making_->lead_in_ns, 0) : 0;
  }

  // The first generation after the loop, if that has ended.
  [[nodiscard]] std::optional<Nanos> after_loop_ns(const CallSite& once) const {
    std::size_t next = once.at.back() + 1;
    for (; next < ends_ns_.size(); ++next) {
      const auto makes_it = [&](const CallSite& site) {
        return site.at.size() >= kLeastTurns && std::ranges::binary_search(site.at, next);
      };
      if (next - once.at.back() > kMostRuns) break;
      if (std::ranges::any_of(sites_, makes_it)) continue;
      // A loop that has only been seen so far may be in its first output.
      if (next + kSettledTurns < ends_ns_.size()) break;
      return details(static_cast<std::uint32_t>(next)).duration_ns;
    }
    return std::nullopt;
  }

  // Whether most of a step's work comes before the call, except before the first. That one may be
  // long all the same, since everything runs for the first time, but then its path is short.
  // If it holds the set-up, only the loop's end can tell.
  void place_work(MainLoop& loop, const CallSite& begins, const CallSite& once,
                  Nanos turn_ns) const {
    constexpr std::uint64_t kLongPath = 64;
    std::vector<Nanos> durations_ns;
    std::vector<std::uint64_t> links;
    const std::size_t stride = once.at.size() / kMostRuns + 1;
    for (std::size_t i = 0; i < once.at.size(); i += i < kSettledTurns ? 1 : stride) {
      const auto next = std::ranges::upper_bound(begins.at, once.at[i]);
      if (next == begins.at.end()) break;
      // A coupled model need not wait for the other in its first step.
      const Details its = details(*next);
      durations_ns.push_back(its.duration_ns - its.others_ns);
      if (links.size() < kSettledTurns) links.push_back(its.others_ns > 0 ? 0 : its.links);
    }
    if (durations_ns.empty()) return;
    std::ranges::sort(durations_ns);
    const Nanos usual_ns = durations_ns[durations_ns.size() / 2];
    // A machine that gets busy lengthens most turns, but hardly all.
    const Nanos quick_ns = durations_ns[durations_ns.size() / 32];
    const std::uint64_t usual_links = median_of(std::move(links));
    Details first = details(begins.at[0]);
    const Nanos more_ns = lead_in_ns(begins, usual_ns);
    // A path through another model's set-up may be short though this one has done a step's work.
    first = {first.duration_ns + more_ns, more_ns > 0 || first.others_ns > 0 ? 0 : first.links,
             first.faults_ns + first.others_ns};
    if (4 * usual_ns <= turn_ns) return;
    const bool links_tell = first.links > 0 && usual_links >= kLongPath;
    loop.at_top =
        2 * first.duration_ns < quick_ns || (links_tell && 3 * first.links < 2 * usual_links);
    const bool holds_set_up = !loop.at_top && !links_tell && first.duration_ns > 3 * usual_ns;
    const bool may_be_lazy =
        loop.at_top && begins.at[0] == 0 && making_ != nullptr && more_ns == 0 &&
        2 * making_->lead_in_ns > quick_ns &&
        shared_frames(making_->call, begins.call) + 1 == shared_frames(begins.call, begins.call);
    const bool may_be_mid_step =
        loop.at_top && !may_be_lazy && 2 * first.duration_ns < quick_ns &&
        first.duration_ns - first.faults_ns > std::max(usual_ns / 8, kMilli);
    if (!holds_set_up && !may_be_lazy && !may_be_mid_step) return;
    const std::optional<Nanos> after_ns = after_loop_ns(once);
    if (may_be_mid_step) {
      // Unless a whole step's work follows the last call.
      if (loop.doubt.empty() && 2 * after_ns.value_or(0) < 2 * usual_ns - first.duration_ns)
        loop.doubt = kMayBeMidStep;
    } else if (after_ns && 2 * *after_ns < quick_ns) {
      // A loop that leaves at its top has made the call once more than it has steps.
      if (may_be_lazy && loop.doubt.empty()) loop.doubt = kMayBeLow;
    } else if (after_ns && 8 * std::abs(*after_ns - usual_ns) < usual_ns) {
      loop.at_top = true;
    } else if (loop.doubt.empty()) {
      loop.doubt = may_be_lazy ? kMayBeLow : kMayBeHigh;
    }
  }

  [[nodiscard]] Runs runs_of(const CallSite& inner, const CallSite& outer) const {
    std::vector<std::size_t> lengths;
    std::vector<Nanos> turns_ns;
    std::vector<Nanos> between_ns;
    const std::size_t stride = outer.at.size() / kMostRuns + 1;
    for (std::size_t i = 1; i < outer.at.size(); i += stride) {
      // Dropped generations would make a fixed number of turns seem to vary.
      const auto gap = std::ranges::upper_bound(gaps_, outer.at[i - 1]);
      if (gap != gaps_.end() && *gap <= outer.at[i]) continue;
      const auto first = std::ranges::lower_bound(inner.at, outer.at[i - 1]);
      const auto end = std::ranges::lower_bound(inner.at, outer.at[i]);
      lengths.push_back(static_cast<std::size_t>(end - first));
      if (end - first < 2) continue;
      const Nanos run_ns = ends_ns_[end[-1]] - ends_ns_[*first];
      turns_ns.push_back(run_ns / (end - first - 1));
      between_ns.push_back(ends_ns_[outer.at[i]] - ends_ns_[outer.at[i - 1]] - run_ns);
    }
    const std::size_t median = median_of(lengths);
    const auto usual = static_cast<std::size_t>(std::ranges::count(lengths, median));
    const auto empty = static_cast<std::size_t>(std::ranges::count(lengths, 0));
    // A few runs of round lengths were asked for, as by one command each. No solver ends so.
    const bool round = lengths.size() < 2 * kSettledTurns &&
                       std::ranges::all_of(lengths, [](std::size_t n) { return n % 10 == 0; });
    return {median, !round && 4 * usual < 3 * lengths.size(),
            !lengths.empty() && 20 * empty <= lengths.size(), median_of(std::move(turns_ns)),
            median_of(std::move(between_ns))};
  }

  [[nodiscard]] const CallSite& outermost(const CallSite& inner) const {
    const CallSite* once = &inner;
    while (const CallSite* outer = loop_around(*once)) once = outer;
    return *once;
  }

  // A run may change its solver, and with it some of the calls that each step makes once.
  [[nodiscard]] const CallSite& widest_like(const CallSite& once) const {
    for (const CallSite& site : sites_) {
      if (site.at.size() <= once.at.size() + 1) break;
      const auto from = std::ranges::lower_bound(site.at, once.at.front());
      const auto within = std::ranges::lower_bound(site.at, once.at.back()) - from;
      if (static_cast<std::size_t>(within) + 1 != once.at.size()) continue;
      if (const Runs runs = runs_of(site, once); runs.median == 1 && !runs.vary) return site;
    }
    return once;
  }

  // Whether the loop just inside that of `once`, or one around it, may as well be the steps.
  [[nodiscard]] std::string doubt_of_level(const CallSite& innermost, const CallSite& once) const {
    if (&innermost != &once) {
      const CallSite* inner = &innermost;
      for (const CallSite* outer = loop_around(*inner); outer != &once; outer = loop_around(*inner))
        inner = outer;
      const Runs runs = runs_of(*inner, once);
      const bool by_name =
          !runs.vary && runs.median <= kMostStages && ends_stages(once, *inner, runs);
      if (by_name || runs.turn_ns >= kShortTurnNs || 4 * runs.between_ns < runs.run_ns())
        return doubt_about(inner->call);
    }
    std::map<std::size_t, const CallSite*> by_length;  // Null for output.
    for (const CallSite& outer : sites_) {
      if (outer.at.size() < kLeastTurns || 5 * outer.at.size() > 4 * once.at.size()) continue;
      const Runs runs = runs_of(once, outer);
      if (runs.median < 2 || runs.vary || !runs.in_each) continue;
      const bool heavy = runs.median <= kMostFixedIterations && 4 * runs.between_ns > runs.run_ns();
      if (runs.median <= kMostStages || (heavy && outer.at[0] < once.at[0]))
        return doubt_about(outer.call);
      if (outer.at.size() < kSettledTurns && !heavy) continue;
      const auto known = by_length.try_emplace(runs.median, &outer).first;
      // A solver of a fixed length runs whole, while steps may end anywhere between two outputs.
      if (making_ != nullptr && once.at.size() % runs.median != 0 && after_loop_ns(once))
        known->second = nullptr;
    }
    // What is rarer still is around either reading.
    const CallSite* rival = by_length.empty() ? nullptr : by_length.begin()->second;
    return rival != nullptr ? doubt_about(rival->call) : "";
  }

  // For a few calls of `begins` in a row, and then as many of another.
  [[nodiscard]] std::optional<MainLoop> loop_of_runs(const CallSite& begins) const {
    for (const CallSite& site : sites_) {
      const auto run = static_cast<std::size_t>(std::ranges::lower_bound(begins.at, site.at[0]) -
                                                begins.at.begin());
      if (run < 2 || run > kMostStages || site.at.size() + run < begins.at.size()) continue;
      const std::size_t steps = site.at.size() / run;
      bool in_turn = steps >= kLeastTurns;
      for (std::size_t end = run; in_turn && end <= site.at.size(); end += run) {
        in_turn = begins.at[end - 1] < site.at[end - run] &&
                  (end == begins.at.size() || site.at[end - 1] < begins.at[end]);
      }
      if (!in_turn) continue;
      const Nanos turn_ns = covers_ns(begins) / static_cast<Nanos>(steps);
      MainLoop loop{
          .once = site.call,
          .begins = begins.call,
          .steps = steps,
          .covers_ns = covers_ns(begins),
          .settled = is_turning(site, turn_ns) && steps >= kSettledTurns && turn_ns >= kShortTurnNs,
          .repeats = true};
      place_work(loop, begins, site, turn_ns);
      return loop;
    }
    return std::nullopt;
  }

  // If turns of `times` the usual length, or more, come at fairly even intervals.
  [[nodiscard]] std::optional<Solves> solves_of(const CallSite& site, Nanos times) const {
    const auto gap_ns = [&](std::size_t i) {
      return ends_ns_[site.at[i]] - ends_ns_[site.at[i - 1]];
    };
    std::vector<Nanos> gaps_ns;
    for (std::size_t i = 1; i < std::min(site.at.size(), 4 * kMostRuns); ++i)
      gaps_ns.push_back(gap_ns(i));
    const Nanos iteration_ns = median_of(std::exchange(gaps_ns, {}));
    // Only generations of a millisecond are sure to have their details, and to tell of faults.
    const Nanos long_ns = std::max(times * iteration_ns, kMilli);
    std::vector<std::size_t> lengths;
    std::size_t begun = 0;
    for (auto known = details_.upper_bound(site.at[0]); known != details_.end(); ++known) {
      if (known->second.duration_ns - known->second.faults_ns < long_ns) continue;
      const auto at = std::ranges::lower_bound(site.at, known->first);
      if (at == site.at.end() || *at != known->first) continue;
      const auto index = static_cast<std::size_t>(at - site.at.begin());
      lengths.push_back(index - std::exchange(begun, index));
      gaps_ns.push_back(gap_ns(index));
    }
    if (lengths.size() < kSettledTurns) return std::nullopt;
    std::ranges::sort(lengths);
    const std::size_t few = lengths[lengths.size() / 4];
    const std::size_t many = lengths[3 * lengths.size() / 4];
    if (many > 2 * few || 4 * many * lengths.size() < site.at.size()) return std::nullopt;
    return Solves{lengths.size(), few, many, iteration_ns, median_of(std::move(gaps_ns))};
  }

  [[nodiscard]] std::string doubt_of_long_turns(const CallSite& site) const {
    const std::optional<Solves> solves = solves_of(site, 4);
    if (!solves) return "";
    return doubt_of_work((solves->few + solves->many) / 2);
  }

  // The most frequent call that ends a run of `inner`'s turns, if it is made more often than that.
  [[nodiscard]] const CallSite* call_after_each_solve(const CallSite& inner,
                                                      std::uint64_t pauses) const {
    for (const CallSite& site : sites_) {
      if (2 * site.at.size() < 3 * pauses) break;
      const Runs runs = runs_of(inner, site);
      if (runs.median > kMostStages && runs.in_each) return &site;
    }
    return nullptr;
  }

  // If other loops lie in a few of its turns, which come at even intervals and hold much of the
  // time, it may be one of a step's several solvers. Those run whole, unlike steps between outputs.
  [[nodiscard]] std::string doubt_of_bursts(const CallSite& once) const {
    for (const CallSite& site : sites_) {
      std::vector<std::size_t> lengths;
      std::size_t begun = 0;
      Nanos bursts_ns = 0;
      for (auto at = site.at.begin(); at != site.at.end();) {
        const auto next = std::ranges::lower_bound(once.at, *at);
        if (next == once.at.end() || *next == *at) break;
        if (next != once.at.begin()) {
          const auto index = static_cast<std::size_t>(next - once.at.begin());
          lengths.push_back(index - std::exchange(begun, index));
          bursts_ns += ends_ns_[*next] - ends_ns_[next[-1]];
        }
        if (lengths.size() == kSettledTurns && median_of(lengths) < 2) break;
        at = std::lower_bound(at, site.at.end(), *next);
      }
      if (lengths.size() < kSettledTurns || site.at.size() < 3 * lengths.size() / 2) continue;
      const std::size_t length = median_of(lengths);
      if ((length <= kMostFixedIterations ? 5 : 2) * bursts_ns < covers_ns(once)) continue;
      const bool fixed = 4 * std::ranges::count(lengths, length) >= 3 * std::ssize(lengths);
      if (length < 2 ||
          (fixed && once.at.size() % length != 0 && making_ != nullptr && after_loop_ns(once)))
        continue;
      return doubt_of_work(length);
    }
    return "";
  }

  // For runs of short turns with long work between, where no other call tells them apart.
  [[nodiscard]] std::optional<MainLoop> loop_around_solves(const CallSite& site) const {
    const auto [count, few, many, iteration_ns, between_ns] =
        solves_of(site, 10).value_or(Solves{});
    if (few <= kMostStages || iteration_ns >= kShortTurnNs ||
        (between_ns < iteration_ns * static_cast<Nanos>(few) && !is_too_fast(site))) {
      return std::nullopt;
    }
    const Details first = details(site.at[0]);
    const Nanos turn_ns = covers_ns(site) / static_cast<Nanos>(count);
    return MainLoop{site.call,
                    site.call,
                    2 * (first.duration_ns + lead_in_ns(site, between_ns)) < between_ns,
                    count + 1,
                    covers_ns(site),
                    is_turning(site, turn_ns),
                    false,
                    between_ns / 2,
                    few == many ? few : few / 2,
                    few,
                    std::string(few == many ? "" : kOnlyByPauses)};
  }

  // Output may make a call of its own beside its loop. A step that has a sub-cycle and a solver
  // looks the same, but for where that call is made, and how few turns lie between.
  [[nodiscard]] bool is_part_of_output(const CallSite& once, const CallSite& bursty,
                                       const CallSite& steady) const {
    constexpr std::size_t kLeastStepsBetween = 40;
    return once.at[0] > steady.at[0] && steady.at.size() >= kLeastStepsBetween * once.at.size() &&
           shared_frames(once.call, bursty.call) > shared_frames(once.call, steady.call) &&
           !runs_of(bursty, once).vary;
  }

  // The most frequent call whose turns hold most of the time without `bursty` being made in them.
  [[nodiscard]] const CallSite* loop_between_bursts(const CallSite& bursty) const {
    for (const CallSite& site : sites_) {
      if (site.at.size() < kSettledTurns) break;
      std::size_t turns = 0;
      std::size_t calm_turns = 0;
      Nanos calm_ns = 0;
      auto next = bursty.at.begin();
      for (std::size_t i = 1; i < site.at.size() && &site != &bursty; ++i) {
        if (site.at[i - 1] < bursty.at.front() || site.at[i] > bursty.at.back()) continue;
        next = std::lower_bound(next, bursty.at.end(), site.at[i - 1]);
        ++turns;
        if (*next < site.at[i]) continue;
        ++calm_turns;
        calm_ns += ends_ns_[site.at[i]] - ends_ns_[site.at[i - 1]];
      }
      if (4 * calm_turns > 3 * turns && 2 * calm_ns > covers_ns(bursty)) return &site;
    }
    return nullptr;
  }

  // A A B is also a loop of A with output in every second turn. But that may start or end at any
  // turn, and is seldom so frequent, while stages are whole. A B with no work may be a mere check.
  [[nodiscard]] bool ends_stages(const CallSite& outer, const CallSite& inner,
                                 const Runs& runs) const {
    const std::size_t stages = runs.median;
    const auto before = std::ranges::lower_bound(inner.at, outer.at[0]) - inner.at.begin();
    const bool left_midway =
        inner.at.back() > outer.at.back() && inner.at.back() + 1 < ends_ns_.size();
    return static_cast<std::size_t>(before) == stages && !left_midway &&
           inner.at[stages - 1] - inner.at[0] == stages - 1 &&
           8 * runs.between_ns > 9 * runs.turn_ns &&
           runs.between_ns < runs.turn_ns + 2 * runs.run_ns() && !sounds_like_output(outer.call);
  }

  // It is made less often than `inner`, so going outwards comes to an end.
  [[nodiscard]] const CallSite* loop_around(const CallSite& inner) const {
    const CallSite* varying = nullptr;
    for (const CallSite& outer : sites_) {
      // Medians alone would put each of two calls around the other, in the order A A B B.
      if (outer.at.size() < kLeastTurns || 5 * outer.at.size() > 4 * inner.at.size()) continue;
      const Runs runs = runs_of(inner, outer);
      if (runs.median < 2) continue;
      if (runs.vary) {
        if (varying == nullptr) varying = &outer;
        continue;
      }
      if (varying != nullptr) {
        // Output comes every so many steps, so it counts the turns of the true loop.
        if (shared_frames(inner.call, outer.call) <= shared_frames(inner.call, varying->call) &&
            runs_of(*varying, outer).vary) {
          return nullptr;
        }
        break;
      }
      // A fixed number of short turns, and then long work: a solver that stops at its limit.
      const bool solver =
          runs.turn_ns < kShortTurnNs && runs.between_ns > 10 * runs.turn_ns &&
          ((outer.at[0] < inner.at[0] ? 4 * runs.between_ns : runs.between_ns) > runs.run_ns() ||
           is_too_fast(inner));
      // Or a call for each of a few stages or tracers, inside a step that has begun with `outer`.
      const bool stages = runs.median <= kMostStages &&
                          (outer.at[0] < inner.at[0] || ends_stages(outer, inner, runs));
      if (solver || stages) return &outer;
    }
    return varying;
  }

  // The most frequent first, and of equals the earliest.
  std::vector<std::reference_wrapper<const CallSite>> sites_;
  const std::deque<Nanos>& ends_ns_;
  const std::map<std::uint32_t, Details>& details_;
  const std::vector<std::uint32_t>& gaps_;
  const Making* making_;  // Null unless the first generation counts from it.
};

CallSite& CallHistory::site_of(const Label& call) {
  const auto found = sites_.find(inner_path(call));
  return found != sites_.end() ? found->second : sites_[inner_path(call)] = {call};
}

inline void CallHistory::add(CallSite& site, Nanos end_ns, const Details& details) {
  if (count_ == 0 || details.links > 0 || end_ns - last_end_ns_ != details.duration_ns) {
    details_.emplace_hint(details_.end(), count_, details);
  }
  site.at.push_back(count_++);
  last_end_ns_ = end_ns;
  ends_ns_.push_back(end_ns);
}

// Its path is taken to be like that of the last which was walked, if that was about as long.
void CallHistory::add_unsampled(CallSite& site, Nanos end_ns, Nanos duration_ns) {
  Details details{duration_ns};
  const Details& like = latest_long_[&site];
  if (like.duration_ns < 2 * duration_ns && duration_ns < 2 * like.duration_ns)
    details = {duration_ns, like.links, 0, std::min(like.others_ns, duration_ns)};
  details_.emplace_hint(details_.end(), count_, details);
  add(site, end_ns, details);
}

void CallHistory::add(const RecordColumns& columns, std::size_t begin, std::size_t end) {
  if (count_ == 0) from_first_ = raw(columns.first + begin) == 0;
  if (std::exchange(next_, columns.first + end) != columns.first + begin && count_ > 0)
    gaps_.push_back(count_);
  std::vector<CallSite*> by_place;
  for (const Place& place : columns.places) by_place.push_back(&site_of(place.call));
  is_sampled_ = is_sampled_ || std::ranges::any_of(columns.walked, &Record::among_ordinary);
  columns.visit(
      begin, end,
      [&](std::size_t row, std::size_t stop) {
        for (; row < stop; ++row) {
          if (is_sampled_ && columns.duration_ns(row) >= kMilli) {
            add_unsampled(*by_place[columns.place[row]], columns.triggered_ns[row],
                          columns.duration_ns(row));
            continue;
          }
          add(*by_place[columns.place[row]], columns.triggered_ns[row], {columns.duration_ns(row)});
        }
      },
      [&](const Record& record) {
        CallSite& site = site_of(record.call);
        const Details details{record.duration_ns, links_of(record), faults_of(record),
                              time_on_others_ns(record, members_)};
        add(site, record.triggered_ns, details);
        if (details.duration_ns - details.faults_ns >= kMilli) latest_long_[&site] = details;
      });
}

std::optional<MainLoop> CallHistory::main_loop(const Making& making) const {
  std::optional<MainLoop> loop = Search(*this, from_first_ ? &making : nullptr).main_loop();
  if (loop && loop->doubt.empty() && may_begin_elsewhere(*loop)) loop->doubt = kMayBeginElsewhere;
  return loop;
}

// A scheme may take its first step by itself, or a compiler peel it off the loop. A set-up that
// runs the step's code looks the same.
bool CallHistory::may_begin_elsewhere(const MainLoop& loop) const {
  const std::deque<std::uint32_t>& at = sites_.at(inner_path(loop.once)).at;
  const std::uint64_t turn = (at.back() - at.front()) / std::max<std::uint64_t>(loop.steps - 1, 1);
  return std::ranges::any_of(sites_, [&](const auto& site) {
    const std::deque<std::uint32_t>& its = site.second.at;
    return !its.empty() && its.back() < at.front() && at.front() - its.front() <= 2 * turn &&
           differ_in_way_in(site.first, inner_path(loop.once));
  });
}

// When each turn makes its first call of `once`.
std::vector<Nanos> CallHistory::turns_ns(const MainLoop& loop) const {
  std::vector<Nanos> times_ns;
  std::uint32_t last = 0;
  std::uint64_t calls = 0;
  for (const std::uint32_t at : sites_.at(inner_path(loop.once)).at) {
    const bool same_turn = loop.repeats ? at == last + 1
                                        : calls < loop.least_calls ||
                                              ends_ns_[at] - ends_ns_[last] < loop.least_gap_ns;
    last = at;
    ++calls;
    if (same_turn && !times_ns.empty()) continue;
    times_ns.push_back(ends_ns_[at]);
    calls = 1;
  }
  return times_ns;
}

bool CallHistory::has_gap_in(Nanos from_ns, Nanos to_ns) const {
  const auto gap = std::ranges::partition_point(
      gaps_, [&](std::uint32_t at) { return at < count_ && ends_ns_[at] <= from_ns; });
  return gap != gaps_.end() && ends_ns_[*gap - 1] < to_ns;
}

CallHistory::Nesting CallHistory::nesting(const MainLoop& own, const CallHistory& other,
                                          const MainLoop& slower) const {
  CallHistory both;
  CallSite& inner = both.sites_["inner"] = {own.once};
  CallSite& outer = both.sites_["outer"] = {slower.once};
  const auto add_turn = [&](CallSite& site, Nanos end_ns) {
    if (has_gap_in(both.last_end_ns_, end_ns) || other.has_gap_in(both.last_end_ns_, end_ns))
      both.gaps_.push_back(both.count_);
    both.add(site, end_ns, {end_ns - both.last_end_ns_});
  };
  const std::vector<Nanos> outer_ns = other.turns_ns(slower);
  auto next = outer_ns.begin();
  std::size_t seen = 0;
  for (const Nanos end_ns : turns_ns(own)) {
    seen += other.last_end_until(end_ns) > both.last_end_ns_ ? 1 : 0;
    for (; next != outer_ns.end() && *next < end_ns; ++next) add_turn(outer, *next);
    add_turn(inner, end_ns);
  }
  for (; next != outer_ns.end(); ++next) add_turn(outer, *next);
  // A barrier with generations in nearly all of these turns has seen them, and found more.
  if (10 * seen > 9 * inner.at.size()) return {true};
  return Search(both, nullptr).nesting();
}

bool CallHistory::is_followed_by(const MainLoop& own, const CallHistory& other) const {
  const std::deque<std::uint32_t>& begins = sites_.at(inner_path(own.begins)).at;
  const std::deque<std::uint32_t>& once = sites_.at(inner_path(own.once)).at;
  const std::uint32_t first = begins.front();
  for (const auto& [name, site] : other.sites_) {
    if (site.at.size() < kLeastTurns) continue;
    const bool in_loop = other.ends_ns_[site.at.back()] > ends_ns_[first];
    if (in_loop && other.ends_ns_[site.at.front()] < ends_ns_[first]) return false;
  }
  std::vector<Nanos> after_ns;  // From its last call to the one that begins the next step.
  std::size_t turns = 0;
  for (; turns < std::min(once.size(), kMostRuns); ++turns) {
    const auto next = std::ranges::upper_bound(begins, once[turns]);
    if (next == begins.end()) break;
    const Nanos last_ns = other.last_end_until(ends_ns_[*next]);
    if (last_ns > ends_ns_[*next - 1]) after_ns.push_back(ends_ns_[*next] - last_ns);
  }
  if (own.least_calls > 0 || 2 * after_ns.size() <= turns) return false;
  // With hardly any work there, whole generations will do. And if the first step had none before
  // its call, that work ends a step.
  const Nanos work_ns = median_of(std::move(after_ns));
  const Nanos first_ns = ends_ns_[first] - (first == 0 ? start_ns() : ends_ns_[first - 1]);
  return 16 * work_ns > own.covers_ns / static_cast<Nanos>(own.steps) && 2 * first_ns >= work_ns;
}

std::size_t CallHistory::times_made(std::string_view path) const {
  const auto site = sites_.find(inner_path(path));
  return site != sites_.end() ? site->second.at.size() : 0;
}

std::optional<Nanos> CallHistory::first_ns_of(const Label& call) const {
  const auto site = sites_.find(inner_path(call));
  if (site == sites_.end() || site->second.at.empty()) return std::nullopt;
  return ends_ns_[site->second.at.front()];
}

Nanos CallHistory::start_ns() const {
  return count_ == 0 ? 0 : ends_ns_.front() - details_.at(0).duration_ns;
}

Nanos CallHistory::last_end_until(Nanos time_ns) const {
  const auto after = std::ranges::upper_bound(ends_ns_, time_ns);
  return after == ends_ns_.begin() ? 0 : after[-1];
}

}  // namespace lastin
