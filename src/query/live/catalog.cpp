#include "query/live/catalog.h"

#include <fmt/chrono.h>

#include <algorithm>

#include "clock/calendar.h"
#include "query/live/hang.h"
#include "query/read/gaps.h"
#include "query/read/set_up.h"
#include "query/read/words.h"
#include "query/steps/step_source.h"
#include "record/facts.h"
#include "store/reader/run_pattern.h"

namespace lastin::query {
namespace {

constexpr std::size_t kMostGapsInRow = 100;
constexpr std::size_t kMostGapsInText = 5;

std::string utc_text(Nanos unix_ns) {
  return fmt::format("{:%FT%TZ}", fmt::gmtime(unix_ns / kSecond));
}

// With doubt, what is seen to be saved is the least that is. But no row can say "unknown".
bool can_be_shown(const Progress& progress) {
  return progress.doubt.empty() || progress.doubts_only_lone ||
         (!progress.over && progress.saved + progress.dropped > 0);
}

// Version 0.1 gave a script's failure to each of its programs, and so did not hold a note against a
// barrier that had closed in good order.
std::vector<Progress> barriers_of(Reader& reader, RunId run, std::string& doubt) {
  std::vector<Progress> logs = reader.barriers(run).at_least(doubt);
  const auto sample = std::ranges::find_if(logs, [](const Progress& progress) {
    return progress.failed_afterwards && progress.saved > 0;
  });
  try {
    if (sample == logs.end()) return logs;
    const Entry first = reader.entry(sample->log, sample->log.info.first).value_or(Entry{});
    if (first.kind != EntryKind::batch || !first.bytes.starts_with('\1')) return logs;
  } catch (const Unsure&) {
    return logs;
  }
  for (Progress& progress : logs) {
    if (progress.failed_afterwards) progress.failure.clear();
  }
  return logs;
}

Json gaps_json(Reader& reader, std::span<const Progress> barriers) {
  Json gaps = Json::array();
  std::uint64_t unlisted = 0;
  for (const Progress& progress : barriers) {
    unlisted += progress.dropped;
    if (gaps.size() == kMostGapsInRow) continue;
    if (!progress.doubt.empty() && !progress.doubts_only_lone) continue;
    try {
      for (const Gap& gap : find_gaps(reader, progress, kMostGapsInRow - gaps.size())) {
        unlisted -= gap.span.size();
        const Reason reason = Reason::of_drop(gap.reason);
        gaps.push_back({{"barrier", progress.log.info.name},
                        {"first", gap.span.from},
                        {"last", gap.span.last()},
                        {"reason", reason.text},
                        {"reason_code", reason.code},
                        {"reason_nodes", reason.nodes.to_string()}});
      }
    } catch (const Unsure&) {
      continue;  // The counts still hold.
    }
  }
  return {{"gaps", std::move(gaps)}, {"more_gaps", unlisted > 0}};
}

Json silence_json(std::span<const Progress> barriers) {
  const auto open = std::ranges::find(barriers, false, &Progress::over);
  if (open == barriers.end() || !open->silent_ns) return Json::object();
  const std::chrono::nanoseconds now = std::chrono::system_clock::now().time_since_epoch();
  const Nanos since = now.count() - *open->silent_ns;
  return {{"state", "silent"},
          {"note", "nothing has been heard of it since " + utc_text(since)},
          {"silent_since_unix_ns", since}};
}

// For a run with no barrier, only its closed totals show that.
bool ended_without_launcher(Reader& reader, const Run& run, std::string& doubt) {
  if (run.note.value_or(kAbandoned) != kAbandoned) return false;
  const std::vector<Progress> totals = reader.totals(run.info.id).at_least(doubt);
  return !totals.empty() && std::ranges::all_of(totals, [](const Progress& one) {
    return one.closed && one.failure.empty() && one.incomplete.empty();
  });
}

// The counts and state of one barrier, or of all of a run's together.
Json state_json(Reader& reader, const Run& run, std::span<const Progress> barriers,
                std::string& doubt) {
  Progress all = barriers.empty() ? Progress{} : barriers.front();
  for (const Progress& one : barriers.subspan(barriers.empty() ? 0 : 1)) {
    all.saved += one.saved;
    all.dropped += one.dropped;
    all.pending += one.pending;
    all.copies = std::min(all.copies, one.copies);
    all.hosts = std::min(all.hosts, one.hosts);
    all.over = all.over && one.over;
    if (all.failure.empty()) all.failure = one.failure;
    if (all.incomplete.empty()) all.incomplete = one.incomplete;
  }
  const bool ended_bare = barriers.empty() && ended_without_launcher(reader, run, doubt);
  const std::string note = ended_bare ? "" : run.note.value_or("");
  if (barriers.empty()) all.over = ended_bare || run.note;
  if (barriers.empty() && tells_of_failure(note)) all.failure = note;
  if (barriers.empty() && note.starts_with(kRecordingStopped)) all.incomplete = note;
  if (barriers.empty() && run.info.mpi && note == kJobEnded)
    all.incomplete = note + ", but no records reached the store";
  const auto [state, how] = !all.failure.empty()      ? std::pair("failed", all.failure)
                            : !all.incomplete.empty() ? std::pair("incomplete", all.incomplete)
                                                      : std::pair(all.over ? "ended" : "open",
                                                                  note == kAbandoned ? "" : note);
  Json row = {{"saved", all.saved},       {"dropped", all.dropped}, {"pending", all.pending},
              {"copies", all.copies},     {"hosts", all.hosts},     {"state", state},
              {"note", text_or_null(how)}};
  if (row["state"] == "open") row.update(silence_json(barriers));
  row.emplace("silent_since_unix_ns", nullptr);
  row.update(gaps_json(reader, barriers));
  return row;
}

void remark_on_hang(Table& table, const Json& hang) {
  table.remark("  When last seen it had " + text_of(hang["summary"]) + ".");
  for (const std::string& line : hang_lines(hang)) table.remark("  " + line);
}

void remark_on_gaps(Table& table, const Json& row) {
  std::uint64_t unlisted = row["dropped"];
  for (std::size_t index = 0; index < std::min(row["gaps"].size(), kMostGapsInText); ++index) {
    const Json& gap = row["gaps"][index];
    const std::uint64_t first = gap["first"];
    const std::uint64_t last = gap["last"];
    unlisted -= last - first + 1;
    table.remark(fmt::format("  dropped {} {}{}: {}", text_of(gap["barrier"]), first,
                             last == first ? "" : fmt::format(" to {}", last),
                             text_of(gap["reason"])));
  }
  if (unlisted > 0)
    table.remark(fmt::format("  {} in other gaps", count_text(unlisted, "generation")));
}

// A table that starts with the given columns and goes on with those of state_json().
std::string state_table(const std::vector<Json>& rows, std::vector<std::string> headings,
                        const std::vector<std::string>& keys) {
  headings.insert(headings.end(), {">saved", ">dropped", ">pending", "copies", "state"});
  Table table(headings);
  for (const Json& row : rows) {
    std::vector<std::string> cells;
    cells.reserve(headings.size());
    for (const std::string& key : keys) cells.push_back(text_of(row[key]));
    const bool plain = row["state"] == "open" || row["state"] == "ended";
    cells.insert(cells.end(),
                 {text_of(row["saved"]), text_of(row["dropped"]), text_of(row["pending"]),
                  fmt::format("{} on {}", text_of(row["copies"]), count_text(row["hosts"], "host")),
                  text_of(row["state"]) + (plain ? "" : ": " + text_of(row["note"]))});
    table.row(std::move(cells));
    if (row.contains("hang")) remark_on_hang(table, row["hang"]);
    remark_on_gaps(table, row);
  }
  return table.str();
}

Json set_up_json(Reader& reader, const RunInfo& run, std::string& doubt) {
  try {
    const std::optional<Nanos> found = doubt.empty() ? set_up_ns(reader, run) : std::nullopt;
    return found ? Json(*found) : Json();
  } catch (const Unsure& error) {
    doubt = error.what();
    return {};
  }
}

void add_steps(Json& row, Reader& reader, const RunInfo& run, std::string& doubt) try {
  row["steps"] = false;
  if (!run.mpi) return;
  const std::vector<std::string> loops = loop_names(reader, std::make_shared<const RunInfo>(run));
  if (loops.empty()) return;
  row["steps"] = true;
  if (loops.size() > 1 || loops[0] != kStep) row["loops"] = loops;
} catch (const Unsure& error) {
  if (doubt.empty()) doubt = error.what();
}

std::string size_heading(const std::vector<Json>& rows) {
  return std::ranges::all_of(rows, [](const Json& row) { return row["mpi"] == true; }) ? ">ranks"
                                                                                       : ">nodes";
}

}  // namespace

Listing<Json> runs(Reader& reader, std::string_view only) {
  const Reader::Question question(reader);
  Listing<Json> result;
  std::vector<Run> all = reader.runs().at_least(result.doubt);
  if (std::vector<Run> fitting = runs_that_fit(all, only); !fitting.empty()) {
    all = std::move(fitting);
  } else if (!only.empty()) {
    std::erase_if(all, [&](const Run& run) { return run.info.name != only; });
    if (all.empty()) all.push_back(reader.find_run(only));
  }
  for (const Run& run : all) {
    std::string doubt;
    const std::vector<Progress> logs = barriers_of(reader, run.info.id, doubt);
    if (result.doubt.empty()) result.doubt = doubt;
    Json names = Json::array();
    for (const Progress& progress : logs) names.push_back(progress.log.info.name);
    if (!std::ranges::all_of(logs, can_be_shown) || (logs.empty() && !doubt.empty())) continue;
    const RunOwner owner = owner_of(reader, run.info);
    Json row = {{"run", run.info.name},
                {"id", to_hex(run.info.id)},
                {"selector", run.selector},
                {"user", text_or_null(owner.user)},
                {"job", text_or_null(owner.job)},
                {"started", utc_text(run.info.started_unix_ns)},
                {"started_unix_ns", run.info.started_unix_ns},
                {"utc_offset_s", local_calendar(run.info.started_unix_ns / kSecond).tm_gmtoff},
                {"set_up_ns", set_up_json(reader, run.info, result.doubt)},
                {"nodes", run.info.nodes},
                {"mpi", run.info.mpi}};
    // Steps are not counted, wherever they come from.
    std::vector<Progress> collectives = logs;
    std::erase_if(collectives, [&](const Progress& one) {
      return run.info.mpi && one.log.info.name.starts_with(kMarkCall);
    });
    row.update(state_json(reader, run, collectives, result.doubt));
    add_steps(row, reader, run.info, result.doubt);
    if (row["state"] != "open" && row["state"] != "ended") {
      if (Json hang = hang_json(reader, run.info); !hang.is_null()) row["hang"] = std::move(hang);
    }
    row["barriers"] = std::move(names);
    result.items.push_back(std::move(row));
  }
  return result;
}

Listing<Json> barriers(Reader& reader, std::string_view run) {
  const Run found = reader.find_run(run);
  Listing<Json> result;
  for (const Progress& progress : barriers_of(reader, found.info.id, result.doubt)) {
    if (!can_be_shown(progress)) continue;
    const BarrierInfo& info = progress.log.info;
    const Span known{info.first, progress.end + progress.pending};
    Json row = {{"run", found.info.name},
                {"barrier", info.name},
                {"nodes", info.members.size()},
                {"mpi", found.info.mpi},
                {"members", info.members.to_string()},
                {"root", info.root},
                {"first", info.first},
                {"last", known.empty() ? Json() : Json(known.last())}};
    row.update(state_json(reader, found, {&progress, 1}, result.doubt));
    result.items.push_back(std::move(row));
  }
  return result;
}

std::string runs_text(const std::vector<Json>& rows) {
  if (rows.empty()) return "The store holds no run.\n";
  std::vector<std::string> headings{"run", "started", size_heading(rows)};
  std::vector<std::string> keys{"selector", "started", "nodes"};
  // One user's runs outside a batch system need neither.
  if (std::ranges::any_of(rows, [&](const Json& row) {
        return !row["job"].is_null() || row["user"] != rows[0]["user"];
      })) {
    for (auto* names : {&headings, &keys}) names->insert(names->begin() + 1, {"user", "job"});
  }
  return state_table(rows, headings, keys);
}

std::string barriers_text(const std::vector<Json>& rows) {
  if (rows.empty()) return "The run has no barrier.\n";
  return state_table(rows, {"barrier", size_heading(rows), ">first", ">last"},
                     {"barrier", "nodes", "first", "last"});
}

}  // namespace lastin::query
