#include "query/commands/experiment/experiment_sums.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>

#include "query/commands/experiment/moved_ops.h"
#include "query/commands/why/generation.h"
#include "query/read/sweep.h"
#include "query/routines/routine_profile.h"

namespace lastin::query {
namespace {

// What the jobs' rows say of one node, host, op or the like.
struct Subject {
  Json who;
  Json sum;  // What does not add up is from the job in which it cost most, or else the latest.
  Nanos most_lost_ns = 0;
  std::int64_t always_slow_in = 0;
  std::vector<Json> rows;  // None for a node, since there are thousands in each job.

  void add(Json row) {
    if (!who.contains("node")) rows.push_back(row);
    always_slow_in += row.value("pattern", "") == "always" ? 1 : 0;
    if (const Nanos lost_ns = row.value("lost_ns", Nanos{});
        sum.is_null() || lost_ns >= most_lost_ns) {
      most_lost_ns = lost_ns;
      std::swap(sum, row);
    }
    if (row.is_null()) return;
    const bool ranked = row.contains("lost_ns");
    for (const auto& [field, value] : row.items()) {
      Json& all = sum[field];
      if (field == "host" || field == "nodes" || field == "ranks") {
        if (all != value) all = nullptr;
      } else if (ranked && (field == "first" || field == "last")) {
        if ((value < all) == (field == "first")) all = value;
      } else if ((field.ends_with("_ns") || std::ranges::count(kCounts, field) > 0) &&
                 !value.is_null()) {
        all = add_times(all.is_null() ? 0 : all.get<Nanos>(), value);
      }
    }
    if (ranked && !sum.value("usual", false) && !row.value("usual", false) &&
        row["worst"]["excess_ns"] > sum["worst"]["excess_ns"])
      sum["worst"] = row["worst"];
  }

  static constexpr std::array<std::string_view, 6> kCounts{"steps",    "named_steps", "generations",
                                                           "led_jobs", "runs",        "last"};
};

Json who_of_row(const Json& row, const RunInfo& run) {
  if (row.contains("node")) return {{"node", row["node"]}, {"of_nodes", run.nodes}};
  for (const char* field : {"component", "file", "hosts", "host"}) {
    if (!row.contains(field)) continue;
    Json name = row[field];
    if (name.is_array()) std::sort(name.begin(), name.end());
    return Json::object({{field, std::move(name)}});
  }
  if (row.contains("routine")) return {{"routine", row["routine"]}, {"callers", row["callers"]}};
  if (!row.contains("kind")) return Json::object();
  return {{"kind", row["kind"]}, {"op", row["op"]}, {"source", row["source"]}};
}

bool takes_part(const Json& who, const RunInfo& run) {
  const auto has_host = [&](const Json& name) {
    return name.is_null() ||
           std::ranges::count(run.hosts, name.get<std::string>(), &HostInfo::name) > 0;
  };
  const Json ends = who.value("hosts", Json::array());
  return who.value("of_nodes", run.nodes) == run.nodes && has_host(who.value("host", Json())) &&
         std::all_of(ends.begin(), ends.end(), has_host);
}

// Gathers the jobs' rows by what they are about.
class Subjects {
 public:
  explicit Subjects(const Experiment& experiment) : doubt(experiment.doubt), of_(experiment) {}

  void add(const ExperimentJob& job, Listing<Json> rows) {
    if (doubt.empty()) doubt = rows.doubt;
    runs_.push_back(job.source.run.get());
    if (of_.jobs.size() > 1 && !rows.items.empty() &&
        who_of_row(rows.items[0], *runs_.back()).contains("op"))
      follow(moved_.add_job(job.source));
    for (Json& row : rows.items) {
      Json who = who_of_row(row, *job.source.run);
      const auto [place, is_new] = places_.try_emplace(dump(who), all.size());
      if (is_new) all.push_back({std::move(who)});
      row["selector"] = job.selector;
      all[place->second].add(std::move(row));
    }
  }

