// How a launcher tells a run that some of its nodes have exited, and why.
#pragma once

#include <netinet/in.h>

#include <optional>
#include <span>
#include <string_view>

#include "net/failure_reason.h"

namespace lastin {

struct ExitNotice {
  FailureReason reason;
  bool clean = false;  // Nothing has failed, unless they left too early.
};

// Sends one signed datagram to each of `survivors`, who tell the rest. Datagrams can be lost, so
// repeat it.
void send_exit_notice(std::string_view key, RunId run, std::span<const sockaddr_in> survivors,
                      const ExitNotice& notice);

// Empty if the bytes, whose signature has been checked, are some other datagram.
std::optional<ExitNotice> decode_exit_notice(std::string_view bytes);

}  // namespace lastin
