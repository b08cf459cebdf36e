#include "agent/missing/group_waits.h"

#include "agent/topics.h"

namespace lastin::agent {
namespace {

constexpr std::uint64_t kReviewsToALook = 5;

// With the group's members, and how many such calls the rank has entered and left.
void for_each_forming(Rank& rank, auto visit) {
  const timeline::Segment& segment = rank.reader().segment();
  const std::uint32_t highest = segment.highest_forming.load();
  for (std::uint32_t index = 1; index <= highest; ++index) {
    const timeline::Forming& forming = segment.formings.at(index);
    const std::uint32_t left = forming.left.load();
    if (const std::uint32_t entered = forming.entered.load(); entered != 0) {
      visit(rank.group(static_cast<timeline::GroupIndex>(index)).members, entered, left);
    }
  }
}

}  // namespace

ByteWriter& GroupWaits::begin(Word word, const Call& call) {
  ByteWriter& out = compose(post_, Topic::laggards);
  out.fixed(kId);
  out.id(word);
  call.first.encode(out);
  out.fixed(call.second);
  return out;
}

std::set<GroupWaits::Call> GroupWaits::open_calls() {
  std::set<Call> open;
  for (Rank& rank : ranks_.all()) {
    for_each_forming(rank, [&](const NodeSet& members, std::uint32_t entered, std::uint32_t left) {
      if (entered != left) open.emplace(members, entered);
    });
  }
  return open;
}

NodeSet GroupWaits::missing_here(const Call& call) {
  NodeSet missing;
  for (const NodeId member : placement_.group(call.first).local) {
    bool came = false;
    for_each_forming(ranks_.find(member),
                     [&](const NodeSet& members, std::uint32_t entered, std::uint32_t /*left*/) {
                       came |= entered >= call.second && members == call.first;
                     });
    if (!came) missing.add(member);
  }
  return missing;
}

void GroupWaits::on_message(ByteReader& in) {
  const Word word = in.id(Word::answer);
  const Call call{placement_.group(NodeSet::decode(in)).members, in.fixed<std::uint32_t>()};
  if (word == Word::waiting) {
    waits_[call].told_at = reviews_;
  } else if (word == Word::question) {
    const NodeSet missing = missing_here(call);
    ByteWriter& out = begin(Word::answer, call);
    out.id(placement_.self());
    missing.encode(out);
    post_.route(NodeId{0}, out.view());
  } else if (const auto wait = waits_.find(call); wait != waits_.end()) {
    const NodeId agent = placement_.read_agent(in);
    wait->second.missing_by_agent[agent] = NodeSet::decode(in);
  }
}

void GroupWaits::review() {
  if (++reviews_ % kReviewsToALook != 0) return;
  std::set<Call> open = open_calls();
  for (const Call& call : open) {
    if (were_open_.contains(call)) post_.route(NodeId{0}, begin(Word::waiting, call).view());
  }
  were_open_ = std::move(open);
  std::erase_if(waits_, [&](const auto& entry) {
    return reviews_ - entry.second.told_at > 2 * kReviewsToALook;
  });
  for (const auto& [call, wait] : waits_) {
    for (const NodeId agent : placement_.group(call.first).agents) {
      post_.route(agent, begin(Word::question, call).view());
    }
  }
}

NodeSet GroupWaits::missing() const {
  NodeSet all;
  for (const auto& [call, wait] : waits_) {
    for (const auto& [agent, missing] : wait.missing_by_agent) all.add(missing);
  }
  return all;
}

}  // namespace lastin::agent
