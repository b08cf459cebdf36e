#include "agent/reduce/rows.h"

#include <algorithm>
#include <utility>

namespace lastin::agent {
namespace {

constexpr std::uint64_t kMostGenerations = std::uint64_t{1} << 56;
constexpr std::size_t kMessageBytes = std::size_t{1} << 20;
constexpr std::uint64_t kHasDelay = 1;
constexpr std::uint64_t kHasWaits = 2;
constexpr std::uint64_t kMixedCalls = 4;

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

}  // namespace

void Rows::append(Rows more) {
  if (more.first < end()) throw Malformed("generations came twice");
  if (more.first > end() || rows.empty()) {
    *this = std::move(more);
    return;
  }
  rows.insert(rows.end(), more.rows.begin(), more.rows.end());
  ties.insert(ties.end(), more.ties.begin(), more.ties.end());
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
}

std::uint64_t Rows::encode_some(ByteWriter& out) const {
  out.varint(first);
  std::uint64_t next = first;
  std::vector<const OpKind*> listed;
  Contender before;
  const Contender* tie = ties.data();
  for (; next < end() && out.size() < kMessageBytes; ++next) {
    const Row& row = rows[next - first];
    encode_contender(row.last, std::exchange(before, row.last), out);
    out.varint(row.runner_up == kNobody ? 0
                                        : std::max<Nanos>(row.last.time - row.runner_up, 0) + 1);
    const auto place = std::ranges::find(listed, row.op);
    out.varint(static_cast<std::uint64_t>(place - listed.begin()));
    if (place == listed.end()) OpKinds::encode(*listed.emplace_back(row.op), out);
    out.varint(row.op_ns);
    const auto waits_us = static_cast<std::uint64_t>(std::min(row.waits_ns / kMicro, 0x1p56));
    out.varint(std::uint64_t{row.ties} << 3 | (row.mixed_calls ? kMixedCalls : 0) |
               (waits_us != 0 ? kHasWaits : 0) | (row.delay_us != 0 ? kHasDelay : 0));
    if (row.delay_us != 0) out.varint(row.delay_us);
    if (waits_us != 0) out.varint(waits_us);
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
    row.op_ns = static_cast<Nanos>(in.at_most(-kNobody.ns));
    const std::uint64_t ties_and_flags = in.at_most(8 * std::uint64_t{in.remaining()} + 7);
    row.ties = static_cast<std::uint32_t>(ties_and_flags >> 3);
    row.mixed_calls = (ties_and_flags & kMixedCalls) != 0;
    if ((ties_and_flags & kHasDelay) != 0)
      row.delay_us = static_cast<std::uint32_t>(in.at_most(Row::kAnyDelayUs));
    if ((ties_and_flags & kHasWaits) != 0) row.waits_ns = static_cast<double>(in.varint()) * kMicro;
    for (std::uint32_t i = 0; i < row.ties; ++i) {
      decoded.ties.push_back(decode_contender(row.last, in, placement));
    }
  }
  return decoded;
}

}  // namespace lastin::agent
