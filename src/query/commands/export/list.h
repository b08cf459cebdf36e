// Generations in order, none skipped, streamed in bounded memory.
#pragma once

#include "query/read/source.h"

namespace lastin::query {

// How far past the last generation known a range may reach.
inline constexpr std::uint64_t kMaxPendingListed = 1'000'000;

enum class ListFormat : std::uint8_t { text, json, csv };

struct ListOptions {
  Range range;
  ListFormat format = ListFormat::text;
  bool chains = false;  // Not in CSV.
  bool follow = false;  // Waits for each generation, until the range or the run ends.
};

// Steps are followed into the logs in which they go on.
// Where more may be saved than can be seen, it writes what is sure and then throws Unsure.
void list(const Source& source, const ListOptions& options, const Write& write);

}  // namespace lastin::query
