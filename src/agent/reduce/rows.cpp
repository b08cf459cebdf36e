#include "agent/reduce/rows.h"

#include <algorithm>
#include <utility>

namespace lastin::agent {
namespace {

constexpr std::uint64_t kMostGenerations = std::uint64_t{1} << 56;
constexpr std::size_t kMessageBytes = std::size_t{1} << 20;

// Times are relative to the one before, which keeps most to a byte or two.
void encode_contender(const Contender& contender, const Contender& before, ByteWriter& out) {
  out.zigzag(contender.time - before.time);
  out.zigzag(contender.error_ns - before.error_ns);
  out.id(contender.rank);
  out.varint(std::uint32_t{contender.lane} << 1 | (contender.subtree ? 1U : 0U));
}

Nanos checked_sum(Nanos base_ns, ByteReader& in) {
  const Nanos sum_ns = base_ns + in.span_ns();
  if (std::abs(sum_ns) > -kNobody.ns) throw Malformed("a time is out of range");
  return sum_ns;
}

Contender decode_contender(const Contender& before, ByteReader& in, const Placement& placement) {
  Contender contender{
      {checked_sum(before.time.ns, in)}, checked_sum(before.error_ns, in), placement.read_rank(in)};
  const std::uint64_t flags = in.at_most(0x1'ffff);
  contender.lane = static_cast<std::uint16_t>(flags >> 1);
  contender.subtree = (flags & 1) != 0;
  if (contender.error_ns < 0) throw Malformed("an error bound is negative");
  return contender;
}

void encode_mark(const EntryMark& mark, ByteWriter& out) {
  out.id(mark.step);
  encode(mark.time, out);
  out.varint(mark.ahead_ns);
  out.varint(mark.ranks);
}

EntryMark decode_mark(ByteReader& in) {
  return {Generation{in.at_most(kHighestStep)}, decode_run_time(in),
          static_cast<Nanos>(in.at_most(-kNobody.ns)),
          static_cast<std::uint32_t>(in.at_most(kMaxNodes))};
}

}  // namespace

void EntryMark::merge(const EntryMark& other) {
  const std::uint32_t together =
      (step >= other.step ? ranks : 0) + (other.step >= step ? other.ranks : 0);
  if (std::pair(other.step, other.time) > std::pair(step, time)) *this = other;
  ranks = std::min(together, kMaxNodes);
}

void Rows::add_mark(std::uint64_t generation, const EntryMark& mark) {
  const auto [known, added] = marks.try_emplace(generation, mark);
  if (!added) known->second.merge(mark);
}

void Rows::append(Rows more) {
  if (more.first < end()) throw Malformed("generations came twice");
  if (more.first > end() || rows.empty()) {
    *this = std::move(more);
    return;
  }
  rows.insert(rows.end(), more.rows.begin(), more.rows.end());
  ties.insert(ties.end(), more.ties.begin(), more.ties.end());
  marks.merge(more.marks);
}

void Rows::drop_before(std::uint64_t generation) {
  if (generation <= first) return;
  const auto kept = rows.begin() + static_cast<std::ptrdiff_t>(std::min(generation, end()) - first);
  std::ptrdiff_t their_ties = 0;
  std::for_each(rows.begin(), kept, [&](const Row& row) { their_ties += row.ties; });
  // A source that is behind keeps its place, since its next rows go on from there.
  first += static_cast<std::uint64_t>(kept - rows.begin());
  rows.erase(rows.begin(), kept);
  ties.erase(ties.begin(), ties.begin() + their_ties);
  marks.erase(marks.begin(), marks.lower_bound(first));
}

std::uint64_t Rows::encode_some(ByteWriter& out) const {
  out.varint(first);
  std::uint64_t next = first;
  std::vector<const OpKind*> listed;
  Contender before;
  const Contender* tie = ties.data();
  auto mark = marks.begin();
  for (; next < end() && out.size() < kMessageBytes; ++next) {
    const Row& row = rows[next - first];
    encode_contender(row.last, std::exchange(before, row.last), out);
    out.varint(row.runner_up == kNobody ? 0
                                        : std::max<Nanos>(row.last.time - row.runner_up, 0) + 1);
    const auto place = std::ranges::find(listed, row.op);
    out.varint(static_cast<std::uint64_t>(place - listed.begin()));
    if (place == listed.end()) OpKinds::encode(*listed.emplace_back(row.op), out);
    const bool marked = mark != marks.end() && mark->first == next;
    out.varint(2 * row.op_ns + (marked ? 1 : 0));
    if (marked) encode_mark((mark++)->second, out);
    out.varint(row.ties);
    for (std::uint32_t i = 0; i < row.ties; ++i) encode_contender(*tie++, row.last, out);
  }
  return next;
}

Rows Rows::decode(ByteReader& in, const Placement& placement, OpKinds& kinds) {
  Rows decoded{in.at_most(kMostGenerations)};
  std::vector<const OpKind*> listed;
  Contender before;
  while (!in.done()) {
    Row& row = decoded.rows.emplace_back();
    before = row.last = decode_contender(before, in, placement);
    const auto margin_ns = static_cast<Nanos>(in.at_most(-kNobody.ns));
    if (margin_ns != 0) row.runner_up = row.last.time - (margin_ns - 1);
    const std::size_t place = in.at_most(listed.size());
    if (place == listed.size()) listed.push_back(&kinds.decode(in));
    row.op = listed[place];
    const std::uint64_t op_and_mark = in.at_most(-kNobody.ns);
    row.op_ns = static_cast<Nanos>(op_and_mark / 2);
    if (op_and_mark % 2 == 1) decoded.marks[decoded.end() - 1] = decode_mark(in);
    row.ties = static_cast<std::uint32_t>(in.count());
    for (std::uint32_t i = 0; i < row.ties; ++i) {
      decoded.ties.push_back(decode_contender(row.last, in, placement));
    }
  }
  return decoded;
}

}  // namespace lastin::agent
