#include "agent/links/message_log.h"

#include <algorithm>
#include <utility>

namespace lastin::agent {
namespace {

using timeline::Action;

constexpr std::uint64_t kMostScanned = 8'192;
// Both ways with each neighbour of a cube.
constexpr std::size_t kMostMessagesOfACall = 64;
constexpr std::uint64_t kEarlierSends = 8;
constexpr std::uint64_t kAlwaysEagerBytes = 4'096;

bool posts(const MaybeEntry& entry, Action action) {
  return entry.awaited == 0 && entry.post().action == action;
}

bool is_other_end_of(const AwaitedMessage& message, const timeline::Post& post) {
  return timeline::is_other_end(post, message.inbound ? Action::receive : Action::send,
                                raw(message.waiter), message.tag);
}

}  // namespace

void MessageLog::scan_back(std::uint64_t position, auto visit) const {
  for (std::uint64_t left = std::min(position, kMostScanned); left > 0; --left) {
    const MaybeEntry entry = lane_.at(--position);
    if (!entry || !visit(entry, position)) return;
  }
}

void MessageLog::scan_on(std::uint64_t position, auto visit) const {
  for (std::uint64_t left = kMostScanned; left > 0; --left, ++position) {
    const MaybeEntry entry = lane_.at(position);
    if (!entry || !visit(entry, position)) return;
  }
}

std::optional<std::uint64_t> MessageLog::bytes_at(std::uint64_t position) const {
  const timeline::SizeClass size = lane_.slots_.sent_size(position).load(std::memory_order_relaxed);
  if (position + 1 >= lane_.head_ || size == timeline::SizeClass::unknown) return std::nullopt;
  return timeline::bytes_of(size);
}

timeline::Spread MessageLog::spread_at(std::uint64_t position) const {
  return lane_.slots_.spread_at(lane_.opening_of(position));
}

bool MessageLog::is_in_call(std::uint64_t position,
                            std::initializer_list<std::string_view> prefixes) const {
  const MaybeEntry first = lane_.at(lane_.opening_of(position));
  const OpKind* const kind = first ? rank_.known_kind(first->op) : nullptr;
  if (kind == nullptr || kind->to == nullptr) return false;
  return std::ranges::any_of(prefixes,
                             [&](auto start) { return kind->to->call.starts_with(start); });
}

std::optional<Load> MessageLog::load_at(std::uint64_t position) const {
  Load load;
  bool known = true;
  const auto add = [&](const MaybeEntry& entry, std::uint64_t at) {
    if (posts(entry, Action::receive) || posts(entry, Action::send)) {
      ++load.posts;
      load.spread = std::max(load.spread, spread_at(at));
    }
    if (posts(entry, Action::send)) {
      known = known && bytes_at(at);
      load.bytes += bytes_at(at).value_or(0);
    }
    return entry.post().action != Action::leave;
  };
  scan_on(position, add);
  bool together = true;
  std::uint64_t earlier_sends = 0;
  std::uint64_t earlier_calls = 0;
  scan_back(position, [&](const MaybeEntry& entry, std::uint64_t at) {
    together = together && add(entry, at);
    if (together) return true;
    if (posts(entry, Action::send)) {
      ++earlier_sends;
      load.earlier_bytes += bytes_at(at).value_or(0);
    }
    if (entry.post().action == Action::leave) ++earlier_calls;
    return earlier_sends < kEarlierSends && earlier_calls < 4 * kEarlierSends;
  });
  return known ? std::optional(load) : std::nullopt;
}

std::optional<NearEnd> MessageLog::call_at(std::uint64_t position) const {
  std::vector<timeline::Post> awaited;
  std::optional<std::uint64_t> end;
  scan_on(position + 1, [&](const MaybeEntry& entry, std::uint64_t at) {
    if (entry.awaited != 0) awaited.push_back(entry.post());
    if (entry.post().action == Action::leave) end = at;
    return entry.op == 0 && !end && awaited.size() <= kMostMessagesOfACall;
  });
  const MaybeEntry first = lane_.at(position);
  const MaybeEntry last = end ? lane_.at(*end) : MaybeEntry();
  if (!first || !last || awaited.empty() || last->ticks < first->ticks) return std::nullopt;
  const RunTime from = clock_.at(first->ticks);
  const RunTime to = clock_.at(last->ticks);
  NearEnd call{.position = position, .lost_ns = lane_.lost(from, to).total_ns()};
  for (const timeline::Post& post : awaited) {
    const NodeId peer{timeline::peer_of(post.key)};
    if ((post.action != Action::send && post.action != Action::receive) || post.group == 0 ||
        !rank_.group(post.group).members.contains(peer)) {
      return std::nullopt;
    }
    call.messages.push_back({rank_.id(), peer, post.action == Action::receive,
                             timeline::tag_of(post.key), from, to, clock_.error_ns(last->ticks)});
  }
  // Its requests may have been posted at several places.
  bool known = true;
  bool counted = false;
  scan_back(*end, [&](const MaybeEntry& entry, std::uint64_t at) {
    if (entry.post().action == Action::leave) counted = false;
    if (entry.awaited != 0 || std::erase(awaited, entry.post()) == 0) return true;
    call.spread = std::max(call.spread, spread_at(at));
    for (AwaitedMessage& message : call.messages) {
      if (posts(entry, Action::send) && !message.inbound &&
          timeline::message_key(raw(message.peer), message.tag) == entry.key) {
        message.sent_bytes = bytes_at(at).value_or(0);
        message.eager =
            message.sent_bytes < kAlwaysEagerBytes && is_in_call(at, {"MPI_Send", "MPI_Isend"});
      }
    }
    if (!std::exchange(counted, true)) {
      const std::optional<Load> load = load_at(at);
      known = known && load;
      call.load.raise_to(load.value_or(Load{}));
    }
    return !awaited.empty();
  });
  return known ? std::optional(std::move(call)) : std::nullopt;
}

std::vector<NearEnd> MessageLog::calls_around(std::uint64_t site, std::uint64_t position,
                                              std::size_t each_way) const {
  std::vector<NearEnd> calls;
  std::size_t wanted = each_way;
  // A brief call does not say what it waited for.
  std::size_t tries_left = 0;
  const auto take = [&](const MaybeEntry& entry, std::uint64_t at) {
    const OpKind* const kind = rank_.known_kind(static_cast<timeline::OpIndex>(entry.op));
    if (entry.op == 0 || kind == nullptr || kind->site != site) return true;
    if (std::optional<NearEnd> call = call_at(at)) calls.push_back(*std::move(call));
    return calls.size() < wanted && --tries_left > 0;
  };
  tries_left = 4 * each_way;
  scan_back(position, take);
  std::ranges::reverse(calls);
  wanted = calls.size() + each_way;
  tries_left = 4 * each_way;
  scan_on(position, take);
  return calls;
}

std::optional<FarEnd> MessageLog::far_end(const AwaitedMessage& message, Nanos error_ns) const {
  // A post that seems to come just after the wait may have ended it, unless one lies inside it.
  std::optional<std::uint64_t> post;
  FarEnd end{.error_ns = error_ns, .done = message.to};
  scan_back(position_at(message.to + error_ns), [&](const MaybeEntry& entry, std::uint64_t at) {
    const RunTime time = clock_.at(entry.ticks);
    if (post && time < message.from) return false;
    if (entry.awaited != 0 || !is_other_end_of(message, entry.post())) return true;
    post = at;
    end.posted = time;
    return time > message.to;
  });
  const std::optional<Load> load = post ? load_at(*post) : std::nullopt;
  if (!load) return std::nullopt;
  end.load = *load;
  if (message.inbound) end.sent_bytes = bytes_at(*post).value_or(0);

  // Work that outlasts the wait did not hold the message up, unless the peer drove it on by polls.
  const RunTime ready = std::clamp(end.posted, message.from, message.to);
  RunTime previous = end.posted;
  bool has_waited = false;
  scan_on(*post + 1, [&](const MaybeEntry& entry, std::uint64_t /*position*/) {
    const RunTime time = clock_.at(entry.ticks);
    if (entry.op != 0 && (!has_waited || time <= message.to + kLeastLinkDelayNs / 4))
      end.away_ns += std::max<Nanos>(std::min(time, message.to) - std::max(previous, ready), 0);
    if (entry.awaited != 0 && is_other_end_of(message, entry.post()))
      end.done = std::min(time, message.to);
    has_waited = has_waited || entry.post().action == Action::leave;
    previous = time;
    return time < message.to;
  });
  // A thread tells of lost time only when its stretch ends.
  if (previous < message.to && !has_waited) return std::nullopt;
  for (const Stretch& kept : lane_.kept_times(ready, message.to)) {
    if (const auto polled = kept.call ? lane_.work_between_polls(kept, ready) : std::nullopt)
      end.away_ns += std::max<Nanos>(std::min(polled->to, message.to) - polled->from, 0);
  }
  const RunTime needed_until = std::max(end.done, ready);
  end.away_ns += lane_.lost(ready, needed_until).total_ns();
  return end;
}

// The library carries a nonblocking one on inside any call. A brief wait does not tell of its end.
std::uint64_t MessageLog::largest_collective_bytes(RunTime from, RunTime to) const {
  std::uint64_t largest = 0;
  std::vector<timeline::Post> ended;
  const std::uint64_t from_ticks = clock_.ticks_at(from);
  scan_back(position_at(to), [&](const MaybeEntry& entry, std::uint64_t at) {
    if (entry.post().action != Action::collective) return true;
    // The call that starts one may have waited too.
    const bool starts =
        is_in_call(at, {"MPI_I", "MPI_Start", "MPI_File_i"}) && !is_in_call(at, {"MPI_Intercomm"});
    if (entry.awaited != 0) {
      if (!starts && entry.ticks < from_ticks) ended.push_back(entry.post());
    } else if (std::erase(ended, entry.post()) == 0 && starts) {
      largest = std::max(largest, bytes_at(at).value_or(0));
    }
    return true;
  });
  return largest;
}

std::uint64_t MessageLog::largest_bytes(RunTime from, RunTime to,
                                        const Placement& placement) const {
  std::uint64_t largest = largest_collective_bytes(from, to);
  const std::uint64_t from_ticks = clock_.ticks_at(from);
  scan_back(position_at(to), [&](const MaybeEntry& entry, std::uint64_t at) {
    const std::uint32_t peer = timeline::peer_of(entry.key);
    if (posts(entry, Action::send) && peer < placement.ranks() && !placement.is_local(NodeId{peer}))
      largest = std::max(largest, bytes_at(at).value_or(0));
    // One that was posted earlier is under way until its thread has waited.
    return entry.ticks > from_ticks || entry.post().action != Action::leave;
  });
  return largest;
}

}  // namespace lastin::agent
