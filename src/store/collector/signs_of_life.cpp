#include "store/collector/signs_of_life.h"

namespace lastin {
namespace {

constexpr Nanos kHeartbeatExpiry = 10 * kSecond;

}  // namespace

void SignsOfLife::hear(const Heartbeat& heartbeat, LocalTime now) {
  heartbeats_[{heartbeat.run, heartbeat.node}] = {heartbeat, now};
  heard_at_[heartbeat.run] = now;
}

void SignsOfLife::expire(const Runs& runs, LocalTime now) {
  std::erase_if(heartbeats_, [&](const auto& heartbeat) {
    return now - heartbeat.second.second > kHeartbeatExpiry;
  });
  std::erase_if(heard_at_, [&](const auto& heard) {
    const auto run = runs.find(heard.first);
    return run == runs.end() || run->second.note || run->second.deleted;
  });
}

std::vector<HeardHeartbeat> SignsOfLife::latest(LocalTime now) const {
  std::vector<HeardHeartbeat> all;
  for (const auto& [run, at] : heard_at_) {
    if (now - at >= kHeartbeatExpiry) all.push_back({{run, kLauncher}, now - at});
  }
  for (const auto& [who, heard] : heartbeats_) all.push_back({heard.first, now - heard.second});
  return all;
}

std::vector<HeardHeartbeat> SignsOfLife::long_silences(const Runs& runs, LocalTime now) const {
  std::vector<HeardHeartbeat> found;
  for (const auto& [id, run] : runs) {
    if (run.note || run.deleted) continue;
    const auto heard = heard_at_.find(id);
    const Nanos age_ns = now - (heard != heard_at_.end() ? heard->second : started_at_);
    if (age_ns >= kLongSilence) found.push_back({{id, kLauncher}, age_ns});
  }
  return found;
}

}  // namespace lastin
