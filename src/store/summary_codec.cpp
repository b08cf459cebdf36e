// A summary on disk: its version, level and index as varints, then a bit stream of the cells, the
// ops' tallies and the nodes' tallies.
#include <fmt/format.h>

#include "record/field_coder.h"
#include "store/summary.h"

namespace lastin {
namespace {

constexpr std::uint8_t kSummaryVersion = 1;

template <class Stream>
class SummaryCoder {
  template <class T>
  using Field = std::conditional_t<Stream::kReads, T, const T>;

 public:
  SummaryCoder(Stream& stream, Block block) : code_(stream), block_(block) {}

  void run(Field<Summary>& summary, bool with_nodes) {
    Generation begin = block_.first();
    for (Field<Cell>& one : summary.cells) {
      cell(one, begin);
      begin = begin + block_.cell_size();
    }
    auto& ops = summary.tallies.ops;
    code_.items(ops, code_.count(ops.size(), count_), [&](Field<OpTally>& tally, std::size_t) {
      code_.choice(tally.kind, CauseKind::relay);
      code_.label(tally.op, 0);
      code_.number(tally.path_runs, count_);
      code_.number(tally.path_ns, total_);
      blame(tally.blame, NodeId{});
    });
    if (!with_nodes) return;
    auto& nodes = summary.tallies.nodes;
    code_.items(nodes, code_.count(nodes.size(), count_),
                [&](Field<NodeTally>& tally, std::size_t index) {
                  code_.near(tally.node, index == 0 ? NodeId{} : nodes[index - 1].node, node_);
                  blame(tally.blame, tally.node);
                });
  }

 private:
  void cell(Field<Cell>& one, Generation begin) {
    code_.likely(one.saved, block_.cell_size(), count_);
    code_.likely(one.dropped, 0, count_);
    if (one.saved == 0) return;
    code_.number(one.slow, slow_);
    code_.near(one.min_ns, previous_.min_ns, min_);
    code_.near(one.max_ns, one.min_ns, max_);
    code_.near(one.total_ns, previous_.total_ns, total_);
    code_.near(one.slowest, begin, place_);
    code_.near(one.slowest_at_ns, previous_.slowest_at_ns, time_);
    if (code_.present(one.culprit)) culprit(*one.culprit, NodeId{});
    previous_ = {
        .total_ns = one.total_ns, .min_ns = one.min_ns, .slowest_at_ns = one.slowest_at_ns};
  }

  void culprit(Field<Culprit>& one, NodeId likely_node) {
    code_.choice(one.kind, CauseKind::relay);
    code_.node(one.node, likely_node);
    label_ = code_.label(one.op, label_);
    code_.number(one.excess_ns, excess_);
  }

  // Most nodes are blamed once in a block, which the guesses make cheap.
  void blame(Field<Blame>& one, NodeId likely_node) {
    code_.likely(one.steps, 1, slow_);
    if (one.steps == 0) return;
    culprit(one.worst, likely_node);
    code_.likely(one.excess_ns, one.worst.excess_ns, max_);
    code_.near(one.first, block_.first(), place_);
    code_.likely(one.last, one.first, place_);
    code_.likely(one.worst_at, one.first, place_);
  }

  FieldCoder<Stream> code_;
  Block block_;
  Cell previous_;
  std::size_t label_ = 0;
  Width count_, slow_, min_, max_, total_, place_, time_, excess_, node_;
};

}  // namespace

std::string Summary::encode() const {
  ByteWriter out;
  out.u8(kSummaryVersion);
  out.u8(block.level);
  out.varint(block.index);
  BitWriter stream(out);
  SummaryCoder(stream, block).run(*this, true);
  stream.finish();
  return out.str();
}

Summary Summary::decode(std::string_view bytes, bool with_nodes) {
  ByteReader in(bytes);
  if (const std::uint8_t version = in.u8(); version != kSummaryVersion) {
    throw Malformed(fmt::format("a summary has version {}: read it with a newer lastin", version));
  }
  const auto level = static_cast<std::uint8_t>(in.at_most(kSummaryLevels - 1));
  Summary summary({level, in.at_most(UINT64_MAX / Block::size_at(level))});
  BitReader stream(in.rest());
  SummaryCoder(stream, summary.block).run(summary, with_nodes);
  return summary;
}

}  // namespace lastin
