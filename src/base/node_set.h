// A set of nodes, kept as ranges, since nodes that share a fate tend to be neighbours.
#pragma once

#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"

namespace lastin {

class NodeSet {
 public:
  struct Range {
    std::uint32_t first;
    std::uint32_t last;  // Inclusive.
    auto operator<=>(const Range&) const = default;
  };

  NodeSet() = default;
  static NodeSet of_range(NodeId first, NodeId last);

  void add(NodeId node) { add(Range{raw(node), raw(node)}); }
  void add(Range range);
  void add(const NodeSet& other);

  [[nodiscard]] bool contains(NodeId node) const;
  [[nodiscard]] NodeSet without(const NodeSet& left_out) const;
  [[nodiscard]] bool empty() const { return ranges_.empty(); }
  [[nodiscard]] std::size_t size() const;
  // Ascending, and never adjacent.
  [[nodiscard]] const std::vector<Range>& ranges() const { return ranges_; }
  [[nodiscard]] std::vector<NodeId> nodes() const;
  // For example "0-3,7".
  [[nodiscard]] std::string to_string() const;
  // For example "node 7" or "nodes 0-3,7".
  [[nodiscard]] std::string phrase(std::string_view noun = "node") const {
    return std::string(noun) + (size() == 1 ? " " : "s ") + to_string();
  }

  // Ranges or a bitmap, whichever is shorter: at most a bit a node.
  void encode(ByteWriter& out) const;
  static NodeSet decode(ByteReader& in);

  auto operator<=>(const NodeSet&) const = default;

 private:
  std::vector<Range> ranges_;
};

}  // namespace lastin
