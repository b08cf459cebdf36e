#include "store/log/log.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace lastin {
namespace {

// Placement is stored with each log, so this only has to spread well.
std::uint64_t scatter(std::uint64_t value) {
  for (int round = 0; round < 3; ++round) value = (value ^ (value >> 32)) * 0x9e3779b97f4a7c15;
  return value;
}

}  // namespace

bool Log::lives_on(Slot slot) const { return std::ranges::count(replicas, slot) > 0; }

bool Log::holds_totals() const { return info.members.empty() && info == totals_log_of(info.root); }

BarrierInfo totals_log_of(NodeId writer) {
  return {fmt::format("(totals from node {})", raw(writer)), {}, writer};
}

void Extent::extend(const Entry& entry) {
  end = entry.end();
  if (entry.kind == EntryKind::dropped) dropped += entry.count;
  if (entry.kind == EntryKind::closing) closing = entry.bytes;
}

bool tells_of_failure(std::string_view text) {
  return !text.empty() && text != kJobEnded && !text.starts_with(kNodesExited) &&
         !text.starts_with(kRecordingStopped);
}

bool RunFacts::merge(const RunFacts& other) {
  const bool noted = other.note && other.note != note && !has_launchers_note();
  const bool changed = noted || (!deleted && other.deleted) || (!info.mpi && other.info.mpi);
  info.mpi = info.mpi || other.info.mpi;
  if (noted) note = other.note;
  deleted = deleted || other.deleted;
  return changed;
}

Replicas place(LogId log, std::span<const std::string> hosts) {
  const std::uint64_t seed = scatter(raw(log.run)) ^ raw(log.barrier);
  std::vector<std::pair<std::uint64_t, std::size_t>> order;
  for (std::size_t slot = 0; slot < hosts.size(); ++slot) {
    order.emplace_back(scatter(scatter(seed) + slot), slot);
  }
  std::ranges::sort(order);
  Replicas replicas{};
  std::set<std::string_view> used;
  for (Slot& replica : replicas) {
    auto next =
        std::ranges::find_if(order, [&](auto o) { return !used.contains(hosts[o.second]); });
    if (next == order.end()) next = order.begin();
    replica = static_cast<Slot>(next->second);
    used.insert(hosts[next->second]);
    order.erase(next);
  }
  return replicas;
}

bool hosts_matter(std::span<const std::string> hosts) {
  const std::size_t count = std::set(hosts.begin(), hosts.end()).size();
  return count > 1 && count < hosts.size();
}

std::size_t count_hosts(const Replicas& replicas, std::span<const std::string> hosts) {
  std::set<std::string_view> used;
  for (const Slot slot : replicas) {
    if (raw(slot) < hosts.size()) used.insert(hosts[raw(slot)]);
  }
  return used.size();
}

bool is_placed_badly(const Log& log, std::span<const std::string> hosts) {
  return hosts.size() > kReplicas &&
         count_hosts(log.replicas, hosts) < count_hosts(place(log.id, hosts), hosts);
}

std::string to_hex(RunId id) { return fmt::format("{:016x}", raw(id)); }

}  // namespace lastin
