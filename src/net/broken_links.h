// Sums up what nodes could not reach by host, for users.
#pragma once

#include <string>
#include <vector>

#include "arrival/layout.h"
#include "record/silence.h"

namespace lastin {

// Either host may be at fault, or the network between. Each has all its nodes, unless the two are
// the same host.
struct BrokenLink {
  HostInfo from;
  HostInfo to;
};

// In the order of the hosts. A stopped node explains its own silence, and breaks no link.
std::vector<BrokenLink> broken_links(const Silence& silence, const Layout& layout);
// For each of the first few hosts, "host a (nodes 0-1) VERB host b (nodes 2-3) or host c (node 4)".
std::vector<std::string> describe(const std::vector<BrokenLink>& links, std::string_view verb);

}  // namespace lastin
