#include "agent/timelines/stops.h"

#include <algorithm>
#include <vector>

namespace lastin::agent {

Nanos most_stopped_ns(const timeline::Watched& watched, const RunClock& clock, RunTime from,
                      RunTime to) {
  using Kind = timeline::Sample::Kind;
  enum class Sign : std::uint8_t { stopped, continued, asleep };
  const std::uint64_t from_ticks = clock.ticks_at(from);
  const std::uint64_t to_ticks = clock.ticks_at(to);
  std::vector<std::pair<std::uint64_t, Sign>> signs;
  const auto note = [&](std::uint64_t ticks, Sign sign) {
    if (from_ticks < ticks && ticks <= to_ticks) signs.emplace_back(ticks, sign);
  };

  const std::uint64_t head = watched.continued.head();
  const std::uint64_t oldest = head - std::min(head, decltype(watched.continued)::kSize);
  for (std::uint64_t at = oldest; at < head; ++at) note(watched.continued.at(at), Sign::continued);
  // Between any two samples before that, there may have been a stop that is forgotten.
  const std::uint64_t known_from = oldest > 0 ? watched.continued.at(oldest) : 0;
  watched.samples.each([&](std::uint64_t /*position*/, const timeline::Sample& sample) {
    const timeline::Sample::Header header = sample.header;
    if (header.kind == Kind::stopped) note(header.ticks, Sign::stopped);
    if (header.kind == Kind::blocked && header.ticks > known_from) note(header.ticks, Sign::asleep);
  });
  std::ranges::sort(signs);
  signs.emplace_back(to_ticks, Sign::asleep);

  std::uint64_t stopped_ticks = 0;
  std::uint64_t since = from_ticks;
  bool stopped = false;
  for (const auto& [ticks, sign] : signs) {
    if (stopped || sign != Sign::asleep) stopped_ticks += ticks - since;
    stopped = sign == Sign::stopped;
    since = ticks;
  }
  return clock.length_ns(stopped_ticks);
}

}  // namespace lastin::agent
