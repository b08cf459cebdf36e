#include "probe/mpi/task_transfers.h"

#include <cstdio>

#include "timeline/handover.h"

namespace lastin::mpi::tasks {
namespace {

using timeline::mixed;
using timeline::OpIndex;

// A program may give each message a tag of its own. Further tags are not counted.
constexpr std::size_t kMostCountedTags = 1U << 19;
constexpr std::size_t kBuckets = 4'096;
// After an absence, further sends are not posted again.
constexpr std::size_t kMostSendsPostedAgain = 256;

// It is ready, and has not ended.
struct OpenTransfer {
  Transfer transfer;
  Release release;
  OpenTransfer* next;
  std::uint64_t away_ticks = 0;  // Of the carrier, since then.
};

// NOLINTBEGIN(cppcoreguidelines-avoid-non-const-global-variables)
constinit FlatMap<std::uint32_t> message_counts;  // Under lock_calls().
pthread_mutex_t open_mutex = PTHREAD_MUTEX_INITIALIZER;
constinit std::array<OpenTransfer*, kBuckets> open_by_data{};  // The latest first.
std::size_t open_count = 0;
std::atomic<std::uint64_t> open_since_ticks = 0;  // 0 while there is none.
// These are the carrier's.
std::uint64_t carrier_ran_ticks = 0;
constinit std::array<std::array<OpIndex, 65>, 2> waits_by_size{};
// NOLINTEND(cppcoreguidelines-avoid-non-const-global-variables)

OpenTransfer*& bucket_of(std::uintptr_t data) {
  return open_by_data[mixed(data, 0) >> 32 & (kBuckets - 1)];
}

// Transfers of about one size have one usual time.
OpIndex wait_for(Action action, std::uint64_t bytes) {
  const auto bits = static_cast<std::size_t>(std::bit_width(bytes));
  OpIndex& wait = waits_by_size[action == Action::send ? 0 : 1][bits];
  if (wait != 0) return wait;
  constexpr std::array kUnits{"bytes", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"};
  std::array<char, 64> text{};
  std::snprintf(text.data(), text.size(), "%s%s of under %u %s", kRuntimePrefix.data(),
                action == Action::send ? "send" : "receive", 1U << bits % 10, kUnits[bits / 10]);
  return wait = add_wait(text.data());
}

// The latest of them.
std::optional<OpenTransfer> close_all(std::uintptr_t data) {
  std::optional<OpenTransfer> latest;
  const Lock lock(open_mutex);
  for (OpenTransfer** link = &bucket_of(data); *link != nullptr;) {
    if ((*link)->transfer.data != data) {
      link = &(*link)->next;
      continue;
    }
    if (!latest) latest = **link;
    std::free(std::exchange(*link, (*link)->next));
    if (--open_count == 0) open_since_ticks = 0;
  }
  return latest;
}

// A receiver's walk goes to the latest post of its message, and so comes by the absence. A send
// that has mostly been open while the carrier ran is waiting for something else.
[[gnu::noinline]] void note_absence(std::uint64_t since_ticks, std::uint64_t ticks) {
  static const OpIndex kAbsence = add_wait(timeline::kCarrierAway);
  static const OpIndex kUnsent = add_wait("runtime: start of a send");
  const Thread* const thread = own_thread();
  if (thread == nullptr || thread->index() >= process.lanes) return;
  end_carriers_wait(kAbsence, {since_ticks, since_ticks, thread->index()}, {});
  const Lock lock(open_mutex);
  std::size_t posted = 0;
  for (OpenTransfer* open : open_by_data) {
    for (; open != nullptr && posted < kMostSendsPostedAgain; open = open->next) {
      const std::uint64_t ready_ticks = open->release.ticks;
      if (open->transfer.message.action != Action::send || ready_ticks >= ticks) continue;
      open->away_ticks += ticks - std::max(since_ticks, ready_ticks);
      if (2 * open->away_ticks < ticks - ready_ticks) continue;
      end_carriers_wait(kUnsent, open->release, open->transfer.message);
      release(open->transfer.message);
      ++posted;
    }
  }
}

}  // namespace

Post next_message(Action action, MPI_Comm comm, int peer, std::uint64_t tag) {
  const Lock lock = lock_calls();
  const Communicator* const among = communicators.find(comm);
  Post post = message(action, among, peer, 0);
  if (post.action == Action::none) return post;
  const std::uint64_t stream = mixed(among->id, tag);
  const std::uint64_t key = mixed(stream, post.key + static_cast<unsigned>(action));
  std::uint32_t* const count = message_counts.size() < kMostCountedTags ? message_counts.insert(key)
                                                                        : message_counts.find(key);
  // A tag that is not counted matches any, since the other end may have room for it.
  post.key |=
      count != nullptr ? (mixed(stream, 0) + ++*count) % timeline::kAnyTag : timeline::kAnyTag;
  return post;
}

void transfer_is_ready(const Transfer& transfer) {
  const Release here = release(transfer.message);
  if (here.ticks == 0) return;
  auto* const open = static_cast<OpenTransfer*>(std::malloc(sizeof(OpenTransfer)));
  if (open == nullptr) return;
  const Lock lock(open_mutex);
  *open = {transfer, here, std::exchange(bucket_of(transfer.data), open)};
  if (open_count++ == 0) open_since_ticks = here.ticks;
}

void transfers_ended(std::uintptr_t data, std::uint64_t (*bytes_of)(std::uintptr_t)) {
  if (!process.recording) return;
  // On any other thread, the data had come before that thread made its receive ready.
  const bool carries = is_carrier();
  if (carries) carrier_runs();
  const std::optional<OpenTransfer> latest = close_all(data);
  if (!latest || !carries) return;
  const Post message = latest->transfer.message;
  end_carriers_wait(wait_for(message.action, bytes_of(data)), latest->release, message);
}

void carrier_may_have_waited() {
  if (runtime.is_carrier != nullptr && is_carrier()) carrier_ran_ticks = process.system.ticks();
}

void carrier_runs() {
  const std::uint64_t open_ticks = open_since_ticks.load(std::memory_order_relaxed);
  if (open_ticks == 0) return;
  const std::uint64_t ticks = process.system.ticks();
  const std::uint64_t since_ticks = std::max(std::exchange(carrier_ran_ticks, ticks), open_ticks);
  if (ticks < since_ticks + process.system.ticks_per_ms() / 2) return;
  note_absence(since_ticks, ticks);
  carrier_ran_ticks = process.system.ticks();
}

}  // namespace lastin::mpi::tasks
