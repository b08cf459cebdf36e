#include "serve/api.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <malloc.h>

#include <algorithm>
#include <chrono>
#include <sstream>
#include <thread>

#include "query/commands/compare/compare.h"
#include "query/commands/compare/counterpart.h"
#include "query/commands/experiment/experiment_sums.h"
#include "query/commands/experiment/experiment_why.h"
#include "query/commands/export/list.h"
#include "query/commands/export/perfetto.h"
#include "query/commands/export/rank_table.h"
#include "query/commands/profile/job_profile.h"
#include "query/commands/profile/overview.h"
#include "query/commands/profile/profile.h"
#include "query/commands/top/top.h"
#include "query/commands/why/explain.h"
#include "query/commands/why/phases.h"
#include "query/live/barrier_status.h"
#include "query/live/catalog.h"
#include "query/routines/routine_profile.h"
#include "query/steps/components.h"
#include "query/steps/step_source.h"
#include "query/totals/at_time.h"
#include "serve/call.h"
#include "store/reader/run_pattern.h"

namespace lastin::serve {
namespace {

using query::Json;
using query::Listing;

// A shorter one cannot have filled much memory.
constexpr std::chrono::milliseconds kLongQuery(100);

constexpr std::chrono::milliseconds kBetweenLooksAtShared(10);

Response json(const Json& value) {
  return {.body = query::dump(value) + '\n',
          .in_doubt = value.contains("doubt") && !value["doubt"].is_null()};
}

Response rows(const Listing<Json>& listing) { return json(query::rows_json(listing)); }

Response runs(const Call& call) { return rows(query::runs(call.sources.reader())); }

Response jobs(const Call& call) {
  return rows(query::experiment_runs(call.sources.reader(), call.run(), call.job_opener()));
}

Response barriers(const Call& call) {
  return rows(query::barriers(call.sources.reader(), call.run()));
}

Response status(const Call& call) {
  const RunId run = call.sources.reader().find_run(call.run()).info.id;
  const Status now = read_status(*call.sources.connect(), run);
  Listing<Json> listing{.doubt = now.doubt};
  for (const query::StatusRow& row : query::status_rows(call.sources.reader(), now.barriers)) {
    listing.items.push_back(row.json);
    listing.items.back()["text"] = row.text;
  }
  return rows(listing);
}

NodeId parse_node(std::string_view text) {
  const std::uint64_t node = raw(query::parse_generation(text, "node"));
  if (node >= kMaxNodes) throw BadInput(fmt::format("node must be below {}", kMaxNodes));
  return static_cast<NodeId>(node);
}

Response top_of(const std::function<std::vector<query::Source>()>& open, const Call& call) {
  query::TopOptions options{.by = query::parse_by(call.text("by").value_or("step")),
                            .range = call.range(),
                            .filter = {.host = call.text("host"), .op = call.text("op")}};
  options.limit = call.limit();
  options.routine = call.text("routine");
  if (const auto kind = call.text("kind")) options.filter.kind = query::parse_cause_kind(*kind);
  if (const auto node = call.text("node")) options.filter.node = parse_node(*node);
  std::istringstream except(call.text("except").value_or(""));
  for (std::string node; std::getline(except, node, ',');)
    options.filter.except.add(parse_node(node));
  options.filter.on_path = call.flag("on_path");
  if (options.filter.on_path && !options.filter.op) throw BadInput("on_path needs an op");
  if (const auto experiment = call.experiment())
    return json(query::ranking_json(query::experiment_top(*experiment, options)));
  const std::vector<query::Source> sources = open();
  const query::Ranking found = query::top(sources, options);
  return options.by == query::By::step ? rows(found) : json(query::ranking_json(found));
}

Response run_top(const Call& call) {
  return top_of([&] { return query::open_barriers(call.sources.reader(), call.run(), ""); }, call);
}

Response top(const Call& call) {
  return top_of([&] { return std::vector{call.source()}; }, call);
}

Response profile(const Call& call) {
  const auto by = call.text("by");
  if (by && call.flag("summary")) throw BadInput("give by or summary=true, not both");
  if (call.text("routine") && call.flag("summary")) throw BadInput("a routine has no summary");
  const auto rows_of = [&](const query::Source& source, query::Range range) {
    std::optional<NodeSet> nodes;
    if (const auto name = call.text("component"))
      nodes = query::ranks_of_component(*source.reader, *source.run, *name);
    if (call.flag("summary")) return query::profile_summary(source, range, nodes);
    return query::profile_by_word(source, by.value_or("op"), range, call.text("routine"), nodes);
  };
  const auto experiment = call.experiment();
  Listing<Json> listing = experiment ? query::experiment_profile(*experiment, call.range(), rows_of)
                                     : rows_of(call.source(), call.range());
  if (call.text("limit")) {
    query::check_limit(call.limit(), query::kMaxTopRows, "the limit");
    query::keep_first_rows(listing.items, call.limit());
  }
  return rows(listing);
}

Response job(const Call& call) { return rows(query::job_profile(call.source())); }

Response components(const Call& call) { return rows(query::component_list(call.source())); }

Response overview(const Call& call) {
  return json(query::overview(call.source(), call.range(), call.number("buckets").value_or(500)));
}

Response heatmap(const Call& call) {
  return json(query::heatmap(call.source(), call.range(), call.number("columns").value_or(100),
                             call.number("rows").value_or(16)));
}

Response breakdown(const Call& call) {
  return json(query::breakdown(call.source(), call.range(), call.number("columns").value_or(32)));
}

Response at_time(const Call& call) {
  const auto time = call.text("time");
  if (!time) throw BadInput("name the time, as in ?time=14:30");
  if (const auto experiment = call.experiment())
    return {.body = query::experiment_why_json(query::experiment_step_at(*experiment, *time))};
  const auto source = call.source();
  const Nanos time_ns = query::parse_time_in_run(*time, source);
  const Generation found = query::generation_at(source, time_ns);
  const query::Period period = query::period_of(source, {found, found + 1});
  return json({{"generation", found}, {"from_ns", period.from_ns}, {"to_ns", period.to_ns}});
}

// The main loop may be `step` in one run, and `step@main:9` in one whose set-up took longer.
query::Source namesake(const query::Source& source, const std::string& run, const Call& call) {
  Reader& reader = call.sources.reader();
  if (source.log.holds_steps()) {
    const auto own = query::find_steps(reader, source.run);
    const auto others =
        query::find_steps(reader, std::make_shared<const RunInfo>(reader.find_run(run).info));
    if ((call.text("component") || (own && own->log == source.log)) && others &&
        others->log.holds_steps())
      return *others;
  }
  return call.sources.open(run, call.barrier()).source;
}

Response compare(const Call& call) {
  const auto before = call.text("before");
  if (!before) throw BadInput("name the run to compare with, as in ?before=RUN");
  const std::string by = call.text("by").value_or("op");
  if (by != "op" && by != "routine") throw BadInput("by must be op or routine");
  query::Windows windows{call.range(), call.range(), call.text("routine"), by == "routine"};
  if (const auto from = call.number("before_from")) windows.before.from = Generation{*from};
  if (const auto to = call.number("before_to")) windows.before.to = Generation{*to};
  const query::Source after = call.source();
  return json(query::compare(query::counterpart(after, namesake(after, *before, call)), after,
                             call.limit(), windows));
}

Response why(const Call& call) {
  if (const auto experiment = call.experiment())
    return {.body =
                query::experiment_why_json(query::experiment_step(*experiment, call.generation()))};
  const auto source = call.source();
  return {.body = query::why_json(source, query::why(source, call.generation()))};
}

Response explanation(const Call& call) {
  const auto source = call.source();
  return json(query::explain_json(source, query::why(source, call.generation())));
}

Response phases(const Call& call) { return json(query::phases(call.source(), call.generation())); }

Response routines(const Call& call) {
  return rows(query::routines_against_usual(call.source(), call.generation()));
}

template <query::Direction kDirection>
Response slow_neighbour(const Call& call) {
  const auto found = query::next_slow(call.source(), call.generation(), kDirection);
  return json({{"generation", found ? Json(raw(*found)) : Json()}});
}

Response generations(const Call& call) {
  const query::ListOptions options{call.range(), query::ListFormat::json, call.flag("chains")};
  return {.type = "application/x-ndjson",
          .stream = std::bind_front(query::list, call.source(), options)};
}

// Such as night-step-100-199.csv.
std::string file_name(const Call& call, std::string_view ending) {
  const query::Source source = call.source();
  const query::Span span = query::resolve(source, call.range()).all;
  return fmt::format("{}-{}{}{}", source.run->name, source.barrier(),
                     span.empty() ? "" : fmt::format("-{}-{}", raw(span.from), raw(span.last())),
                     ending);
}

Response exported_ranks(const Call& call) {
  if (call.text("by") != "rank" && call.text("by") != "node")
    throw BadInput("by must be rank or node");
  const std::string format = call.text("format").value_or("csv");
  if (format != "csv" && format != "json") throw BadInput("with by, format must be csv or json");
  const bool csv = format == "csv";
  const auto experiment = call.experiment();
  return {
      .type = csv ? "text/csv" : "application/x-ndjson",
      .stream = std::bind_front(
          query::export_ranks, experiment ? *experiment : query::alone(call.source()), call.range(),
          csv ? query::TableFormat::csv : query::TableFormat::json, call.text("component")),
      .download_as =
          experiment ? "experiment-ranks." + format : file_name(call, "-ranks." + format)};
}

Response exported(const Call& call) {
  if (call.text("by")) return exported_ranks(call);
  const auto format = call.text("format");
  if (format == "perfetto") {
    return {.stream = std::bind_front(query::export_perfetto, call.source(), call.range()),
            .download_as = file_name(call, ".trace.json")};
  }
  if (format != "csv") throw BadInput("format must be csv or perfetto");
  const query::ListOptions options{call.range(), query::ListFormat::csv};
  return {.type = "text/csv",
          .stream = std::bind_front(query::list, call.source(), options),
          .download_as = file_name(call, ".csv")};
}

struct Route {
  std::vector<std::string_view> path;  // A part in capitals stands for any text.
  std::vector<std::string_view> parameters;
  Response (*answer)(const Call&);
};

const std::vector<Route>& routes() {
  const auto of_barrier = [](std::vector<std::string_view> rest) {
    rest.insert(rest.begin(), {"api", "runs", "RUN", "barriers", "BARRIER"});
    return rest;
  };
  const auto ranking = [] {
    return std::vector<std::string_view>{"by",   "from", "to",     "limit",   "node",   "host",
                                         "kind", "op",   "except", "on_path", "routine"};
  };
  static const std::vector<Route> table{
      {{"api", "runs"}, {}, runs},
      {{"api", "runs", "RUN", "barriers"}, {}, barriers},
      {{"api", "runs", "RUN", "jobs"}, {}, jobs},
      {{"api", "runs", "RUN", "status"}, {}, status},
      {{"api", "runs", "RUN", "top"}, ranking(), run_top},
      {of_barrier({"top"}), ranking(), top},
      {of_barrier({"profile"}), {"by", "summary", "from", "to", "limit", "routine"}, profile},
      {of_barrier({"job"}), {}, job},
      {of_barrier({"components"}), {}, components},
      {of_barrier({"overview"}), {"from", "to", "buckets"}, overview},
      {of_barrier({"heatmap"}), {"from", "to", "columns", "rows"}, heatmap},
      {of_barrier({"breakdown"}), {"from", "to", "columns"}, breakdown},
      {of_barrier({"at"}), {"time"}, at_time},
      {of_barrier({"compare"}),
       {"before", "limit", "from", "to", "before_from", "before_to", "by", "routine"},
       compare},
      {of_barrier({"export"}), {"format", "by", "from", "to"}, exported},
      {of_barrier({"generations"}), {"from", "to", "chains"}, generations},
      {of_barrier({"generations", "G"}), {}, why},
      {of_barrier({"generations", "G", "explanation"}), {}, explanation},
      {of_barrier({"generations", "G", "phases"}), {}, phases},
      {of_barrier({"generations", "G", "routines"}), {}, routines},
      {of_barrier({"generations", "G", "next-slow"}),
       {},
       slow_neighbour<query::Direction::forward>},
      {of_barrier({"generations", "G", "previous-slow"}),
       {},
       slow_neighbour<query::Direction::back>},
  };
  return table;
}

const Route& find_route(const Request& request) {
  const auto fits = [](std::string_view pattern, std::string_view part) {
    return pattern == part || (pattern.front() >= 'A' && pattern.front() <= 'Z');
  };
  for (const Route& route : routes()) {
    if (std::ranges::equal(route.path, request.path, fits)) return route;
  }
  throw HttpError(404, "no such route: start from /api/runs, or see docs/http-api.md");
}

bool reads_totals(const Route& route, const Call& call) {
  const std::string_view last = route.path.back();
  return last == "top" ? call.text("by").value_or("step") != "step" || call.text("routine")
                       : last == "job" || last == "profile" || last == "breakdown" ||
                             last == "compare" || last == "heatmap" || last == "routines";
}

// A misspelt `from` would otherwise give an answer about the whole run.
void check_parameters(const Route& route, const Request& request) {
  for (const auto& [name, value] : request.query) {
    if (name == "token" || name == "run" || name == "barrier") continue;
    if (name == "component" && std::ranges::count(route.path, "BARRIER") > 0) continue;
    if (std::ranges::count(route.parameters, name) > 0) continue;
    throw BadInput(fmt::format("unknown parameter {:?}: this route takes {}{}", name,
                               route.parameters.empty() ? "none" : "",
                               fmt::join(route.parameters, ", ")));
  }
}

void limit_streams(Response& response, Places& places, const std::string& when_full) {
  response.stream = [&places, when_full,
                     stream = std::move(response.stream)](const Response::Write& write) {
    const std::unique_lock downloading(places, std::try_to_lock);
    if (!downloading) throw HttpError(429, when_full + ": try again when one has ended");
    stream(write);
  };
}

std::string question_of(const Request& request) {
  Request::Fields parameters = request.query;
  parameters.erase("token");
  std::string question;
  for (const std::string& part : request.path) question += '/' + url_encode(part);
  for (const auto& [name, value] : parameters) question += '&' + name + '=' + url_encode(value);
  return question;
}

// Nothing unless the answer is about one barrier of one run, and that has ended.
SharedAnswers::State final_state_of(const Call& call) {
  const bool of_one = call.request.path.size() > 4 && !is_run_pattern(call.run());
  return of_one && !call.text("before") ? call.opened().final_state : std::nullopt;
}

Response in_lane(Api::Lane lane, std::function<Response()> answer) {
  const auto found = [answer = std::move(answer)] {
    try {
      return answer();
    } catch (const NotFound& error) {
      throw HttpError(404, error.what());
    }
  };
  return {.later = found, .lane = static_cast<std::size_t>(lane)};
}

}  // namespace

Response Api::answer(const Request& request) {
  const Route& route = find_route(request);
  check_parameters(route, request);
  const Call call{sources_, request};
  const bool large = reads_totals(route, call);
  const bool lists = std::ranges::count(route.path, "BARRIER") == 0;
  const bool ranks = route.path.back() == "top" && lists;  // Over many barriers.
  const bool of_jobs = (large || route.path.back() == "jobs") && is_run_pattern(call.run());
  const auto ask = [this, request] { return run_query(request); };
  const auto asked_at = SharedAnswers::Clock::now();
  if (ranks || of_jobs) return run_shared(request, Lane::many_totals, asked_at, {});
  if (large) {
    return in_lane(Lane::run_states, [this, request, asked_at] {
      // A query's tables of totals grow with the run's nodes.
      constexpr std::uint32_t kMostNodesOfASmallRun = 64;
      const Reader::Question question(sources_.reader());
      const Call same{sources_, request};
      const bool small = same.source().run->nodes <= kMostNodesOfASmallRun;
      return run_shared(request, small ? Lane::small_totals : Lane::totals, asked_at,
                        final_state_of(same));
    });
  }
  return in_lane(route.path.back() == "barriers"           ? Lane::listings
                 : lists                                   ? Lane::run_states
                 : std::ranges::count(route.path, "G") > 0 ? Lane::lookups
                                                           : Lane::queries,
                 ask);
}

Response Api::run_shared(const Request& request, Lane lane,
                         SharedAnswers::Clock::time_point asked_at, SharedAnswers::State state) {
  auto found = answers_.ask(question_of(request), asked_at, state);
  if (auto* const response = std::get_if<Response>(&found)) return std::move(*response);
  if (auto* const turn = std::get_if<SharedAnswers::Turn>(&found)) {
    return in_lane(lane, [this, request, state, turn = std::move(*turn)] {
      return turn([&]() -> SharedAnswers::Made {
        const Response response = run_query(request);
        // The name may mean another run by now.
        const bool is_final =
            state && !response.in_doubt && final_state_of({sources_, request}) == state;
        return {response, is_final ? state : std::nullopt};
      });
    });
  }
  // In a query's lane, those who wait would keep other questions from its threads.
  const auto due = SharedAnswers::Clock::now() + kBetweenLooksAtShared;
  return in_lane(Lane::waits, [=, this] {
    std::this_thread::sleep_until(due);
    return run_shared(request, lane, asked_at, state);
  });
}

Response Api::run_query(const Request& request) {
  const Reader::Question question(sources_.reader());
  const Route& route = find_route(request);
  const Call call{sources_, request};
  const auto began = std::chrono::steady_clock::now();
  Response response = route.answer(call);
  // Each thread has a heap of its own, which would keep that room.
  if (reads_totals(route, call) || std::chrono::steady_clock::now() - began > kLongQuery)
    malloc_trim(0);
  if (response.stream && call.text("by"))
    limit_streams(response, rank_tables_, "two tables by rank are under way");
  if (response.stream)
    limit_streams(response, downloads_, fmt::format("{} downloads are under way", kMaxDownloads));
  return response;
}

}  // namespace lastin::serve
