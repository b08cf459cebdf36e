// Which of a sequence of lastin_step() numbers count. They must rise, so one stray large number
// would hide all later ones. A leap is therefore on trial: it stands if a higher number follows,
// and is a stray if the count goes on below it.
#pragma once

#include <cstdint>
#include <optional>

namespace lastin::agent {

class MarkOrder {
 public:
  struct Verdict {
    bool counts = false;  // Or may yet: it is a leap, or goes on below one.
    bool leaps = false;
    // The leap whose trial this ends.
    std::optional<std::uint64_t> upheld;
    std::optional<std::uint64_t> stray;
  };

  Verdict add(std::uint64_t step);
  // Ends a trial that cannot wait for more numbers.
  Verdict settle();
  [[nodiscard]] const std::optional<std::uint64_t>& on_trial() const { return leap_; }

 private:
  std::optional<std::uint64_t> latest_;  // Without the leap.
  std::uint64_t stride_ = 1;
  std::optional<std::uint64_t> leap_;
  std::uint64_t below_ = 0;  // How many have risen below it.
};

}  // namespace lastin::agent
