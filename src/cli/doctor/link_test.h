// Tries the network between one host and its neighbours, with the datagrams, stamps and brackets of
// a real run.
#pragma once

#include "cli/doctor/findings.h"
#include "os/fd.h"

namespace lastin::cli {

// All `hosts` call it at about the same time, with one `key` and their own socket. It takes two
// seconds, or five if a neighbour is silent, and completes `hosts[self]`. Up to 17 hosts, all are
// neighbours.
void test_links(std::vector<Findings>& hosts, std::uint32_t self, Fd udp, std::string_view key);

// How many edges lie between the root of a run's tree and its furthest host.
std::uint32_t tree_levels(std::uint32_t hosts);

}  // namespace lastin::cli
