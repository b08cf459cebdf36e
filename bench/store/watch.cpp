#include "watch.h"

#include <cmath>
#include <random>
#include <thread>
#include <utility>

#include "record/batch.h"

namespace lastin::bench {
namespace {

void note_final(Traffic::Barrier& barrier, Generation end) {
  std::uint64_t seen = barrier.seen_final;
  while (seen < raw(end) && !barrier.seen_final.compare_exchange_weak(seen, raw(end))) {
  }
}

void check(const Traffic& traffic, const Traffic::Barrier& barrier, const Entry& entry,
           Findings& findings) {
  findings.checked += entry.count;
  findings.wrong += raw(entry.end()) > barrier.triggered ? 1 : 0;
  if (entry.kind != EntryKind::batch) return;
  Generation generation = entry.first;
  for (const Record& record : decode_batch(entry.bytes)) {
    findings.wrong += record == traffic.record(barrier, generation) ? 0 : 1;
    ++generation;
  }
  findings.wrong += generation == entry.end() ? 0 : 1;
}

}  // namespace

Findings read_at_random(Reader& reader, Traffic& traffic, std::uint64_t seed,
                        const std::atomic<bool>& stop) {
  std::mt19937_64 random(seed);
  const auto mostly_small = [&](std::uint64_t limit) {
    const double share = std::uniform_real_distribution()(random);
    return static_cast<std::uint64_t>(std::pow(static_cast<double>(limit + 1), share)) - 1;
  };
  Findings findings;
  for (; !stop; std::this_thread::sleep_for(std::chrono::milliseconds(5))) {
    Traffic::Barrier& barrier = traffic.barriers[mostly_small(traffic.barriers.size())];
    const std::uint64_t final_before = barrier.seen_final;
    const std::uint64_t triggered = barrier.triggered;
    const Generation wanted{triggered - mostly_small(triggered + 1)};
    const Nanos start_ns = now_ns();
    try {
      const std::optional<Entry> entry = reader.entry(barrier.log, wanted);
      findings.times_ns.push_back(now_ns() - start_ns);
      if (entry) check(traffic, barrier, *entry, findings);
      if (entry) note_final(barrier, entry->end());
      const bool right =
          entry ? entry->first <= wanted && wanted < entry->end() : raw(wanted) >= final_before;
      findings.wrong += right ? 0 : 1;
    } catch (const Unsure&) {
      ++findings.unsure;
    }
  }
  return findings;
}

Findings time_saving(Reader& reader, Traffic::Barrier& barrier, const std::atomic<bool>& stop) {
  Findings findings;
  for (bool last = false; !last; std::this_thread::sleep_for(std::chrono::milliseconds(4))) {
    last = stop;
    const Generation end = reader.progress(barrier.log).end;
    note_final(barrier, end);
    const std::lock_guard lock(barrier.mutex);
    auto& waiting = barrier.handed_over;
    for (; !waiting.empty() && waiting[0].first <= raw(end); waiting.pop_front()) {
      findings.times_ns.push_back(now_ns() - waiting[0].second);
    }
  }
  return findings;
}

Findings read_back(Reader& reader, const Traffic& traffic) {
  Findings findings;
  for (const Traffic::Barrier& barrier : traffic.barriers) {
    const Progress progress = reader.progress(barrier.log);
    findings.unsure += progress.doubt.empty() ? 0 : 1;
    findings.wrong += progress.doubt.empty() && raw(progress.end) < barrier.seen_final ? 1 : 0;
    Generation next{};
    reader.read(barrier.log, next, progress.end, [&](const Entry& entry) {
      findings.wrong += entry.first == std::exchange(next, entry.end()) ? 0 : 1;
      check(traffic, barrier, entry, findings);
    });
  }
  return findings;
}

}  // namespace lastin::bench
