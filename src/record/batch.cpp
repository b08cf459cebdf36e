// A batch is its version, first generation, count and number of ordinary rows as varints, then
// those rows if there are any (row_codec.h), then a bit stream: the places, the head of every
// walked record, then the chains of every one. Each field is coded against a guess made from what
// came before it. Any change to a guess or a starting width is a new version.
//
// If any place or record has a call path or is a step, the number of rows has the count and one
// added to it. Other batches spend no bit on those fields.
//
// Version 1 has no ordinary rows nor their number, and less about a cause. Version 3 adds links'
// activities and causes' sampled parts, and is used only for batches that have one. Version 4
// likewise adds their files, and version 5 what samples stand for, what was not examined and the
// mean wait.
#include "record/batch.h"

#include <fmt/format.h>

#include <utility>

#include "record/field_coder.h"
#include "record/row_codec.h"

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
  Trend cause_id;  // Apart from `id`, since all heads come before the first link.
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
  RecordCoder(Stream& stream, std::uint8_t version, bool with_calls)
      : code_(stream),
        format_1_(version == 1),
        with_activities_(version >= 3),
        with_files_(version >= 4),
        with_samples_(version >= 5),
        with_calls_(with_calls) {
    histories_.reserve(8);
  }

  void heads(Field<RecordColumns>& batch, std::size_t count) {
    first_ = batch.first;
    const bool sparse = count < batch.size();
    if (sparse) {
      code_.items(batch.places, code_.count(batch.places.size(), link_count_),
                  [&](Field<Place>& one, std::size_t) { place(one); });
    }
    std::uint64_t row = 0;
    code_.items(batch.walked, count, [&](Field<Record>& record, std::size_t) {
      std::uint64_t skipped = record.generation - (first_ + row);
      if (sparse) code_.number(skipped, skip_);
      if (sparse && skipped >= batch.size() - row) throw Malformed("a record is out of range");
      row += sparse ? skipped : 0;
      if constexpr (Stream::kReads) record = {.generation = first_ + row, .format_1 = format_1_};
      at_ = static_cast<std::uint32_t>(row++);
      head(record);
    });
  }

  void chains(std::span<Field<Record>> records) {
    for (Field<Record>& record : records) {
      at_ = static_cast<std::uint32_t>(record.generation - first_);
      code_.items(record.chains, code_.count(record.chains.size(), chain_count_),
                  [&](Field<Chain>&, std::size_t index) { chain(record, index); });
    }
  }

 private:
  void place(Field<Place>& one) {
    LabelHistory& op = label(one.op, arrival_label_);
    if (code_.present(one.op_typical_ns)) {
      code_.likely(*one.op_typical_ns, op.typical_ns, typical_);
      op.typical_ns = *one.op_typical_ns;
    }
    if (code_.present(one.usual_ns)) code_.near(*one.usual_ns, op.typical_ns, usual_);
    if (with_samples_) code_.choice(one.unexamined, true);
    if (!with_calls_) return;
    call(one.call);
    if (!code_.flag(!one.steps_of.name().empty())) return;
    label(one.steps_of, steps_label_);
    code_.number(one.jitter_limit_ns, usual_);
  }

  void call(Field<Label>& path) {
    // A marked step has no path, but may have a doubt as its source.
    if (code_.flag(path != Label())) label(path, call_label_);
  }

  void step(Field<Step>& one) {
    label(one.barrier, steps_label_);
    code_.likely(one.first, next_in_steps_, counter_);
    code_.near(one.last, one.first, link_count_);
    next_in_steps_ = one.last + 1;
    code_.near(one.jitter_limit_ns, usual_ns_, usual_);
    call(one.waited_in);
    code_.items(one.grown, code_.count(one.grown.size(), chain_count_),
                [&](Field<Phase>& phase, std::size_t) {
                  call(phase.call);
                  code_.number(phase.runs, link_count_);
                  code_.likely(phase.usual_runs, phase.runs, link_count_);
                  code_.number(phase.duration_ns, excess_);
                  code_.number(phase.usual_ns, excess_);
                });
  }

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
    if (format_1_) return;
    if (with_samples_) {
      code_.choice(record.unexamined, true);
      code_.likely(record.stands_for, 1, stands_for_);
      if (record.stands_for == 0) throw Malformed("a record stands for no generation");
      if (record.stands_for > 1) code_.choice(record.among_ordinary, true);
      if (code_.present(record.mean_wait_ns)) code_.number(*record.mean_wait_ns, mean_wait_);
    }
    if (with_calls_) call(record.call);
    if (with_calls_ && code_.present(record.step)) step(*record.step);
    if (!code_.flag(!record.other_causes.empty())) return;
    code_.items(record.other_causes, code_.count(record.other_causes.size(), link_count_),
                [&](Field<Cause>& other, std::size_t) { cause(other); });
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
    code_.choice(found.kind, last_kind());
    code_.node(found.node, ready_last_);
    code_.node(found.peer, found.node);
    LabelHistory& op = label(found.op, cause_label_);
    code_.likely(found.typical_ns, op.typical_ns, typical_);
    if (found.kind == CauseKind::op) op.typical_ns = found.typical_ns;
    code_.near(found.duration_ns, found.typical_ns, excess_);
    if (code_.present(found.link)) code_.number(*found.link, link_count_);
    if (format_1_) return;
    code_.scope(found.scope, found.kind);
    code_.likely(found.runs, 1, link_count_);
    if (code_.flag(found.op_id != OpId{})) counter(found.op_id, op.cause_id);
    if (code_.present(found.state)) code_.choice(*found.state, ThreadState::stopped);
    stack(found.stack);
    if (with_activities_ && code_.present(found.sampled_ns))
      code_.number(*found.sampled_ns, excess_);
    file(found.file);
  }

  void file(Field<SlowFile>& slow) {
    if (!with_files_ || !code_.flag(slow.percent > 0)) return;
    label(slow.path, file_label_);
    code_.choice(slow.percent, SlowFile::kWhole);
  }

  void stack(Field<std::vector<Label>>& frames) {
    if (!code_.flag(!frames.empty())) return;
    code_.items(frames, code_.count(frames.size(), link_count_),
                [&](Field<Label>& frame, std::size_t) {
                  std::size_t guess = last_label_ + 1;
                  label(frame, guess);
                });
  }

  [[nodiscard]] CauseKind last_kind() const {
    return format_1_ ? CauseKind::relay : CauseKind::unknown;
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
    if (!with_activities_ || !code_.flag(one.activity != nullptr)) return;
    if constexpr (Stream::kReads) {
      Activity read;
      activity(read);
      one.activity = std::make_shared<const Activity>(std::move(read));
    } else {
      activity(*one.activity);
    }
  }

  void activity(Field<Activity>& one) {
    code_.choice(one.state, ThreadState::stopped);
    stack(one.stack);
    if (code_.present(one.peers_ns)) code_.number(*one.peers_ns, excess_);
    file(one.file);
  }

  void stall(Field<Stall>& part, NodeId held_up) {
    code_.choice(part.kind, last_kind());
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
  bool format_1_;
  bool with_activities_;
  bool with_files_;
  bool with_samples_;
  bool with_calls_;
  Generation first_{};
  std::uint32_t at_ = 0;  // The record's row.

  Nanos usual_ns_ = 0;
  std::uint64_t triggered_ns_ = 0;
  NodeId ready_last_{};
  std::vector<LabelHistory> histories_;
  std::size_t arrival_label_ = 0, cause_label_ = 0, link_label_ = 0, crossed_label_ = 0;
  std::size_t last_label_ = 0, call_label_ = 0, steps_label_ = 0, file_label_ = 0;
  Generation next_in_steps_{};

  Width usual_{20}, step_{18}, trigger_{42}, error_{12}, margin_{16}, ready_{18}, held_{14};
  Width typical_{22}, excess_{22}, counter_{12}, chain_count_{1}, link_count_{2}, back_{1}, rare_;
  Width skip_{7}, stands_for_{5}, mean_wait_{18};
  std::array<Width, raw(DelayedBy::folded) + 1> waits_{{{12}, {15}, {12}, {12}, {17}, {12}, {12}}};
};

