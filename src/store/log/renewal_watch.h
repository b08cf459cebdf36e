// Whether files in which other hosts keep writing the time are still being renewed. A time that
// looks old may come from a clock that is behind, which only watching the file can show.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <mutex>

#include "clock/unix_time.h"

namespace lastin {

// It allows for a slow file system, since a file is renewed each second.
inline constexpr Nanos kStatusLife = 4 * kSecond;

// Any thread may call it.
class RenewalWatch {
 public:
  using Stamps = std::map<std::filesystem::path, Nanos>;

  // Waits over a second for a stamp that it has not watched yet. `old_stamps` reads all that may be
  // asked about, so that one wait serves them all.
  bool is_renewed(const std::filesystem::path& file, Nanos stamp_unix_ns,
                  const std::function<Stamps()>& old_stamps);

 private:
  struct Seen {
    Nanos stamp_unix_ns = 0;
    Nanos behind_ns = 0;  // Its writer's clock is, at least.
  };

  std::mutex mutex_;
  std::map<std::filesystem::path, Seen> seen_;
};

}  // namespace lastin
