#include "inband/peer_check.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "inband/own_thread.h"

namespace lastin {
namespace {

// A record's links with no baseline are asked about in rounds of so many, the longest first.
constexpr std::size_t kLinksInARound = 128;
// Of one cause's runs, the largest are asked about, and a sample of the rest.
constexpr std::size_t kLargestRuns = 8;
constexpr std::size_t kSampledRuns = 24;
constexpr std::size_t kSampledPeers = 12;
constexpr std::size_t kSampledIfDivided = 64;
// If fewer of those run the op, it is some other nodes' work, and many more are asked:
constexpr std::size_t kEnoughRunners = 3;
constexpr std::size_t kSearchedNodes = 256;
constexpr std::size_t kSearchedNeighbours = 16;  // On each side.
// for one op this often at most, and in one round so many in all.
constexpr Nanos kSearchPeriodNs = kSecond;
constexpr std::size_t kMostSearchedNodes = 2'048;  // Enough for all of a record's causes.
// For so long an answer stands for the same op's like runs.
constexpr Nanos kAnswerLifeNs = 250 * kMilli;
constexpr std::size_t kMostRecentOps = 256;
// A damaged message can hold any times.
constexpr Nanos kLongestAskedNs = Nanos{1} << 58;

NodeSet neighbours_of(NodeId node, const NodeSet& among) {
  const std::vector<NodeId> nodes = among.nodes();
  const auto place =
      static_cast<std::size_t>(std::ranges::lower_bound(nodes, node) - nodes.begin());
  NodeSet near;
  for (std::size_t i = 1; i <= std::min(kSearchedNeighbours, nodes.size()); ++i) {
    near.add(nodes[(place + i) % nodes.size()]);
    near.add(nodes[(place + nodes.size() - i) % nodes.size()]);
  }
  return near;
}

// How much longer than usual the generation took, less the excess on that chain.
Nanos unexplained_ns(const Record& record, const Chain& chain) {
  Nanos left_ns = record.usual_ns ? record.duration_ns - *record.usual_ns : 0;
  // Bounded, since a damaged message can hold any times.
  const auto take = [&](Nanos ns) {
    left_ns = std::max<Nanos>(left_ns - std::max<Nanos>(ns, 0), 0);
  };
  for (const Link& link : chain.links) {
    if (link.unusual) take(link.duration_ns - link.typical_ns.value_or(0));
    for (const Stall& stall : link.stalls) take(excess_ns(stall));
  }
  return left_ns;
}

// The runs of an op's cause that sums several, the worst first.
struct CauseRuns {
  CauseRuns(const Cause& cause, const Record& record) {
    if (cause.runs > 1) all = delays_of(cause, record);
    // A hog's links are parts of one run.
    if (std::ranges::any_of(all, &TimedDelay::hog)) all.clear();
    std::ranges::stable_sort(all, std::greater{}, &TimedDelay::excess_ns);
    long_runs = static_cast<std::size_t>(std::ranges::count_if(
        all, [](const TimedDelay& run) { return run.excess_ns >= kLeastJudgedNs; }));
  }

  // Of the long ones.
  [[nodiscard]] std::vector<TimedDelay> to_judge() const {
    std::vector<TimedDelay> judged;
    const std::size_t largest = std::min(long_runs, kLargestRuns);
    const std::size_t rest = long_runs - largest;
    const std::size_t sampled = std::min(rest, kSampledRuns);
    for (std::size_t i = 0; i < largest; ++i) judged.push_back(all[i]);
    for (std::size_t i = 0; i < sampled; ++i)
      judged.push_back(all[largest + (2 * i + 1) * rest / (2 * sampled)]);
    return judged;
  }
  [[nodiscard]] std::span<const TimedDelay> brief() const {
    return std::span(all).subspan(long_runs);
  }

