// A workload's injected delays, arranged so that looking one up costs little however many there
// are.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/ids.h"

namespace lastin {

class Delays {
 public:
  struct Entry {
    std::uint32_t op;
    std::uint32_t node;
    std::uint64_t step;
    Nanos ns;
  };

  // Those of one op on one node.
  struct Of {
    std::span<const Entry> extras;  // Each holds from its step until the next one's.
    std::span<const Entry> ends;

    [[nodiscard]] Nanos extra_ns(std::uint64_t step) const;
    // When the run must end, since the common start, if the file says.
    [[nodiscard]] std::optional<Nanos> end_ns(std::uint64_t step) const;
  };

  Delays() = default;
  // Each of `changes` adds to its op's length from its step on. The order does not matter.
  Delays(std::vector<Entry> changes, std::vector<Entry> ends);

  [[nodiscard]] Of of(std::uint32_t op, std::uint32_t node) const;
  [[nodiscard]] bool has_ends() const { return !ends_.empty(); }

 private:
  std::vector<Entry> extras_;
  std::vector<Entry> ends_;
};

}  // namespace lastin
