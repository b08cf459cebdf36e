#include "cli/doctor/report.h"

#include <fmt/ranges.h>

#include "cli/doctor/link_test.h"
#include "query/read/escape.h"
#include "query/read/words.h"

namespace lastin::cli {
namespace {

constexpr std::size_t kMostNamedHosts = 4;

std::string hosts_text(const std::vector<std::string>& names) {
  const std::size_t shown = std::min(names.size(), kMostNamedHosts);
  return fmt::format("{}{}", fmt::join(std::span(names).first(shown), ", "),
                     shown < names.size() ? fmt::format(" and {} more", names.size() - shown) : "");
}

// One line for each different text, after the hosts that have it.
std::string grouped(const std::vector<Findings>& hosts, std::string_view prefix, auto texts_of) {
  std::vector<std::string> order;
  std::map<std::string, std::vector<std::string>> names;
  for (const Findings& host : hosts) {
    for (const std::string& text : texts_of(host)) {
      if (!names.contains(text)) order.push_back(text);
      names[text].push_back(host.host);
    }
  }
  std::string lines;
  for (const std::string& text : order) {
    lines +=
        query::printable(fmt::format("{}{}: {}", prefix, hosts_text(names[text]), text)) + "\n";
  }
  return lines;
}

}  // namespace

void add_joint_problems(std::vector<Findings>& hosts) {
  for (Findings& host : hosts) {
    if (host.mpi != hosts.front().mpi) {
      host.problems.push_back(
          fmt::format("its MPI is not that of {}; load the same module", hosts.front().host));
    }
    if (host.stamps == "none" && host.no_udp_with.empty()) {
      host.problems.emplace_back(
          "the kernel gives no transmit stamps, so gaps must be wider; ask for "
          "net.core.tstamp_allow_data=1");
    }
    for (const auto& [what, others] : {std::pair("no UDP passes to and from", &host.no_udp_with),
                                       std::pair("no TCP passes to", &host.no_tcp_to)}) {
      if (others->empty()) continue;
      host.problems.push_back(fmt::format("{} {}; give --ports that are open, or another --network",
                                          what, hosts_text(*others)));
    }
  }
}

std::string report_text(const std::vector<Findings>& hosts) {
  std::string text = grouped(hosts, "", [](const Findings& host) {
    return std::array{
        fmt::format("MPI: {}; clock: {}; transmit stamps: {}; shared memory: {}; file system: {}",
                    host.mpi, host.clock, host.stamps, host.shared_memory ? "yes" : "no",
                    host.file_system.empty() ? "not writable" : host.file_system)};
  });
  text += fmt::format("A sync takes up to {}.\n",
                      query::time_text(std::ranges::max(hosts, {}, &Findings::sync_ns).sync_ns));
  const Findings& first = hosts.front();
  const bool reach = std::ranges::all_of(hosts, [](const Findings& host) {
    return !host.udp.empty() && host.no_udp_with.empty() && host.no_tcp_to.empty();
  });
  if (hosts.size() > 1 && !first.udp.empty()) {
    text += query::printable(fmt::format("{} share the folder{}. {} listens on {}, and has {}.",
                                         query::count_text(hosts.size(), "host"),
                                         reach ? " and reach each other" : "", first.host,
                                         first.udp, first.interfaces)) +
            "\n";
  }
  text += "Gaps of about 1 us can be resolved within a host";
  if (hosts.size() > 1 && reach) {
    const Nanos error_ns = std::ranges::max(hosts, {}, &Findings::error_ns).error_ns;
    text +=
        ", and of " + query::time_text(2 * error_ns * tree_levels(hosts.size())) + " between hosts";
  }
  const std::string changes = grouped(hosts, "Change on ", std::mem_fn(&Findings::problems));
  return text + ".\n" + (changes.empty() ? "Nothing needs to change.\n" : changes);
}

}  // namespace lastin::cli
