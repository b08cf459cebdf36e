#include "agent/recovery.h"

#include <fmt/format.h>

#include "base/bytes.h"
#include "record/reason.h"

namespace lastin::agent {
namespace {

// An incarnation is a count of epochs, then the cause, then the agent.
constexpr std::uint32_t kEpochUnit = 4 * kMaxNodes;
// An agent may die so often at once, and then once in each period. That is long enough to save
// most of what it reads.
constexpr int kMostDeathsAtOnce = 10;
constexpr Nanos kForgivenAfterNs = 5 * kSecond;
// A lack of memory is over once an agent has lived that long.
constexpr Nanos kMemoryProvenAfterNs = 60 * kSecond;

}  // namespace

std::string agent_name(NodeId agent) {
  return fmt::format("the agent on rank {}'s host", raw(agent));
}

Epoch Epoch::next(Cause cause, NodeId agent) const {
  return Epoch((incarnation_ / kEpochUnit + 1) * kEpochUnit + raw(cause) * kMaxNodes + raw(agent));
}

Epoch::Cause Epoch::cause() const {
  return static_cast<Cause>(incarnation_ % kEpochUnit / kMaxNodes);
}

std::string Epoch::reason() const {
  if (cause() == Cause::overload) return std::string(drop_text::kAgentsBehind);
  const std::uint32_t agent = incarnation_ % kMaxNodes;
  return cause() == Cause::death ? fmt::format(drop_text::kAgentDied, agent)
                                 : fmt::format(drop_text::kAgentCutOff, agent);
}

void RestartPolicy::on_rejoin(Epoch epoch) {
  next_.epoch = epoch;
  next_.is_successor = true;
}

bool RestartPolicy::on_death(LocalTime now) {
  if (next_.duty == Duty::announce) return false;
  on_rejoin(next_.epoch.next(Epoch::Cause::death, self_));
  forgiven_at_ = std::max(forgiven_at_.value_or(now), now) + kForgivenAfterNs;
  if (next_.duty == Duty::count) {
    next_.duty = Duty::announce;
  } else if (*forgiven_at_ - now > kMostDeathsAtOnce * kForgivenAfterNs) {
    next_.duty = Duty::count;
  }
  return true;
}

LocalTime RestartPolicy::on_kill(LocalTime now) {
  on_rejoin(next_.epoch.next(Epoch::Cause::death, self_));
  forgiven_at_ = std::max(forgiven_at_.value_or(now), now) + kForgivenAfterNs;
  return std::max(now, *forgiven_at_ - kMostDeathsAtOnce * kForgivenAfterNs);
}

LocalTime RestartPolicy::on_lack_of_memory(LocalTime now) {
  const bool recurs = short_of_memory_until_ && now < *short_of_memory_until_;
  memory_pause_ns_ = recurs ? std::max(2 * memory_pause_ns_, kSecond) : 0;
  on_rejoin(next_.epoch.next(recurs ? Epoch::Cause::overload : Epoch::Cause::death, self_));
  short_of_memory_until_ = now + memory_pause_ns_ + kMemoryProvenAfterNs;
  return now + memory_pause_ns_;
}

void RestartPolicy::on_pause_ended(LocalTime now) {
  if (forgiven_at_)
    forgiven_at_ = std::min(*forgiven_at_, now + kMostDeathsAtOnce * kForgivenAfterNs);
  if (!short_of_memory_until_) return;
  const Nanos left_ns = std::max<Nanos>(*short_of_memory_until_ - now - kMemoryProvenAfterNs, 0);
  memory_pause_ns_ -= left_ns;
  short_of_memory_until_ = *short_of_memory_until_ - left_ns;
}

void RestartPolicy::save(RedoLog& log) const {
  ByteWriter out;
  out.fixed(next_.epoch.incarnation());
  out.id(next_.duty);
  out.fixed(forgiven_at_.value_or(LocalTime{}));
  log.write(out.view(), [&] { return out.str(); });
}

void RestartPolicy::restore(const RedoLog& log) {
  const std::string bytes = log.contents();
  for (ByteReader in(bytes); !in.done();) {
    next_.epoch = Epoch(in.fixed<std::uint32_t>());
    next_.duty = in.id(Duty::announce);
    forgiven_at_ = in.fixed<LocalTime>();
  }
}

}  // namespace lastin::agent
