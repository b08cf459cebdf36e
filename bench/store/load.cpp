// Writes made-up runs to a store while readers check every answer, and prints one JSON object.
// SIGTERM ends the runs early, in good order.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <future>
#include <nlohmann/json.hpp>

#include "watch.h"

namespace lastin::bench {
namespace {

using Json = nlohmann::ordered_json;
using Watchers = std::vector<std::future<Findings>>;

std::atomic<bool> stop_producing = false;

Json summed(Watchers& watchers) {
  Findings all;
  for (std::future<Findings>& watcher : watchers) {
    const Findings one = watcher.get();
    all.times_ns.insert(all.times_ns.end(), one.times_ns.begin(), one.times_ns.end());
    all.checked += one.checked;
    all.wrong += one.wrong;
    all.unsure += one.unsure;
  }
  Json json{{"checked", all.checked}, {"wrong", all.wrong}, {"unsure", all.unsure}};
  std::ranges::sort(all.times_ns);
  for (const auto& [name, share] : {std::pair("p50_ms", 0.5), {"p99_ms", 0.99}, {"max_ms", 1.0}}) {
    if (all.times_ns.empty()) break;
    json[name] = all.times_ns[static_cast<std::size_t>(share * (all.times_ns.size() - 1))] / 1e6;
  }
  return json;
}

int run(const StoreAddress& address, const TrafficShape& shape, std::size_t readers, bool blind) {
  Recording recording(address,
                      std::filesystem::canonical("/proc/self/exe").replace_filename("lastin"));
  Traffic traffic(shape, recording);
  const std::unique_ptr<Reader> reader = open_store(address);
  std::atomic<bool> stop_watching = false;
  Watchers reads;
  Watchers busy;
  Watchers quiet;
  for (std::size_t seed = 0; seed < readers; ++seed) {
    reads.push_back(std::async(std::launch::async, [&, seed] {
      return read_at_random(*reader, traffic, seed, stop_watching);
    }));
  }
  for (std::size_t rank = 0; rank < shape.barriers && !blind; ++rank) {
    if (!traffic.barriers[rank].timed) continue;
    (2 * rank < shape.barriers ? busy : quiet).push_back(std::async(std::launch::async, [&, rank] {
      return time_saving(*reader, traffic.barriers[rank], stop_watching);
    }));
  }
  const Delivery delivery = traffic.produce(stop_producing);
  stop_watching = true;

  Json result{{"saved", delivery.saved},
              {"dropped", delivery.dropped},
              {"undelivered", delivery.undelivered},
              {"records_per_s", delivery.saved * 1e9 / traffic.finished_ns},
              {"finish_ms", (traffic.finished_ns - traffic.produced_ns) / 1e6},
              {"saving", summed(busy)},
              {"saving_quiet", summed(quiet)},
              {"reads", summed(reads)}};
  Watchers back;
  if (!blind) back.push_back(std::async([&] { return read_back(*reader, traffic); }));
  result["read_back"] = summed(back);
  fmt::print("{}\n", result.dump());
  return result["reads"]["wrong"] == 0 && result["read_back"]["wrong"] == 0 ? 0 : 1;
}

}  // namespace
}  // namespace lastin::bench

int main(int argc, char** argv) try {
  lastin::StoreAddress address;
  lastin::bench::TrafficShape shape;
  std::size_t readers = 0;
  bool blind = false;
  CLI::App app("Loads a store, and checks and times what it gives back.");
  app.add_option("--store", address.dir);
  app.add_option("--collectors", address.collectors)->delimiter(',');
  app.add_option("--key-file", address.key_file);
  app.add_option("--run", shape.name, "The first run's name; the others add a number");
  app.add_option("--runs", shape.runs)->check(CLI::PositiveNumber);
  app.add_option("--barriers", shape.barriers, "In all")->check(CLI::PositiveNumber);
  app.add_option("--rate", shape.rate, "Records a second in all; 0 for as many as are taken");
  app.add_option("--seconds", shape.seconds);
  app.add_option("--buffer-records", shape.buffer_records);
  app.add_option("--readers", readers, "Threads that read single generations");
  app.add_flag("--blind", blind, "Neither time the saving nor read everything back");
  CLI11_PARSE(app, argc, argv);
  std::signal(SIGTERM, [](int) { lastin::bench::stop_producing = true; });
  return lastin::bench::run(address, shape, readers, blind);
} catch (const std::exception& failure) {
  fmt::print(stderr, "store_load: {}\n", failure.what());
  return 1;
}
