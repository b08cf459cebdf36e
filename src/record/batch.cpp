// A batch is its version, first generation and count as varints, then a bit stream: the head of
// every record, then the chains of every record. Each field is coded against a guess made from
// what came before it. Any change to a guess or a starting width is a new version.
#include "record/batch.h"

#include <fmt/format.h>

#include <utility>

#include "record/field_coder.h"

namespace lastin {
namespace {

// Guesses a counter that rises by the same amount in each generation.
class Trend {
 public:
  [[nodiscard]] std::uint64_t guess(std::uint32_t at) const { return value_ + stride_ * since(at); }
  void saw(std::uint64_t value, std::uint32_t at) {
    if (seen_ && at > at_ && value >= value_) stride_ = (value - value_) / (at - at_);
    *this = Trend(value, stride_, at, true);
  }
  // A first guess for another counter.
  [[nodiscard]] Trend borrowed() const { return {value_, stride_, at_, false}; }

  Trend() = default;

 private:
  Trend(std::uint64_t value, std::uint64_t stride, std::uint32_t at, bool seen)
      : value_(value), stride_(stride), at_(at), seen_(seen) {}
  [[nodiscard]] std::uint64_t since(std::uint32_t at) const { return std::uint64_t{at} - at_; }

  std::uint64_t value_ = 0;
  std::uint64_t stride_ = 0;
  std::uint32_t at_ = 0;
  bool seen_ = false;
};

// What the batch has shown so far of one op, or of one crossed barrier.
struct LabelHistory {
  Trend id;
  Trend precondition;
  Nanos typical_ns = 0;
  Width jitter{16};
  std::size_t next = 0;  // The label that followed it last.
};

// The later chains of a record often join an earlier one, and are the same from there on.
struct SharedTail {
  std::size_t chain = 0;
  std::size_t links = 0;
};

SharedTail longest_shared_tail(const std::vector<Chain>& chains, std::size_t index) {
  SharedTail best;
  const auto& links = chains[index].links;
  for (std::size_t earlier = 0; earlier < index; ++earlier) {
    const auto& other = chains[earlier].links;
    const auto end = std::mismatch(links.rbegin(), links.rend(), other.rbegin(), other.rend());
    const auto shared = static_cast<std::size_t>(end.first - links.rbegin());
    if (shared > best.links) best = {earlier, shared};
  }
  return best;
}

template <class Stream>
class RecordCoder {
  template <class T>
  using Field = std::conditional_t<Stream::kReads, T, const T>;

 public:
  explicit RecordCoder(Stream& stream) : code_(stream) { histories_.reserve(8); }

  template <class Records>
  void heads(Records& records, std::size_t count) {
    code_.items(records, count, [&](Field<Record>& record, std::size_t index) {
      at_ = static_cast<std::uint32_t>(index);
      head(record);
    });
  }

  void chains(std::span<Field<Record>> records) {
    at_ = 0;
    for (Field<Record>& record : records) {
      code_.items(record.chains, code_.count(record.chains.size(), chain_count_),
                  [&](Field<Chain>&, std::size_t index) { chain(record, index); });
      ++at_;
    }
  }

 private:
  void head(Field<Record>& record) {
    if (code_.present(record.usual_ns)) {
      code_.likely(*record.usual_ns, usual_ns_, usual_);
      usual_ns_ = *record.usual_ns;
    }
    code_.near(record.duration_ns, usual_ns_, step_);
    code_.likely(record.triggered_ns,
                 triggered_ns_ + static_cast<std::uint64_t>(record.duration_ns), trigger_);
    triggered_ns_ = static_cast<std::uint64_t>(record.triggered_ns);
    code_.node(record.ready_last, ready_last_);
    ready_last_ = record.ready_last;
    code_.nodes(record.ties, ready_last_);
    code_.number(record.error_ns, error_);
    if (code_.present(record.margin_ns)) code_.number(*record.margin_ns, margin_);
    if (code_.present(record.waited_on)) waited_on(*record.waited_on);
    if (code_.present(record.cause)) cause(*record.cause);
  }

