#include "inband/assembly.h"

#include <algorithm>

namespace lastin {
namespace {

constexpr std::size_t kUsualLinkBytes = 20;

}  // namespace

void HeldLinks::add(const Record& record, std::size_t room) {
  if (links_.size() > 2 * room) {
    links_.erase(links_.begin(), links_.end() - static_cast<std::ptrdiff_t>(room));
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

Assembly::Extras& Assembly::extras() {
  if (!extras_) extras_ = std::make_unique<Extras>();
  return *extras_;
}

void Assembly::add(const Fragment& fragment, Names& names) {
  std::size_t index = fragment.offset;
  if (links_.empty()) links_.reserve(index + fragment.links.size() / kUsualLinkBytes);
  if (index > links_.size()) {
    missing_ += static_cast<std::uint32_t>(index - links_.size());
    links_.resize(index);
  }
  for (ByteReader in(fragment.links); !in.done(); ++index) {
    if (index == kMaxWalkedLinks) throw Malformed("a chain is too long");
    WalkedLink walked = WalkedLink::decode(in);
    if (walked.occasional || may_be_a_cause(walked.link)) {
      extras().tail.notable.push_back({index, walked.kind, walked.occasional, walked.number});
    }
    if (index == links_.size()) {
      links_.push_back(std::move(walked.link));
    } else {
      links_[index] = std::move(walked.link);
      --missing_;
    }
    const Unnamed unnamed{index, walked.kind, walked.barrier};
    if (!try_naming(unnamed, names, fragment.id.barrier)) extras().unnamed.push_back(unnamed);
  }
  if (fragment.ending == WalkEnd::not_yet) return;
  ending_ = fragment.ending;
  before_ = fragment.next;
  if (ending_ == WalkEnd::whole) return;
  extras().held_by = fragment.held_by;
  extras().summary = fragment.summary;
}

void Assembly::end(Generation generation, HeldLinks& held, PathPosition since,
                   std::optional<Generation> lost) {
  const std::optional<Crossing>& crossed = links_.back().crossed;
  // Every link then lies after the previous trigger, so no earlier record can hold one.
  if (ending_ == WalkEnd::whole && crossed && crossed->generation + 1 == generation) return;
  if (ending_ == WalkEnd::folded && crossed &&
      extras().summary.end.at_ns - links_.back().duration_ns > since.at_ns) {
    return fold(since);
  }

  for (std::size_t i = 1; i < links_.size(); ++i) {
    if (const std::optional<Generation> holder = held.holder(links_[i])) {
      extras().continues_in = holder;
      return hand_on(i);
    }
  }
  if (ending_ == WalkEnd::held && (!lost || extras().held_by > *lost)) {
    extras().continues_in = extras().held_by;
    keep_older_outliers(extras().summary.end.at_ns);
  } else if (ending_ != WalkEnd::whole) {
    fold(since);
    if (ending_ == WalkEnd::held) keep_older_outliers(since.at_ns);
  }
}

// Leaves the links from `first` on to an earlier record.
void Assembly::hand_on(std::size_t first) {
  std::vector<Unnamed>& unnamed = extras().unnamed;
  std::vector<Link>& older = extras().older;
  for (std::size_t i = first; i < links_.size(); ++i) {
    if (!links_[i].unusual && links_[i].stalls.empty()) continue;
    for (Unnamed& one : unnamed) {
      if (!one.older && one.link == i) one = {older.size(), one.kind, {}, true};
    }
    Link& kept = older.emplace_back(links_[i]);
    kept.delayed_by = DelayedBy::folded;
    kept.crossed.reset();
  }
  std::erase_if(unnamed, [&](const Unnamed& one) { return !one.older && one.link >= first; });
  if (ending_ != WalkEnd::whole) keep_older_outliers(extras().summary.end.at_ns);
  before_ = links_[first].op_id;
  links_.resize(first);
}

// Those up to that place on the path, which lie before the walked links.
void Assembly::keep_older_outliers(Nanos until_ns) {
  const PathSummary& summary = extras().summary;
  std::vector<Outlier> outliers = summary.outliers();
  std::ranges::reverse(outliers);
  const auto shows = [&](const Link& link, const Stall& what) {
    return std::ranges::count(link.stalls, what) > 0;
  };
  for (const Outlier& outlier : outliers) {
    if (outlier.end.at_ns > until_ns || outlier.end.depth >= summary.end.depth ||
        std::ranges::any_of(links_, [&](const Link& link) { return shows(link, outlier.what); })) {
      continue;
    }
    keep(outlier, true);
  }
}

void Assembly::keep(const Outlier& outlier, bool older) {
  std::vector<Link>& links = older ? extras().older : links_;
  const Stall& what = outlier.what;
  Link kept{.node = what.node, .delayed_by = DelayedBy::folded};
  if (what.kind == CauseKind::op) {
    kept.op_id = outlier.op;
    kept.duration_ns = what.duration_ns;
    kept.typical_ns = what.typical_ns;
    kept.unusual = true;
    extras().unnamed.push_back({links.size(), outlier.kind, {}, older});
  } else {
    static const Label kWait("(wait)");
    kept.op = kWait;
    kept.wait_ns = what.duration_ns;
    kept.stalls = {what};
  }
  links.push_back(std::move(kept));
}

void Assembly::fold(PathPosition since) {
  const PathSummary& summary = extras().summary;
  Link& last = links_.back();
  last.delayed_by = DelayedBy::folded;
  last.crossed.reset();
  // The last link's wait, and any stall in it, is shown on that link.
  const PathPosition until{summary.end.depth - 1,
                           summary.end.at_ns - last.duration_ns - last.wait_ns};
  const std::vector<Stall> shown = last.stalls;

  auto links = static_cast<std::int64_t>(until.depth - since.depth);
  Nanos total_ns = until.at_ns - since.at_ns;
  std::vector<Outlier> outliers = summary.outliers();
  std::ranges::reverse(outliers);
  links_.reserve(links_.size() + outliers.size());
  extras().tail.folded.reserve(outliers.size());
  for (const Outlier& outlier : outliers) {
    const Stall& what = outlier.what;
    if (outlier.end.at_ns <= since.at_ns || outlier.end.depth > until.depth ||
        std::ranges::count(shown, what) > 0) {
      continue;
    }
    extras().tail.folded.push_back(outlier.after(since.at_ns));
    keep(outlier, false);
    if (what.kind == CauseKind::op) --links;
    total_ns -= what.duration_ns;
  }
  extras().tail.lost_ns = summary.lost_after_ns(since.at_ns);
  extras().fold = {static_cast<std::uint64_t>(std::max<std::int64_t>(links, 0)),
                   std::max<Nanos>(total_ns, 0)};
}

bool Assembly::try_naming(const Unnamed& unnamed, Names& names, BarrierId barrier) {
  Link& link = (unnamed.older ? extras().older : links_)[unnamed.link];
  const auto look_up = [&](std::uint64_t id, Label& label) {
    if (!label.name().empty()) return true;
    const Label* found = names.find(id, link.node, barrier);
    if (found != nullptr) label = *found;
    return found != nullptr;
  };
  const bool has_op = look_up(raw(unnamed.kind), link.op);
  return (!link.crossed || look_up(raw(unnamed.barrier), link.crossed->barrier)) && has_op;
}

bool Assembly::name(Names& names, BarrierId barrier) {
  if (!extras_) return true;
  std::erase_if(extras_->unnamed,
                [&](const Unnamed& one) { return try_naming(one, names, barrier); });
  return extras_->unnamed.empty();
}

ChainTail Assembly::take_tail() {
  ChainTail tail = extras_ ? std::move(extras_->tail) : ChainTail{};
  tail.before = before_;
  std::ranges::sort(tail.notable, {}, &ChainTail::Notable::link);
  return tail;
}

Chain Assembly::take() {
  if (!extras_) return {std::move(links_)};
  return {std::move(links_), extras_->continues_in, extras_->fold, std::move(extras_->older)};
}

}  // namespace lastin
