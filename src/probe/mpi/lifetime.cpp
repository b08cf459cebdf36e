#include "probe/mpi/lifetime.h"

#include "probe/mpi/library_version.h"
#include "probe/mpi/process.h"
#include "timeline/thread_peek.h"

namespace lastin::mpi {
namespace {

// Since the boot.
// NOLINTBEGIN(cppcoreguidelines-avoid-non-const-global-variables)
std::int64_t process_born_ns = 0;
std::int64_t entered_init_ns = 0;
// NOLINTEND(cppcoreguidelines-avoid-non-const-global-variables)

}  // namespace

void note_entering_init() {
  const Uncancelled meanwhile;
  entered_init_ns = System::read_ns(CLOCK_BOOTTIME);
  const std::int64_t born_ns = timeline::ThreadPeek(getpid(), getpid()).status().born_jiffies *
                               (1'000'000'000 / sysconf(_SC_CLK_TCK));
  process_born_ns = born_ns > 0 ? std::min(born_ns, entered_init_ns) : entered_init_ns;
}

void note_leaving_init() {
  timeline::Lifetime& life = process.segment->lifetime;
  copy_release_name(life.mpi_version);
  const std::int64_t now_ns = System::read_ns(CLOCK_BOOTTIME);
  life.age_ns = now_ns - process_born_ns;
  life.in_init_ns = now_ns - entered_init_ns;
  life.began_ticks = process.system.ticks();
}

void note_entering_finalize() {
  timeline::Segment& segment = *process.segment;
  std::uint64_t last_ticks = segment.lifetime.began_ticks;
  const std::uint32_t lanes = std::min(segment.lanes_used.load(), timeline::Segment::kLanes);
  for (const timeline::Lane& lane : std::span(segment.lanes).first(lanes)) {
    if (const std::uint64_t head = lane.entries.head(); head > 0)
      last_ticks =
          std::max({last_ticks, lane.entries.at(head - 1).ticks, lane.polled_ticks.load()});
  }
  segment.lifetime.last_call_ticks = last_ticks;
  segment.lifetime.finalize_ticks = process.system.ticks();
}

}  // namespace lastin::mpi
