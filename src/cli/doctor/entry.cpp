#include "cli/doctor/entry.h"

#include <fmt/format.h>

namespace lastin::cli {
namespace {

std::optional<Findings> findings_in(const std::string& entry) try {
  const auto fields = nlohmann::json::parse(entry);
  // Within eight hours, so that the report's products cannot overflow.
  for (const char* name : {"sync_ns", "error_ns"}) {
    const nlohmann::json& time = fields.at(name);
    if (!time.is_number_unsigned() || time.get<std::uint64_t>() > 8 * 3'600 * kSecond) return {};
  }
  return fields.get<Findings>();
} catch (const nlohmann::json::exception&) {
  return {};
}

}  // namespace

std::string to_entry(const Findings& findings) { return query::dump(nlohmann::json(findings)); }

std::vector<Findings> from_entries(const Entries& entries) {
  std::vector<Findings> hosts;
  for (const auto& [rank, entry] : entries) {
    std::optional<Findings> host = findings_in(entry);
    if (!host) {
      throw BadInput(fmt::format(
          "the findings of rank {} cannot be read; give all hosts the same lastin", rank));
    }
    hosts.push_back(std::move(*host));
  }
  return hosts;
}

}  // namespace lastin::cli
