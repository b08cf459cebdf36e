#include "inband/walker.h"

#include "blame/cause.h"
#include "inband/tracer.h"

namespace lastin {
namespace {

// Past this, carrying links along costs more than sending them home.
constexpr std::size_t kCarriedBytes = 1'000;
// A path goes back through every barrier that triggered since its own did, so with many barriers
// each link would be in all their records. A walk that has crossed this many barriers is far,
constexpr std::size_t kFarCrossings = 3;
// and only so many barriers' far walks list a link. The rest fold there.
constexpr std::uint8_t kMaxFarWalks = 4;
// A walk folds at its first crossing if this node has seen more barriers than this on its path.
constexpr std::ptrdiff_t kManyBarriers = 32;

bool ends_walk_of(BarrierId barrier, const Release& release) {
  return release.by == DelayedBy::start ||
         (release.by == DelayedBy::barrier && release.barrier == barrier);
}

std::size_t links_of(const RingEntry& entry) {
  return entry.release.stalls && entry.release.stalls->hog ? 2 : 1;
}

std::uint64_t run_number_of(const RingEntry& entry) {
  if (!entry.unusual || entry.duration_ns - entry.typical_ns < kLeastJudgedNs) return 0;
  const std::vector<Outlier> outliers = entry.summary.whole().outliers();
  return outliers.empty() ? 0 : outliers.back().number;
}

}  // namespace

Walker::Mark& Walker::mark_of(const WalkId& walk, OpId op) {
  occupy_memory();
  const std::uint64_t key = raw(walk.barrier) + raw(op);
  Mark& mark = marks_[key & (marks_.size() - 1)];
  if (mark.key != key || mark.generation > walk.generation) mark = {key, walk.generation};
  return mark;
}

bool Walker::may_pass(const Walk& walk, RingEntry& entry) const {
  if (walk.crossings == 0) return true;
  const bool many = std::ssize(starts_) > kManyBarriers &&
                    *std::prev(starts_.end(), kManyBarriers) > walk.since_ns;
  if (!many && walk.crossings < kFarCrossings) return true;
  if (many || entry.far_walks == kMaxFarWalks) return walk.summary.lost_after_ns(walk.since_ns) > 0;
  ++entry.far_walks;
  return true;
}

void Walker::add_links(const RingEntry& entry, bool occasional, bool ends_walk, Walk& walk) {
  const Release& release = entry.release;
  WalkedLink walked{{.node = post_.self(),
                     .op_id = entry.id,
                     .duration_ns = entry.duration_ns,
                     .unusual = entry.unusual,
                     .delayed_by = release.by,
                     .wait_ns = entry.wait_ns},
                    entry.kind->id,
                    release.barrier,
                    occasional,
                    run_number_of(entry)};
  Link& link = walked.link;
  if (entry.typical_ns != RingEntry::kUnknown) {
    link.typical_ns = entry.typical_ns;
  } else if (const std::optional<Baseline>& baseline = entry.kind->durations.baseline()) {
    link.typical_ns = baseline->median_ns;
    link.unusual = baseline->unusual(entry.duration_ns);
  }
  walk.summary = entry.summary.whole();
  if (release.stalls && release.stalls->hog) {
    // The hog stands between the op and what released it, for the time that it cost.
    const Hog& hog = *release.stalls->hog;
    link.delayed_by = DelayedBy::worker;
    link.wait_ns = hog.queued_ns - hog.cost_ns;
    walked.encode(links_);
    ++walk.found;
    --walk.summary.end.depth;
    walk.summary.end.at_ns -= link.duration_ns + link.wait_ns;
    walked.kind = hog.kind;
    walked.occasional = false;
    walked.number = 0;
    link = {link.node, {},   entry.id,   hog.cost_ns,
            0,         true, release.by, std::max<Nanos>(entry.wait_ns - hog.queued_ns, 0)};
  }
  if (release.by == DelayedBy::barrier) {
    link.crossed = Crossing{.generation = release.generation};
    ++walk.crossings;
  }
  if (release.stalls) {
    Stalls stalls = release.stalls->rest;
    if (!ends_walk) stalls.add(release.stalls->up);
    link.stalls.assign(stalls.all().begin(), stalls.all().end());
  }
  walked.encode(links_);
  ++walk.found;
  walk.next = release.from.op;
}

void Walker::report(Walk& walk, WalkEnd ending) {
  const bool direct = walk.way_home.empty();
  const std::size_t way = direct ? 1 + post_.tree_to(walk.id.barrier, walk.root) : 0;
  PathSummaryStream& stream = to_roots_[{walk.root, way}];
  ByteWriter& out = post_.compose(MessageType::fragment);
  if (!direct) {
    // Each walk may have another way home.
    stream.restart();
    out.clear();
    std::for_each(walk.way_home.rbegin(), walk.way_home.rend(),
                  [&](const Leg& leg) { leg.begin_message(out); });
    Leg{walk.root, walk.id.barrier}.begin_message(out);
    out.id(MessageType::fragment);
  }
  Fragment{walk.id, walk.sent, ending, walk.held_by, walk.next, walk.summary, links_.view(), way}
      .encode(post_.self(), stream, out);
  post_.route_for(walk.id.barrier, direct ? walk.root : post_.self(), out.view());
  walk.sent = walk.found;
  links_.clear();
}

void Walker::pass_on(Walk& walk, const Leg& leg) {
  if (links_.size() > kCarriedBytes) report(walk, WalkEnd::not_yet);
  std::vector<Leg>& way_home = walk.way_home;
  if (way_home.size() == kMostLegsHome) {
    way_home.clear();
  } else if (!way_home.empty() || (post_.tree_to(walk.id.barrier, walk.root) != 0 &&
                                   post_.tree_to(walk.id.barrier, leg.to) == 0)) {
    way_home.push_back({post_.self(), leg.barrier});
  }
  walk.links = links_.view();
  ByteWriter& out = post_.compose(MessageType::walk);
  walk.encode(out);
  if (leg.barrier == BarrierId{}) return post_.send(leg.to, out.view());
  post_.route_for(leg.barrier, leg.to, out.view());
}

// Another root's records must not wait for node 0, unless their paths went through it.
void Walker::end(Walk& walk, WalkEnd ending) {
  walk.ending = ending;
  const Nanos parked_ns = ending == WalkEnd::whole ? 0 : walk.summary.parked_ns;
  if (parked_ns != 0 && (parked_ns > walk.since_ns || walk.root == NodeId{0})) {
    if (post_.self() != NodeId{0}) return pass_on(walk, {NodeId{0}, walk.id.barrier});
    parked_.unpark(walk.summary, walk.since_ns);
  }
  report(walk, ending);
}

// The summary stands for the rest of the path, so it first gets back what this generation needs.
void Walker::fold(Walk& walk) {
  walk.ending = WalkEnd::folded;
  walk.summary.recall(evictions_, walk.since_ns);
  const std::optional<Loss> loss = walk.summary.loss_after(walk.since_ns);
  if (loss && loss->node != post_.self()) return pass_on(walk, {loss->node, walk.id.barrier});
  end(walk, WalkEnd::folded);
}

void Walker::on_walk(ByteReader& in) {
  Walk walk = Walk::decode(in, likely_summary_);
  links_.clear();
  links_.bytes(walk.links);
  std::vector<Leg>& way_home = walk.way_home;
  if (!way_home.empty() && post_.tree_to(walk.id.barrier, walk.root) != 0) way_home.clear();
  way_home.erase(std::ranges::find(way_home, post_.self(), &Leg::to), way_home.end());
  if (walk.ending == WalkEnd::folded) return fold(walk);
  if (walk.ending != WalkEnd::not_yet) return end(walk, walk.ending);
  const Kind* steady = nullptr;  // That of the latest op which queued, and is not occasional.
  for (const RingEntry* queued = nullptr;;) {
    RingEntry* entry = ring_.find(walk.next);
    if (entry == nullptr || walk.found + links_of(*entry) > kMaxWalkedLinks) return fold(walk);
    if (Mark& mark = mark_of(walk.id, entry->id); mark.generation == walk.id.generation) {
      // Only a wrong word from a peer makes a loop, and going round it would fill the chain.
      const unsigned bit = 1U << walk.id.chain;
      if ((mark.chains & bit) != 0) return end(walk, WalkEnd::folded);
      if (mark.chains == 0 && !may_pass(walk, *entry)) {
        mark = {};
        return end(walk, WalkEnd::folded);
      }
      mark.chains |= bit;
    } else if (walk.found > 0) {
      walk.held_by = mark.generation;
      return end(walk, WalkEnd::held);
    }
    const WaitStalls* stalls = entry->release.stalls.get();
    const std::optional<RingEntry> hog =
        queued != nullptr ? hogs_.link_after(*queued, walk) : std::nullopt;
    const RingEntry& link = hog ? *hog
                            : queued != nullptr && stalls != nullptr && stalls->as_holder
                                ? *stalls->as_holder
                                : *entry;
    const Release& release = link.release;
    const bool ends_walk = ends_walk_of(walk.id.barrier, release);
    const bool occasional =
        hog || (queued != nullptr && is_occasional(ring_, link, *steady, walk.recent_steps_ns));
    add_links(link, occasional, ends_walk, walk);
    if (!occasional || hog) steady = entry->kind;
    queued = release.by == DelayedBy::worker ? entry : nullptr;
    if (ends_walk) return end(walk, WalkEnd::whole);
    if (release.from.node == post_.self()) continue;
    // The two ends of a message are peers already.
    const bool by_message = release.by == DelayedBy::message;
    return pass_on(walk, {release.from.node, by_message ? BarrierId{} : release.barrier});
  }
}

}  // namespace lastin