  std::vector<TimedDelay> all;
  std::size_t long_runs = 0;
};

// The lesser part is no cause by itself if it is under `least_ns`. A little that is unknown is no
// node's.
Blamed without_slivers(Blamed parts, Nanos least_ns) {
  if (parts.unknown_ns < parts.common_ns + parts.own_ns)
    parts.common_ns += std::exchange(parts.unknown_ns, 0);
  Nanos& lesser_ns = parts.common_ns < parts.own_ns ? parts.common_ns : parts.own_ns;
  Nanos& greater_ns = parts.common_ns < parts.own_ns ? parts.own_ns : parts.common_ns;
  if (lesser_ns < least_ns) greater_ns += std::exchange(lesser_ns, 0);
  return parts;
}

// For a node that stood still for longer than the whole run did.
std::vector<Cause> divide_stall(Cause own, const PausedTime& pause) {
  if (own.kind != CauseKind::relay || !own.charged_to_node() || pause.of_node_ns == 0 ||
      pause.of_job_ns == 0 || own.excess_ns() <= pause.of_job_ns) {
    return {own};
  }
  Cause common = own;
  common.scope = CauseScope::all;
  common.duration_ns = own.typical_ns += pause.of_job_ns;
  return {own, common};
}

// Where on the path the link before it ended.
Nanos before_ns(const Link& link, Nanos end_ns) {
  return std::clamp<Nanos>(end_ns - link.duration_ns - link.wait_ns, 0, kLongestAskedNs);
}

NodeSet only(NodeId node) { return NodeSet::of_range(node, node); }

}  // namespace

void PeerCheck::Inquiry::count(const PeerAnswer& answer, std::optional<Nanos> duration_ns) {
  if (!duration_ns) return void(unsure += answer.unsure ? 1 : 0);
  peers_ns.push_back(*duration_ns);
  ran.add(answer.peer);
}

PeerVotes PeerCheck::Inquiry::votes() const {
  PeerVotes votes;
  const auto runs = static_cast<double>(std::max<std::uint64_t>(suspect.question.brief_runs, 1));
  for (const Nanos one_ns : peers_ns) {
    // Bounded, since a damaged message can hold any times.
    const double sum_ns = runs * static_cast<double>(one_ns - suspect.expected_ns());
    votes.add(PeerVote::lost(static_cast<Nanos>(std::clamp(sum_ns, 0.0, 0x1p58))));
  }
  // A node that left an occasional op out this time lost nothing.
  if (suspect.occasional) votes.add(PeerVote::on_time(), runners.size() - peers_ns.size() - unsure);
  // Of the nodes that were not heard, as many are taken to run the op as of the others.
  const std::size_t silent = runners.empty()
                                 ? unheard.size()
                                 : (unheard.size() * runners.size() + answered - 1) / answered;
  votes.add(PeerVote::no_evidence(), unsure + silent);
  return votes;
}

Nanos PeerCheck::Inquiry::excess_ns() const {
  if (wait) return wait->all_stalls_ns;
  return brief ? brief->excess_ns : suspect.question.duration_ns - suspect.expected_ns();
}

PeerExcess PeerCheck::Inquiry::peers() const {
  // Then what they took is its typical time.
  return quicker_peers_ns() ? PeerExcess{} : votes().excess();
}

bool PeerCheck::Inquiry::is_divided() const {
  if (suspect.occasional) return true;
  const auto runs = static_cast<Nanos>(std::max<std::uint64_t>(suspect.question.brief_runs, 1));
  const Nanos late_ns = suspect.expected_ns() + excess_ns() / runs / 2;
  const auto late = std::ranges::count_if(peers_ns, [&](Nanos ns) { return ns >= late_ns; });
  return excess_ns() >= kLeastJudgedNs && 4 * late > std::ssize(peers_ns) &&
         late < std::ssize(peers_ns);
}

bool PeerCheck::Inquiry::is_mostly_common() const {
  return 2 * split_excess({.excess_ns = excess_ns(), .peers = peers()}).common_ns >= excess_ns();
}

std::optional<Nanos> PeerCheck::Inquiry::quicker_peers_ns() const {
  if (suspect.typical_ns || peers_ns.empty()) return std::nullopt;
  const PeerExcess theirs = PeerExcess::of(peers_ns);
  // So few runs say little about jitter.
  const Nanos ordinary_ns = std::max({kLeastJudgedNs, theirs.median_ns / 5, 4 * theirs.spread_ns});
  if (suspect.question.duration_ns - theirs.median_ns <= ordinary_ns) return std::nullopt;
  return theirs.median_ns;
}

std::optional<Nanos> PeerCheck::Inquiry::exceeded_ns() const {
  if (const std::optional<Nanos> typical_ns = quicker_peers_ns()) return typical_ns;
  // What most nodes do now and then is part of the program's rhythm.
  const NodeSet heard = sample.without(unheard);
  if (suspect.occasional && 2 * heard.without(ran).size() > heard.size()) return 0;
  if (own_usual_ns &&
      suspect.question.duration_ns - *own_usual_ns > std::max(kLeastJudgedNs, *own_usual_ns / 2))
    return own_usual_ns;
  return std::nullopt;
}

Nanos PeerCheck::end_ns_of(const Chain& chain, const Record& record) const {
  const Link& head = chain.links.front();
  const WaitedOn& waited = record.waited_on.value();
  return head.node == waited.node && head.op_id == waited.op_id ? waited_end_ns_ : path_end_ns_;
}

void PeerCheck::list_suspects(const Record& record, std::size_t index, const ChainTail& tail,
                              Nanos end_ns) {
  const Chain& chain = record.chains[index];
  const auto list = [&](const Link& link, KindId kind, Nanos at_ns, std::uint64_t number,
                        bool occasional = false) {
    const OpRef run{link.node, link.op_id};
    occasional =
        occasional && !link.unusual && unexplained_ns(record, chain) >= link.duration_ns / 2;
    if (!occasional && !may_be_a_cause(link)) return;
    // Chains share their far ends.
    if (!link.unusual &&
        std::ranges::any_of(suspects_, [&](const Suspect& one) { return one.run == run; })) {
      return;
    }
    suspects_.push_back(
        {run,
         link.typical_ns,
         {kind, at_ns, link.duration_ns, link.typical_ns == 0 && !occasional, number,
          link.op.name() == kOwnThreadOp ? link.typical_ns.value_or(0) : 0, since_ns_},
         occasional});
  };
  const std::size_t walked = chain.links.size() - tail.folded.size();
  auto notable = tail.notable.begin();
  for (std::size_t i = 0; i < walked && notable != tail.notable.end(); ++i) {
    const Link& link = chain.links[i];
    if (notable->link == i) {
      list(link, notable->kind, end_ns, notable->number, notable->occasional);
      ++notable;
    }
    end_ns = before_ns(link, end_ns);
  }
  for (std::size_t i = 0; i < tail.folded.size(); ++i) {
    const Outlier& outlier = tail.folded[i];
    if (outlier.what.kind != CauseKind::op) continue;
    list(chain.links[walked + i], outlier.kind, outlier.end.at_ns, outlier.number);
  }
}

void PeerCheck::ask_about_links(const Record& record, std::span<const ChainTail> tails,
                                Nanos path_end_ns, Nanos waited_end_ns, Nanos since_ns) {
  since_ns_ = since_ns;
  path_end_ns_ = path_end_ns;
  waited_end_ns_ = waited_end_ns;
  generation_ = record.generation;
  seed_ = seeds_();
  triggered_ns_ = record.triggered_ns;
  suspects_.clear();
  inquiries_.clear();
  unjudged_.clear();
  unsearched_.clear();
  gave_up_ = false;
  for (std::size_t i = 0; i < record.chains.size(); ++i) {
    const NodeId head = record.chains[i].links.front().node;
    // The chain of a mere tie holds no cause.
    if (i == 0 || head == record.waited_on.value().node) {
      list_suspects(record, i, tails[i], end_ns_of(record.chains[i], record));
    }
  }
  for (const Suspect& suspect : suspects_) {
    if (!suspect.typical_ns || suspect.occasional) unjudged_.push_back(&suspect);
  }
  std::ranges::stable_sort(unjudged_, std::greater{}, &Suspect::excess_ns);
  std::ranges::reverse(unjudged_);
  ask_about_more_links();
}

void PeerCheck::ask_about_more_links() {
  while (!(unjudged_.empty() && unsearched_.empty()) && !awaits_answers() && !gave_up_) {
    searched_nodes_ = 0;
    for (const std::size_t inquiry : std::exchange(unsearched_, {})) follow_up(inquiry);
    for (std::size_t left = std::min(unjudged_.size(), kLinksInARound); left > 0; --left) {
      inquire(*unjudged_.back());
      unjudged_.pop_back();
    }
  }
}

void PeerCheck::judge_links(Record& record) const {
  for (const Inquiry& inquiry : inquiries_) {
    const std::optional<Nanos> typical_ns = inquiry.exceeded_ns();
    if (!typical_ns) continue;
    for (Chain& chain : record.chains) {
      for (Link& link : chain.links) {
        if (link.unusual || !inquiry.suspect.is(link)) continue;
        link.typical_ns = typical_ns;
        link.unusual = true;
      }
    }
  }
}

const PeerCheck::Suspect* PeerCheck::suspect_of(const Link& link) const {
  const auto found =
      std::ranges::find_if(suspects_, [&](const Suspect& one) { return one.is(link); });
  return found == suspects_.end() ? nullptr : &*found;
}

const PeerCheck::Inquiry* PeerCheck::inquiry_of(const Link& link) const {
  const auto found = std::ranges::find_if(inquiries_, [&](const Inquiry& one) {
    return !one.brief && !one.wait && one.suspect.is(link);
  });
  return found == inquiries_.end() ? nullptr : &*found;
}

void PeerCheck::ask_about_causes(const Record& record, bool behind) {
  searched_nodes_ = 0;
  record.each_cause([&](const Cause& cause) {
    if (cause.kind != CauseKind::op) return ask_about_wait(cause, record);
    if (!cause.link) return;
    const Suspect* suspect = suspect_of(record.chains.front().links[*cause.link]);
    // One without a baseline is a cause because its peers were quicker.
    if (suspect != nullptr && suspect->typical_ns && !suspect->occasional)
      ask_about_cause(*suspect, cause.excess_ns(), behind);
  });
  record.each_cause([&](const Cause& cause) { ask_about_lesser_runs(cause, record); });
}

// It would be its node's, unless the like waits of all nodes lost as much. The messages of a gather
// have no such peers, but each other.
void PeerCheck::ask_about_wait(const Cause& cause, const Record& record) {
  if (!cause.link || cause.excess_ns() < kLeastJudgedNs) return;
  const std::vector<Link>& links = record.chains.front().links;
  const Link& link = links[*cause.link];
  const bool near_message = cause.kind == CauseKind::message &&
                            link.delayed_by == DelayedBy::message &&
                            raw(std::max(cause.node, cause.peer)) < layout_.nodes() &&
                            layout_.same_host(cause.node, cause.peer);
  if (!near_message && (cause.kind != CauseKind::relay || cause.node != link.node)) return;
  Nanos end_ns = end_ns_of(record.chains.front(), record);
  for (const Link& later : std::span(links).first(*cause.link)) end_ns = before_ns(later, end_ns);
  Inquiry::Wait wait{*cause.link, cause.kind};
  for (const Stall& stall : link.stalls) {
    const Nanos lost_ns = std::clamp<Nanos>(excess_ns(stall), 0, kLongestAskedNs);
    wait.all_stalls_ns += lost_ns;
    if (stall.kind == cause.kind) wait.stall_ns += lost_ns;
  }
  Suspect suspect{{link.node, link.op_id},
                  0,
                  {.kind = kind_id(link.op.name()),
                   .end_ns = std::clamp<Nanos>(end_ns - link.duration_ns, 0, kLongestAskedNs),
                   .duration_ns = link.wait_ns,
                   .since_ns = since_ns_,
                   .stalled_at = cause.node}};
  inquire(suspect);
  inquiries_.back().lesser = true;
  inquiries_.back().wait = wait;
  if (!near_message) return;
  suspect.question.of_own_runs = true;
  inquiries_.push_back({.suspect = suspect, .lesser = true, .wait = wait});
  send(inquiries_.size() - 1, only(link.node));
}

// A node that stood still with most of its peers is not excused by them.
void PeerCheck::share_waits(Record& record, std::span<const PausedTime> pauses) const {
  for (std::size_t index = 0; index < pauses.size(); ++index) {
    Cause& cause = index == 0 ? record.cause.value() : record.other_causes[index - 1];
    const auto is_common = [&](const Inquiry& inquiry) {
      if (!inquiry.wait || inquiry.wait->link != cause.link) return false;
      const bool same = inquiry.wait->kind == cause.kind;
      if (inquiry.own_usual_ns) return same && *inquiry.own_usual_ns >= inquiry.wait->stall_ns / 2;
      // Peers answer for a message together with its receiver's time for it. If that is nearly all,
      // they may only have waited for the receiver.
      const bool with_message = cause.kind == CauseKind::relay &&
                                cause.node == inquiry.suspect.run.node &&
                                inquiry.wait->stall_ns >= cause.excess_ns() / 4;
      return (same || with_message) && inquiry.is_mostly_common();
    };
    if (pauses[index].of_node_ns == 0 && std::ranges::any_of(inquiries_, is_common))
      charge_to_all(cause, record);
  }
}

// Only if the record waits for answers about the worst anyway.
void PeerCheck::ask_about_lesser_runs(const Cause& cause, const Record& record) {
  if (cause.kind != CauseKind::op || !cause.link || cause.runs == 1) return;
  const std::vector<Link>& links = record.chains.front().links;
  const Inquiry* worst = inquiry_of(links[*cause.link]);
  if (worst == nullptr || worst->asked.empty()) return;
  const CauseRuns runs(cause, record);
  for (const TimedDelay& run : runs.to_judge()) {
    const Suspect* suspect = suspect_of(links[run.link]);
    if (suspect == nullptr || inquiry_of(links[run.link]) != nullptr) continue;
    inquire(*suspect);
    inquiries_.back().lesser = true;
  }
  ask_about_brief_runs(runs.brief(), runs.long_runs, record);
}

void PeerCheck::ask_about_brief_runs(std::span<const TimedDelay> runs, std::size_t long_runs,
                                     const Record& record) {
  Nanos sum_ns = 0;
  for (const TimedDelay& run : runs) sum_ns += run.excess_ns;
  if (sum_ns < kLeastJudgedNs) return;
  const std::vector<Link>& links = record.chains.front().links;
  const auto [latest, earliest] = std::ranges::minmax(runs, {}, &TimedDelay::link);
  const Suspect* last = suspect_of(links[latest.link]);
  const Suspect* first = suspect_of(links[earliest.link]);
  if (last == nullptr || first == nullptr) return;
  Suspect all = *last;
  PeerQuestion& question = all.question;
  question.duration_ns = std::clamp<Nanos>(
      question.end_ns - first->question.end_ns + first->question.duration_ns, 0, kLongestAskedNs);
  question.number = 0;
  question.brief_runs = runs.size();
  question.long_runs = long_runs;
  inquire(all);
  inquiries_.back().lesser = true;
  inquiries_.back().brief = {runs.back().link, runs.front().link, sum_ns};
}

PeerCheck::Recent& PeerCheck::recent_of(const Suspect& suspect) {
  const KindId kind = suspect.question.kind;
  if (recent_.size() >= kMostRecentOps && !recent_.contains(kind)) recent_.clear();
  return recent_[kind];
}

// Asking wakes the peers. So a cause with little excess in all is asked about only now and again.
void PeerCheck::ask_about_cause(const Suspect& suspect, Nanos sum_ns, bool behind) {
  const Recent& recent = recent_of(suspect);
  const Nanos excess_ns = suspect.excess_ns();
  const bool small = sum_ns < kLeastJudgedNs;
  const bool like =
      recent.alike ? std::abs(excess_ns - recent.excess_ns) < excess_ns / 4
                   : small || (recent.node == suspect.run.node && excess_ns / 2 < recent.excess_ns);
  if (!(small || behind) || !like || triggered_ns_ >= recent.until_ns) return inquire(suspect);
  if (recent.alike) inquiries_.push_back({suspect, recent.peers_ns});
}

// One at random from each of `count` equal parts, so that neither a block of nodes nor a stride can
// pass for all. A record's questions go to the same ones, and so share their datagrams.
NodeSet PeerCheck::sample_of(const NodeSet& among, NodeId node, std::size_t count) const {
  NodeSet others = among.without(only(node));
  if (others.size() <= count) return others;
  const std::vector<NodeId> nodes = among.nodes();
  std::minstd_rand random(seed_);
  NodeSet picked;
  for (std::size_t i = 0; i < count; ++i) {
    std::size_t place = (i * nodes.size() + random() % nodes.size()) / count;
    while (nodes[place] == node || picked.contains(nodes[place]))
      place = (place + 1) % nodes.size();
    picked.add(nodes[place]);
  }
  return picked;
}

void PeerCheck::inquire(const Suspect& suspect) {
  const NodeId node = suspect.run.node;
  NodeSet peers = sample_of(world_, node, kSampledPeers);
  inquiries_.push_back({.suspect = suspect, .asked = only(node), .sample = peers});
  peers.add(recent_of(suspect).runners);
  send(inquiries_.size() - 1, peers);
  if (inquiries_.back().awaited.empty()) follow_up(inquiries_.size() - 1);
}

// A run with no baseline and no peers has only its node's other runs.
void PeerCheck::follow_up(std::size_t inquiry) {
  widen(inquiry);
  Inquiry& open = inquiries_[inquiry];
  Suspect& suspect = open.suspect;
  if (std::ranges::count(unsearched_, inquiry) > 0 || !open.awaited.empty() || suspect.typical_ns ||
      !open.peers_ns.empty() || suspect.question.of_own_runs || suspect.question.hog) {
    return;
  }
  suspect.question.of_own_runs = true;
  open.asked = open.asked.without(only(suspect.run.node));
  send(inquiry, only(suspect.run.node));
}

// Asks more nodes, if the answers so far are too few or disagree. In a large run each search takes
// other nodes, and what earlier ones found is kept.
void PeerCheck::widen(std::size_t inquiry) {
  Inquiry& open = inquiries_[inquiry];
  const bool few = open.runners.size() < kEnoughRunners;
  if (open.widened || (!few && !open.is_divided())) return;
  if (searched_nodes_ >= kMostSearchedNodes) return unsearched_.push_back(inquiry);
  const NodeId node = open.suspect.run.node;
  open.widened = true;
  open.searched = few && triggered_ns_ >= recent_of(open.suspect).next_search_ns;
  NodeSet peers;
  if (open.searched || open.is_divided())
    peers = sample_of(world_, node, open.searched ? kSearchedNodes : kSampledIfDivided);
  open.sample.add(peers);
  if (open.searched) peers.add(neighbours_of(node, world_));
  if (few && members_.contains(node)) peers.add(sample_of(members_, node, kSampledPeers));
  const std::size_t before = unanswered_;
  send(inquiry, peers);
  searched_nodes_ += unanswered_ - before;
}

void PeerCheck::send(std::size_t inquiry, const NodeSet& peers) {
  Inquiry& open = inquiries_[inquiry];
  const NodeSet unasked = peers.without(open.asked).without(open.unheard);
  open.awaited = has_time_ ? unasked.without(silent_) : NodeSet();
  open.unheard.add(unasked.without(open.awaited));
  open.asked.add(open.awaited);
  for (const NodeId peer : open.awaited.nodes()) {
    ByteWriter& out = post_.compose(MessageType::peer_question);
    out.id(post_.self());
    open.suspect.question.encode(out);
    out.fixed(barrier_);
    out.id(generation_);
    out.varint(inquiry);
    post_.route_for(barrier_, peer, out.view());
    ++unanswered_;
  }
}

void PeerCheck::on_answer(ByteReader& in) {
  const auto generation = in.id<Generation>();
  const std::size_t inquiry = in.varint();
  const PeerAnswer answer = PeerAnswer::decode(in);
  if (silent_.contains(answer.peer)) silent_ = silent_.without(only(answer.peer));
  if (generation != generation_ || inquiry >= inquiries_.size()) return;
  Inquiry& open = inquiries_[inquiry];
  if (!open.awaited.contains(answer.peer)) return;
  open.awaited = open.awaited.without(only(answer.peer));
  --unanswered_;
  if (open.suspect.question.of_own_runs) {
    open.own_usual_ns = answer.duration_ns;
    return ask_about_more_links();
  }
  ++open.answered;
  if (answer.runs_it) open.runners.add(answer.peer);
  if (answer.runs_it) open.count(answer, answer.duration_ns);
  if (answer.runs_it && open.suspect.question.number > 0) open.answers.push_back(answer);
  if (open.awaited.empty()) follow_up(inquiry);
  ask_about_more_links();
}

bool PeerCheck::depends_on_members() const {
  return std::ranges::any_of(inquiries_, [&](Inquiry inquiry) {
    if (inquiry.awaited.without(members_) == inquiry.awaited ||
        inquiry.excess_ns() < kLeastJudgedNs)
      return false;
    inquiry.unheard.add(inquiry.awaited);
    return split_excess({.excess_ns = inquiry.excess_ns(), .peers = inquiry.peers()}).unknown_ns >
           0;
  });
}

void PeerCheck::give_up() {
  gave_up_ = true;
  if (std::exchange(unanswered_, 0) == 0) return;
  for (Inquiry& inquiry : inquiries_) {
    inquiry.unheard.add(inquiry.awaited);
    silent_.add(std::exchange(inquiry.awaited, {}));
  }
}

void PeerCheck::match_runs() {
  std::vector<Inquiry*> numbered;
  for (Inquiry& inquiry : inquiries_) {
    if (!inquiry.answers.empty()) numbered.push_back(&inquiry);
  }
  std::ranges::stable_sort(numbered, {},
                           [](const Inquiry* one) { return one->suspect.question.number; });
  for (Inquiry* inquiry : numbered) {
    const Suspect& suspect = inquiry->suspect;
    inquiry->peers_ns.clear();
    inquiry->unsure = 0;
    for (const PeerAnswer& answer : inquiry->answers)
      inquiry->count(answer, matcher_.match_ns(suspect.run.node, suspect.question, answer));
  }
}

Blamed PeerCheck::split_run(const Link& run, std::uint32_t runs, const PausedTime& pause) const {
  const Inquiry* inquiry = inquiry_of(run);
  const Nanos typical_ns = run.typical_ns.value_or(0);
  Lateness late{.excess_ns = run.duration_ns - typical_ns,
                .off_core_ns = pause.of_node_ns,
                .job_paused_ns = pause.of_job_ns};
  if (can_be_compared(run.op.source())) {
    late.peers = inquiry != nullptr ? inquiry->peers() : PeerExcess{};
    // Peers on its host stood still with it.
    late.peers->off_core_ns = pause.of_node_ns;
  }
  Blamed parts = split_excess(late);
  parts.own_ns += std::exchange(parts.off_core_ns, 0);
  // The lesser part may be jitter, or the error of an estimate: of what an op cost by keeping a
  // worker, or from answers about an earlier run.
  const bool estimated = typical_ns == 0 || (inquiry != nullptr && inquiry->asked.empty());
  return without_slivers(parts,
                         estimated ? std::numeric_limits<Nanos>::max()
                                   : std::max(kLeastJudgedNs / std::max(runs, 1U), typical_ns / 5));
}

// They are all divided as their sum is.
void PeerCheck::judge_brief_runs(const Cause& cause, const Record& record,
                                 std::vector<JudgedRun>& judged) const {
  const std::vector<Link>& links = record.chains.front().links;
  for (const Inquiry& inquiry : inquiries_) {
    if (!inquiry.brief) continue;
    const auto [least_link, most_link, sum_ns] = *inquiry.brief;
    if (links[most_link].node != cause.node || !same_op(links[most_link].op, cause.op)) continue;
    const auto runs = static_cast<Nanos>(inquiry.suspect.question.brief_runs);
    const Blamed parts = without_slivers(
        split_excess({.excess_ns = sum_ns, .peers = inquiry.peers()}),
        std::max(kLeastJudgedNs,
                 std::clamp<Nanos>(inquiry.suspect.expected_ns(), 0, kSecond) / 5 * runs));
    if (parts.unknown_ns > 0) return;
    std::erase_if(judged,
                  [&](const JudgedRun& one) { return one.link == inquiry.brief->most_link; });
    const double part = static_cast<double>(parts.common_ns) / static_cast<double>(sum_ns);
    for (const std::uint32_t link : {most_link, least_link}) {
      const Nanos excess_ns = links[link].duration_ns - links[link].typical_ns.value_or(0);
      judged.push_back({link, static_cast<Nanos>(part * static_cast<double>(excess_ns))});
    }
  }
}

std::vector<Cause> PeerCheck::divide(Cause cause, const PausedTime& pause, const Record& record,
                                     CommonExcess& common) const {
  if (cause.kind != CauseKind::op || !cause.link) return divide_stall(cause, pause);
  const std::vector<Link>& links = record.chains.front().links;
  const Blamed worst = split_run(links[*cause.link], cause.runs, pause);
  std::vector<JudgedRun> judged;
  if (worst.unknown_ns == 0) judged.push_back({*cause.link, worst.common_ns});
  for (const TimedDelay& run : CauseRuns(cause, record).to_judge()) {
    if (run.link == cause.link || inquiry_of(links[run.link]) == nullptr) continue;
    const Blamed parts = split_run(links[run.link], cause.runs, {});
    if (parts.unknown_ns == 0) judged.push_back({run.link, parts.common_ns});
  }
  // Where only a sample is asked about anyway, the worst run may be divided like others of its
  // size.
  const auto is_like_worst = [&](const JudgedRun& one) {
    return links[one.link].duration_ns >= links[*cause.link].duration_ns / 8 * 7;
  };
  if (worst.unknown_ns > 0 &&
      (cause.runs <= kLargestRuns + kSampledRuns || std::ranges::none_of(judged, is_like_worst))) {
    cause.kind = CauseKind::unknown;
    return {cause};
  }
  judge_brief_runs(cause, record, judged);
  return divide_cause(cause, judged, record, common);
}

// On the longest run that there was no time to ask about. Those may hold what is unexplained.
std::optional<Cause> PeerCheck::unjudged_cause(const Record& record) const {
  std::vector<const Suspect*> left = unjudged_;
  for (const std::size_t inquiry : unsearched_) left.push_back(&inquiries_[inquiry].suspect);
  std::ranges::stable_sort(left, std::greater{}, &Suspect::excess_ns);
  const Chain& chain = record.chains.front();
  for (const Suspect* suspect : left) {
    const auto link = std::ranges::find_if(
        chain.links, [&](const Link& one) { return !one.unusual && suspect->is(one); });
    if (link == chain.links.end()) continue;
    const Nanos time_ns = record.usual_ns ? unexplained_ns(record, chain) : link->duration_ns;
    if (time_ns < kLeastJudgedNs) break;
    return Cause{.kind = CauseKind::unknown,
                 .node = link->node,
                 .peer = link->node,
                 .op = link->op,
                 .duration_ns = std::min(time_ns, link->duration_ns),
                 .link = static_cast<std::uint32_t>(link - chain.links.begin()),
                 .op_id = link->op_id};
  }
  return std::nullopt;
}

CommonExcess PeerCheck::divide_causes(Record& record, std::span<const PausedTime> pauses) {
  match_runs();
  share_waits(record, pauses);
  CommonExcess common;
  std::vector<CauseSum> parts;
  std::size_t index = 0;
  record.each_cause([&](const Cause& cause) {
    for (Cause& part : divide(cause, pauses[index++], record, common))
      parts.push_back({std::move(part)});
  });
  if (const std::optional<Cause> unjudged = unjudged_cause(record)) parts.push_back({*unjudged});
  parts.resize(rank_causes(parts));
  set_causes(record, parts);
  remember_answers();
  return common;
}

void PeerCheck::remember_answers() {
  for (Inquiry& inquiry : inquiries_) {
    const Suspect& suspect = inquiry.suspect;
    if (inquiry.asked.empty() || inquiry.lesser || inquiry.peers().doubt_ns > 0) continue;
    Recent& recent = recent_of(suspect);
    if (inquiry.searched) {
      recent.runners = sample_of(inquiry.runners, suspect.run.node, kSampledPeers);
      recent.runners.add(suspect.run.node);
      recent.next_search_ns = triggered_ns_ + kSearchPeriodNs;
    }
    if (!suspect.typical_ns || suspect.occasional) continue;
    recent.until_ns = triggered_ns_ + kAnswerLifeNs;
    recent.node = suspect.run.node;
    recent.alike = inquiry.is_mostly_common();
    recent.excess_ns = suspect.excess_ns();
    recent.peers_ns = std::move(inquiry.peers_ns);
  }
}

}  // namespace lastin
