#include "tree/crowds.h"

namespace lastin {

std::optional<NodeSet> Crowds::expect(Generation generation, CrowdParts parts) {
  if (parts.empty()) return std::nullopt;
  const auto entry = open_.try_emplace(generation).first;
  entry->second.parts = std::move(parts);
  return complete(entry);
}

std::optional<NodeSet> Crowds::add(Generation generation, NodeId child, NodeSet nodes) {
  const auto entry = open_.try_emplace(generation).first;
  entry->second.received[child] = std::move(nodes);
  return complete(entry);
}

std::optional<NodeSet> Crowds::complete(std::map<Generation, Open>::iterator entry) {
  auto& [parts, received] = entry->second;
  if (!parts || received.size() < parts->announced) return std::nullopt;
  NodeSet crowd = std::move(parts->nodes);
  for (const NodeId child : parts->children) crowd.add(received[child]);
  open_.erase(entry);
  if (crowd.empty()) return std::nullopt;
  return crowd;
}

}  // namespace lastin
