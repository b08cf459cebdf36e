#include "os/clock_id.h"

#include "base/ids.h"
#include "os/small_file.h"

namespace lastin {

ClockId machine_clock_id() {
  const std::string boot = get_file("/proc/sys/kernel/random/boot_id");
  std::error_code error;
  if (boot.empty() || !std::filesystem::exists("/proc/self/ns/net", error)) return ClockId::own;
  const std::string time = std::filesystem::read_symlink("/proc/self/ns/time", error);
  // A kernel without time namespaces has one clock.
  if (error && error != std::errc::no_such_file_or_directory) return ClockId::own;
  return ClockId{hash_name(boot + time) | 1};
}

}  // namespace lastin
