#include "inband/arrival_ops.h"

#include <algorithm>
#include <span>
#include <utility>

#include "inband/tracer.h"

namespace lastin {
namespace {

constexpr std::size_t kArrivalsInAQuestion = 1'024;

}  // namespace

// Generations and ops go as steps from the one before.
void ArrivalQuestions::send(BarrierId barrier, Post& post) const {
  for (const auto& [node, arrivals] : by_node_) {
    for (std::span left(arrivals); !left.empty();) {
      const auto part = left.first(std::min(left.size(), kArrivalsInAQuestion));
      left = left.subspan(part.size());
      ByteWriter& out = post.compose(MessageType::arrival_question);
      out.id(post.self());
      out.fixed(barrier);
      std::pair<Generation, OpId> previous;
      for (const auto& arrival : part) {
        out.varint(arrival.first - previous.first);
        out.zigzag(static_cast<std::int64_t>(raw(arrival.second) - raw(previous.second)));
        previous = arrival;
      }
      post.route_for(barrier, node, out.view());
    }
  }
}

void answer_arrival_question(Ring& ring, Post& post, ByteReader& in) {
  const NodeId root = in.node();
  const auto barrier = in.fixed<BarrierId>();
  ByteWriter& out = post.compose(MessageType::arrival_answer);
  out.fixed(barrier);
  out.id(post.self());
  std::uint64_t op = 0;
  for (KindId previous{}; !in.done();) {
    out.varint(in.varint());
    op += static_cast<std::uint64_t>(in.zigzag());
    const RingEntry* entry = ring.find(OpId{op});
    const KindId kind = entry != nullptr ? entry->kind->id : KindId{};
    const bool differs = std::exchange(previous, kind) != kind;
    out.u8(differs ? 1 : 0);
    if (differs) out.fixed(kind);
  }
  post.route_for(barrier, root, out.view());
}

ArrivalAnswer ArrivalAnswer::decode(ByteReader& in) {
  ArrivalAnswer answer{in.node()};
  Generation generation{};
  for (KindId kind{}; !in.done();) {
    generation = generation + in.varint();
    if (in.u8() != 0) kind = in.fixed<KindId>();
    answer.kinds.emplace_back(generation, kind);
  }
  return answer;
}

}  // namespace lastin
