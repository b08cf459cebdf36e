// How a path changes hosts. What no later step can change is packed once, and the hosts on the
// walk's way only copy those bytes. So a hop costs as much as its own leg, however long the path.
#include <algorithm>
#include <array>
#include <span>
#include <utility>

#include "agent/walk/path.h"

namespace lastin::agent {
namespace {

// Sums over a path stay far from overflowing.
constexpr Nanos kLongestNs = Nanos{1} << 50;

// Beyond so many, the packed shares are summed up again.
constexpr std::size_t kMostPackedShares = 192;

// The two directions of one format. Labels go by their places in a table.
class Encoder {
 public:
  Encoder(ByteWriter& out, std::vector<Label>& labels) : out_(out), labels_(labels) {}

  template <class Value>
  void number(const Value& value, auto /*largest*/) {
    out_.varint(static_cast<std::uint64_t>(value));
  }
  void time(const Nanos& time_ns) { out_.zigzag(time_ns); }
  void label(const Label& label) {
    const auto place = std::ranges::find(labels_, label.hash(), &Label::hash);
    out_.varint(static_cast<std::uint64_t>(place - labels_.begin()));
    if (place == labels_.end()) labels_.push_back(label);
  }
  template <class Value>
  void maybe(const std::optional<Value>& value, auto each) {
    out_.u8(value ? 1 : 0);
    if (value) each(*value);
  }
  template <class Value>
  void maybe(const std::shared_ptr<const Value>& value, auto each) {
    out_.u8(value ? 1 : 0);
    if (value) each(*value);
  }
  template <class Value>
  void list(const std::vector<Value>& values, auto each) {
    out_.varint(values.size());
    for (const Value& value : values) each(value);
  }

 private:
  ByteWriter& out_;
  std::vector<Label>& labels_;
};

class Decoder {
 public:
  Decoder(ByteReader& in, std::span<const Label> labels) : in_(in), labels_(labels) {}

  template <class Value>
  void number(Value& value, auto largest) {
    value = static_cast<Value>(in_.at_most(static_cast<std::uint64_t>(largest)));
  }
  void time(Nanos& time_ns) { time_ns = std::clamp(in_.span_ns(), -kLongestNs, kLongestNs); }
  void label(Label& label) {
    const std::size_t place = in_.varint();
    if (place >= labels_.size()) throw Malformed("a path lacks one of its labels");
    label = labels_[place];
  }
  template <class Value>
  void maybe(std::optional<Value>& value, auto each) {
    if (in_.at_most(1) != 0) each(value.emplace());
  }
  template <class Value>
  void maybe(std::shared_ptr<const Value>& value, auto each) {
    std::optional<Value> read;
    maybe(read, each);
    if (read) value = std::make_shared<const Value>(*std::move(read));
  }
  template <class Value>
  void list(std::vector<Value>& values, auto each) {
    for (std::size_t left = in_.count(); left > 0; --left) each(values.emplace_back());
  }