bool has_calls(const RecordColumns& columns) {
  const auto in_place = [](const Place& place) { return !place.call.name().empty(); };
  const auto in_record = [](const Record& one) { return !one.call.name().empty() || one.step; };
  return !columns.steps.empty() || std::ranges::any_of(columns.places, in_place) ||
         std::ranges::any_of(columns.walked, in_record);
}

// The oldest that can hold it.
std::uint8_t version_for(const Record& record) {
  if (record.stands_for != 1 || record.unexamined || record.mean_wait_ns) return 5;
  bool activities = false;
  bool files = false;
  record.each_cause([&](const Cause& cause) {
    activities |= cause.sampled_ns.has_value();
    files |= cause.file.percent > 0;
  });
  for (const Chain& chain : record.chains) {
    for (const Link& link : chain.links) {
      if (!link.activity) continue;
      activities = true;
      files |= link.activity->file.percent > 0;
    }
  }
  return files ? 4 : activities ? 3 : 2;
}

}  // namespace

std::string encode_columns(const RecordColumns& columns) {
  ByteWriter out;
  std::uint8_t version = std::ranges::any_of(columns.places, &Place::unexamined) ? 5 : 2;
  for (const Record& record : columns.walked) version = std::max(version, version_for(record));
  out.u8(version);
  out.id(columns.first);
  out.varint(columns.size());
  const bool with_calls = has_calls(columns);
  out.varint(columns.size() - columns.walked.size() + (with_calls ? columns.size() + 1 : 0));
  if (columns.walked.size() < columns.size()) {
    ByteWriter rows;
    encode_rows(rows, columns);
    out.text(rows.view());
  }
  BitWriter stream;
  RecordCoder coder(stream, version, with_calls);
  coder.heads(columns, columns.walked.size());
  coder.chains(columns.walked);
  stream.finish(out);
  return out.str();
}

