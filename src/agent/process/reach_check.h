// Tells the user, a few seconds into a job, which hosts' agents do not hear each other. Otherwise a
// firewall would show only after the node timeout, or in an empty store.
#pragma once

#include <netinet/in.h>

#include <vector>

#include "job/core.h"

namespace lastin::agent {

class ReachCheck {
 public:
  // `addresses` are by rank.
  ReachCheck(std::vector<sockaddr_in> addresses, LocalTime start);

  // Call it often. It speaks once at most, on the first agent.
  void poll(Core& agent);

 private:
  std::vector<sockaddr_in> addresses_;
  LocalTime due_;
};

}  // namespace lastin::agent
