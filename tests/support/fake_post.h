// Nodes' posts on one clock, whose messages wait until a test delivers them.
#pragma once

#include <deque>
#include <string>

#include "arrival/layout.h"
#include "arrival/post.h"

namespace lastin {

struct Sorting {
  struct Letter {
    NodeId from;
    NodeId to;
    std::string message;

    [[nodiscard]] MessageType type() const { return static_cast<MessageType>(message.front()); }
    [[nodiscard]] ByteReader body() const {
      return ByteReader(std::string_view(message).substr(1));
    }
  };

  Letter take(std::size_t index = 0) {
    Letter letter = std::move(letters.at(index));
    letters.erase(letters.begin() + static_cast<std::ptrdiff_t>(index));
    return letter;
  }
  [[nodiscard]] Envelope envelope(const Letter& letter) const {
    return {letter.from, now, &bracket};
  }

  LocalTime now{kSecond};
  std::deque<Letter> letters;
  std::vector<LateSend> late_sends;
  Bracket bracket = Bracket::of_one_clock();
};

class FakePost final : public Post {
 public:
  FakePost(NodeId self, Sorting& sorting) : self_(self), sorting_(sorting) {}

  [[nodiscard]] NodeId self() const override { return self_; }
  [[nodiscard]] LocalTime now() override { return sorting_.now; }
  void send(NodeId to, std::string_view message) override {
    sorting_.letters.push_back({self_, to, std::string(message)});
  }
  void route(NodeId to, std::string_view message) override { send(to, message); }
  [[nodiscard]] std::span<const LateSend> late_sends() const override {
    return sorting_.late_sends;
  }

 private:
  NodeId self_;
  Sorting& sorting_;
};

inline Tree tree_of(std::uint32_t nodes, std::uint32_t fan_in) {
  return {NodeSet::of_range(NodeId{0}, NodeId{nodes - 1}), std::vector<std::uint32_t>(nodes),
          fan_in};
}

}  // namespace lastin
