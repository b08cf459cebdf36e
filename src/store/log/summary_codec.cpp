// A summary on disk: its version, level and index as varints, then a bit stream of the cells, the
// ops' tallies, the nodes' tallies, the delays and the paths' tallies. Version 1 ends after the
// nodes', and has no scope nor time beyond the usual. Version 3 begins with the generations that
// were not examined, and whether there are estimates. It is used only if it has either.
#include <fmt/format.h>

#include "record/field_coder.h"
#include "store/log/summary.h"

namespace lastin {
namespace {

constexpr std::uint8_t kSummaryVersion = 3;

template <class Stream>
class SummaryCoder {
  template <class T>
  using Field = std::conditional_t<Stream::kReads, T, const T>;

 public:
  SummaryCoder(Stream& stream, Block block, std::uint8_t version)
      : code_(stream), block_(block), format_1_(version == 1), with_unexamined_(version >= 3) {}

  void run(Field<Summary>& summary, SummaryPart up_to) {
    if (with_unexamined_) {
      Width width;
      code_.number(summary.tallies.unexamined.generations, width);
      code_.number(summary.tallies.unexamined.beyond_ns, width);
      code_.choice(summary.tallies.has_estimates, true);
    }
    Generation begin = block_.first();
    for (Field<Cell>& one : summary.cells) {
      cell(one, begin);
      begin = begin + block_.cell_size();
    }
    auto& ops = summary.tallies.ops;
    code_.items(ops, code_.count(ops.size(), count_), [&](Field<OpTally>& tally, std::size_t) {
      code_.choice(tally.kind, last_kind());
      code_.label(tally.op, 0);
      code_.number(tally.path_runs, count_);
      code_.number(tally.path_ns, total_);
      blame(tally.blame, NodeId{});
    });
    if (up_to < SummaryPart::nodes) return;
    auto& nodes = summary.tallies.nodes;
    code_.items(nodes, code_.count(nodes.size(), count_),
                [&](Field<NodeTally>& tally, std::size_t index) {
                  code_.near(tally.node, index == 0 ? NodeId{} : nodes[index - 1].node, node_);
                  blame(tally.blame, tally.node);
                });
    if (up_to < SummaryPart::delays || format_1_) return;
    if constexpr (Stream::kReads) summary.delays.reset();
    if (code_.present(summary.delays)) delays(*summary.delays);
    if (up_to == SummaryPart::paths) paths(summary.tallies.paths);
  }

 private:
  [[nodiscard]] CauseKind last_kind() const {
    return format_1_ ? CauseKind::relay : CauseKind::unknown;
  }

  void delays(Field<std::vector<Delay>>& all) {
    Delay before{block_.first()};
    Width gap;
    Width id;
    code_.items(all, code_.count(all.size(), count_), [&](Field<Delay>& delay, std::size_t) {
      code_.near(delay.generation, before.generation, gap);
      culprit(delay.culprit, before.culprit.node);
      code_.node(delay.peer, delay.culprit.node);
      code_.near(delay.op_id, before.op_id, id);
      before = {delay.generation, {.node = delay.culprit.node}, {}, delay.op_id};
    });
  }

  void paths(Field<std::vector<PathTally>>& all) {
    code_.items(all, code_.count(all.size(), count_), [&](Field<PathTally>& tally, std::size_t i) {
      code_.near(tally.node, i == 0 ? NodeId{} : all[i - 1].node, node_);
      code_.number(tally.last, slow_);
      code_.number(tally.path_ns, total_);
    });
  }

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
    if (!format_1_) {
      code_.number(one.beyond_ns, beyond_);
      code_.likely(one.most_beyond, one.slowest, place_);
    } else if constexpr (Stream::kReads) {
      one.beyond_ns = one.max_ns;
      one.most_beyond = one.slowest;
    }
    previous_ = {
        .total_ns = one.total_ns, .min_ns = one.min_ns, .slowest_at_ns = one.slowest_at_ns};
  }

  void culprit(Field<Culprit>& one, NodeId likely_node) {
    code_.choice(one.kind, last_kind());
    code_.node(one.node, likely_node);
    label_ = code_.label(one.op, label_);
    code_.number(one.excess_ns, excess_);
    if (!format_1_) code_.scope(one.scope, one.kind);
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
  bool format_1_;
  bool with_unexamined_;
  Cell previous_;
  std::size_t label_ = 0;
  Width count_, slow_, min_, max_, total_, place_, time_, excess_, node_, beyond_;
};

}  // namespace

std::string Summary::encode() const {
  ByteWriter out;
  const std::uint8_t version = tallies.unexamined.generations > 0 || tallies.has_estimates ? 3 : 2;
  out.u8(version);
  out.u8(block.level);
  out.varint(block.index);
  BitWriter stream;
  SummaryCoder(stream, block, version).run(*this, SummaryPart::paths);
  stream.finish(out);
  return out.str();
}

Summary Summary::decode(std::string_view bytes, SummaryPart up_to) {
  ByteReader in(bytes);
  const std::uint8_t version = in.u8();
  if (version == 0 || version > kSummaryVersion) {
    throw Malformed(fmt::format("a summary has version {}: read it with a newer lastin", version));
  }
  const auto level = static_cast<std::uint8_t>(in.at_most(kSummaryLevels - 1));
  Summary summary({level, in.at_most(UINT64_MAX / Block::size_at(level))});
  BitReader stream(in, version);
  SummaryCoder(stream, summary.block, version).run(summary, up_to);
  return summary;
}

}  // namespace lastin
