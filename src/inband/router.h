// The post of the messages that make a barrier's records. Where the barrier leaves some nodes out,
// they keep to its own tree, so that no record waits for a node that the barrier does not need.
#pragma once

#include <unordered_map>

#include "arrival/layout.h"
#include "arrival/post.h"

namespace lastin {

// A part of a message's way.
struct Leg {
  NodeId to{};
  BarrierId barrier{};  // As in Post::route_for(). Without one it goes straight to a peer.

  // Makes the bytes that follow a message which takes this leg first.
  void begin_message(ByteWriter& out) const;
  void encode(ByteWriter& out) const;
  static Leg decode(ByteReader& in);
};

class Router final : public Post {
 public:
  Router(const Tree& world, Post& post) : world_(world), post_(post) {}

  // For each barrier that this node has described. The tree must outlive this.
  void add(BarrierId barrier, const Tree& tree);
  // Takes a message of type `forwarded`.
  void forward(ByteReader& in);

  [[nodiscard]] NodeId self() const override { return post_.self(); }
  [[nodiscard]] LocalTime now() override { return post_.now(); }
  void send(NodeId to, std::string_view message) override { post_.send(to, message); }
  void route(NodeId to, std::string_view message) override { post_.route(to, message); }
  void route_for(BarrierId barrier, NodeId to, std::string_view message) override;
  [[nodiscard]] std::size_t tree_to(BarrierId barrier, NodeId to) const override;
  [[nodiscard]] std::span<const LateSend> late_sends() const override { return post_.late_sends(); }

 private:
  const Tree& world_;
  Post& post_;
  std::unordered_map<BarrierId, const Tree*> trees_;  // Those with this node, and without another.
  std::unordered_map<const Tree*, std::size_t> numbers_;
  ByteWriter forwarded_;
};

}  // namespace lastin
