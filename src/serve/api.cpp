#include "serve/api.h"

#include <fmt/format.h>

#include <algorithm>

#include "query/catalog.h"
#include "query/compare.h"
#include "query/explain.h"
#include "query/list.h"
#include "query/overview.h"
#include "query/perfetto.h"
#include "query/top.h"
#include "serve/call.h"

namespace lastin::serve {
namespace {

using query::Json;

Response json(const Json& value) { return {.body = query::dump(value) + '\n'}; }

Response rows(Listing<Json> listing) {
  return json({{"rows", std::move(listing.items)}, {"doubt", query::text_or_null(listing.doubt)}});
}

Response runs(const Call& call) { return rows(query::runs(call.sources.reader())); }

Response barriers(const Call& call) {
  return rows(query::barriers(call.sources.reader(), call.run()));
}

Response top_of(const std::vector<query::Source>& sources, const Call& call) {
  query::TopOptions options{.by = query::parse_by(call.text("by").value_or("step")),
                            .range = call.range(),
                            .filter = {.host = call.text("host"), .op = call.text("op")}};
  options.limit = call.limit();
  if (const auto kind = call.text("kind")) options.filter.kind = query::parse_cause_kind(*kind);
  if (const auto node = call.number("node")) {
    if (*node >= kMaxNodes) throw BadInput(fmt::format("node must be below {}", kMaxNodes));
    options.filter.node = static_cast<NodeId>(*node);
  }
  return rows(query::top(sources, options));
}

Response run_top(const Call& call) {
  return top_of(query::open_barriers(call.sources.reader(), call.run(), ""), call);
}

Response top(const Call& call) { return top_of({call.source()}, call); }

Response overview(const Call& call) {
  return json(query::overview(call.source(), call.range(), call.number("buckets").value_or(500)));
}

Response heatmap(const Call& call) {
  return json(query::heatmap(call.source(), call.range(), call.number("columns").value_or(100),
                             call.number("rows").value_or(16)));
}

Response compare(const Call& call) {
  const auto before = call.text("before");
  if (!before) throw BadInput("name the run to compare with, as in ?before=RUN");
  return json(
      query::compare(call.sources.open(*before, call.barrier()), call.source(), call.limit()));
}

Response why(const Call& call) {
  const auto source = call.source();
  return {.body = query::why_json(source, query::why(source, call.generation()))};
}

// The words come with the record that they describe, since a pending one may change meanwhile.
Response explanation(const Call& call) {
  const auto source = call.source();
  const auto answer = query::why(source, call.generation());
  Json words = query::explain_json(source, answer);
  words["record"] = Json::parse(query::why_json(source, answer));
  return json(words);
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

Response exported(const Call& call) {
  const auto format = call.text("format");
  if (format == "perfetto") {
    return {.stream = std::bind_front(query::export_perfetto, call.source(), call.range()),
            .download_as = "lastin-trace.json"};
  }
  if (format != "csv") throw BadInput("format must be csv or perfetto");
  const query::ListOptions options{call.range(), query::ListFormat::csv};
  return {.type = "text/csv",
          .stream = std::bind_front(query::list, call.source(), options),
          .download_as = "lastin-steps.csv"};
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
    return std::vector<std::string_view>{"by", "from", "to", "limit", "node", "host", "kind", "op"};
  };
  static const std::vector<Route> table{
      {{"api", "runs"}, {}, runs},
      {{"api", "runs", "RUN", "barriers"}, {}, barriers},
      {{"api", "runs", "RUN", "top"}, ranking(), run_top},
      {of_barrier({"top"}), ranking(), top},
      {of_barrier({"overview"}), {"from", "to", "buckets"}, overview},
      {of_barrier({"heatmap"}), {"from", "to", "columns", "rows"}, heatmap},
      {of_barrier({"compare"}), {"before", "limit"}, compare},
      {of_barrier({"export"}), {"format", "from", "to"}, exported},
      {of_barrier({"generations"}), {"from", "to", "chains"}, generations},
      {of_barrier({"generations", "G"}), {}, why},
      {of_barrier({"generations", "G", "explanation"}), {}, explanation},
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

// A misspelt `from` would otherwise give an answer about the whole run.
void check_parameters(const Route& route, const Request& request) {
  for (const auto& [name, value] : request.query) {
    if (name == "token" || name == "run" || name == "barrier") continue;
    if (std::ranges::count(route.parameters, name) > 0) continue;
    throw BadInput(fmt::format("unknown parameter {:?}: this route takes {}{}", name,
                               route.parameters.empty() ? "none" : "",
                               fmt::join(route.parameters, ", ")));
  }
}

}  // namespace

Response Api::answer(const Request& request) {
  const Route& route = find_route(request);
  check_parameters(route, request);
  const std::unique_lock querying(std::ranges::count(route.path, "G") > 0 ? lookups_ : queries_);
  Response response;
  try {
    response = route.answer({sources_, request});
  } catch (const NotFound& error) {
    throw HttpError(404, error.what());
  }
  if (response.stream) {
    response.stream = [this, stream = std::move(response.stream)](const Response::Write& write) {
      const std::unique_lock downloading(downloads_, std::try_to_lock);
      if (!downloading) {
        throw HttpError(429, fmt::format("{} downloads are under way: try again when one has ended",
                                         kMaxDownloads));
      }
      stream(write);
    };
  }
  return response;
}

}  // namespace lastin::serve
