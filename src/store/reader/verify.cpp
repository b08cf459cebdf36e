#include "store/reader/verify.h"

#include <algorithm>
#include <map>

#include "store/collector/disk.h"
#include "store/reader/poll.h"

namespace lastin {
namespace {

// For a replica of a live log to get what the others have.
constexpr Nanos kLagLimit = kSecond;

class Verifier {
 public:
  Verifier(Channel& channel, const Log& log, Unreachable& unreachable)
      : channel_(channel), log_(log), unreachable_(unreachable) {
    for (const Slot slot : log.replicas) {
      if (!unreachable.contains(slot)) {
        answering_.push_back(slot);
      } else {
        note(slot, Flaw::Kind::unreachable, log.info.first, unreachable[slot]);
      }
    }
  }

  VerifyResult run() {
    const Extent furthest = find_extents();
    for (Generation from = log_.info.first; from < furthest.end && !answering_.empty();) {
      from = compare(from, furthest.end);
    }
    VerifyResult result{furthest.generations_end() - log_.info.first,
                        static_cast<std::uint32_t>(kReplicas - flaws_.size())};
    for (auto& [slot, flaw] : flaws_) result.flaws.push_back(std::move(flaw));
    return result;
  }

 private:
  void note(Slot slot, Flaw::Kind kind, Generation at, std::string detail = {}) {
    flaws_.try_emplace(slot, Flaw{slot, kind, at, std::move(detail)});
  }

  void note_problem(const Poll::Voter& voter, Generation at) {
    const std::string& problem = voter.reply.value().problem;
    note(voter.slot,
         problem.starts_with(kCannotRead) ? Flaw::Kind::unreachable : Flaw::Kind::damaged, at,
         problem);
  }

  Poll ask(Generation from, Generation end) {
    Poll poll(channel_, Read{{{log_.id, from, end}}}, answering_);
    const auto heard = [](const Poll::Voter& voter) {
      return voter.settled && (voter.reply || !voter.catching_up);
    };
    poll.until([&] { return std::ranges::all_of(poll.voters(), heard); });
    for (const Poll::Voter& voter : poll.voters()) {
      if (voter.reply) continue;
      note(voter.slot, Flaw::Kind::unreachable, from, voter.error);
      unreachable_[voter.slot] = voter.error;
      std::erase(answering_, voter.slot);
    }
    return poll;
  }

  [[nodiscard]] Extent extent_of(const Poll::Voter& voter) const {
    const Slice* slice = voter.reply ? voter.reply->find(log_.id) : nullptr;
    return slice != nullptr ? slice->extent : Extent{log_.info.first};
  }

  Extent find_extents() {
    Poll poll = ask(Generation{}, Generation{});
    Extent furthest{log_.info.first};
    for (const Poll::Voter& voter : poll.voters()) {
      if (extent_of(voter).end > furthest.end) furthest = extent_of(voter);
    }
    const auto behind = [&](const Poll::Voter& voter) {
      return voter.reply && voter.reply->problem.empty() && extent_of(voter).end < furthest.end;
    };
    poll.within(kLagLimit, [&] { return std::ranges::none_of(poll.voters(), behind); });
    for (const Poll::Voter& voter : poll.voters()) {
      if (behind(voter)) note(voter.slot, Flaw::Kind::behind, extent_of(voter).end);
      // Otherwise reading the entries shows it.
      if (furthest.end == log_.info.first && voter.reply && !voter.reply->problem.empty()) {
        note_problem(voter, furthest.end);
      }
    }
    return furthest;
  }

  // Gives the place to go on from.
  Generation compare(Generation from, Generation end) {
    const Poll poll = ask(from, end);
    std::map<Generation, std::vector<std::pair<Slot, const Entry*>>> copies;
    Generation next = from;
    for (const Poll::Voter& voter : poll.voters()) {
      if (!voter.reply) continue;
      if (!voter.reply->problem.empty()) note_problem(voter, from);
      for (const Slice& slice : voter.reply->slices) {
        if (slice.log != log_) note(voter.slot, Flaw::Kind::different, from);
        if (slice.damaged_at) note(voter.slot, Flaw::Kind::damaged, *slice.damaged_at);
        for (const Entry& entry : slice.entries) {
          copies[entry.first].emplace_back(voter.slot, &entry);
        }
        if (slice.entries.empty()) continue;
        // A slow disk gives less at a time, and the rest of its copy must be compared too.
        next = std::min(next == from ? end : next, slice.entries.back().end());
      }
    }
    for (const auto& [first, held] : copies) {
      for (const auto& one : held) {
        const auto same = [&](const auto& other) { return *other.second == *one.second; };
        if (held.size() > 1 && std::ranges::count_if(held, same) == 1) {
          note(one.first, Flaw::Kind::different, first);
        }
      }
    }
    return next > from ? next : Block::holding(from, 0).last() + 1;
  }

  Channel& channel_;
  const Log& log_;
  Unreachable& unreachable_;
  std::vector<Slot> answering_;
  std::map<Slot, Flaw> flaws_;
};

}  // namespace

VerifyResult verify(Channel& channel, const Log& log, Unreachable& unreachable) {
  return Verifier(channel, log, unreachable).run();
}

}  // namespace lastin
