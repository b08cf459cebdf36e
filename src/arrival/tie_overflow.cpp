#include "arrival/tie_overflow.h"

namespace lastin {

std::optional<NodeSet> TieOverflows::expect(Generation generation, TieOverflowParts parts) {
  if (parts.empty()) return std::nullopt;
  const auto entry = open_.try_emplace(generation).first;
  entry->second.parts = std::move(parts);
  return complete(entry);
}

std::optional<NodeSet> TieOverflows::add(Generation generation, NodeId child, NodeSet nodes) {
  const auto entry = open_.try_emplace(generation).first;
  entry->second.received[child] = std::move(nodes);
  return complete(entry);
}

std::optional<NodeSet> TieOverflows::complete(std::map<Generation, Open>::iterator entry) {
  auto& [parts, received] = entry->second;
  if (!parts || received.size() < parts->announced) return std::nullopt;
  NodeSet tie_overflow = std::move(parts->nodes);
  for (const NodeId child : parts->children) tie_overflow.add(received[child]);
  open_.erase(entry);
  if (tie_overflow.empty()) return std::nullopt;
  return tie_overflow;
}

}  // namespace lastin