  void waited_on(Field<WaitedOn>& arrival) {
    code_.node(arrival.node, ready_last_);
    LabelHistory& op = label(arrival.op, arrival_label_);
    counter(arrival.op_id, op.id);
    counter(arrival.precondition, op.precondition);
    code_.near(arrival.ready_ns, triggered_ns_, ready_);
    code_.node(arrival.held_by, arrival.node);
    code_.number(arrival.held_ns, held_);
  }

  void cause(Field<Cause>& found) {
    code_.choice(found.kind, CauseKind::relay);
    code_.node(found.node, ready_last_);
    code_.node(found.peer, found.node);
    LabelHistory& op = label(found.op, cause_label_);
    code_.likely(found.typical_ns, op.typical_ns, typical_);
    if (found.kind == CauseKind::op) op.typical_ns = found.typical_ns;
    code_.near(found.duration_ns, found.typical_ns, excess_);
    if (code_.present(found.link)) code_.number(*found.link, link_count_);
  }

  void chain(Field<Record>& record, std::size_t index) {
    Field<Chain>& path = record.chains[index];
    const SharedTail tail = shared_tail(record, index);
    NodeId node = record.ready_last;
    code_.items(path.links, code_.count(path.links.size() - tail.links, link_count_),
                [&](Field<Link>& one, std::size_t place) {
                  const bool is_cause = index == 0 && record.cause && record.cause->link == place;
                  link(one, place == 0, node, is_cause ? &*record.cause : nullptr);
                  node = one.node;
                });
    if constexpr (Stream::kReads) {
      const auto& other = record.chains[tail.chain].links;
      if (tail.links > 0) {
        path.links.insert(path.links.end(), other.end() - std::ptrdiff_t(tail.links), other.end());
      }
    }
    if (code_.present(path.continues_in)) code_.near(*path.continues_in, record.generation, back_);
    if (code_.present(path.fold)) {
      code_.number(path.fold->links, rare_);
      code_.number(path.fold->total_ns, rare_);
    }
  }

  // Only the first few chains may share, which bounds what a small batch can expand to.
  SharedTail shared_tail(const Record& record, std::size_t index) {
    if (index == 0 || index >= kMaxChains) return {};
    SharedTail tail = Stream::kReads ? SharedTail{} : longest_shared_tail(record.chains, index);
    if (!code_.flag(tail.links > 0)) return {};
    code_.choice(tail.chain, index - 1);
    code_.number(tail.links, link_count_);
    if (tail.links > record.chains[tail.chain].links.size()) {
      throw Malformed("a chain shares links that do not exist");
    }
    return tail;
  }

  void link(Field<Link>& one, bool first, NodeId previous_node, const Cause* is_cause) {
    code_.node(one.node, is_cause != nullptr ? is_cause->node : previous_node);
    // A copy, since label() may move the histories.
    std::size_t guess = first ? arrival_label_ : histories_[link_label_].next;
    LabelHistory& op = label(one.op, guess);
    (first ? arrival_label_ : histories_[link_label_].next) = guess;
    link_label_ = guess;
    counter(one.op_id, op.id);
    if (code_.present(one.typical_ns)) {
      code_.likely(*one.typical_ns, op.typical_ns, typical_);
      op.typical_ns = *one.typical_ns;
    }
    code_.choice(one.unusual, true);
    if (is_cause != nullptr) {
      code_.likely(one.duration_ns, is_cause->duration_ns, excess_);
    } else {
      code_.near(one.duration_ns, op.typical_ns, one.unusual ? excess_ : op.jitter);
    }
    code_.choice(one.delayed_by, DelayedBy::folded);
    code_.number(one.wait_ns, waits_[raw(one.delayed_by)]);
    if (code_.present(one.crossed)) {
      counter(one.crossed->generation, label(one.crossed->barrier, crossed_label_).id);
    }
    if (code_.flag(!one.stalls.empty())) {
      code_.items(one.stalls, code_.count(one.stalls.size(), chain_count_),
                  [&](Field<Stall>& part, std::size_t) { stall(part, one.node); });
    }
  }

