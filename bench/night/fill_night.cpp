// Fills a store with a synthetic night, through the real shipper and collectors.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <thread>

#include "filled_run.h"
#include "mpi_night.h"
#include "synthetic_night.h"

namespace lastin::bench {
namespace {

struct Options {
  StoreAddress store;
  std::string run = "night";
  std::uint64_t generations = 864'000;
  double rate = 0;
  std::size_t batch = 4;  // As in a real run at 40 generations a second.
  std::uint32_t mpi_ops = 0;
  bool summarised = false;
  NightShape shape;
};

int fill(const Options& options) {
  using namespace std::chrono;
  SyntheticNight night(options.shape);
  RunInfo info = night.run_info(options.run);
  info.mpi = options.mpi_ops > 0;
  FilledRun run(options.store, {.run = info, .batch_records = options.batch});
  Shipper& shipper = run.shipper();
  const BarrierInfo barrier = night.barrier_info();
  const BarrierId id{hash_name(barrier.name)};
  std::optional<MpiNight> mpi;
  info.mpi ? void(mpi.emplace(shipper, info, options.mpi_ops)) : shipper.open(id, barrier);

  const auto start = steady_clock::now();
  const std::uint64_t outage = options.generations * 3 / 5;
  for (std::uint64_t i = 0; i < options.generations; ++i) {
    if (options.rate > 0) {
      std::this_thread::sleep_until(start +
                                    duration<double>(static_cast<double>(i) / options.rate));
    }
    if (i % 256 == 0) shipper.wait_for_room();
    Record record = night.next();
    if (mpi) {
      mpi->append(std::move(record));
    } else if (options.shape.rough && i >= outage && i - outage < options.generations / 50) {
      shipper.drop(id, record.generation, "node 7 did not answer the walk");
    } else {
      shipper.append(id, std::move(record));
    }
  }
  mpi ? mpi->close()
      : shipper.close(id, options.shape.rough ? "node 7 was killed by signal 9" : "");
  const Delivery delivery = shipper.finish();
  if (options.summarised) wait_for_summaries(options.store);
  fmt::print(R"({{"saved":{},"dropped":{},"undelivered":{},"seconds":{:.2f}}})"
             "\n",
             delivery.saved, delivery.dropped, delivery.undelivered,
             duration<double>(steady_clock::now() - start).count());
  return delivery.undelivered == 0 ? 0 : 1;
}

}  // namespace
}  // namespace lastin::bench

int main(int argc, char** argv) {
  lastin::bench::Options options;
  lastin::bench::NightShape& shape = options.shape;
  CLI::App app("Fills a store with made-up records of a long run, at the barrier `step`.");
  app.option_defaults()->always_capture_default();
  app.add_option("--store", options.store.dir, "The store's folder");
  app.add_option("--collectors", options.store.collectors, "Or standing collectors")
      ->delimiter(',');
  app.add_option("--key-file", options.store.key_file, "Their key");
  app.add_option("--run", options.run, "The run's name");
  app.add_option("--generations", options.generations, "How long the run is");
  app.add_option("--rate", options.rate, "Generations a second; 0 is as fast as they are saved");
  app.add_option("--batch", options.batch, "The most records in a batch")
      ->check(CLI::Range(1, 256));
  app.add_option("--nodes", shape.nodes, "How wide it is")
      ->check(CLI::Range(1U, lastin::kMaxNodes));
  app.add_option("--mpi-ops", options.mpi_ops,
                 "Make it an MPI job with so many ops a rank, whose steps readers work out");
  app.add_option("--seed", shape.seed, "Seeds jitter and delays");
  app.add_option("--delayed-share", shape.delayed_share, "The share of steps that hold a delay");
  app.add_option("--slower-ns", shape.slower_ns, "Added to every run of `correct`");
  app.add_flag("--summarised", options.summarised,
               "End only once the collectors have summed it up");
  app.add_flag("--even", shape.even, "Delay all nodes alike");
  app.add_flag("--odd-names", shape.odd_names, "Give the ops awkward names");
  app.add_flag("--rough", shape.rough, "Add very long chains, a dropped span and a failed end");
  CLI11_PARSE(app, argc, argv);
  try {
    return lastin::bench::fill(options);
  } catch (const std::exception& error) {
    fmt::print(stderr, "fill_night: {}\n", error.what());
    return 1;
  }
}
