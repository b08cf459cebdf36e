#include "store/poll.h"

#include <fmt/format.h>

#include <algorithm>

namespace lastin {
namespace {

constexpr Nanos kAskAgain = 25 * kMilli;
// Time for a collector to come back, or for two that have just started to meet.
constexpr Nanos kPatience = 400 * kMilli;
// For one that is slow to give its first answer, or says that it is catching up.
constexpr Nanos kLongPatience = 4 * kSecond;

}  // namespace

Poll::Poll(Channel& channel, Request request, std::span<const Slot> slots, Nanos stagger_ns)
    : channel_(channel), request_(std::move(request)) {
  LocalTime due = channel.now();
  for (const Slot slot : slots) {
    if (raw(slot) >= channel.slots()) throw Malformed("a log lives on a collector past the last");
    voters_.push_back({.slot = slot, .tried = channel.busy(slot), .due = due});
    due = due + stagger_ns;
  }
}

bool Poll::all_tried() const { return std::ranges::all_of(voters_, &Voter::tried); }

void Poll::step(LocalTime deadline) {
  bool earlier_tried = true;
  for (Voter& voter : voters_) {
    const bool its_turn = earlier_tried && !voter.tried;
    earlier_tried = earlier_tried && voter.tried;
    if (channel_.busy(voter.slot)) continue;
    if (its_turn || channel_.now() >= voter.due) {
      channel_.send(voter.slot, request_);
      channel_.silent_since.try_emplace(voter.slot, channel_.now());
      voter.asked = true;
      voter.due = channel_.now();
    } else {
      deadline = std::min(deadline, voter.due);
    }
  }
  for (Outcome& outcome : channel_.wait(deadline)) {
    if (outcome.reply) channel_.silent_since.erase(outcome.slot);
    const auto voter = std::ranges::find(voters_, outcome.slot, &Voter::slot);
    if (voter == voters_.end() || !voter->asked) continue;  // It answers an older question.
    voter->asked = false;
    voter->tried = voter->settled = true;
    voter->timed_out = !outcome.reply && channel_.now() - voter->due >= kPatience;
    voter->due = channel_.now() + kAskAgain;
    voter->refused = outcome.refused;
    voter->catching_up = outcome.reply && !outcome.reply->standing.caught_up;
    voter->error = voter->catching_up ? "still catching up" : outcome.error;
    if (outcome.reply && !voter->catching_up) voter->reply = std::move(outcome.reply);
  }
  if (!voters_.empty() && std::ranges::all_of(voters_, &Voter::refused)) {
    throw BadInput(
        fmt::format("collector {}: {}", channel_.name(voters_[0].slot), voters_[0].error));
  }
}

// If hardly anyone has answered in time, it may be this machine that is slow.
bool Poll::hopeful() const {
  const auto replies = std::ranges::count_if(voters_, [](auto& v) { return v.reply.has_value(); });
  return std::ranges::any_of(voters_, [&](const Voter& voter) {
    return voter.catching_up || !voter.settled || (voter.timed_out && replies < 2);
  });
}

bool Poll::until(const Enough& enough) {
  const LocalTime start = channel_.now();
  while (!enough()) {
    const LocalTime deadline = start + (hopeful() ? kLongPatience : kPatience);
    if (channel_.now() >= deadline) return false;
    step(deadline);
  }
  return true;
}

bool Poll::until(const Enough& enough, Nanos limit_ns) {
  const LocalTime deadline = channel_.now() + limit_ns;
  while (!enough()) {
    if (channel_.now() >= deadline) return false;
    step(deadline);
  }
  return true;
}

void Poll::hear_all(Nanos limit_ns) {
  const auto done = [&](const Voter& voter) {
    const auto silent = channel_.silent_since.find(voter.slot);
    return voter.settled ||
           (silent != channel_.silent_since.end() && channel_.now() - silent->second >= limit_ns);
  };
  until([&] { return std::ranges::all_of(voters_, done); }, limit_ns);
}

void Poll::hear_most(Nanos limit_ns) {
  const auto mute = [](const Voter& voter) { return !voter.reply; };
  until(
      [&] {
        return std::ranges::all_of(voters_, &Voter::settled) ||
               std::ranges::count_if(voters_, mute) <= 1;
      },
      limit_ns);
}

std::string Poll::doubt(std::string_view subject) const {
  std::vector<std::string> troubles;
  for (const Voter& voter : voters_) {
    const std::string trouble = !voter.reply                    ? voter.error
                                : !voter.reply->problem.empty() ? voter.reply->problem
                                : voter.reply->shows_damage()   ? "its copy is damaged"
                                : !voter.reply->standing.sure_of_all()
                                    ? "has not heard from all the others since it started"
                                    : "";
    if (!trouble.empty()) {
      troubles.push_back(fmt::format("{}: {}", channel_.name(voter.slot), trouble));
    }
  }
  if (troubles.empty()) troubles.emplace_back("no two of them hold it");
  return fmt::format(
      "too few collectors answer to be sure of {} ({}); bring them back and ask again", subject,
      fmt::join(troubles, "; "));
}

}  // namespace lastin
