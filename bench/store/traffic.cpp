#include "traffic.h"

#include <random>
#include <thread>

#include "store/log/socket_channel.h"
#include "synthetic_night.h"

namespace lastin::bench {
namespace {

// Far more than a compressed row holds, so that repeats do not flatter the size on disk.
constexpr std::size_t kPoolRecords = 16'384;
constexpr std::size_t kFeeders = 4;
constexpr std::size_t kTimedOfEachEnd = 3;

}  // namespace

Nanos now_ns() { return SocketChannel::steady_now().ns; }

Traffic::Traffic(TrafficShape shape, Recording& recording) : shape_(std::move(shape)) {
  SyntheticNight night({});
  while (pool_.size() < kPoolRecords) pool_.push_back(night.next());
  std::vector<RunId> ids;
  std::random_device entropy;
  for (std::size_t run = 0; run < shape_.runs; ++run) {
    RunInfo info = night.run_info(shape_.name + (run == 0 ? "" : std::to_string(run)));
    info.id = ids.emplace_back(RunId{std::uniform_int_distribution<std::uint64_t>()(entropy)});
    if (run == 0) recording.begin(info);
    shippers_.push_back(start_shipper(
        {info, NodeId{0}, recording.collectors(), recording.key(), shape_.buffer_records, "."}));
  }

  std::vector<std::string> hosts;
  std::ranges::transform(recording.collectors(), std::back_inserter(hosts), host_of);
  double weights = 0;
  for (std::size_t rank = 1; rank <= shape_.barriers; ++rank) weights += 1.0 / rank;
  for (std::size_t rank = 0; rank < shape_.barriers; ++rank) {
    Barrier& barrier = barriers.emplace_back();
    barrier.run = rank % shape_.runs;
    barrier.share = 1.0 / (rank + 1) / weights;
    barrier.timed = rank < kTimedOfEachEnd || rank + kTimedOfEachEnd >= shape_.barriers;
    BarrierInfo info = night.barrier_info();
    info.root = NodeId{0};
    if (rank >= shape_.runs) info.name += std::to_string(rank / shape_.runs);
    const LogId id{ids[barrier.run], BarrierId{hash_name(info.name)}};
    barrier.log = {id, info, place(id, hosts)};
    shippers_[barrier.run]->open(id.barrier, info);
  }
}

Record Traffic::record(const Barrier& barrier, Generation generation) const {
  Record record = pool_[(raw(generation) + raw(barrier.log.id.barrier)) % kPoolRecords];
  const std::uint64_t shift = generation - record.generation;
  record.generation = generation;
  for (Chain& chain : record.chains) {
    if (chain.continues_in) chain.continues_in = *chain.continues_in + shift;
    for (Link& link : chain.links) {
      if (link.crossed) link.crossed->generation = link.crossed->generation + shift;
    }
  }
  return record;
}

void Traffic::feed(std::size_t first_run, std::size_t step, Nanos start_ns,
                   const std::atomic<bool>& stop) {
  double total = 0;
  while (!stop && now_ns() - start_ns < shape_.seconds * kSecond) {
    total = shape_.rate > 0 ? shape_.rate * (now_ns() - start_ns) / kSecond : total + 256;
    for (Barrier& barrier : barriers) {
      const auto due = static_cast<std::uint64_t>(total * barrier.share);
      if (barrier.run % step != first_run || barrier.triggered == due) continue;
      if (barrier.timed) {
        const std::lock_guard lock(barrier.mutex);
        barrier.handed_over.emplace_back(due, now_ns());
      }
      Shipper& shipper = *shippers_[barrier.run];
      for (std::uint64_t next = barrier.triggered.exchange(due); next < due; ++next) {
        shipper.append(barrier.log.id.barrier, record(barrier, Generation{next}));
      }
      if (shape_.rate == 0) shipper.wait_for_room();
    }
    if (shape_.rate > 0) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

Delivery Traffic::produce(const std::atomic<bool>& stop) {
  const Nanos start_ns = now_ns();
  const std::size_t feeders = std::min(kFeeders, shape_.runs);
  std::vector<std::jthread> threads;
  for (std::size_t feeder = 0; feeder < feeders; ++feeder) {
    threads.emplace_back([&, feeder] { feed(feeder, feeders, start_ns, stop); });
  }
  threads.clear();
  produced_ns = now_ns() - start_ns;
  for (const Barrier& barrier : barriers) shippers_[barrier.run]->close(barrier.log.id.barrier, "");
  for (const auto& shipper : shippers_) threads.emplace_back([&] { shipper->finish(); });
  threads.clear();
  finished_ns = now_ns() - start_ns;

  Delivery all;
  for (const auto& shipper : shippers_) {
    const Delivery one = shipper->finish();
    all = {all.saved + one.saved, all.dropped + one.dropped, all.undelivered + one.undelivered};
  }
  return all;
}

}  // namespace lastin::bench
