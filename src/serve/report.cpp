#include "serve/report.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sodium.h>

#include <algorithm>
#include <boost/beast/zlib/deflate_stream.hpp>

#include "query/commands/profile/job_profile.h"
#include "query/commands/profile/overview.h"
#include "query/commands/profile/profile.h"
#include "query/commands/why/explain.h"
#include "query/commands/why/phases.h"
#include "query/live/catalog.h"
#include "serve/message.h"
#include "serve/page.h"

namespace lastin::serve {
namespace {

using query::By;
using query::Json;
using query::Listing;

constexpr std::uint64_t kReportRows = 250;
constexpr std::size_t kReportCulprits = 16;
constexpr std::uint64_t kStepsOfCulprit = 50;
// So many of a list's steps come before those of the chart.
constexpr std::size_t kFirstSlowSteps = 50;
constexpr std::size_t kFirstStepsOfCulprit = 3;
constexpr std::size_t kMostReportSteps = 1000;
// More than the list of them takes, which is added last.
constexpr std::size_t kSlowListBytes = 32 * kMostReportSteps;

constexpr std::size_t kLeastBytesForSteps = 1'000'000;

// The file may run its own script, and may ask no server for anything.
constexpr std::string_view kReportPage = R"(<!doctype html>
<html lang="en"><head><meta charset="utf-8">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; script-src 'unsafe-inline'; style-src 'unsafe-inline'">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta name="color-scheme" content="light dark">
<title>lastin</title><style>{}</style></head>
<body><div id="app"></div>
<noscript>This report needs JavaScript. Save it, and open it in a browser.</noscript>
<script id="report" type="application/json">{{{}}}</script>
<script>{}</script></body></html>
)";

// Deflated, since a chain repeats a few long names. In base64, no name can end its script element.
std::string packed(const std::string& text) {
  namespace zlib = boost::beast::zlib;
  zlib::deflate_stream stream;
  std::vector<unsigned char> bytes(stream.upper_bound(text.size()));
  zlib::z_params pass{.next_in = text.data(),
                      .avail_in = text.size(),
                      .next_out = bytes.data(),
                      .avail_out = bytes.size()};
  boost::system::error_code error;
  stream.write(pass, zlib::Flush::finish, error);
  if (error != zlib::error::end_of_stream) throw boost::system::system_error(error);
  std::string digits(sodium_base64_ENCODED_LEN(pass.total_out, sodium_base64_VARIANT_ORIGINAL), 0);
  sodium_bin2base64(digits.data(), digits.size(), bytes.data(), pass.total_out,
                    sodium_base64_VARIANT_ORIGINAL);
  digits.pop_back();
  return digits;
}

// Each answer stands under its route below the barrier, with the parameters that choose it.
// web/src/report.ts looks them up.
class Report {
 public:
  Report(const query::Source& source, std::optional<NodeSet> nodes, std::size_t most_bytes)
      : source_(source),
        nodes_(std::move(nodes)),
        room_bytes_(most_bytes - std::min(most_bytes, kReportPage.size() + page_style().size() +
                                                          page_script().size())) {}

  std::string html() {
    add_run();
    add("breakdown", query::breakdown(source_, {}, 48));
    add_rows("profile?summary=true", query::profile_summary(source_, {}, nodes_));
    add_rows("components", query::component_list(source_));
    if (source_.run->mpi) {
      add_rows("profile?by=component", query::profile_by_component(source_, {}));
      add_rows("job", query::job_profile(source_));
    }
    std::vector<Generation> later;
    add_rankings(later);
    add("heatmap", query::heatmap(source_, {}, 160, kReportCulprits));
    Json buckets = add("overview", query::overview(source_, {}, 600))["buckets"];
    for (const Json& bucket : buckets) {
      if (bucket["slow"] > 0) steps_.push_back(bucket["slowest"]);
    }
    steps_.insert(steps_.end(), later.begin(), later.end());
    add_table("profile?by=op", query::profile(source_, By::op, {}, nodes_));
    add_table("profile?by=node", query::profile(source_, By::node, {}, nodes_));
    add_steps();
    return fmt::format(kReportPage, page_style(), fmt::join(answers_, ",\n"), page_script());
  }

 private:
  static std::string entry(std::string_view question, const Json& answer) {
    return fmt::format(R"("{}":"{}")", question, packed(query::dump(answer)));
  }

