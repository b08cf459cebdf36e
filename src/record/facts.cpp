// A piece is its format and then varints, in the order of the fields. A marked step's are distances
// from the step before.
#include "record/facts.h"

#include <fmt/format.h>

#include <utility>

#include "record/sink.h"

namespace lastin {
namespace {

constexpr std::uint8_t kFactsFormat = 1;
constexpr std::uint64_t kLargestFact = std::uint64_t{1} << 58;

ByteReader open_facts(std::string_view piece) {
  ByteReader in(piece);
  if (const std::uint8_t format = in.u8(); format != kFactsFormat)
    throw Malformed(fmt::format("facts have format {}: read them with a newer lastin", format));
  return in;
}

Nanos read_fact_ns(ByteReader& in, Nanos after_ns = 0) {
  return after_ns + static_cast<Nanos>(in.at_most(kLargestFact - after_ns));
}

void write_facts(ByteWriter& out, const auto& items, auto write) {
  out.varint(items.size());
  for (const auto& item : items) write(item);
}

void read_facts(ByteReader& in, auto& items, auto read) {
  for (std::size_t left = in.count(); left > 0; --left) items.push_back(read());
}

}  // namespace

std::string Markers::log() const {
  return fmt::format("{} marks of rank {}", kFactsLog, ranks.ranges().front().first);
}

std::string encode_facts(const Facts& facts) {
  ByteWriter out;
  out.u8(kFactsFormat);
  out.varint(facts.at_ns);
  out.varint(facts.began_ns);
  write_facts(out, facts.calls, [&](const std::string& call) { out.text(call); });
  write_facts(out, facts.counts, [&](const CallCounts& counts) {
    out.text(counts.barrier);
    out.id(counts.first);
    out.varint(counts.end - counts.first);
    out.varint(counts.to_ns);
    write_facts(out, counts.runs, [&](const auto& runs) {
      out.fixed(runs.first);
      out.varint(runs.second);
    });
  });
  write_facts(out, facts.made, [&](const CommunicatorMade& made) {
    out.text(made.barrier);
    out.text(made.call);
    out.u8(made.again ? 1 : 0);
  });
  write_facts(out, facts.markers, [&](const Markers& markers) {
    markers.ranks.encode(out);
    markers.among.encode(out);
  });
  out.u8(facts.spawned ? 1 : 0);
  facts.may_mark.encode(out);
  write_facts(out, facts.exchanges, [&](const Exchange& exchange) {
    out.id(exchange.rank);
    exchange.peers.encode(out);
    out.varint(exchange.at_ns);
  });
  if (facts.in_outage) out.u8(1);
  return out.str();
}

Facts decode_facts(std::string_view piece) {
  ByteReader in = open_facts(piece);
  Facts facts{read_fact_ns(in), read_fact_ns(in)};
  const auto text = [&] { return std::string(in.text()); };
  read_facts(in, facts.calls, text);
  read_facts(in, facts.counts, [&] {
    CallCounts counts{text(), Generation{in.at_most(kLargestFact)}};
    counts.end = counts.first + in.at_most(kLargestFact);
    counts.to_ns = read_fact_ns(in);
    std::uint64_t left = counts.end - counts.first;
    read_facts(in, counts.runs, [&] {
      const auto call = in.fixed<std::uint64_t>();
      const std::uint64_t runs = in.at_most(left);
      left -= runs;
      return std::pair(call, runs);
    });
    return counts;
  });
  read_facts(in, facts.made, [&] { return CommunicatorMade{text(), text(), in.at_most(1) != 0}; });
  read_facts(in, facts.markers, [&] {
    Markers markers{NodeSet::decode(in), NodeSet::decode(in)};
    if (markers.ranks.empty()) throw Malformed("steps are marked by no rank");
    return markers;
  });
  facts.spawned = !in.done() && in.at_most(1) != 0;
  if (in.done()) return facts;
  facts.may_mark = NodeSet::decode(in);
  read_facts(in, facts.exchanges, [&] {
    return Exchange{in.node(), NodeSet::decode(in), read_fact_ns(in)};
  });
  facts.in_outage = !in.done() && in.at_most(1) != 0;
  if (!in.done()) throw Malformed("facts have bytes after their end");
  return facts;
}

std::string encode_marked_steps(std::span<const MarkedStep> steps) {
  ByteWriter out;
  out.u8(kFactsFormat);
  const MarkedStep none;
  for (const MarkedStep* before = &none; const MarkedStep& step : steps) {
    const bool moved = step.barrier != before->barrier;
    out.varint(step.number - before->number);
    out.varint(step.start_ns - before->end_ns);
    out.varint(step.end_ns - step.start_ns);
    out.text(moved ? step.barrier.name() : "");
    out.zigzag(static_cast<std::int64_t>(step.first - before->last));
    out.varint(step.last - step.first);
    out.id(step.end);
    out.varint(step.end == MarkedStep::End::unmarked ? step.loop_end_ns : step.ahead_ns);
    out.varint(step.ranks);
    before = &step;
  }
  return out.str();
}

std::vector<MarkedStep> decode_marked_steps(std::string_view piece) {
  ByteReader in = open_facts(piece);
  std::vector<MarkedStep> steps;
  for (MarkedStep step; !in.done() || steps.empty(); steps.push_back(step)) {
    const std::uint64_t rise = in.at_most(kHighestStep - raw(step.number));
    step.number = step.number + rise;
    step.start_ns = read_fact_ns(in, step.end_ns);
    step.end_ns = read_fact_ns(in, step.start_ns);
    if (const std::string_view name = in.text(); !name.empty()) step.barrier = Label(name);
    step.first = step.last + static_cast<std::uint64_t>(in.zigzag());
    if (raw(step.first) > kLargestFact || (rise == 0 && !steps.empty()))
      throw Malformed("a marked step is out of range");
    step.last = step.first + in.at_most(kLargestFact);
    step.end = in.id(MarkedStep::End::lost);
    step.ahead_ns = step.loop_end_ns = 0;
    (step.end == MarkedStep::End::unmarked ? step.loop_end_ns : step.ahead_ns) = read_fact_ns(in);
    step.ranks = static_cast<std::uint32_t>(in.at_most(kMaxNodes));
  }
  return steps;
}

std::string TimedCalls::log_of(NodeId rank) {
  return fmt::format("{} calls of rank {}", kFactsLog, raw(rank));
}

std::string encode_timed_calls(const TimedCalls& calls) {
  ByteWriter out;
  out.u8(kFactsFormat);
  out.id(calls.rank);
  write_facts(out, calls.ops, [&](const TimedCalls::Op& op) {
    out.varint(op.index);
    out.varint(op.first_run);
    out.text(op.call);
    out.varint(op.began_ns);
    write_facts(out, op.left_ns, [&, before = Nanos{0}](Nanos left_ns) mutable {
      const Nanos micros = std::max(left_ns / kMicro, before);
      out.varint(micros - std::exchange(before, micros));
    });
    out.u8(op.last ? 1 : 0);
  });
  return out.str();
}

TimedCalls decode_timed_calls(std::string_view piece) {
  ByteReader in = open_facts(piece);
  TimedCalls calls{in.node()};
  read_facts(in, calls.ops, [&] {
    TimedCalls::Op op{static_cast<std::uint32_t>(in.at_most(UINT32_MAX)), in.at_most(kLargestFact),
                      std::string(in.text()), read_fact_ns(in)};
    read_facts(in, op.left_ns, [&, micros = std::uint64_t{0}]() mutable {
      micros += in.at_most(kLargestFact / kMicro - micros);
      return static_cast<Nanos>(micros) * kMicro;
    });
    op.last = in.at_most(1) != 0;
    return op;
  });
  if (!in.done()) throw Malformed("timed calls have bytes after their end");
  return calls;
}

}  // namespace lastin
