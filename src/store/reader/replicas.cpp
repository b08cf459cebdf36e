#include "store/reader/replicas.h"

#include <fmt/format.h>

#include <algorithm>

#include "store/log/interim_entries.h"

namespace lastin {
namespace {

// How long one replica may take over a read before the next is asked as well.
constexpr Nanos kStagger = 20 * kMilli;
constexpr Nanos kCopyLimit = 4 * kSecond;
// For a copy that the answer does not depend on.
constexpr Nanos kCopyGrace = 40 * kMilli;

// For the third replica's interim totals, which are at most a moment newer than the others'.
constexpr Nanos kInterimGrace = 50 * kMilli;

// Spreads readers over the replicas, while neighbouring reads find the same one's cache warm.
Replicas in_turn(const Log& log, Generation near) {
  Replicas order = log.replicas;
  std::rotate(order.begin(), order.begin() + (raw(near) >> 14) % kReplicas, order.end());
  return order;
}

// Has what only the furthest replica holds copied to the second furthest, and also to the third if
// the second fails or is slow. It never blocks: its requests ride on a poll of the extents.
class Copier {
 public:
  Copier(Poll& poll, Quorum& quorum, Generation goal)
      : poll_(poll), quorum_(quorum), goal_(goal), moved_at_ns_(poll.waited_ns()) {}

  void start_if_due() {
    if (active() && !(poll_.held_up() && quiet_ns() >= kStagger)) return;
    for (const Quorum::Copy& copy : std::span(quorum_.copies()).subspan(1)) {
      if (quorum_.end_of(copy) >= goal_ || !targets_.insert(copy.state.slot).second) continue;
      moved_at_ns_ = poll_.waited_ns();
      return read(copy.state.slot, quorum_.end_of(copy), !copy.extent);
    }
  }
  [[nodiscard]] bool active() const { return requests_ > 0; }
  // Each replica that answers has been tried, and an earlier poll has waited for the last in vain.
  [[nodiscard]] bool is_hopeless() const {
    return std::ranges::any_of(poll_.voters(), [&](const Poll::Voter& voter) {
      return !voter.reply && poll_.given_up(voter.slot);
    });
  }
  [[nodiscard]] Nanos quiet_ns() const { return poll_.waited_ns() - moved_at_ns_; }

 private:
  void ask(Slot slot, Request request, std::function<void(Reply)> then) {
    ++requests_;
    poll_.ask_aside(slot, std::move(request), [this, then = std::move(then)](auto reply) {
      --requests_;
      if (!reply) return;
      moved_at_ns_ = poll_.waited_ns();
      then(std::move(*reply));
    });
  }

  void read(Slot target, Generation from, bool needs_run) {
    const Slot source = quorum_.copies()[0].state.slot;
    const Log& log = quorum_.log();
    ask(source, Read{{{log.id, from, goal_}}}, [=, this, &log](Reply read) {
      if (read.slices.empty() || read.slices[0].log != log) return;
      Parcel parcel{log, std::move(read.slices[0].entries)};
      if (!needs_run) return write(target, from, {{}, {std::move(parcel)}});
      ask(source, List{log.id.run}, [=, this](Reply list) {
        write(target, from, {std::move(list.runs), {parcel}});
      });
    });
  }

  void write(Slot target, Generation from, Write entries) {
    ask(target, std::move(entries), [=, this](const Reply& ack) {
      const Slice* slice = ack.find(quorum_.log().id);
      if (slice == nullptr || slice->log != quorum_.log() || slice->extent.end <= from) return;
      quorum_.add(ack, slice);
      if (slice->extent.end < goal_) read(target, slice->extent.end, false);
    });
  }

