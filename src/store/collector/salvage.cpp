#include "store/collector/salvage.h"

#include "store/collector/rows.h"

namespace lastin {

std::unique_ptr<AppendDisk> salvage(const std::filesystem::path& file) {
  // For each row of entries, the key at which the next would begin.
  std::map<std::string, std::string, std::less<>> ends;
  return std::make_unique<AppendDisk>(file, [&](std::string_view key, std::string_view value) {
    std::vector<std::string> replaced;
    if (key[0] != rows::kEntries) return replaced;
    const auto entries = rows::decode<std::vector<Entry>>(key, value);
    if (!entries || entries->empty()) return replaced;
    const std::string end = rows::key(
        rows::kEntries, {rows::word(key, 0), rows::word(key, 1), raw(entries->back().end())});
    for (auto row = ends.upper_bound(key); row != ends.end() && row->second <= end;) {
      replaced.push_back(row->first);
      row = ends.erase(row);
    }
    ends[std::string(key)] = end;
    return replaced;
  });
}

}  // namespace lastin
