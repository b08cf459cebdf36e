// Made-up runs that feed real shippers. The n-th busiest barrier gets 1/n of the busiest's records.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "store/reader/store.h"
#include "store/writer/shipper.h"

namespace lastin::bench {

Nanos now_ns();

struct TrafficShape {
  std::string name = "load";
  std::size_t runs = 1;
  std::size_t barriers = 1;  // In all.
  double rate = 40;          // Records a second, in all. Zero means as fast as they are taken.
  double seconds = 5;
  std::size_t buffer_records = kDefaultBufferRecords;
};

class Traffic {
 public:
  struct Barrier {
    std::size_t run = 0;
    Log log;
    double share = 0;
    std::atomic<std::uint64_t> triggered = 0;
    std::atomic<std::uint64_t> seen_final = 0;  // By any reader.
    bool timed = false;
    std::mutex mutex;
    std::deque<std::pair<std::uint64_t, Nanos>> handed_over;  // If timed: how many by when.
  };

  Traffic(TrafficShape shape, Recording& recording);

  // Returns when the time is up or `stop` is set, and the shippers have finished.
  Delivery produce(const std::atomic<bool>& stop);
  [[nodiscard]] Record record(const Barrier& barrier, Generation generation) const;

  std::deque<Barrier> barriers;  // The busiest first.
  Nanos produced_ns = 0;         // Up to the last record,
  Nanos finished_ns = 0;         // and up to the shippers' end.

 private:
  void feed(std::size_t first_run, std::size_t step, Nanos start_ns, const std::atomic<bool>& stop);

  TrafficShape shape_;
  std::vector<Record> pool_;
  std::vector<std::unique_ptr<Shipper>> shippers_;
};

}  // namespace lastin::bench
