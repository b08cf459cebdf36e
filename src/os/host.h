// What tells this machine, and its loopback network, from others.
#pragma once

#include <string>

namespace lastin {

std::string host_name();
// The same in all containers on one kernel, and new at each boot.
std::string boot_id();
// The same in processes that have one loopback network, and in no others.
std::string loopback_id();

}  // namespace lastin
