#include "store/replicas.h"

#include <fmt/format.h>

#include <algorithm>

namespace lastin {
namespace {

// How long one replica may take over a read before the next is asked as well.
constexpr Nanos kStagger = 20 * kMilli;
constexpr Nanos kCopyLimit = 4 * kSecond;

// Spreads readers over the replicas, while neighbouring reads find the same one's cache warm.
Replicas in_turn(const Log& log, Generation near) {
  Replicas order = log.replicas;
  std::rotate(order.begin(), order.begin() + (raw(near) >> 14) % kReplicas, order.end());
  return order;
}

std::optional<Reply> ask_one(Channel& channel, Slot slot, Request request) {
  Poll poll(channel, std::move(request), std::array{slot});
  poll.until([&] { return poll.voters()[0].settled; });
  return std::move(poll.voters()[0].reply);
}

// Sends one message's worth of what `target` lacks before `end`. Returns whether it took them.
bool copy_to(Channel& channel, const Log& log, const Census& census, const Census::Copy& target,
             Generation end) {
  const Slot source = census.copies()[0].standing.slot;
  const Generation from = census.end_of(target);
  std::optional<Reply> read = ask_one(channel, source, Read{{{log.id, from, end}}});
  if (!read || read->slices.empty()) return false;
  Write write{{}, {{log, std::move(read->slices[0].entries)}}};
  if (!target.extent) {
    std::optional<Reply> list = ask_one(channel, source, List{log.id.run});
    if (list) write.runs = std::move(list->runs);
  }
  const std::optional<Reply> ack = ask_one(channel, target.standing.slot, write);
  return ack && !ack->slices.empty() && ack->slices[0].extent.end > from;
}

// Has the second furthest replica, or failing that the third, brought closer to `end`.
bool copy_once(Channel& channel, const Log& log, const Census& census, Generation end) {
  for (std::size_t next = 1; next < census.copies().size(); ++next) {
    const Census::Copy& target = census.copies()[next];
    if (census.end_of(target) < end && copy_to(channel, log, census, target, end)) return true;
  }
  return false;
}

}  // namespace

Progress survey(Channel& channel, const Log& log, std::optional<Generation> wanted) {
  Census census(log);
  const auto count = [&](const Poll& poll) {
    for (const Poll::Voter& voter : poll.voters()) {
      if (voter.reply) census.add(*voter.reply, voter.reply->find(log.id));
    }
  };
  const Read extents{{{log.id}}};
  Poll first(channel, extents, log.replicas);
  first.until([&] {
    count(first);
    return census.ceiling() || !census.in_doubt() || (wanted && *wanted < census.final_end());
  });

  // Later entries are not chased, or a busy writer could keep this going.
  Generation goal = census.top();
  if (wanted) goal = *wanted < goal ? *wanted + 1 : census.final_end();
  // The third's answer is quicker than a copy, and mostly makes one needless.
  first.until(
      [&] {
        count(first);
        return census.final_end() >= goal || first.all_tried();
      },
      kStagger);

  const LocalTime deadline = channel.now() + kCopyLimit;
  while (census.final_end() < goal && census.copies().size() > 1 && channel.now() < deadline) {
    const Generation before = census.final_end();
    const bool copied = copy_once(channel, log, census, goal);
    Poll again(channel, extents, log.replicas);
    const bool advanced = again.until([&] {
      count(again);
      return census.final_end() > before;
    });
    if (!advanced && !copied) break;
  }

  Progress progress = census.progress();
  const bool wanted_is_pending = wanted && census.ceiling() && *census.ceiling() <= *wanted;
  if (census.in_doubt() && !wanted_is_pending) {
    progress.doubt = first.doubt(fmt::format("barrier {}", log.info.name));
  }
  return progress;
}

std::vector<Entry> fetch(Channel& channel, const Log& log, Generation from, Generation end) {
  Poll poll(channel, Read{{{log.id, from, end}}}, in_turn(log, from), kStagger);
  std::vector<Entry> entries;
  const bool found = poll.until([&] {
    for (Poll::Voter& voter : poll.voters()) {
      if (!voter.reply || voter.reply->slices.empty()) continue;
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
