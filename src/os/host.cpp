#include "os/host.h"

#include <sys/utsname.h>

#include <filesystem>
#include <fstream>

namespace lastin {

std::string host_name() {
  utsname system{};
  uname(&system);
  return system.nodename;
}

std::string loopback_id() {
  std::error_code unknown;
  return boot_id() + std::filesystem::read_symlink("/proc/self/ns/net", unknown).string();
}

std::string boot_id() {
  std::string id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  return "boot-" + id;
}

}  // namespace lastin
