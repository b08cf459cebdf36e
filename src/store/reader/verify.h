// Reads every replica of a log, which checks its checksums, and compares the replicas.
#pragma once

#include <map>

#include "store/log/channel.h"

namespace lastin {

struct Flaw {
  enum class Kind : std::uint8_t {
    unreachable,  // The collector did not answer, or is still catching up.
    behind,       // It lacks entries from `at` on.
    damaged,      // An entry fails its checksum, or its disk fails.
    different,    // An entry is whole, but not the same as on the other replicas.
  };
  Slot slot{};
  Kind kind = Kind::damaged;
  Generation at{};  // The first place.
  std::string detail;
};

struct VerifyResult {
  std::uint64_t generations = 0;
  std::uint32_t copies = 0;  // Replicas that are whole and agree.
  std::vector<Flaw> flaws;   // At most one a replica.
};

// Collectors that have failed to answer, and how. They are not waited for again.
using Unreachable = std::map<Slot, std::string>;

// A running collector repairs the damage that this makes it find.
VerifyResult verify(Channel& channel, const Log& log, Unreachable& unreachable);

}  // namespace lastin
