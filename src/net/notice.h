// How a launcher tells a run that one of its nodes has exited.
#pragma once

#include <netinet/in.h>

#include <optional>
#include <span>
#include <string_view>

#include "record/ids.h"

namespace lastin {

// Sends one signed datagram to each of `survivors`, who tell the rest. `how` completes the
// sentence "node 5 ...", as in "was killed by signal 9". Datagrams can be lost, so repeat it.
void send_exit_notice(std::string_view key, RunId run, std::span<const sockaddr_in> survivors,
                      NodeId dead, std::string_view how);

struct ExitNotice {
  NodeId dead{};
  std::string_view how;
};

// Empty if the bytes, whose signature has been checked, are some other datagram.
std::optional<ExitNotice> decode_exit_notice(std::string_view bytes);

}  // namespace lastin
