#include "chain/assembly.h"

#include <algorithm>

namespace lastin {
namespace {

constexpr std::size_t kHeldLinks = 4'096;

}  // namespace

void HeldLinks::add(const Record& record) {
  if (links_.size() > 2 * kHeldLinks) {
    links_.erase(links_.begin(), links_.end() - kHeldLinks);
    index_.clear();
    indexed_ = 0;
  }
  for (const Chain& chain : record.chains) {
    for (const Link& link : chain.links) {
      links_.emplace_back(OpRef{link.node, link.op_id}, record.generation);
    }
  }
}

std::optional<Generation> HeldLinks::holder(const Link& link) {
  for (; indexed_ < links_.size(); ++indexed_) index_.insert(links_[indexed_]);
  const auto found = index_.find({link.node, link.op_id});
  if (found == index_.end()) return std::nullopt;
  return found->second;
}

void Assembly::add(const Fragment& fragment) {
  const auto reach = [&](std::size_t size) {
    if (size > kMaxWalkedLinks) throw Malformed("a chain is too long");
    if (size <= links_.size()) return;
    missing_ += size - links_.size();
    links_.resize(size);
  };
  std::size_t index = fragment.offset;
  links_.reserve(8);
  reach(index);
  for (ByteReader in(fragment.links); !in.done(); ++index, --missing_) {
    reach(index + 1);
    links_[index] = WalkedLink::decode(in);
  }
  if (fragment.ending == WalkEnd::not_yet) return;
  ending_ = fragment.ending;
  held_by_ = fragment.held_by;
  trail_ = fragment.trail;
}

void Assembly::end(Generation generation, HeldLinks& held, Milestone since,
                   std::optional<Generation> lost) {
  const std::optional<Crossing>& crossed = links_.back().link.crossed;
  // Every link then lies after the previous trigger, so no earlier record can hold one.
  if (ending_ == WalkEnd::whole && crossed && crossed->generation + 1 == generation) return;

  for (std::size_t i = 1; i < links_.size(); ++i) {
    chain_.continues_in = held.holder(links_[i].link);
    if (chain_.continues_in) return links_.resize(i);
  }
  if (ending_ == WalkEnd::held && (!lost || held_by_ > *lost)) {
    chain_.continues_in = held_by_;
  } else if (ending_ != WalkEnd::whole) {
    fold(since);
  }
}

void Assembly::fold(Milestone since) {
  Link& last = links_.back().link;
  last.delayed_by = DelayedBy::folded;
  last.crossed.reset();
  // The last link's wait, and any stall in it, is shown on that link.
  const Milestone until{trail_.end.depth - 1, trail_.end.at_ns - last.duration_ns - last.wait_ns};
  const std::vector<Stall> shown = last.stalls;

  auto links = static_cast<std::int64_t>(until.depth - since.depth);
  Nanos total_ns = until.at_ns - since.at_ns;
  std::vector<Peak> peaks = trail_.peaks();
  std::ranges::reverse(peaks);
  for (const Peak& peak : peaks) {
    const Stall& what = peak.what;
    if (peak.end.at_ns <= since.at_ns || peak.end.depth > until.depth ||
        std::ranges::count(shown, what) > 0) {
      continue;
    }
    WalkedLink kept{{.node = what.node, .op_id = peak.op, .delayed_by = DelayedBy::folded},
                    peak.kind};
    if (what.kind == CauseKind::op) {
      kept.link.duration_ns = what.duration_ns;
      kept.link.typical_ns = what.typical_ns;
      kept.link.unusual = true;
      --links;
    } else {
      kept.link.op = Label("(wait)");
      kept.link.wait_ns = what.duration_ns;
      kept.link.stalls = {what};
    }
    total_ns -= what.duration_ns;
    links_.push_back(std::move(kept));
  }
  chain_.fold = {static_cast<std::uint64_t>(std::max<std::int64_t>(links, 0)),
                 std::max<Nanos>(total_ns, 0)};
}

bool Assembly::name(Names& names) {
  bool known = true;
  const auto look_up = [&](std::uint64_t id, NodeId knower, Label& label) {
    if (!label.name().empty()) return;
    const Label* found = names.find(id, knower);
    if (found != nullptr) label = *found;
    known = known && found != nullptr;
  };
  for (auto& [link, kind, barrier] : links_) {
    look_up(raw(kind), link.node, link.op);
    if (link.crossed) look_up(raw(barrier), link.node, link.crossed->barrier);
  }
  return known;
}

Chain Assembly::take() {
  chain_.links.reserve(links_.size());
  for (WalkedLink& walked : links_) chain_.links.push_back(std::move(walked.link));
  return std::move(chain_);
}

}  // namespace lastin
