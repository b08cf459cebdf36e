// The file that a late op was blocked on.
#pragma once

#include <algorithm>
#include <cmath>

#include "base/ids.h"
#include "base/label.h"

namespace lastin {

struct SlowFile {
  static constexpr std::uint8_t kWhole = 100;

  Label path;
  // Of the delay. It is no time, since a cause's excess is later split and cut.
  std::uint8_t percent = 0;

  static SlowFile of(const Label& path, double blocked_ns, Nanos delay_ns) {
    const double share = blocked_ns / static_cast<double>(std::max<Nanos>(delay_ns, 1));
    const long percent = std::lround(kWhole * std::clamp(share, 0.0, 1.0));
    return percent == 0 ? SlowFile{} : SlowFile{path, static_cast<std::uint8_t>(percent)};
  }
  [[nodiscard]] double part_ns(Nanos delay_ns) const {
    return static_cast<double>(delay_ns) * percent / kWhole;
  }
  // Users are told only of a file that had most of the delay.
  [[nodiscard]] bool is_named() const { return percent > kWhole / 2; }
  bool operator==(const SlowFile&) const = default;
};

}  // namespace lastin
