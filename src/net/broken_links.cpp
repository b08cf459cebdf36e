#include "net/broken_links.h"

#include <fmt/format.h>

namespace lastin {
namespace {

constexpr std::size_t kMaxDescribedLinks = 16;

std::string host_phrase(const HostInfo& host) {
  return fmt::format("host {} ({})", host.name, host.nodes.phrase());
}

}  // namespace

std::vector<BrokenLink> broken_links(const Silence& silence, const Layout& layout) {
  const NodeSet stopped = silence.stopped();
  std::map<std::pair<std::uint32_t, std::uint32_t>, BrokenLink> by_hosts;
  for (const auto& [observer, nodes] : silence.unreachable) {
    for (const NodeId node : nodes.nodes()) {
      if (raw(std::max(observer, node)) >= layout.nodes() || stopped.contains(node)) continue;
      BrokenLink& link = by_hosts[{layout.host_of(observer), layout.host_of(node)}];
      if (layout.same_host(observer, node)) {
        link.from.name = link.to.name = layout.host(node).name;
        link.from.nodes.add(observer);
        link.to.nodes.add(node);
      } else {
        link = {layout.host(observer), layout.host(node)};
      }
    }
  }
  std::vector<BrokenLink> links;
  links.reserve(by_hosts.size());
  for (auto& [hosts, link] : by_hosts) links.push_back(std::move(link));
  return links;
}

std::vector<std::string> describe(const std::vector<BrokenLink>& links, std::string_view verb) {
  std::vector<std::string> clauses;
  for (std::size_t i = 0; i < std::min(links.size(), kMaxDescribedLinks); ++i) {
    if (i > 0 && links[i].from == links[i - 1].from) {
      clauses.back() += " or " + host_phrase(links[i].to);
    } else {
      clauses.push_back(
          fmt::format("{} {} {}", host_phrase(links[i].from), verb, host_phrase(links[i].to)));
    }
  }
  if (links.size() > kMaxDescribedLinks) {
    clauses.push_back(
        fmt::format("likewise {} more pairs of hosts", links.size() - kMaxDescribedLinks));
  }
  return clauses;
}

}  // namespace lastin
