#include "query/commands/compare/differences.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <array>
#include <map>

#include "query/read/escape.h"
#include "query/read/fact_pieces.h"
#include "query/read/words.h"
#include "record/host_settings.h"

namespace lastin::query {
namespace {

using SettingValues = std::set<std::string>;

constexpr std::array<std::string_view, 5> kSettingWords{"program", "mpi", "binding", "variable",
                                                        "library"};

Json values_json(const SettingValues& values, std::string_view between) {
  constexpr std::size_t kMostListed = 8;
  if (values.empty()) return {};
  const auto end =
      std::next(values.begin(), std::min<std::ptrdiff_t>(std::ssize(values), kMostListed));
  return fmt::format(
      "{}{}", fmt::join(values.begin(), end, between),
      end == values.end() ? "" : fmt::format(" and {} more", values.size() - kMostListed));
}

SettingValues hosts_only_in(const RunInfo& run, const RunInfo& other) {
  SettingValues names;
  for (const HostInfo& host : run.hosts) names.insert(host.name);
  for (const HostInfo& host : other.hosts) names.erase(host.name);
  return names;
}

}  // namespace

Json differences(const Source& before, const Source& after, std::string& doubt) {
  Json rows = Json::array();
  const auto add = [&](std::string_view kind, std::string_view name, Json earlier, Json later) {
    rows.push_back({{"kind", kind},
                    {"name", text_or_null(name)},
                    {"before", std::move(earlier)},
                    {"after", std::move(later)}});
  };
  if (before.run->nodes != after.run->nodes)
    add("nodes", "", std::to_string(before.run->nodes), std::to_string(after.run->nodes));
  const SettingValues left = hosts_only_in(*before.run, *after.run);
  const SettingValues joined = hosts_only_in(*after.run, *before.run);
  if (left != joined) add("hosts", "", values_json(left, ", "), values_json(joined, ", "));

  std::map<std::pair<HostSetting::Kind, std::string>, std::array<SettingValues, 2>> settings;
  std::array<bool, 2> known{};
  for (const std::size_t side : {0, 1}) {
    each_fact_piece(side == 0 ? before : after, kSettingsLog, doubt, [&](std::string_view piece) {
      for (const auto& [kind, name, value] : decode_host_settings(piece)) {
        settings[{kind, name}].at(side).insert(value);
        known.at(side) = known.at(side) || kind == HostSetting::Kind::program;
      }
    });
  }
  const bool knows_both = known[0] && known[1];
  for (const auto& [what, values] : settings) {
    if (knows_both && values[0] != values[1]) {
      add(kSettingWords.at(raw(what.first)), what.second, values_json(values[0], " or "),
          values_json(values[1], " or "));
    }
  }
  return {{"differences", std::move(rows)}, {"knows_settings", knows_both}};
}

std::string differences_text(const Json& comparison, std::string_view node_word) {
  constexpr std::size_t kMostRows = 12;
  constexpr std::size_t kValueColumns = 40;
  const Json& rows = comparison["differences"];
  const bool known = comparison["knows_settings"];
  const std::string lack =
      known || node_word != kRank ? "" : "Builds and settings are not recorded for both runs.\n";
  if (rows.empty())
    return known ? "Their builds, hosts, binding and variables for MPI and OpenMP were the same.\n"
                 : lack;
  Table table({"", "before", "after"});
  for (std::size_t i = 0; i < std::min(rows.size(), kMostRows); ++i) {
    const Json& row = rows[i];
    const auto cell = [&](const char* side) {
      return last_columns(printable(text_of(row[side])), kValueColumns);
    };
    table.row({!row["name"].is_null()   ? text_of(row["name"])
               : row["kind"] == "nodes" ? fmt::format("{}s", node_word)
               : row["kind"] == "mpi"   ? "MPI"
                                        : text_of(row["kind"]),
               cell("before"), cell("after")});
  }
  if (rows.size() > kMostRows)
    table.remark(fmt::format("And {} more: --json lists them.", rows.size() - kMostRows));
  return "\nWhat was different:\n" + table.str("  ") + lack;
}

}  // namespace lastin::query
