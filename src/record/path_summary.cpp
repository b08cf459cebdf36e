#include "record/path_summary.h"

#include <algorithm>
#include <array>
#include <cstdlib>
#include <numeric>
#include <utility>

#include "base/bounded_writer.h"

namespace lastin {
namespace {

static_assert(PathSummary::kMaxBytes <= SharedBytes::kMaxBytes);

// A start among outliers younger than this may not be known here yet.
constexpr Nanos kYoungNs = 500 * kMilli;
// With more starts than this to tell apart, runs are summed across them too,
constexpr std::ptrdiff_t kFewStarts = 4;
// if taking them to be evenly spread then misplaces no more than this many.
constexpr double kMisplacedRuns = 8;
constexpr std::uint32_t kMaxRuns = 1U << 30;
constexpr Nanos kMaxExcessNs = Nanos{1} << 58;

// A number gives the form of a summary's outliers. Up to this, it is their length plus one. In a
// stream, zero means "as before", and what exceeds this counts the first words that are.
constexpr std::uint64_t kLongestWhole = PathSummary::kMaxBytes + 1;
constexpr std::size_t kWordBytes = 8;
constexpr std::size_t kUsualOutlierBytes = 24;

std::size_t common_words(std::string_view a, std::string_view b) {
  const std::size_t most = std::min(a.size(), b.size()) / kWordBytes;
  for (std::size_t word = 0; word < most; ++word) {
    if (std::memcmp(&a[word * kWordBytes], &b[word * kWordBytes], kWordBytes) != 0) return word;
  }
  return most;
}

// Jitter makes small outliers in every step. They are lost apart from the large ones, so that a
// walk need not go through them to reach one of those.
std::size_t size_class(Nanos excess_ns) { return excess_ns >= kMilli ? 0 : 1; }

void encode_stall(const Stall& stall, auto& out) {
  out.id(stall.kind);
  out.id(stall.node);
  out.id(stall.peer);
  out.zigzag(stall.duration_ns);
  out.zigzag(stall.typical_ns);
}

void encode_loss(const Loss& loss, auto& out) {
  out.varint(loss.count);
  if (loss.count == 0) return;
  out.zigzag(loss.excess_ns);
  out.zigzag(loss.at_ns);
  out.id(loss.node);
  out.varint(loss.number);
}

Loss decode_loss(ByteReader& in) {
  const std::uint64_t count = in.varint();
  if (count == 0) return {};
  return {in.span_ns(), in.span_ns(), count, in.node(), in.varint()};
}

// An op's peer is its node, so its number takes that place.
void encode_culprit(const Outlier& outlier, auto& out) {
  const Stall& what = outlier.what;
  if (what.kind != CauseKind::op) return encode_stall(what, out);
  out.id(what.kind);
  out.id(what.node);
  out.varint(outlier.number);
  out.zigzag(what.duration_ns);
  out.zigzag(what.typical_ns);
  out.fixed(outlier.kind);
}

Outlier decode_culprit(ByteReader& in) {
  if (ByteReader(in).id(CauseKind::relay) != CauseKind::op) return {decode_stall(in)};
  const CauseKind kind = in.id(CauseKind::op);
  const NodeId node = in.node();
  const std::uint64_t number = in.varint();
  return {.what = {kind, node, node, in.span_ns(), in.span_ns()},
          .kind = in.fixed<KindId>(),
          .number = number};
}

Nanos excess_after_ns(const Outlier& outlier, Nanos at_ns) {
  return outlier.end.at_ns > at_ns ? outlier.after(at_ns).total_excess_ns() : 0;
}

// Whether `have` is at least `need` at each start in [from_ns, end_ns). Neither may rise with time,
// so most starts need no look.
bool covers(const auto& have, const auto& need, const GenerationStarts& starts, Nanos from_ns,
            Nanos end_ns) {
  const auto start = starts.lower_bound(from_ns);
  if (start == starts.end() || *start >= end_ns || have(end_ns - 1) >= need(*start)) return true;
  const Nanos middle_ns = std::midpoint(*start + 1, end_ns);
  return have(*start) >= need(*start) && covers(have, need, starts, *start + 1, middle_ns) &&
         covers(have, need, starts, middle_ns, end_ns);
}

Outlier sum_of(const Outlier& earlier, Outlier later) {
  later.earlier_runs = std::min(later.earlier_runs + earlier.earlier_runs + 1, kMaxRuns);
  later.earlier_excess_ns += earlier.total_excess_ns();
  later.span_ns = std::max(later.span_ns, later.end.at_ns - earlier.end.at_ns + earlier.span_ns);
  return later;
}

bool can_sum(const Outlier& earlier, const Outlier& later, const GenerationStarts& starts) {
  if (!earlier.is_like(later)) return false;
  // A run that stands out stays by itself, so that a chain can show it.
  const auto mean_ns = [](const Outlier& one) {
    return one.total_excess_ns() / (one.earlier_runs + 1);
  };
  if (mean_ns(earlier) > 2 * mean_ns(later) || mean_ns(later) > 2 * mean_ns(earlier)) return false;

  const Outlier sum = sum_of(earlier, later);
  const Nanos first_ns = sum.end.at_ns - sum.span_ns;
  if (auto start = starts.lower_bound(first_ns); !starts.some_unknown) {
    if (start == starts.end() || *start >= later.end.at_ns) return true;
    if (std::ranges::advance(start, kFewStarts, starts.end()); start == starts.end()) return false;
  }
  const auto gap_ns = static_cast<double>(later.end.at_ns - later.span_ns - earlier.end.at_ns);
  if ((sum.earlier_runs + 1) * gap_ns > kMisplacedRuns * static_cast<double>(sum.span_ns)) {
    return false;
  }
  // No generation's share of the sum may be less than it had of either part.
  return covers([&](Nanos at_ns) { return excess_after_ns(sum, at_ns); },
                [&](Nanos at_ns) {
                  return std::max(excess_after_ns(earlier, at_ns), excess_after_ns(later, at_ns));
                },
                starts, first_ns, sum.end.at_ns);
}

bool sum_two(HotVector<Outlier>& list, const GenerationStarts& starts) {
  for (auto later = list.begin(); later != list.end(); ++later) {
    // A chain that folds here shows the newest link's own outliers, which must not count twice.
    if (later->end.depth + 1 >= list.back().end.depth) break;
    const auto earlier = std::find_if(
        list.begin(), later, [&](const Outlier& one) { return can_sum(one, *later, starts); });
    if (earlier == later) continue;
    *later = sum_of(*earlier, *later);
    list.erase(earlier);
    return true;
  }
  return false;
}

// Whether it is the largest since some start.
bool needed(const Outlier& outlier, const HotVector<Outlier>& list,
            const GenerationStarts& starts) {
  const auto own_ns = [&](Nanos at_ns) { return excess_after_ns(outlier, at_ns); };
  const auto others_ns = [&](Nanos at_ns) {
    Nanos most_ns = 0;
    for (const Outlier& other : list) {
      if (&other != &outlier) most_ns = std::max(most_ns, excess_after_ns(other, at_ns));
    }
    return most_ns;
  };
  const auto inside = starts.lower_bound(outlier.end.at_ns - outlier.span_ns);
  const Nanos from_ns = inside == starts.begin() ? -1 : *std::prev(inside);
  return !covers(others_ns, own_ns, starts, from_ns, outlier.end.at_ns);
}

// Whether it would be needed if a generation had begun just before it.
bool may_be_needed(const Outlier& outlier, const HotVector<Outlier>& list,
                   const GenerationStarts& starts) {
  const bool young = list.back().end.at_ns - outlier.end.at_ns <= kYoungNs;
  if (!starts.some_unknown && !(starts.some_come_late && young)) return false;
  return std::ranges::none_of(list, [&](const Outlier& other) {
    return &other != &outlier &&
           excess_after_ns(other, outlier.end.at_ns - 1) >= outlier.total_excess_ns();
  });
}

}  // namespace

void encode(const Stall& stall, ByteWriter& out) { encode_stall(stall, out); }

Stall decode_stall(ByteReader& in) {
  return {in.id(CauseKind::relay), in.node(), in.node(), in.span_ns(), in.span_ns()};
}

[[gnu::hot]] void Stalls::add(const Stall& stall) {
  const auto is_rival = [&](const Stall& one) {
    return one.kind == stall.kind && ((one.node == stall.node && one.peer == stall.peer) ||
                                      std::min(excess_ns(one), excess_ns(stall)) < kMilli);
  };
  if (all().empty()) return void(stalls_ = stall);
  if (Stall* const only = std::get_if<Stall>(&stalls_)) {
    if (!is_rival(*only)) return void(stalls_ = Several{*only, stall});
    if (excess_ns(stall) > excess_ns(*only)) *only = stall;
    return;
  }
  auto& several = std::get<Several>(stalls_);
  const auto rival = std::ranges::find_if(several, is_rival);
  if (rival == several.end()) {
    several.push_back(stall);
  } else if (excess_ns(stall) > excess_ns(*rival)) {
    *rival = stall;
  }
  while (several.size() > 2 && !fits())
    several.erase(std::ranges::min_element(several, {}, excess_ns));
}

bool Stalls::fits() const {
  BoundedWriter<kMaxBytes> out;
  out.varint(all().size());
  for (const Stall& stall : all()) encode_stall(stall, out);
  return out.fits();
}

[[gnu::hot]] void Stalls::add(const Stalls& others) {
  for (const Stall& stall : others.all()) add(stall);
}

void Stalls::encode(ByteWriter& out) const {
  out.varint(all().size());
  for (const Stall& stall : all()) lastin::encode(stall, out);
}

Stalls Stalls::decode(ByteReader& in) {
  Stalls stalls;
  for (std::size_t left = in.count(); left > 0; --left) stalls.add(decode_stall(in));
  return stalls;
}

void Evictions::keep(const Eviction& eviction, Loss& loss) {
  Shelf& shelf = shelves_[size_class(loss.excess_ns)];
  shelf.kept.push_back(eviction);
  if (shelf.kept.size() > kMostKept) shelf.kept.pop_front();
  loss.node = self_;
  loss.number = ++shelf.count;
}

const Evictions::Eviction* Evictions::find(const Loss& loss) const {
  const Shelf& shelf = shelves_[size_class(loss.excess_ns)];
  const std::uint64_t age = shelf.count - loss.number;
  if (loss.node != self_ || age >= shelf.kept.size()) return nullptr;
  const Eviction& found = shelf.kept[shelf.kept.size() - 1 - age];
  // So that a wrong word from a peer cannot make a loop.
  return found.earlier.count < loss.count ? &found : nullptr;
}

Outlier Outlier::after(Nanos at_ns) const {
  Outlier part = *this;
  if (end.at_ns - span_ns > at_ns || earlier_runs == 0) return part;
  part.span_ns = end.at_ns - at_ns - 1;
  const double share = static_cast<double>(part.span_ns) / static_cast<double>(span_ns);
  part.earlier_runs = static_cast<std::uint32_t>(earlier_runs * share);
  part.earlier_excess_ns = earlier_excess_ns / earlier_runs * part.earlier_runs;
  return part;
}

std::optional<SharedBytes> PathSummary::Contents::encode() const {
  if (outliers.size() > kMaxOutliers) return std::nullopt;
  BoundedWriter<kMaxBytes> out;
  for (const Loss& loss : losses) encode_loss(loss, out);
  PathPosition previous;
  for (const Outlier& one : outliers) {
    encode_culprit(one, out);
    out.id(one.op);
    out.varint(one.end.depth - previous.depth);
    out.zigzag(one.end.at_ns - previous.at_ns);
    previous = one.end;
    out.varint(one.earlier_runs);
    if (one.earlier_runs == 0) continue;
    out.zigzag(one.earlier_excess_ns);
    out.zigzag(one.span_ns);
  }
  if (!out.fits()) return std::nullopt;
  return SharedBytes(out.view());
}

PathSummary::Contents PathSummary::Contents::decode(std::string_view bytes) try {
  if (bytes.empty()) return {};
  ByteReader in(bytes);
  Contents all{{}, {decode_loss(in), decode_loss(in)}};
  all.outliers.reserve(std::min(bytes.size() / kUsualOutlierBytes, kMaxOutliers) + 1);
  for (PathPosition position; !in.done() && all.outliers.size() < kMaxOutliers;) {
    Outlier& one = all.outliers.emplace_back(decode_culprit(in));
    one.op = in.id<OpId>();
    one.end = position = {position.depth + in.varint(), position.at_ns + in.span_ns()};
    one.earlier_runs = static_cast<std::uint32_t>(in.at_most(kMaxRuns));
    if (one.earlier_runs == 0) continue;
    one.earlier_excess_ns = in.span_ns();
    one.span_ns = in.span_ns();
  }
  return all;
} catch (const Malformed&) {
  // A peer's nonsense must not fail the op that happens to look at it.
  return {};
}

// The largest always stays, for barriers that have yet to trigger. Beyond the needed ones, a sum
// that keeps growing outlasts a single delay of its size, which ages. So a node that is a little
// slow in every step comes to outweigh what it should.
void PathSummary::Contents::shrink(const GenerationStarts& starts, Evictions* evictions) {
  if (sum_two(outliers, starts)) return;
  const Outlier* largest = &*std::ranges::max_element(outliers, {}, &Outlier::total_excess_ns);
  const auto worth = [&](const Outlier& one) {
    const auto excess = static_cast<double>(one.total_excess_ns());
    const Nanos age_ns = outliers.back().end.at_ns - one.end.at_ns + one.span_ns;
    return std::pair(&one == largest                        ? 3
                     : needed(one, outliers, starts)        ? 2
                     : may_be_needed(one, outliers, starts) ? 1
                                                            : 0,
                     excess * excess / static_cast<double>(std::abs(age_ns) + kYoungNs));
  };
  auto least = outliers.begin();
  auto least_worth = worth(*least);
  for (auto one = std::next(least); std::next(one) != outliers.end(); ++one) {
    if (const auto own = worth(*one); own < least_worth) {
      least = one;
      least_worth = own;
    }
  }
  if (least_worth.first > 0) {
    Loss& loss = losses[size_class(least->total_excess_ns())];
    const Loss earlier = loss;
    loss = {std::max(earlier.excess_ns, least->total_excess_ns()),
            std::max(earlier.at_ns, least->end.at_ns), earlier.count + 1};
    if (evictions != nullptr) evictions->keep({*least, earlier}, loss);
  }
  outliers.erase(least);
}

SharedBytes PathSummary::Contents::fit(const GenerationStarts& starts, Evictions* evictions) {
  for (;; shrink(starts, evictions)) {
    if (std::optional<SharedBytes> bytes = encode()) return std::move(*bytes);
  }
}

std::vector<Outlier> PathSummary::outliers() const {
  const Contents all = contents();
  return {all.outliers.begin(), all.outliers.end()};
}

Nanos PathSummary::Contents::largest_after_ns(Nanos at_ns) const {
  Nanos most_ns = 0;
  for (const Outlier& one : outliers) most_ns = std::max(most_ns, excess_after_ns(one, at_ns));
  return most_ns;
}

std::optional<Loss> PathSummary::Contents::loss_after(Nanos at_ns) const {
  for (const Loss& loss : losses) {
    if (loss.count > 0 && loss.at_ns > at_ns && largest_after_ns(at_ns) < loss.excess_ns)
      return loss;
  }
  return std::nullopt;
}

void PathSummary::Contents::admit(const Loss& loss) {
  Loss& both = losses[size_class(loss.excess_ns)];
  both = {std::max(both.excess_ns, loss.excess_ns), std::max(both.at_ns, loss.at_ns), 1};
}

void PathSummary::add(const Outlier& outlier, const GenerationStarts& starts,
                      Evictions* evictions) {
  end.excess_ns = std::min(end.excess_ns + excess_ns(outlier.what), kMaxExcessNs);
  Contents all = contents();
  all.outliers.push_back(outlier);
  for (Loss& loss : all.losses) {
    // The generations that needed what was lost have ended.
    const bool stale = !starts.some_unknown && !starts.empty() && *starts.begin() >= loss.at_ns;
    if (excess_ns(outlier.what) >= loss.excess_ns || stale) loss = {};
  }
  outliers_ = all.fit(starts, evictions);
}

void PathSummary::recall(const Loss& loss, const Evictions::Eviction& eviction, Nanos since_ns) {
  Contents all = contents();
  std::ranges::replace(all.losses, loss, eviction.earlier);
  HotVector<Outlier>& list = all.outliers;
  if (const Outlier& back = eviction.outlier; back.end.at_ns > since_ns) {
    const auto later = [&](const Outlier& one) { return one.end.at_ns > back.end.at_ns; };
    list.insert(std::ranges::find_if(list, later), back);
  }
  while (true) {
    if (std::optional<SharedBytes> bytes = all.encode()) return void(outliers_ = std::move(*bytes));
    list.erase(std::ranges::min_element(
        list, {}, [&](const Outlier& one) { return excess_after_ns(one, since_ns); }));
  }
}

void PathSummary::recall(const Evictions& evictions, Nanos since_ns) {
  while (const std::optional<Loss> loss = loss_after(since_ns)) {
    const Evictions::Eviction* eviction = evictions.find(*loss);
    if (eviction == nullptr) return;
    recall(*loss, *eviction, since_ns);
  }
}

[[gnu::hot]] void PathSummary::encode_head(std::uint64_t form, ByteWriter& out) const {
  out.varint(end.depth);
  out.zigzag(end.at_ns);
  out.zigzag(end.excess_ns);
  out.varint(form << 1 | (parked_ns != 0 ? 1U : 0U));
  if (parked_ns != 0) out.zigzag(end.at_ns - parked_ns);
}

[[gnu::hot]] std::uint64_t PathSummary::decode_head(ByteReader& in) {
  end = {in.varint(), in.span_ns(), in.span_ns()};
  const std::uint64_t header = in.varint();
  parked_ns = (header & 1) != 0 ? end.at_ns - in.span_ns() : 0;
  return header >> 1;
}

[[gnu::hot]] bool PathSummary::is_brief(std::size_t outlier_bytes) const {
  return outlier_bytes <= (parked_ns != 0 ? SharedBytes::kMostHotBytes : 0);
}

[[gnu::hot]] void PathSummary::encode(ByteWriter& out) const {
  encode_head(outliers_.view().size() + 1, out);
  if (has_outliers()) out.bytes(outliers_.view());
}

[[gnu::hot]] void PathSummary::take_outliers(std::string_view bytes, PathSummary& likely) {
  if (likely.outliers_ != bytes) likely.outliers_ = SharedBytes(bytes);
  outliers_ = likely.outliers_;
}

PathSummary PathSummary::decode(ByteReader& in, PathSummary& likely) {
  PathSummary summary;
  const std::uint64_t form = summary.decode_head(in);
  if (form > kLongestWhole) throw Malformed("a summary is too long");
  if (form > 1) summary.take_outliers(in.bytes(form - 1), likely);
  return summary;
}

[[gnu::hot]] void KeptSummary::keep(const PathSummary& summary) {
  const std::string_view bytes = summary.outliers_.view();
  end = summary.end;
  parked_ns_ = summary.parked_ns;
  few_bytes_ = bytes.size() <= few_.size() ? bytes.copy(few_.data(), bytes.size()) : 0;
  if (bytes.size() > few_.size()) {
    many_ = summary.outliers_;
  } else {
    many_ = {};
  }
}

PathSummary KeptSummary::whole() const {
  PathSummary summary;
  summary.end = end;
  summary.parked_ns = parked_ns_;
  summary.outliers_ = few_bytes_ > 0 ? SharedBytes({few_.data(), few_bytes_}) : many_;
  return summary;
}

[[gnu::hot]] void PathSummaryStream::encode(const PathSummary& summary, ByteWriter& out) {
  const std::string_view bytes = summary.outliers_.view();
  if (summary.is_brief(bytes.size())) return summary.encode(out);
  const bool whole = std::exchange(whole_, false);
  if (!whole && summary.outliers_ == previous_) return summary.encode_head(0, out);
  if (const std::size_t kept = whole ? 0 : common_words(bytes, previous_.view())) {
    summary.encode_head(kLongestWhole + kept, out);
    out.text(bytes.substr(kept * kWordBytes));
  } else {
    summary.encode(out);
  }
  previous_ = summary.outliers_;
}

[[gnu::hot]] PathSummary PathSummaryStream::decode(ByteReader& in, PathSummary& likely) {
  PathSummary summary;
  const std::uint64_t form = summary.decode_head(in);
  if (form == 0) {
    summary.outliers_ = previous_;
  } else if (form > kLongestWhole) {
    const std::string_view before = previous_.view();
    if (form - kLongestWhole > before.size() / kWordBytes) throw Malformed("a summary is too long");
    std::array<char, PathSummary::kMaxBytes> bytes;  // NOLINT(*-member-init)
    std::size_t size = before.copy(bytes.data(), (form - kLongestWhole) * kWordBytes);
    const std::string_view rest = in.bytes(in.at_most(bytes.size() - size));
    size += rest.copy(bytes.data() + size, rest.size());
    summary.take_outliers({bytes.data(), size}, likely);
  } else if (form > 1) {
    summary.take_outliers(in.bytes(form - 1), likely);
  }
  if (!summary.is_brief(summary.outliers_.view().size())) previous_ = summary.outliers_;
  return summary;
}

}  // namespace lastin