  [[nodiscard]] Json summed(const Subject& subject) const {
    Json row = subject.sum;
    row.erase("selector");
    row.update(subject.who);
    row["run"] = of_.pattern;
    row["of_jobs"] = std::ranges::count_if(
        runs_, [&](const RunInfo* run) { return takes_part(subject.who, *run); });
    if (!subject.rows.empty()) row["jobs"] = subject.rows;
    return row;
  }

  std::vector<Subject> all;
  std::string doubt;

 private:
  void follow(const std::map<MovedOps::Op, MovedOps::Op>& moved) {
    for (std::size_t place = 0; place < all.size(); ++place) {
      Json& who = all[place].who;
      if (!who.contains("op") || !who["op"].is_string() || !who["source"].is_string()) continue;
      const auto now = moved.find({who["op"], who["source"]});
      if (now == moved.end()) continue;
      places_.erase(dump(who));
      who.update({{"op", now->second.name}, {"source", now->second.source}});
      places_.try_emplace(dump(who), place);
    }
  }

  const Experiment& of_;
  MovedOps moved_;
  std::vector<const RunInfo*> runs_;
  std::map<std::string, std::size_t> places_;
};

double number_or_zero(const Json& value) { return value.is_null() ? 0 : value.get<double>(); }

double ratio_of(const Json& part, const Json& whole) {
  return number_or_zero(part) / std::max(number_or_zero(whole), 1.0);
}

void put_largest_first(std::vector<Json>& rows, const char* field) {
  std::ranges::stable_sort(rows, std::greater(),
                           [&](const Json& row) { return number_or_zero(row[field]); });
}

void renumber_step(Json& step, const ExperimentJob& job) {
  const Generation own = step["generation"];
  step.update(
      {{"generation", own + job.shift}, {"selector", job.selector}, {"run_generation", own}});
  step["barrier"] = job.source.barrier();
  if (!job.number_doubt().empty()) step.emplace("number_doubt", job.number_doubt());
}

// Calls take(job, ask(job, its range)) for the jobs in order, and asks about several at once.
void each_answer(const Experiment& experiment, Range range, auto ask, auto take) {
  // A ranking's tables grow with the job's nodes.
  constexpr std::uint32_t kMostNodesAtOnce = 8'192;
  constexpr std::size_t kMostJobsAtOnce = 64;
  const auto parts = experiment.parts(range);
  for (std::span rest(parts); !rest.empty();) {
    std::size_t count = 1;
    for (std::uint32_t nodes = rest[0].first->source.run->nodes;
         count < std::min(rest.size(), kMostJobsAtOnce); ++count) {
      if ((nodes += rest[count].first->source.run->nodes) > kMostNodesAtOnce) break;
    }
    std::vector<decltype(ask(experiment.jobs[0], range))> answers(count);
    on_spare_cores(count, [&](std::size_t i) { answers[i] = ask(*rest[i].first, rest[i].second); });
    for (std::size_t i = 0; i < count; ++i) take(*rest[i].first, std::move(answers[i]));
    rest = rest.subspan(count);
  }
}

// A job may lack the node, host or op that is asked for. It is a mistake only if all do.
Ranking slowest_of_jobs(const Experiment& experiment, const TopOptions& options) {
  using Scored = std::vector<std::pair<Nanos, Json>>;
  struct OfJob {
    Scored scored;
    std::string doubt;
    std::exception_ptr refusal;
  };
  const auto ask = [&](const ExperimentJob& job, Range range) -> OfJob {
    Ranking one;
    try {
      one = top({&job.source, 1}, {options.by, range, options.filter, options.limit});
    } catch (const BadInput&) {
      if (!options.filter.any()) throw;
      return {.refusal = std::current_exception()};
    }
    Scored steps;
    for (Json& row : one.items) {
      const Nanos score_ns = options.filter.any()
                                 ? row["cause"]["excess_ns"].get<Nanos>()
                                 : beyond_usual_ns(why(job.source, row["generation"]).record);
      renumber_step(row, job);
      steps.emplace_back(score_ns, std::move(row));
    }
    return {std::move(steps), one.doubt};
  };
  Ranking result;
  result.doubt = experiment.doubt;
  Scored scored;
  std::size_t unrefused = experiment.parts(options.range).size();
  each_answer(experiment, options.range, ask, [&](const ExperimentJob& /*job*/, OfJob one) {
    if (one.refusal && --unrefused == 0) std::rethrow_exception(one.refusal);
    if (result.doubt.empty()) result.doubt = one.doubt;
    std::ranges::move(one.scored, std::back_inserter(scored));
    std::ranges::stable_sort(scored, std::greater(), [](const auto& step) { return step.first; });
    scored.resize(std::min(scored.size(), options.limit));
  });
  for (auto& [score_ns, row] : scored) result.items.push_back(std::move(row));
  return result;
}

Json summed_cost(const Subjects& subjects, const Subject& subject, const Cell& steps) {
  Json row = subjects.summed(subject);
  row["share"] = std::min(ratio_of(row["lost_ns"], steps.total_ns), 1.0);
  if (row.contains("of_steps")) row["of_steps"] = steps.saved;
  const std::string pattern = row.value("pattern", "");
  if ((pattern == "always" && row["of_jobs"] != subject.always_slow_in) ||
      (pattern == "one-off" && ratio_of(subject.most_lost_ns, row["lost_ns"]) < 0.9))
    row["pattern"] = "recurring";
  return row;
}

// Both ratios count each job by its length.
void weigh_balance(Json& summary, const Subject& subject) {
  double known_ns = 0;
  double mean_ns = 0;
  double most_ns = 0;
  for (const Json& row : subject.rows) {
    if (row["load_balance"].is_null()) continue;
    const double work_ns =
        row["parallel_efficiency"].get<double>() * row["elapsed_ns"].get<double>();
    known_ns += row["elapsed_ns"].get<double>();
    mean_ns += work_ns;
    most_ns += work_ns / row["load_balance"].get<double>();
  }
  summary["load_balance"] = most_ns > 0 ? Json(mean_ns / most_ns) : Json();
  summary["parallel_efficiency"] = most_ns > 0 ? Json(mean_ns / known_ns) : Json();
}

// Rows of nodes or hosts get the work that they would have had if all the job's nodes had done
// alike.
void add_even_work(std::vector<Json>& rows) {
  if (rows.empty() || !rows[0].contains("host")) return;
  double work_ns = 0;
  double covered_ns = 0;
  for (const Json& row : rows) {
    work_ns += number_or_zero(row["work_ns"]);
    covered_ns += number_or_zero(row["covered_ns"]);
  }
  for (Json& row : rows)
    row["even_work_ns"] = std::llround(work_ns * ratio_of(row["covered_ns"], covered_ns));
}

Json summed_waits(const Subject& component) {
  std::map<std::string, Nanos> sums_ns;
  for (const Json& row : component.rows) {
    for (const Json& wait : row["waits_for"]) {
      Nanos& sum_ns = sums_ns[wait["component"]];
      sum_ns = add_times(sum_ns, wait["wait_ns"]);
    }
  }
  std::vector<Json> waits;
  waits.reserve(sums_ns.size());
  for (const auto& [name, sum_ns] : sums_ns)
    waits.push_back({{"component", name}, {"wait_ns", sum_ns}});
  put_largest_first(waits, "wait_ns");
  return waits;
}

}  // namespace

Ranking experiment_top(const Experiment& experiment, const TopOptions& options) {
  check_limit(options.limit, kMaxTopRows, "the limit");
  const Reader::Question question(experiment.reader());
  if (options.routine) throw BadInput("a routine is ranked in one run, and not in a chain");
  if (options.by == By::step) return slowest_of_jobs(experiment, options);
  Ranking result;
  Subjects subjects(experiment);
  Cell all_steps;
  std::optional<std::string> shared_host;
  const auto ask = [&](const ExperimentJob& job, Range range) {
    const Source& source = job.source;
    Ranking one = top({&source, 1}, {options.by, range, options.filter, kMaxTopRows});
    const SpanSums sums = sum_span(source, resolve(source, range).settled, Detail::without_chains,
                                   SummaryPart::cells_and_ops);
    return std::pair(std::move(one), sums.steps);
  };
  const auto take = [&](const ExperimentJob& job, std::pair<Ranking, Cell>&& answer) {
    auto& [one, steps] = answer;
    all_steps.saved += steps.saved;
    all_steps.total_ns = add_times(all_steps.total_ns, steps.total_ns);
    result.uncharged_ns = add_times(result.uncharged_ns, one.uncharged_ns);
    result.unexamined.merge(one.unexamined);
    result.unjudged_ops = std::max(result.unjudged_ops, one.unjudged_ops);
    if (!one.items.empty())
      shared_host = shared_host.value_or(one.shared_host) == one.shared_host ? one.shared_host : "";
    put_largest_first(one.items, "lost_ns");
    for (Json& row : one.items) {
      row["led_jobs"] = &row == one.items.data() ? 1 : 0;
      for (const char* field : {"first", "last"})
        row[field] = row[field].get<Generation>() + job.shift;
      renumber_step(row["worst"], job);
    }
    subjects.add(job, {std::move(one.items), one.doubt});
  };
  each_answer(experiment, options.range, ask, take);
  result.doubt = subjects.doubt;
  result.shared_host = shared_host.value_or("");
  std::ranges::stable_sort(subjects.all, std::greater(),
                           [](const Subject& one) { return one.sum["lost_ns"].get<Nanos>(); });
  subjects.all.resize(std::min(subjects.all.size(), options.limit));
  for (const Subject& subject : subjects.all)
    result.items.push_back(summed_cost(subjects, subject, all_steps));
  return result;
}

Listing<Json> experiment_profile(const Experiment& experiment, Range range,
                                 const ProfileOfJob& of_job) {
  const Reader::Question question(experiment.reader());
  Subjects subjects(experiment);
  Nanos elapsed_ns = 0;
  for (const auto& [job, own] : experiment.parts(range)) {
    Listing<Json> one = of_job(job->source, own);
    if (!one.items.empty())
      elapsed_ns = add_times(elapsed_ns, one.items[0].value("elapsed_ns", Nanos{}));
    add_even_work(one.items);
    subjects.add(*job, std::move(one));
  }
  Listing<Json> result{.doubt = subjects.doubt};
  const char* order = "elapsed_ns";
  for (const Subject& subject : subjects.all) {
    Json row = subjects.summed(subject);
    if (row.contains("elapsed_ns")) row["elapsed_ns"] = elapsed_ns;
    if (row.contains("load_balance")) {
      weigh_balance(row, subject);
    } else if (row.contains("component")) {
      row["waits_for"] = summed_waits(subject);
      order = "gain_ns";
    } else if (row.contains("kind")) {
      row[order = "share"] = ratio_of(row["path_ns"], elapsed_ns);
    } else {
      row[order = "relative_work"] =
          row["work_ns"].is_null() ? Json() : Json(ratio_of(row["work_ns"], row["even_work_ns"]));
    }
    result.items.push_back(std::move(row));
  }
  put_largest_first(result.items, order);
  if (!result.items.empty() && result.items[0].contains("routine")) sort_as_tree(result.items);
  return result;
}

void add_job_columns(Table& table, const std::vector<Json>& rows) {
  const auto add = [&](const char* field, std::size_t place, const char* heading, auto cell_of) {
    if (rows.empty() || !rows[0].contains(field)) return;
    std::vector<std::string> cells;
    std::ranges::transform(rows, std::back_inserter(cells), cell_of);
    table.insert_column(place, heading, cells);
  };
  add("selector", 0, "run", [](const Json& row) { return text_of(row["selector"]); });
  add("led_jobs", 2, "worst in", [](const Json& row) {
    return fmt::format("{} of {}", text_of(row["led_jobs"]), count_text(row["of_jobs"], "job"));
  });
  add("relative_work", 2, ">work over mean", [](const Json& row) {
    const Json& ratio = row["relative_work"];
    return ratio.is_null() ? "?" : fmt::format("{:.3f}", ratio.get<double>());
  });
  add("relative_work", 2, ">jobs", [](const Json& row) { return text_of(row["of_jobs"]); });
  add("of_nodes", 1, ">of", [](const Json& row) { return text_of(row["of_nodes"]); });
}

}  // namespace lastin::query
