#include "inband/peer_check.h"

#include <algorithm>
#include <utility>

#include "blame/cause_parts.h"
#include "inband/own_thread.h"

namespace lastin {
namespace {

// A record's links with no baseline are asked about in rounds of so many, the longest first.
constexpr std::size_t kLinksInARound = 128;
// Of one cause's runs, the largest are asked about, and a sample of the rest.
constexpr std::size_t kLargestRuns = 8;
constexpr std::size_t kSampledRuns = 24;
constexpr std::size_t kSpreadPeers = 7;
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

// Up to `count` from all over `among`, beginning `shift` places after `node`, and its `near`
// neighbours on each side.
NodeSet spread_over(const NodeSet& among, NodeId node, std::size_t count, std::size_t near,
                    std::size_t shift = 0) {
  const std::vector<NodeId> nodes = among.nodes();
  if (nodes.size() <= count) return among;
  const auto place =
      static_cast<std::size_t>(std::ranges::lower_bound(nodes, node) - nodes.begin());
  NodeSet picked;
  const auto pick = [&](std::size_t offset) { picked.add(nodes[(place + offset) % nodes.size()]); };
  for (std::size_t i = 0; i < count; ++i) pick(shift + i * nodes.size() / count);
  for (std::size_t i = 1; i <= near; ++i) {
    pick(i);
    pick(nodes.size() - i);
  }
  return picked;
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

// Of an op's cause that sums several, the worst first.
std::vector<TimedDelay> runs_to_judge(const Cause& cause, const Record& record) {
  if (cause.runs == 1) return {};
  std::vector<TimedDelay> runs = delays_of(cause, record);
  // A hog's links are parts of one run.
  if (std::ranges::any_of(runs, &TimedDelay::hog)) return {};
  std::ranges::stable_sort(runs, std::greater{}, &TimedDelay::excess_ns);
  std::size_t long_runs = 0;
  Nanos brief_ns = 0;
  for (const TimedDelay& run : runs) {
    if (run.excess_ns >= kLeastJudgedNs) {
      ++long_runs;
    } else {
      brief_ns += run.excess_ns;
    }
  }
  std::vector<TimedDelay> judged;
  const std::size_t largest = std::min(long_runs, kLargestRuns);
  const std::size_t rest = long_runs - largest;
  const std::size_t sampled = std::min(rest, kSampledRuns);
  for (std::size_t i = 0; i < largest; ++i) judged.push_back(runs[i]);
  for (std::size_t i = 0; i < sampled; ++i)
    judged.push_back(runs[largest + (2 * i + 1) * rest / (2 * sampled)]);
  // Brief delays beside long ones are likely to have another reason.
  if (long_runs > 0 && brief_ns >= kLeastJudgedNs)
    judged.push_back(runs[(long_runs + runs.size()) / 2]);
  return judged;
}

NodeSet only(NodeId node) { return NodeSet::of_range(node, node); }

}  // namespace

std::optional<PeerExcess> PeerCheck::Inquiry::peers() const {
  if (peers_ns.empty() && (forgotten || (unheard && runners.empty()))) return std::nullopt;
  // Then what they took is its typical time.
  if (quicker_peers_ns()) return PeerExcess{};
  std::vector<Nanos> excess_ns = peers_ns;
  for (Nanos& one_ns : excess_ns) one_ns -= suspect.expected_ns();
  // A node that left an occasional op out this time lost nothing.
  if (suspect.occasional) excess_ns.resize(runners.size());
  return PeerExcess::of(std::move(excess_ns));
}

bool PeerCheck::Inquiry::is_mostly_common() const {
  const Nanos excess_ns = suspect.question.duration_ns - suspect.expected_ns();
  return 2 * split_excess({.excess_ns = excess_ns, .peers = peers()}).common_ns >= excess_ns;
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
  if (suspect.occasional && 2 * (peers_ns.size() + 1) <= asked.size()) return 0;
  return std::nullopt;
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
    suspects_.push_back({run,
                         link.typical_ns,
                         {kind, at_ns, link.duration_ns, link.typical_ns == 0 && !occasional,
                          number, link.op.name() == kOwnThreadOp ? link.typical_ns.value_or(0) : 0},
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
    // Bounded, since a damaged message can hold any times.
    end_ns = std::clamp<Nanos>(end_ns - link.duration_ns - link.wait_ns, 0, Nanos{1} << 60);
  }
  for (std::size_t i = 0; i < tail.folded.size(); ++i) {
    const Outlier& outlier = tail.folded[i];
    if (outlier.what.kind != CauseKind::op) continue;
    list(chain.links[walked + i], outlier.kind, outlier.end.at_ns, outlier.number);
  }
}

void PeerCheck::ask_about_links(const Record& record, std::span<const ChainTail> tails,
                                Nanos path_end_ns) {
  generation_ = record.generation;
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
      list_suspects(record, i, tails[i], path_end_ns);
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
    for (const std::size_t inquiry : std::exchange(unsearched_, {})) search(inquiry);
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
  const auto found =
      std::ranges::find_if(inquiries_, [&](const Inquiry& one) { return one.suspect.is(link); });
  return found == inquiries_.end() ? nullptr : &*found;
}

void PeerCheck::ask_about_causes(const Record& record, bool behind) {
  searched_nodes_ = 0;
  record.each_cause([&](const Cause& cause) {
    if (cause.kind != CauseKind::op || !cause.link) return;
    const Suspect* suspect = suspect_of(record.chains.front().links[*cause.link]);
    // One without a baseline is a cause because its peers were quicker.
    if (suspect != nullptr && suspect->typical_ns && !suspect->occasional)
      ask_about_cause(*suspect, behind);
  });
  record.each_cause([&](const Cause& cause) { ask_about_lesser_runs(cause, record); });
}

// Only if the record waits for answers about the worst anyway.
void PeerCheck::ask_about_lesser_runs(const Cause& cause, const Record& record) {
  if (cause.kind != CauseKind::op || !cause.link || cause.runs == 1) return;
  const std::vector<Link>& links = record.chains.front().links;
  const Inquiry* worst = inquiry_of(links[*cause.link]);
  if (worst == nullptr || worst->asked.empty()) return;
  for (const TimedDelay& run : runs_to_judge(cause, record)) {
    const Suspect* suspect = suspect_of(links[run.link]);
    if (suspect == nullptr || inquiry_of(links[run.link]) != nullptr) continue;
    inquire(*suspect);
    inquiries_.back().lesser = true;
  }
}

PeerCheck::Recent& PeerCheck::recent_of(const Suspect& suspect) {
  const KindId kind = suspect.question.kind;
  if (recent_.size() >= kMostRecentOps && !recent_.contains(kind)) recent_.clear();
  return recent_[kind];
}

// Asking wakes the peers. So a small excess is asked about only if it recurs, and then now and
// again.
void PeerCheck::ask_about_cause(const Suspect& suspect, bool behind) {
  Recent& recent = recent_of(suspect);
  const Nanos excess_ns = suspect.excess_ns();
  const bool small = excess_ns < kLeastJudgedNs;
  const bool recurs =
      triggered_ns_ < std::exchange(recent.seen_until_ns, triggered_ns_ + kAnswerLifeNs);
  const bool like =
      recent.alike ? std::abs(excess_ns - recent.excess_ns) < excess_ns / 4
                   : small || (recent.node == suspect.run.node && excess_ns / 2 < recent.excess_ns);
  if ((small || behind) && like && triggered_ns_ < recent.until_ns) {
    if (recent.alike) inquiries_.push_back({suspect, recent.peers_ns});
  } else if (!small || recurs) {
    inquire(suspect);
  }
}

void PeerCheck::inquire(const Suspect& suspect) {
  const NodeId node = suspect.run.node;
  NodeSet peers = spread_over(members_.contains(node) ? members_ : world_, node, kSpreadPeers, 1);
  peers.add(recent_of(suspect).runners);
  inquiries_.push_back({.suspect = suspect, .asked = only(node)});
  send(inquiries_.size() - 1, peers);
  if (inquiries_.back().awaited.empty()) search(inquiries_.size() - 1);
}

// In a large run each search takes other nodes, and what earlier ones found is kept.
void PeerCheck::search(std::size_t inquiry) {
  Inquiry& open = inquiries_[inquiry];
  Recent& recent = recent_of(open.suspect);
  if (triggered_ns_ < recent.next_search_ns) return;
  if (searched_nodes_ >= kMostSearchedNodes) return unsearched_.push_back(inquiry);
  open.searched = true;
  const std::size_t before = unanswered_;
  send(inquiry, spread_over(world_, open.suspect.run.node, kSearchedNodes, kSearchedNeighbours,
                            searches_++));
  searched_nodes_ += unanswered_ - before;
}

void PeerCheck::send(std::size_t inquiry, const NodeSet& peers) {
  Inquiry& open = inquiries_[inquiry];
  const NodeSet unasked = peers.without(open.asked);
  open.awaited = has_time_ ? unasked.without(silent_) : NodeSet();
  open.unheard = open.unheard || open.awaited.size() < unasked.size();
  open.asked.add(open.awaited);
  for (const NodeId peer : open.awaited.nodes()) {
    ByteWriter& out = post_.compose(MessageType::peer_question);
    out.id(post_.self());
    open.suspect.question.encode(out);
    out.fixed(barrier_);
    out.id(generation_);
    out.varint(inquiry);
    post_.route(peer, out.view());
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
  if (answer.runs_it) open.runners.add(answer.peer);
  open.forgotten = open.forgotten || answer.forgot;
  if (answer.duration_ns) open.peers_ns.push_back(*answer.duration_ns);
  if (open.suspect.question.number > 0) open.answers.push_back(answer);
  if (open.awaited.empty() && !open.searched && open.runners.size() < kEnoughRunners) {
    search(inquiry);
  }
  ask_about_more_links();
}

void PeerCheck::give_up() {
  gave_up_ = true;
  if (std::exchange(unanswered_, 0) == 0) return;
  for (Inquiry& inquiry : inquiries_) {
    inquiry.unheard = inquiry.unheard || !inquiry.awaited.empty();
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
    for (const PeerAnswer& answer : inquiry->answers) {
      if (const auto duration_ns = matcher_.match_ns(suspect.run.node, suspect.question, answer))
        inquiry->peers_ns.push_back(*duration_ns);
    }
  }
}

Blamed PeerCheck::split_run(const Link& run, Nanos job_paused_ns) const {
  const Inquiry* inquiry = inquiry_of(run);
  const Nanos typical_ns = run.typical_ns.value_or(0);
  Lateness late{.excess_ns = run.duration_ns - typical_ns, .job_paused_ns = job_paused_ns};
  if (can_be_compared(run.op.source()))
    late.peers = inquiry != nullptr ? inquiry->peers() : PeerExcess{};
  Blamed parts = split_excess(late);
  // The lesser part is no cause by itself if it may be jitter, or the error of an estimate: of what
  // an op cost by keeping a worker, or from answers about an earlier run.
  const bool estimated = typical_ns == 0 || (inquiry != nullptr && inquiry->asked.empty());
  Nanos& lesser_ns = parts.common_ns < parts.own_ns ? parts.common_ns : parts.own_ns;
  Nanos& greater_ns = parts.common_ns < parts.own_ns ? parts.own_ns : parts.common_ns;
  if (estimated || lesser_ns < std::max(kLeastJudgedNs, typical_ns / 5))
    greater_ns += std::exchange(lesser_ns, 0);
  return parts;
}

std::vector<Cause> PeerCheck::divide(Cause cause, Nanos job_paused_ns, const Record& record,
                                     CommonExcess& common) const {
  if (cause.kind != CauseKind::op || !cause.link) return {cause};
  const std::vector<Link>& links = record.chains.front().links;
  const Blamed worst = split_run(links[*cause.link], job_paused_ns);
  if (worst.unknown_ns > 0) {
    cause.kind = CauseKind::unknown;
    return {cause};
  }
  std::vector<JudgedRun> judged{{*cause.link, worst.common_ns}};
  for (const TimedDelay& run : runs_to_judge(cause, record)) {
    const Inquiry* inquiry = inquiry_of(links[run.link]);
    if (run.link == cause.link || inquiry == nullptr || inquiry->peers_ns.empty()) continue;
    judged.push_back({run.link, split_run(links[run.link], 0).common_ns});
  }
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

CommonExcess PeerCheck::divide_causes(Record& record, std::span<const Nanos> job_paused_ns) {
  match_runs();
  CommonExcess common;
  std::vector<CauseSum> parts;
  std::size_t index = 0;
  record.each_cause([&](const Cause& cause) {
    for (Cause& part : divide(cause, job_paused_ns[index++], record, common))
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
    if (inquiry.asked.empty() || inquiry.lesser || !inquiry.peers()) continue;
    Recent& recent = recent_of(suspect);
    if (inquiry.searched) {
      inquiry.runners.add(suspect.run.node);
      recent.runners = spread_over(inquiry.runners, suspect.run.node, kSpreadPeers, 0);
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
