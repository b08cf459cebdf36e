#include "query/barrier_status.h"

#include <fmt/format.h>

#include "net/broken_links.h"
#include "query/escape.h"
#include "query/words.h"

namespace lastin::query {
namespace {

constexpr std::array kStateWords{"running", "waiting", "root_silent", "unknown"};

std::vector<BrokenLink> links_of(const BarrierStatus& barrier) {
  if (barrier.silence.empty() || barrier.run_info.nodes == 0) return {};
  return broken_links(barrier.silence, Layout(barrier.run_info, 0));
}

}  // namespace

Json status_json(const BarrierStatus& barrier) {
  Json unreachable = Json::array();
  for (const auto& [from, to] : links_of(barrier)) {
    unreachable.push_back({{"host", from.name},
                           {"nodes", from.nodes.to_string()},
                           {"peer", to.name},
                           {"peer_nodes", to.nodes.to_string()}});
  }
  return {{"kind", "barrier"},
          {"run", barrier.run},
          {"barrier", barrier.log.info.name},
          {"state", kStateWords[raw(barrier.state)]},
          {"root", raw(barrier.log.info.root)},
          {"next_to_save", raw(barrier.saved_to)},
          {"generation",
           barrier.state == BarrierStatus::State::waiting ? Json(raw(barrier.open)) : Json()},
          {"waiting_for", barrier.missing.to_string()},
          {"silent", barrier.silence.stopped().to_string()},
          {"unreachable", unreachable},
          {"root_heard_ns", barrier.heard_ns ? Json(*barrier.heard_ns) : Json()}};
}

std::string status_text(const BarrierStatus& barrier) {
  const std::string_view noun = node_word(barrier.run_info);
  std::string text = fmt::format("Run {}, barrier {}: ", barrier.run, barrier.log.info.name);
  switch (barrier.state) {
    case BarrierStatus::State::running:
      text += fmt::format("running; generation {} is the next to be saved", raw(barrier.saved_to));
      break;
    case BarrierStatus::State::waiting:
      text += fmt::format("generation {} waits for {}", raw(barrier.open),
                          barrier.missing.phrase(noun));
      break;
    case BarrierStatus::State::root_silent:
      text += barrier.run_info.mpi
                  ? fmt::format("the agent on rank {}'s host", raw(barrier.log.info.root))
                  : fmt::format("its root, {} {},", noun, raw(barrier.log.info.root));
      text += " is silent (paused, cut off or dead)";
      break;
    case BarrierStatus::State::unknown:
      text += "it has not ended, and too few collectors work to say if it goes on";
  }
  if (const NodeSet stopped = barrier.silence.stopped(); !stopped.empty()) {
    text += "; no answer from " + stopped.phrase(noun);
  }
  const bool agents = barrier.run_info.mpi;
  for (const std::string& link :
       describe(links_of(barrier), agents ? "cannot reach the one on" : "cannot reach")) {
    text += (agents ? "; lastin's agent on " : "; ") + link;
  }
  return query::printable(text) + ".\n";
}

}  // namespace lastin::query
