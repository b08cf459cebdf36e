#include "job/failure_detector.h"

#include <utility>

namespace lastin {
namespace {

// A root that has lost everyone must not try them all.
constexpr std::size_t kMaxProbes = 64;

}  // namespace

FailureDetector::FailureDetector(const Layout& layout, Mesh& mesh, Nanos timeout_ns, bool of_agents)
    : layout_(layout),
      mesh_(mesh),
      timeout_ns_(std::max(timeout_ns, kSilentNs)),
      of_agents_(of_agents),
      ticked_(mesh.now()),
      awake_since_(ticked_) {}

bool FailureDetector::tick(LocalTime now) {
  // A node that was paused has no grounds to call others silent.
  if (now - std::exchange(ticked_, now) > kTickNs + kHeartbeatNs) awake_since_ = now;
  unreachable_ = unreachable_for(kSilentNs);
  std::erase_if(reports_, [&](const auto& report) { return now - report.second.at > kSilentNs; });
  report(!silence_.empty());
  probe_beyond_lost_hosts();
  return !unreachable_.empty() && !unreachable_for(timeout_ns_).empty();
}

NodeSet FailureDetector::unreachable_for(Nanos length_ns) const {
  if (ticked_ - awake_since_ < length_ns) return {};
  return mesh_.unreachable_since(ticked_ - length_ns);
}

void FailureDetector::on_report(NodeId from, ByteReader& in) {
  reports_[from] = {Silence::decode(in), mesh_.now()};
  report(false);
}

Silence FailureDetector::observe() const {
  if (unreachable_.empty()) return {{}, stopped_};
  Silence own{{{mesh_.self(), unreachable_}}, stopped_};
  if (of_agents_) return own;
  // A node that has tried several and reached none may have a broken socket of its own.
  if (unreachable_.size() > 1 && !mesh_.watches_other_than(unreachable_)) return own;
  for (const NodeId peer : unreachable_.nodes()) {
    if (layout_.same_host(peer, mesh_.self())) own.on_own_host.add(peer);
  }
  return own;
}

void FailureDetector::report(bool again) {
  Silence all = observe();
  for (const auto& [from, report] : reports_) all.add(report.silence);
  const bool changed = std::exchange(silence_, all) != all;

  const NodeSet stopped = silence_.stopped();
  silent_peers_ = unreachable_;
  for (const NodeId peer : unreachable_.nodes()) {
    if (stopped.contains(peer) || layout_.same_host(peer, mesh_.self())) continue;
    silent_peers_.add(layout_.host(peer).nodes);
  }

  if (!changed && !again) return;
  std::optional<NodeId> above = layout_.world().parent(mesh_.self());
  while (above && unreachable_.contains(*above)) above = layout_.world().parent(*above);
  const std::optional<NodeId> before = std::exchange(told_, above);
  if (before && before != above) send(*before, {});
  // Repeats must not pile up behind a cut.
  if (above && (changed || before != above || !mesh_.awaits(*above))) send(*above, silence_);
}

// Hosts below a lost one report by themselves, unless they are lost too. Asking tells which are.
void FailureDetector::probe_beyond_lost_hosts() {
  const Tree& world = layout_.world();
  std::size_t probes = 0;
  for (const NodeId peer : unreachable_.nodes()) {
    if (world.next_hop(mesh_.self(), peer) == world.parent(mesh_.self())) continue;
    for (const NodeId child : world.children(peer)) {
      if (layout_.same_host(child, peer) || ++probes > kMaxProbes) continue;
      if (!mesh_.awaits(child)) send(child, {});
    }
  }
}

void FailureDetector::send(NodeId node, const Silence& silence) {
  ByteWriter& out = mesh_.compose(MessageType::silent);
  silence.encode(out);
  mesh_.send(node, out.view());
}

}  // namespace lastin
