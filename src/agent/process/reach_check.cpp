#include "agent/process/reach_check.h"

#include <fmt/ranges.h>

#include "net/address.h"
#include "net/broken_links.h"

namespace lastin::agent {
namespace {

// Long enough for silence to be noticed, and for word of it to come up the tree.
constexpr Nanos kCheckAfterNs = 3 * kSilentNs;
constexpr std::size_t kMostNamedLinks = 8;

}  // namespace

ReachCheck::ReachCheck(std::vector<sockaddr_in> addresses, LocalTime start)
    : addresses_(std::move(addresses)), due_(start + kCheckAfterNs) {}

void ReachCheck::poll(Core& agent) {
  if (due_ == LocalTime::never() || agent.host().now() < due_) return;
  // An agent that has just been held up knows of no silence yet, so it looks again.
  if (agent.started() || agent.config().self != NodeId{0}) due_ = LocalTime::never();
  if (agent.config().self != NodeId{0}) return;
  const auto phrase = [&](const HostInfo& host) {
    return fmt::format("{} ({})", host.name, to_string(addresses_[raw(host.nodes.nodes()[0])]));
  };
  std::vector<std::string> pairs;
  for (const auto& [from, to] : broken_links(agent.silence(), *agent.config().layout)) {
    if (from.name != to.name) pairs.push_back(phrase(from) + " and " + phrase(to));
  }
  if (pairs.empty()) return;
  due_ = LocalTime::never();
  if (const std::size_t count = pairs.size(); count > kMostNamedLinks) {
    pairs.resize(kMostNamedLinks);
    pairs.push_back(fmt::format("{} more pairs", count - kMostNamedLinks));
  }
  agent.host().warn(fmt::format(
      "these hosts cannot reach each other by UDP, and nothing is saved until they can: {}; "
      "`lastin doctor`, run like this job, helps to choose --network and --ports",
      fmt::join(pairs, "; ")));
}

}  // namespace lastin::agent