  Json add(std::string_view question, Json answer) {
    if (!answer["doubt"].is_null()) throw Unsure(answer["doubt"].get<std::string>());
    answers_.push_back(entry(question, answer));
    room_bytes_ -= std::min(room_bytes_, answers_.back().size() + 2);
    return answer;
  }

  void add_rows(std::string_view question, const Listing<Json>& listing) {
    add(question, query::rows_json(listing));
  }

  void add_run() {
    Listing<Json> runs =
        query::runs(*source_.reader, source_.run->name + "@" + to_hex(source_.run->id));
    runs.items.at(0).update({{"barriers", Json::array({source_.barrier()})}, {"steps", false}});
    if (runs.items[0].contains("loops")) {
      runs.items[0]["loops"] =
          source_.log.holds_steps() ? runs.items[0]["barriers"] : Json::array();
    }
    add_rows("runs", runs);
  }

  // Of any number of rows. The page sums them up, so it has all or none.
  void add_table(std::string_view question, const Listing<Json>& listing) {
    const std::size_t room_bytes = room_bytes_;
    add_rows(question, listing);
    if (room_bytes_ >= kLeastBytesForSteps) return;
    answers_.pop_back();
    room_bytes_ = room_bytes;
  }

  Json ranking(std::string_view question, const query::TopOptions& options) {
    Json answer = query::ranking_json(query::top({&source_, 1}, options));
    answer["most_rows"] = options.limit;
    return add(question, std::move(answer))["rows"];
  }

  void add_rankings(std::vector<Generation>& later) {
    const auto want = [&](const Json& rows, std::size_t first) {
      for (std::size_t i = 0; i < rows.size(); ++i) {
        (i < first ? steps_ : later).push_back(rows[i]["generation"]);
      }
    };
    want(ranking("top?by=step", {.limit = kReportRows}), kFirstSlowSteps);
    for (const std::string_view by : {"node", "host", "op", "link", "file"}) {
      const Json rows =
          ranking(fmt::format("top?by={}", by), {.by = query::parse_by(by), .limit = kReportRows});
      for (std::size_t i = 0; i < std::min(rows.size(), kReportCulprits); ++i) {
        steps_.push_back(rows[i]["worst"]["generation"]);
        if (by != "link" && by != "file") want(steps_of(by, rows[i]), kFirstStepsOfCulprit);
      }
    }
  }

  Json steps_of(std::string_view by, const Json& culprit) {
    query::TopOptions options{.limit = kStepsOfCulprit};
    std::string question = "top?by=step";
    const auto field = [&](const char* name) {
      std::string value = query::text_of(culprit[name]);
      question += fmt::format("&{}={}", name, url_encode(value));
      return value;
    };
    if (by == "node") {
      field("node");
      options.filter.node = culprit["node"].get<NodeId>();
    } else if (by == "host") {
      if (culprit["host"].is_null()) return Json::array();
      options.filter.host = field("host");
    } else {
      options.filter.kind = query::parse_cause_kind(field("kind"));
      if (!culprit["op"].is_null()) options.filter.op = field("op");
    }
    return ranking(question, options);
  }

  void add_steps() {
    std::vector<Generation> held;
    std::vector<Generation> slow;
    for (const Generation step : steps_) {
      if (std::ranges::count(held, step) > 0) continue;
      const query::Answer answer = query::why(source_, step);
      const std::string route = fmt::format("generations/{}/", raw(step));
      std::string text = entry(route + "explanation", query::explain_json(source_, answer));
      if (answer.record.step) text += ",\n" + entry(route + "phases", query::phases(source_, step));
      if (text.size() + kSlowListBytes > room_bytes_) break;
      room_bytes_ -= text.size() + 2;
      answers_.push_back(std::move(text));
      held.push_back(step);
      if (is_slow(answer.record)) slow.push_back(step);
      if (held.size() == kMostReportSteps) break;
    }
    std::ranges::sort(slow);
    add("slow", {{"generations", slow}});
  }

  const query::Source& source_;
  std::optional<NodeSet> nodes_;
  std::size_t room_bytes_;
  std::vector<std::string> answers_;
  std::vector<Generation> steps_;  // That a view leads to, the most wanted first.
};

}  // namespace

std::string report_html(const query::Source& source, const std::optional<NodeSet>& nodes,
                        std::size_t most_bytes) {
  return Report(source, nodes, most_bytes).html();
}

}  // namespace lastin::serve