 private:
  ByteReader& in_;
  std::span<const Label> labels_;
};

constexpr std::uint64_t kAny = ~std::uint64_t{0};
constexpr std::array kShareParts = {&PathShare::runs, &PathShare::path_ns, &PathShare::folded_ns,
                                    &PathShare::caused_ns};

// The fields that a Stall and a Cause share.
void code_stall(auto& coder, auto& stall) {
  coder.number(stall.kind, CauseKind::unknown);
  coder.number(stall.node, kMaxNodes - 1);
  coder.number(stall.peer, kMaxNodes - 1);
  coder.time(stall.duration_ns);
  coder.time(stall.typical_ns);
}

void code_file(auto& coder, auto& file) {
  coder.number(file.percent, SlowFile::kWhole);
  if (file.percent > 0) coder.label(file.path);
}

void code_link(auto& coder, auto& link) {
  coder.number(link.node, kMaxNodes - 1);
  coder.label(link.op);
  coder.number(link.op_id, kAny);
  coder.time(link.duration_ns);
  coder.maybe(link.typical_ns, [&](auto& time_ns) { coder.time(time_ns); });
  coder.number(link.unusual, 1);
  coder.number(link.delayed_by, DelayedBy::folded);
  coder.time(link.wait_ns);
  coder.maybe(link.crossed, [&](auto& crossed) {
    coder.label(crossed.barrier);
    coder.number(crossed.generation, kAny);
  });
  coder.list(link.stalls, [&](auto& stall) { code_stall(coder, stall); });
  coder.maybe(link.activity, [&](auto& activity) {
    coder.number(activity.state, ThreadState::stopped);
    coder.list(activity.stack, [&](auto& frame) { coder.label(frame); });
    coder.maybe(activity.peers_ns, [&](auto& time_ns) { coder.time(time_ns); });
    code_file(coder, activity.file);
  });
}

void code_culprit(auto& coder, auto& culprit) {
  auto& cause = culprit.cause;
  code_stall(coder, cause);
  coder.label(cause.op);
  coder.maybe(cause.link, [&](auto& index) { coder.number(index, ~0U); });
  coder.number(cause.op_id, kAny);
  coder.number(cause.scope, CauseScope::link);
  coder.number(cause.runs, ~0U);
  coder.maybe(cause.state, [&](auto& state) { coder.number(state, ThreadState::stopped); });
  coder.list(cause.stack, [&](auto& frame) { coder.label(frame); });
  coder.maybe(cause.sampled_ns, [&](auto& time_ns) { coder.time(time_ns); });
  code_file(coder, cause.file);
  coder.time(culprit.worst_ns);
  coder.time(culprit.taken_ns);
  coder.number(culprit.recurs, 1);
  code_link(coder, culprit.link);
}

void write_share(Encoder& coder, const PathShare& share) {
  coder.number(share.kind, kAny);
  coder.number(share.node, kAny);
  coder.label(share.op);
  for (const auto part : kShareParts) coder.time(static_cast<Nanos>(share.*part));
}

// Calls go by their kind alone.
void add_share(Decoder& coder, PathShares& shares) {
  PathShare which;
  coder.number(which.kind, PathKind::folded);
  coder.number(which.node, kMaxNodes - 1);
  coder.label(which.op);
  PathShare& share = which.kind == PathKind::op ? shares.at(which.kind, which.node, which.op)
                                                : shares.at(which.kind);
  for (const auto part : kShareParts) {
    Nanos value = 0;
    coder.time(value);
    share.*part += static_cast<double>(value);
  }
}

// A walk can change hosts thousands of times, so it carries only so much. The smaller ops go by no
// rank, and the smallest count as not followed.
PathShares to_carry(const PathShares& shares) {
  constexpr std::size_t kSharesWithRank = 48;
  constexpr std::size_t kSharesWithOp = 96;
  std::vector<const PathShare*> by_time;
  for (const PathShare& share : shares.all()) by_time.push_back(&share);
  std::ranges::stable_sort(by_time, std::greater(), [](const PathShare* share) {
    return share->path_ns + share->caused_ns;
  });
  PathShares carried;
  for (const PathShare* share : by_time) {
    const std::size_t held = carried.all().size();
    PathShare& into =
        share->kind != PathKind::op ? carried.at(share->kind)
        : held >= kSharesWithOp
            ? carried.at(PathKind::folded)
            : carried.at(PathKind::op, held < kSharesWithRank ? share->node : kNoRank, share->op);
    for (const auto part : kShareParts) into.*part += share->*part;
  }
  return carried;
}

}  // namespace

void Path::unpack_shares() {
  if (packed_.share_count == 0) return;
  ByteReader in(packed_.shares.view());
  Decoder coder(in, packed_.labels);
  PathShares all;
  while (!in.done()) add_share(coder, all);
  all.add(shares_);
  shares_ = std::move(all);
  packed_.shares.clear();
  packed_.share_count = 0;
}

void Path::unpack() {
  unpack_shares();
  if (packed_.link_count > 0) {
    ByteReader in(packed_.links.view());
    Decoder coder(in, packed_.labels);
    std::vector<Link> all;
    all.reserve(held_links());
    while (all.size() < packed_.link_count) code_link(coder, all.emplace_back());
    std::ranges::move(links_, std::back_inserter(all));
    links_ = std::move(all);
  }
  packed_ = {};
}

void Path::pack() {
  if (packed_.share_count + shares_.all().size() > kMostPackedShares) {
    unpack();  // Which also drops the labels that only those shares had.
    shares_ = to_carry(shares_);
  }
  Encoder shares(packed_.shares, packed_.labels);
  for (const PathShare& share : shares_.all()) write_share(shares, share);
  packed_.share_count += static_cast<std::uint32_t>(shares_.all().size());
  shares_ = {};
  if (links_.empty()) return;
  Encoder links(packed_.links, packed_.labels);
  for (const Link& link : std::span(links_).first(links_.size() - 1)) code_link(links, link);
  packed_.link_count += static_cast<std::uint32_t>(links_.size() - 1);
  links_.erase(links_.begin(), links_.end() - 1);
}

void Path::encode(ByteWriter& out, SentLabels& labels) && {
  pack();
  ByteWriter rest;
  Encoder coder(rest, packed_.labels);
  code(coder, std::as_const(*this));
  out.varint(packed_.labels.size());
  for (const Label& label : packed_.labels) labels.write(label, out);
  out.text(packed_.links.view());
  out.text(packed_.shares.view());
  out.bytes(rest.view());
}

Path Path::decode(ByteReader& in, HeardLabels& labels) {
  Path path;
  path.packed_.labels.resize(in.count());
  for (Label& label : path.packed_.labels) label = labels.read(in);
  path.packed_.links.bytes(in.text());
  path.packed_.shares.bytes(in.text());
  Decoder coder(in, path.packed_.labels);
  code(coder, path);
  if (path.most_links_ == 0 || path.held_links() > path.most_links_ + 1 ||
      (path.empty() && path.packed_.link_count > 0)) {
    throw Malformed("a path has too many links");
  }
  if (path.reaches_back()) path.unpack_shares();
  return path;
}

void Path::code(auto& coder, auto& path) {
  coder.number(path.most_links_, kMaxWalkedLinks);
  coder.number(path.first_rank_, kMaxNodes - 1);
  coder.number(path.packed_.link_count, kMaxWalkedLinks);
  coder.number(path.packed_.share_count, kMostPackedShares);
  coder.list(path.links_, [&](auto& link) { code_link(coder, link); });
  coder.number(path.fold_.links, kLongestNs);
  coder.time(path.fold_.total_ns);
  coder.time(path.gaps_ns_);
  coder.maybe(path.within_ns_, [&](auto& time_ns) { coder.time(time_ns); });
  coder.number(path.skims_, 1);
  coder.list(path.culprits_, [&](auto& culprit) { code_culprit(coder, culprit); });
}

}  // namespace lastin::agent
