#include "serve/report.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sodium.h>

#include <algorithm>
#include <boost/beast/zlib/deflate_stream.hpp>
#include <map>
#include <set>

#include "query/commands/profile/job_profile.h"
#include "query/commands/profile/overview.h"
#include "query/commands/profile/profile.h"
#include "query/commands/why/explain.h"
#include "query/commands/why/phases.h"
#include "query/live/catalog.h"
#include "query/read/spare_cores.h"
#include "query/routines/routine_profile.h"
#include "query/steps/derived_steps.h"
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
constexpr std::size_t kStepsWithRoutines = 10;
constexpr std::size_t kMostReportSteps = 1000;
// More than the list of them takes, which is added last.
constexpr std::size_t kSlowListBytes = 32 * kMostReportSteps;

constexpr std::size_t kLeastBytesForSteps = 1'000'000;
constexpr std::array<std::string_view, 6> kRankings{"step", "node", "host", "op", "link", "file"};
// Of those that are explained at once, before it is known whether they fit.
constexpr std::size_t kStepsToAThread = 8;
// The lists lead to steps all over the run, and each needs its whole block worked out.
constexpr std::size_t kBytesOfKeptSteps = std::size_t{256} << 20;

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
    if (source_.derived) source_.derived->keep_bytes(kBytesOfKeptSteps);
    add_run();
    std::map<std::string, Json> main = main_answers();
    for (const char* question :
         {"breakdown", "profile?summary=true", "components", "profile?by=component", "job"}) {
      if (main.contains(question)) add(question, std::move(main[question]));
    }
    std::vector<Generation> later;
    add_rankings(main, later);
    add("heatmap", std::move(main.at("heatmap")));
    Json buckets = add("overview", std::move(main.at("overview")))["buckets"];
    for (const Json& bucket : buckets) {
      if (bucket["slow"] > 0) steps_.push_back(bucket["slowest"]);
    }
    steps_.insert(steps_.end(), later.begin(), later.end());
    add_delays_of(main.at("profile?by=op").at("rows"));
    for (const char* question : {"profile?by=op", "profile?by=routine", "profile?by=node"}) {
      if (main.contains(question)) add_table(question, std::move(main[question]));
    }
    add_steps();
    return fmt::format(kReportPage, page_style(), fmt::join(answers_, ",\n"), page_script());
  }

 private:
  using Questions = std::vector<std::pair<std::string, std::function<Json()>>>;
  struct StepEntries {
    std::string text;
    bool is_slow = false;
  };

  static std::map<std::string, Json> answer_together(const Questions& questions) {
    std::vector<Json> answers(questions.size());
    query::on_spare_cores(questions.size(),
                          [&](std::size_t i) { answers[i] = questions[i].second(); });
    std::map<std::string, Json> by_question;
    for (std::size_t i = 0; i < questions.size(); ++i)
      by_question[questions[i].first] = std::move(answers[i]);
    return by_question;
  }

  // Those that depend on no other.
  [[nodiscard]] std::map<std::string, Json> main_answers() const {
    const auto rows = query::rows_json;
    Questions questions{
        {"breakdown", [&] { return query::breakdown(source_, {}, 48); }},
        {"profile?summary=true", [&] { return rows(query::profile_summary(source_, {}, nodes_)); }},
        {"components", [&] { return rows(query::component_list(source_)); }},
        {"heatmap", [&] { return query::heatmap(source_, {}, 160, kReportCulprits); }},
        {"overview", [&] { return query::overview(source_, {}, 600); }},
        {"profile?by=op", [&] { return rows(query::profile(source_, By::op, {}, nodes_)); }},
        {"profile?by=node", [&] { return rows(query::profile(source_, By::node, {}, nodes_)); }}};
    if (source_.run->mpi) {
      questions.emplace_back("profile?by=component",
                             [&] { return rows(query::profile_by_component(source_, {})); });
      questions.emplace_back("profile?by=routine",
                             [&] { return rows(query::profile_by_routine(source_, {})); });
      questions.emplace_back("job", [&] { return rows(query::job_profile(source_)); });
    }
    for (const std::string_view by : kRankings) {
      questions.emplace_back(ranking_question(by), [this, by] {
        return ranking({.by = query::parse_by(by), .limit = kReportRows});
      });
    }
    return answer_together(questions);
  }

  static std::string ranking_question(std::string_view by) { return fmt::format("top?by={}", by); }

  static std::string entry(std::string_view question, const Json& answer) {
    return fmt::format(R"("{}":"{}")", question, packed(query::dump(answer)));
  }

  Json add(std::string_view question, Json answer) {
    if (!answer["doubt"].is_null()) throw Unsure(answer["doubt"].get<std::string>());
    answers_.push_back(entry(question, answer));
    added_.emplace(question);
    room_bytes_ -= std::min(room_bytes_, answers_.back().size() + 2);
    return answer;
  }

  void add_run() {
    Listing<Json> runs =
        query::runs(*source_.reader, source_.run->name + "@" + to_hex(source_.run->id));
    runs.items.at(0).update({{"barriers", Json::array({source_.barrier()})}, {"steps", false}});
    if (runs.items[0].contains("loops")) {
      runs.items[0]["loops"] =
          source_.log.holds_steps() ? runs.items[0]["barriers"] : Json::array();
    }
    add("runs", query::rows_json(runs));
  }

  // Of any number of rows. The page sums them up, so it has all or none.
  void add_table(std::string_view question, Json answer) {
    const std::size_t room_bytes = room_bytes_;
    add(question, std::move(answer));
    if (room_bytes_ >= kLeastBytesForSteps) return;
    answers_.pop_back();
    room_bytes_ = room_bytes;
  }

  [[nodiscard]] Json ranking(const query::TopOptions& options) const {
    Json answer = query::ranking_json(query::top({&source_, 1}, options));
    answer["most_rows"] = options.limit;
    return answer;
  }

  void add_rankings(const std::map<std::string, Json>& main, std::vector<Generation>& later) {
    const auto culprits = [&](std::string_view by) {
      const auto& rows = main.at(ranking_question(by)).at("rows").get_ref<const Json::array_t&>();
      return std::span(rows).first(by == "step" ? 0 : std::min(rows.size(), kReportCulprits));
    };
    Questions questions;
    for (const std::string_view by : kRankings) {
      for (const Json& culprit : culprits(by)) {
        if (auto question = steps_of(by, culprit)) questions.push_back(std::move(*question));
      }
    }
    const std::map<std::string, Json> of_culprits = answer_together(questions);
    const auto want = [&](const Json& rows, std::size_t first) {
      for (std::size_t i = 0; i < rows.size(); ++i) {
        (i < first ? steps_ : later).push_back(rows[i]["generation"]);
      }
    };
    for (const std::string_view by : kRankings) {
      const Json answer = add(ranking_question(by), main.at(ranking_question(by)));
      if (by == "step") want(answer["rows"], kFirstSlowSteps);
      for (const Json& culprit : culprits(by)) {
        steps_.push_back(culprit["worst"]["generation"]);
        if (const auto asked = steps_of(by, culprit))
          want(add(asked->first, of_culprits.at(asked->first))["rows"], kFirstStepsOfCulprit);
      }
    }
  }

  // The first rows of the table of ops lead to the steps that they delayed.
  void add_delays_of(const Json& ops) {
    Questions questions;
    for (std::size_t i = 0; i < std::min(ops.size(), kReportCulprits); ++i) {
      auto asked = ops[i]["noise_ns"] > 0 ? steps_of("op", ops[i]) : std::nullopt;
      if (asked && !added_.contains(asked->first)) questions.push_back(std::move(*asked));
    }
    for (auto& [question, answer] : answer_together(questions)) {
      const Json steps = add(question, std::move(answer))["rows"];
      if (!steps.empty()) steps_.push_back(steps[0]["generation"]);
    }
  }

  [[nodiscard]] std::optional<Questions::value_type> steps_of(std::string_view by,
                                                              const Json& culprit) const {
    if (by == "link" || by == "file" || (by == "host" && culprit["host"].is_null())) return {};
    query::TopOptions options{.limit = kStepsOfCulprit};
    std::string question = ranking_question("step");
    const auto field = [&](const char* name) {
      std::string value = query::text_of(culprit[name]);
      question += fmt::format("&{}={}", name, url_encode(value));
      return value;
    };
    if (by == "node") {
      field("node");
      options.filter.node = culprit["node"].get<NodeId>();
    } else if (by == "host") {
      options.filter.host = field("host");
    } else {
      options.filter.kind = query::parse_cause_kind(field("kind"));
      if (!culprit["op"].is_null()) options.filter.op = field("op");
    }
    return {{question, [this, options] { return ranking(options); }}};
  }

  [[nodiscard]] StepEntries entries_of(Generation step, bool with_routines) const {
    const query::Answer answer = query::why(source_, step);
    const std::string route = fmt::format("generations/{}/", raw(step));
    std::string text = entry(route + "explanation", query::explain_json(source_, answer));
    if (answer.record.step) text += ",\n" + entry(route + "phases", query::phases(source_, step));
    if (answer.record.step && with_routines) {
      text += ",\n" + entry(route + "routines",
                            query::rows_json(query::routines_against_usual(source_, step)));
    }
    return {std::move(text), query::is_over_a_tenth_longer(answer.record)};
  }

  void add_steps() {
    std::set<Generation> seen;
    std::erase_if(steps_, [&](Generation step) { return !seen.insert(step).second; });
    steps_.resize(std::min(steps_.size(), kMostReportSteps));
    std::vector<Generation> slow;
    std::vector<StepEntries> ahead;  // The next last.
    for (std::size_t next = 0; next < steps_.size(); ++next, ahead.pop_back()) {
      if (ahead.empty()) {
        ahead.resize(std::min(steps_.size() - next, kStepsToAThread * query::reading_threads()));
        query::on_spare_cores(ahead.size(), [&](std::size_t i) {
          ahead.rbegin()[i] = entries_of(steps_[next + i], next + i < kStepsWithRoutines);
        });
      }
      StepEntries& step = ahead.back();
      if (step.text.size() + kSlowListBytes > room_bytes_) break;
      room_bytes_ -= step.text.size() + 2;
      answers_.push_back(std::move(step.text));
      if (step.is_slow) slow.push_back(steps_[next]);
    }
    std::ranges::sort(slow);
    add("slow", {{"generations", slow}});
  }

  const query::Source& source_;
  std::optional<NodeSet> nodes_;
  std::size_t room_bytes_;
  std::vector<std::string> answers_;
  std::set<std::string> added_;    // Their questions, but for those about one step.
  std::vector<Generation> steps_;  // That a view leads to, the most wanted first.
};

}  // namespace

std::string report_html(const query::Source& source, const std::optional<NodeSet>& nodes,
                        std::size_t most_bytes) {
  const Reader::Question question(*source.reader);
  return Report(source, nodes, most_bytes).html();
}

}  // namespace lastin::serve
