#include "query/commands/profile/job_profile.h"

#include <fmt/format.h>

#include "query/commands/profile/profile.h"
#include "query/commands/why/generation.h"
#include "query/read/fact_pieces.h"
#include "query/read/words.h"
#include "query/steps/derived_steps.h"
#include "query/steps/step_source.h"
#include "record/job_outline.h"

namespace lastin::query {
namespace {

struct JobPhase {
  std::string_view name;
  std::string_view words;
};
constexpr std::array<JobPhase, 4> kJobPhases = {{{"before_init", "before MPI_Init"},
                                                 {"set_up", "set-up"},
                                                 {"steps", "steps"},
                                                 {"after_steps", "after the last step"}}};

void merge_outline(JobOutline& all, const JobOutline& host) {
  all.born_ns = std::min(all.born_ns, host.born_ns);
  if (host.before_init.to_ns > all.before_init.to_ns) all.before_init = host.before_init;
  all.began_ns = std::max(all.began_ns, host.began_ns);
  all.until_ns = std::max(all.until_ns, host.until_ns);
  all.ended |= host.ended;
  all.longest.insert(all.longest.end(), host.longest.begin(), host.longest.end());
}

// Of all hosts together.
std::optional<JobOutline> read_outline(const Source& source, std::string& doubt) {
  std::optional<JobOutline> all;
  each_fact_piece(source, kOutlineLog, doubt, [&](std::string_view piece) {
    const JobOutline host = decode_job_outline(piece);
    all ? merge_outline(*all, host) : void(all = host);
  });
  return all;
}

void set_rank(Json& row, const Source& source, NodeId rank) {
  row.update({{"node", rank}, {"host", text_or_null(source.host_of(rank))}});
}

// Unless the row has a longer one already.
void set_longest(Json& row, const Source& source, const JobOutline& outline, Period phase) {
  for (const JobOutline::Work& work : outline.longest) {
    const Nanos part_ns = phase.within({work.from_ns, work.to_ns}).length_ns();
    // The phase then went to something unrecorded, such as the last work of a rank that was killed.
    if (part_ns < phase.length_ns() / 100) continue;
    if (part_ns <= (row["op_ns"].is_null() ? 0 : row["op_ns"].get<Nanos>())) continue;
    set_rank(row, source, work.rank);
    row.update(
        {{"op", work.op.name()}, {"source", text_or_null(work.op.source())}, {"op_ns", part_ns}});
  }
}

// What a generation's path spent in ops that their ranks run in each of that many steps.
Nanos in_ops_of_loop_ns(const Source& source, const Chain& chain, std::uint64_t steps) {
  std::map<std::pair<NodeId, std::uint64_t>, std::uint64_t> runs;
  for (const Link& link : chain.links) runs[{link.node, link.op.hash()}] = 0;
  const auto count = [&](const TotalsWindow& window) {
    for (const OpTotals& row : window.rows) {
      const auto found = runs.find({row.node, window.ops[row.op].hash()});
      if (found != runs.end()) found->second += row.runs;
    }
  };
  RunTotals(source).each_of_nodes({{0, std::numeric_limits<Nanos>::max()}}, count);
  Nanos sum_ns = 0;
  for (const Link& link : chain.links) {
    if (runs[{link.node, link.op.hash()}] >= steps)
      sum_ns = add_times(sum_ns, add_times(link.duration_ns, link.wait_ns));
  }
  return sum_ns;
}

// Unless it is marked, the first step begins with a generation, which takes in all set-up since the
// one before. That is what it has beyond a whole usual step, and beyond the loop's own ops.
Nanos set_up_in_first_step_ns(const Source& source, Span steps) {
  const Record first = why(source, steps.from).record;
  if (!first.step || first.call.name().empty() || !first.usual_ns) return 0;
  const Record opening = why(barrier_of(source, *first.step), first.step->first).record;
  if (opening.duration_ns <= *first.usual_ns || opening.chains.empty()) return 0;
  if (opening.triggered_ns - opening.duration_ns != first.triggered_ns - first.duration_ns)
    return 0;
  const Nanos loop_ns = in_ops_of_loop_ns(source, opening.chains.front(), steps.size());
  return std::max<Nanos>(opening.duration_ns - std::max(loop_ns, *first.usual_ns), 0);
}

void set_path_leaders(Json& row, const Source& source, Range range, std::string& doubt) {
  const Listing<Json> ops = profile_by_op(source, range);
  const Listing<Json> ranks = profile(source, By::node, range, all_nodes(*source.run));
  if (doubt.empty()) doubt = ops.doubt.empty() ? ranks.doubt : ops.doubt;
  const auto op =
      std::ranges::find_if(ops.items, [](const Json& one) { return !one["op"].is_null(); });
  if (op != ops.items.end())
    row.update({{"op", op->at("op")}, {"source", op->at("source")}, {"op_ns", op->at("path_ns")}});
  const auto path_ns = [](const Json& one) { return one["path_ns"].get<Nanos>(); };
  const auto rank = std::ranges::max_element(ranks.items, {}, path_ns);
  if (rank != ranks.items.end() && path_ns(*rank) > 0)
    set_rank(row, source, rank->at("node").get<NodeId>());
}

}  // namespace

Listing<Json> job_profile(const Source& source) {
  if (!source.run->mpi) throw BadInput("only an MPI run has a profile of the whole job");
  Window window = resolve(source, {});
  // A communicator's generations may as well be the set-up's.
  if (!source.reads_as_steps()) window.settled = {};
  Listing<Json> result;
  result.doubt = window.doubt;
  const std::optional<JobOutline> found = read_outline(source, result.doubt);
  JobOutline outline = found.value_or(JobOutline{});
  // An agent tells of its ranks' end also if they were killed, or if steps are still to come.
  const auto saved = source.derived
                         ? source.derived->saved_run()
                         : std::make_shared<const StoredRun>(*source.reader, source.run->id);
  outline.ended = outline.ended && saved->closed && !saved->cut_short;
  Period steps = window.settled.empty() ? Period{} : period_of(source, window.settled);
  const bool has_steps = steps.length_ns() > 0;
  const Nanos late_set_up_ns =
      window.settled.size() > 1 ? set_up_in_first_step_ns(source, window.settled) : 0;
  steps.from_ns += late_set_up_ns;

  // Where each phase begins, and the last one ends.
  std::array<Nanos, kJobPhases.size() + 1> bounds_ns = {
      outline.born_ns, outline.before_init.to_ns, has_steps ? steps.from_ns : outline.until_ns,
      steps.to_ns, outline.ended ? outline.until_ns : 0};
  for (std::size_t i = 1; i < bounds_ns.size(); ++i)
    bounds_ns.at(i) = std::max(bounds_ns.at(i), bounds_ns.at(i - 1));
  const auto period = [&](std::size_t i) { return Period{bounds_ns.at(i), bounds_ns.at(i + 1)}; };
  const Nanos elapsed_ns = bounds_ns.back() - bounds_ns.front();
  // Nothing tells where a dropped step began or ended. With no steps, a loop may have gone unseen.
  const auto is_saved = [&](Generation step) {
    return !window.settled.empty() && why(source, step).state == State::saved;
  };
  const bool has_first = is_saved(window.settled.from);
  const bool has_last = is_saved(window.settled.last());
  const std::array known = {found.has_value(), has_first, has_first && (has_last || !outline.ended),
                            has_last && outline.ended};
  std::vector<Json>& rows = result.items;
  for (std::size_t i = 0; i < kJobPhases.size(); ++i) {
    Json row = {
        {"run", source.run->name}, {"barrier", source.barrier()}, {"phase", kJobPhases.at(i).name}};
    for (const char* field : {"duration_ns", "share", "node", "host", "op", "source", "op_ns"})
      row[field] = nullptr;
    if (known.at(i)) {
      row["duration_ns"] = period(i).length_ns();
      row["share"] = Period{bounds_ns.front(), bounds_ns.back()}.share_in(period(i));
    }
    row.update({{"elapsed_ns", elapsed_ns}, {"complete", outline.ended}});
    rows.push_back(std::move(row));
  }

  const auto after_set_up =
      late_set_up_ns > 0 ? std::optional(window.settled.from + 1) : std::nullopt;
  if (has_steps)
    set_path_leaders(rows[2], source, {after_set_up, window.settled.last()}, result.doubt);
  if (!found) return result;
  set_rank(rows[0], source, outline.before_init.rank);
  rows[0].update({{"op", "work up to MPI_Init"}, {"op_ns", outline.before_init.length_ns()}});
  if (window.settled.empty()) return result;
  const Nanos init_ns = period(1).within({bounds_ns[1], outline.began_ns}).length_ns();
  rows[1].update({{"op", "MPI_Init"}, {"op_ns", init_ns}});
  if (has_first) set_longest(rows[1], source, outline, period(1));
  if (has_last) set_longest(rows[3], source, outline, period(3));
  return result;
}

std::string job_profile_text(const std::vector<Json>& rows) {
  Table table({"phase", ">time", ">share", ">slowest rank", ">op's time", "op"});
  for (std::size_t i = 0; i < rows.size(); ++i) {
    const Json& row = rows[i];
    const bool known = !row["duration_ns"].is_null();
    const bool has_op = !row["op"].is_null();
    table.row({std::string(kJobPhases.at(i).words),
               known ? time_text(row["duration_ns"]) : "not known",
               known ? fmt::format("{:.1f}%", 100 * row["share"].get<double>()) : "-",
               row["node"].is_null() ? "-" : text_of(row["node"]),
               has_op ? time_text(row["op_ns"]) : "-", has_op ? text_of(row["op"]) : "-"});
  }
  const std::string elapsed = time_text(rows.at(0)["elapsed_ns"]);
  return table.str() +
         (rows[0]["complete"].get<bool>()
              ? fmt::format(
                    "The job took {}, from its first rank's start to the end of recording.\n",
                    elapsed)
              : fmt::format("These {} are not the whole job, whose end is not recorded.\n",
                            elapsed));
}

}  // namespace lastin::query
