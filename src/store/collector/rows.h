// The keys and the framing of a collector's rows (docs/store-format.md).
#pragma once

#include <algorithm>
#include <initializer_list>

#include "store/collector/disk.h"
#include "store/log/checksum.h"
#include "store/log/codec.h"

namespace lastin::rows {

inline constexpr char kIdentity = 'I';
inline constexpr char kMachines = 'M';
inline constexpr char kLossMark = '?';
inline constexpr char kRun = 'R';
inline constexpr char kHosts = 'H';
inline constexpr char kLog = 'L';
inline constexpr char kEntries = 'E';
inline constexpr char kSummary = 'S';
inline constexpr char kInterim = 'T';
// Spares of the rows that name a run and a log, which lie among the entries.
inline constexpr char kSpareRun = 'r';
inline constexpr char kSpareLog = 'l';

inline constexpr std::size_t kLongestKey = 1 + 4 * 8;

// Whether it has the form of one.
inline bool is_key(std::string_view key) {
  constexpr std::array kTables{kIdentity, kMachines, kLossMark, kRun,      kHosts,   kLog,
                               kEntries,  kSummary,  kInterim,  kSpareRun, kSpareLog};
  return key.size() % 8 == 1 && key.size() <= kLongestKey &&
         std::ranges::count(kTables, key[0]) > 0;
}

// The small rows that a collector reads when it starts and meets its peers.
inline bool in_catalogue(std::string_view key) {
  return !key.empty() && key[0] != kEntries && key[0] != kSummary && key[0] != kInterim &&
         key[0] != kSpareRun && key[0] != kSpareLog;
}

// The words are big-endian, so that keys sort as their numbers do.
std::string key(char table, std::initializer_list<std::uint64_t> words = {});
std::uint64_t word(std::string_view key, std::size_t index);
// Greater than every key that starts with `prefix`, and less than all later ones.
std::string past(std::string_view prefix);

enum class Packing : std::uint8_t { plain, compressed };

void put(Disk& disk, std::string_view key, std::string_view bytes,
         Packing packing = Packing::plain);
// Nothing if the value is damaged.
std::optional<std::string> unwrap(std::string_view key, std::string_view value);

template <class T>
std::optional<T> decode(std::string_view key, std::string_view value) {
  const std::optional<std::string> bytes = unwrap(key, value);
  if (!bytes) return std::nullopt;
  return codec::decode<T>(*bytes);
}

}  // namespace lastin::rows
