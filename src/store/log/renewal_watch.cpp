#include "store/log/renewal_watch.h"

#include <chrono>
#include <thread>

namespace lastin {

bool RenewalWatch::is_renewed(const std::filesystem::path& file, Nanos stamp_unix_ns,
                              const std::function<Stamps()>& old_stamps) {
  constexpr std::chrono::milliseconds kOverOneRenewal{1300};
  const Nanos age_ns = unix_now_ns() - stamp_unix_ns;
  const std::lock_guard lock(mutex_);
  const auto is_young = [&] { return age_ns - seen_[file].behind_ns <= kStatusLife; };
  if (is_young() || seen_[file].stamp_unix_ns == stamp_unix_ns) return is_young();

  const Nanos began_unix_ns = unix_now_ns();
  seen_.clear();
  for (const auto& [path, stamp] : old_stamps()) seen_[path] = {stamp};
  std::this_thread::sleep_for(kOverOneRenewal);
  for (const auto& [path, stamp] : old_stamps()) {
    const auto before = seen_.find(path);
    if (before != seen_.end() && before->second.stamp_unix_ns != stamp)
      before->second.behind_ns = began_unix_ns - stamp;
  }
  return is_young();
}

}  // namespace lastin
