#include "runtime/watchdog.h"

#include <utility>

namespace lastin {
namespace {

constexpr Nanos kSilentNs = 5 * kHeartbeatNs / 2;

}  // namespace

Watchdog::Watchdog(const Tree& world, Mesh& mesh, Nanos timeout_ns)
    : mesh_(mesh),
      parent_(world.parent(mesh.self())),
      timeout_ns_(std::max(timeout_ns, kSilentNs)),
      ticked_(mesh.now()),
      awake_since_(ticked_) {}

std::optional<NodeId> Watchdog::tick(LocalTime now) {
  // A node that was paused has no grounds to call others silent.
  if (now - std::exchange(ticked_, now) > kTickNs + kHeartbeatNs) awake_since_ = now;
  const auto silent_for = [&](Nanos length_ns) {
    return now - awake_since_ >= length_ns ? mesh_.silent_since(now - length_ns) : NodeSet();
  };
  silent_peers_ = silent_for(kSilentNs);
  if (silent_peers_.empty()) return std::nullopt;
  const NodeSet dead = silent_for(timeout_ns_);
  if (dead.empty()) return std::nullopt;
  return NodeId{dead.ranges().front().first};
}

void Watchdog::on_silent(NodeId child, ByteReader& in) { reported_[child] = NodeSet::decode(in); }

std::optional<NodeSet> Watchdog::report() {
  // Such a report could only arrive once it is no longer true.
  if (parent_ && silent_peers_.contains(*parent_)) return std::nullopt;
  NodeSet all = silent_peers_;
  for (const auto& [child, nodes] : reported_) {
    if (!silent_peers_.contains(child)) all.add(nodes);
  }
  if (std::exchange(told_, all) == all) return std::nullopt;
  if (!parent_) return all;
  ByteWriter& out = mesh_.compose(MessageType::silent);
  all.encode(out);
  mesh_.send(*parent_, out.view());
  return std::nullopt;
}

}  // namespace lastin
