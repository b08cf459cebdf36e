#include "base/node_set.h"

#include <fmt/format.h>

#include <algorithm>

namespace lastin {

NodeSet NodeSet::of_range(NodeId first, NodeId last) {
  NodeSet set;
  set.add(Range{raw(first), raw(last)});
  return set;
}

void NodeSet::add(Range range) {
  const auto begin = std::partition_point(ranges_.begin(), ranges_.end(),
                                          [&](const Range& r) { return r.last + 1 < range.first; });
  auto end = begin;
  for (; end != ranges_.end() && end->first <= range.last + 1; ++end) {
    range = {std::min(range.first, end->first), std::max(range.last, end->last)};
  }
  ranges_.insert(ranges_.erase(begin, end), range);
}

void NodeSet::add(const NodeSet& other) {
  for (const Range range : other.ranges_) add(range);
}

bool NodeSet::contains(NodeId node) const {
  const auto found = std::partition_point(ranges_.begin(), ranges_.end(),
                                          [&](const Range& r) { return r.last < raw(node); });
  return found != ranges_.end() && found->first <= raw(node);
}

NodeSet NodeSet::without(const NodeSet& left_out) const {
  NodeSet rest;
  auto gap = left_out.ranges_.begin();
  for (Range range : ranges_) {
    for (; gap != left_out.ranges_.end() && gap->first <= range.last; ++gap) {
      if (gap->first > range.first) rest.ranges_.push_back({range.first, gap->first - 1});
      range.first = std::max(range.first, gap->last + 1);
      if (gap->last > range.last) break;
    }
    if (range.first <= range.last) rest.ranges_.push_back(range);
  }
  return rest;
}

std::size_t NodeSet::size() const {
  std::size_t count = 0;
  for (const Range range : ranges_) count += range.last - range.first + 1;
  return count;
}

std::vector<NodeId> NodeSet::nodes() const {
  std::vector<NodeId> all;
  all.reserve(size());
  for (const Range range : ranges_) {
    for (std::uint32_t node = range.first; node <= range.last; ++node) all.push_back(NodeId{node});
  }
  return all;
}

std::string NodeSet::to_string() const {
  std::string text;
  for (const Range range : ranges_) {
    text += fmt::format("{}{}", text.empty() ? "" : ",", range.first);
    if (range.last != range.first) text += fmt::format("-{}", range.last);
  }
  return text;
}

// The first number is twice the count of ranges, or twice the bitmap's bytes plus one.
void NodeSet::encode(ByteWriter& out) const {
  const std::uint32_t base = empty() ? 0 : ranges_.front().first;
  const std::size_t bitmap_bytes = empty() ? 0 : (ranges_.back().last - base) / 8 + 1;
  if (bitmap_bytes < 2 * ranges_.size()) {
    std::vector<std::uint8_t> bitmap(bitmap_bytes);
    for (const NodeId node : nodes())
      bitmap[(raw(node) - base) / 8] |= 1U << (raw(node) - base) % 8;
    out.varint(2 * bitmap_bytes + 1);
    out.varint(base);
    for (const std::uint8_t byte : bitmap) out.u8(byte);
    return;
  }
  out.varint(2 * ranges_.size());
  std::uint32_t previous = 0;
  for (const Range range : ranges_) {
    out.varint(range.first - previous);
    out.varint(range.last - range.first);
    previous = range.last;
  }
}

NodeSet NodeSet::decode(ByteReader& in) {
  NodeSet set;
  const std::uint64_t header = in.at_most(2ULL * kMaxNodes);
  const auto add_checked = [&](std::uint64_t first, std::uint64_t last) {
    if (last >= kMaxNodes) throw Malformed("a node number is out of range");
    set.add(Range{static_cast<std::uint32_t>(first), static_cast<std::uint32_t>(last)});
  };
  if (header % 2 == 1) {
    std::uint64_t node = in.at_most(kMaxNodes);
    for (const char byte : in.bytes(header / 2)) {
      for (int bit = 0; bit < 8; ++bit, ++node) {
        if ((static_cast<unsigned char>(byte) >> bit & 1) != 0) add_checked(node, node);
      }
    }
    return set;
  }
  std::uint64_t last = 0;
  for (std::uint64_t i = 0; i < header / 2; ++i) {
    const std::uint64_t first = last + in.at_most(kMaxNodes);
    last = first + in.at_most(kMaxNodes);
    add_checked(first, last);
  }
  return set;
}

}  // namespace lastin