  Poll& poll_;
  Quorum& quorum_;
  Generation goal_;
  Nanos moved_at_ns_;
  std::set<Slot> targets_;
  int requests_ = 0;
};

}  // namespace

std::string lone_entries_doubt(const Quorum& quorum) {
  if (!quorum.has_lone_entries() || quorum.copies().size() != kReplicas) return "";
  return fmt::format(
      "only one disk has the last records of barrier {}, and another may have lost them; `lastin "
      "verify --repair` gives them to a second",
      quorum.log().info.name);
}

Progress survey(Channel& channel, const Log& log, std::optional<Generation> wanted) {
  Quorum quorum(log);
  Poll poll(channel, Read{{{log.id}}}, log.replicas);
  const auto count = [&] {
    for (const Poll::Voter& voter : poll.voters()) {
      if (voter.reply) quorum.add(*voter.reply, voter.reply->find(log.id));
    }
  };
  const auto in_doubt = [&] {
    return quorum.in_doubt() && !(wanted && quorum.ceiling() && *quorum.ceiling() <= *wanted);
  };
  poll.until([&] {
    count();
    return quorum.ceiling() || !quorum.in_doubt() || (wanted && *wanted < quorum.final_end());
  });

  // Later entries are not chased, or a busy writer could keep this going.
  Generation goal = quorum.top();
  if (wanted) goal = *wanted < goal ? *wanted + 1 : quorum.final_end();
  // The third's answer is quicker than a copy, and mostly makes one needless.
  poll.within(kStagger, [&] {
    count();
    return quorum.final_end() >= goal || poll.all_tried();
  });

  Copier copier(poll, quorum, goal);
  poll.within(kCopyLimit, [&] {
    count();
    if (quorum.final_end() >= goal || quorum.copies().size() < 2) return true;
    copier.start_if_due();
    if (!copier.active())
      return !in_doubt() || copier.is_hopeless() ||
             copier.quiet_ns() >= poll.timeout_ns(kShortWait);
    return poll.held_up() &&
           copier.quiet_ns() >= poll.timeout_ns(in_doubt() ? kLongWait : kCopyGrace);
  });

  Progress progress = quorum.progress();
  if (in_doubt()) {
    poll.give_up();
    progress.doubt = lone_entries_doubt(quorum);
    progress.doubts_only_lone = !progress.doubt.empty();
    if (progress.doubt.empty())
      progress.doubt = poll.doubt(fmt::format("barrier {}", log.info.name));
  }
  return progress;
}

std::vector<Entry> fetch(Channel& channel, const Log& log, Generation from, Generation end) {
  Poll poll(channel, Read{{{log.id, from, end}}}, in_turn(log, from), kStagger);
  std::vector<Entry> entries;
  const bool found = poll.until([&] {
    for (Poll::Voter& voter : poll.voters()) {
      if (!voter.reply || voter.reply->slices.empty() || voter.reply->slices[0].log != log)
        continue;
      std::vector<Entry>& given = voter.reply->slices[0].entries;
      if (given.empty() || given[0].first > from || given[0].end() <= from) continue;
      entries = std::move(given);
      return true;
    }
    return false;
  });
  if (!found)
    throw Unsure(poll.doubt(fmt::format("generation {} of {}", raw(from), log.info.name)));
  return entries;
}

std::vector<InterimPiece> fetch_interim(Channel& channel, const Log& log) {
  std::vector<InterimPiece> pieces;
  for (Generation end{UINT64_MAX}; end > kFirstInterim;) {
    Poll poll(channel, Read{{{log.id, kFirstInterim, end}}}, log.replicas);
    poll.hear_most();
    poll.hear_all(kInterimGrace);
    end = kFirstInterim;
    for (Poll::Voter& voter : poll.voters()) {
      if (!voter.reply || voter.reply->slices.empty()) continue;
      std::vector<Entry>& entries = voter.reply->slices[0].entries;
      if (!entries.empty()) end = std::max(end, entries.back().first);
      for (Entry& entry : entries) pieces.push_back(interim_in(std::move(entry)));
    }
  }
  std::ranges::sort(pieces);
  pieces.erase(std::unique(pieces.begin(), pieces.end()), pieces.end());
  return pieces;
}

std::optional<Reply> fetch(Channel& channel, const Log& log, const Summaries& wanted) {
  Poll poll(channel, wanted, in_turn(log, wanted.first.first()), kStagger);
  std::optional<Reply> found;
  poll.until([&] {
    for (Poll::Voter& voter : poll.voters()) {
      if (voter.reply && voter.reply->cursor > 0) found = std::move(voter.reply);
    }
    return found.has_value();
  });
  return found;
}

}  // namespace lastin