std::string encode_batch(std::span<const Record> records) {
  if (records.empty() || records.size() > kMaxBatchRecords) {
    throw std::invalid_argument(fmt::format("a batch cannot hold {} records", records.size()));
  }
  for (std::size_t i = 1; i < records.size(); ++i) {
    if (records[i].generation != records[0].generation + i) {
      throw std::invalid_argument("a batch's generations must be consecutive");
    }
  }
  RecordColumns columns{.first = records[0].generation, .walked = {records.begin(), records.end()}};
  columns.resize(records.size());
  return encode_columns(columns);
}

RecordColumns decode_columns(std::string_view bytes, Detail detail) {
  ByteReader in(bytes);
  const std::uint8_t version = in.u8();
  if (version == 0 || version > kBatchVersion) {
    throw Malformed(fmt::format("a batch has version {}: read it with a newer lastin", version));
  }
  RecordColumns columns{.first = in.id<Generation>()};
  const std::size_t count = in.at_most(kMaxBatchRecords);
  if (count == 0 || columns.first + (count - 1) < columns.first) {
    throw Malformed("a batch's generations are out of range");
  }
  columns.resize(count);
  const std::size_t announced = version == 1 ? 0 : in.at_most(2 * count + 1);
  const std::size_t ordinary = announced % (count + 1);
  ByteReader rows(ordinary > 0 ? in.text() : "");
  BitReader stream(in, version);
  RecordCoder coder(stream, version, announced > count);
  coder.heads(columns, count - ordinary);
  if (ordinary > 0) decode_rows(rows, columns, detail);
  if (detail != Detail::without_chains) {
    coder.chains(columns.walked);
    if (!stream.done()) throw Malformed("a batch has bytes after its end");
  }
  return columns;
}

std::vector<Record> decode_batch(std::string_view bytes, Detail detail) {
  const RecordColumns columns = decode_columns(bytes, detail);
  return columns.records(0, columns.size(), detail);
}

}  // namespace lastin