  void stall(Field<Stall>& part, NodeId held_up) {
    code_.choice(part.kind, CauseKind::relay);
    code_.node(part.node, held_up);
    code_.node(part.peer, held_up);
    code_.number(part.duration_ns, excess_);
    code_.number(part.typical_ns, held_);
  }

  // Updates the guess. The result is valid until the next call.
  LabelHistory& label(Field<Label>& field, std::size_t& guess) {
    guess = code_.label(field, guess);
    if (guess == histories_.size()) {
      LabelHistory fresh{.next = guess + 1};
      if (guess > 0) {
        fresh.id = histories_[last_label_].id.borrowed();
        fresh.precondition = histories_[last_label_].precondition.borrowed();
      }
      histories_.push_back(fresh);
    }
    last_label_ = guess;
    return histories_[guess];
  }

  template <class Id>
  void counter(Id& field, Trend& trend) {
    code_.likely(field, trend.guess(at_), counter_);
    trend.saw(raw(field), at_);
  }

  FieldCoder<Stream> code_;
  std::uint32_t at_ = 0;  // The record's place in the batch.

  Nanos usual_ns_ = 0;
  std::uint64_t triggered_ns_ = 0;
  NodeId ready_last_{};
  std::vector<LabelHistory> histories_;
  std::size_t arrival_label_ = 0, cause_label_ = 0, link_label_ = 0, crossed_label_ = 0;
  std::size_t last_label_ = 0;

  Width usual_{20}, step_{18}, trigger_{42}, error_{12}, margin_{16}, ready_{18}, held_{14};
  Width typical_{22}, excess_{22}, counter_{12}, chain_count_{1}, link_count_{2}, back_{1}, rare_;
  std::array<Width, raw(DelayedBy::folded) + 1> waits_{{{12}, {15}, {12}, {12}, {17}, {12}, {12}}};
};

}  // namespace

std::string encode_batch(std::span<const Record> records) {
  if (records.empty() || records.size() > kMaxBatchRecords) {
    throw std::invalid_argument(fmt::format("a batch cannot hold {} records", records.size()));
  }
  for (std::size_t i = 1; i < records.size(); ++i) {
    if (records[i].generation != records[0].generation + i) {
      throw std::invalid_argument("a batch's generations must be consecutive");
    }
  }
  ByteWriter out;
  out.u8(kBatchVersion);
  out.id(records[0].generation);
  out.varint(records.size());
  BitWriter stream(out);
  RecordCoder coder(stream);
  coder.heads(records, records.size());
  coder.chains(records);
  stream.finish();
  return out.str();
}

std::vector<Record> decode_batch(std::string_view bytes, Detail detail) {
  ByteReader in(bytes);
  if (const std::uint8_t version = in.u8(); version != kBatchVersion) {
    throw Malformed(fmt::format("a batch has version {}: read it with a newer lastin", version));
  }
  auto generation = in.id<Generation>();
  const std::size_t count = in.at_most(kMaxBatchRecords);
  if (count == 0 || generation + (count - 1) < generation) {
    throw Malformed("a batch's generations are out of range");
  }
  BitReader stream(in.rest());
  RecordCoder coder(stream);
  std::vector<Record> records;
  coder.heads(records, count);
  for (Record& record : records) record.generation = std::exchange(generation, generation + 1);
  if (detail == Detail::with_chains) {
    coder.chains(records);
    if (stream.bits_left() >= 8) throw Malformed("a batch has bytes after its end");
  }
  return records;
}

}  // namespace lastin
