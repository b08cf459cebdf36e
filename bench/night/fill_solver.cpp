// Hands a made-up solver's columns to the real shipper and collectors at a steady rate, and prints
// what a generation cost them in CPU time and on disk.
#include <fmt/format.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <thread>

#include "agent/facts/fact_recorder.h"
#include "filled_run.h"
#include "synthetic_solver.h"

namespace lastin::bench {
namespace {

struct SolverOptions {
  StoreAddress store;
  std::string run = "solver";
  std::uint64_t generations = 1'000'000;
  std::size_t rows = 1024;
  double rate = 0;
  bool steps = false;
  bool summarised = false;
  SolverShape shape;
};

double cpu_ns(int whose) {
  rusage used{};
  getrusage(whose, &used);
  return 1e9 * static_cast<double>(used.ru_utime.tv_sec + used.ru_stime.tv_sec) +
         1e3 * static_cast<double>(used.ru_utime.tv_usec + used.ru_stime.tv_usec);
}

void name_calls(RecordColumns& columns) {
  for (Place& place : columns.places) place.call = Label(place.op.name());
  for (Record& record : columns.walked)
    record.call = columns.places[columns.place[record.generation - columns.first]].call;
}

Delivery ship_solver(const SolverOptions& options) {
  using namespace std::chrono;
  SyntheticSolver solver(options.shape);
  FilledRun run(options.store, {.run = solver.run_info(options.run)});
  Shipper& shipper = run.shipper();
  const BarrierId id{hash_name("world")};
  agent::FactRecorder facts([&]() -> RecordSink& { return shipper; });
  RecordSink& sink = options.steps ? facts : static_cast<RecordSink&>(shipper);
  sink.open(id, solver.barrier_info());
  const auto start = steady_clock::now();
  for (std::uint64_t done = 0; done < options.generations; done += options.rows) {
    if (options.rate > 0) {
      std::this_thread::sleep_until(start +
                                    duration<double>(static_cast<double>(done) / options.rate));
    } else {
      shipper.wait_for_room();
    }
    RecordColumns columns = solver.next(std::min(options.rows, options.generations - done));
    if (options.steps) name_calls(columns);
    const Nanos now_ns = columns.triggered_ns.back();
    sink.append(id, std::move(columns));
    if (const auto news = facts.take(now_ns, done + options.rows >= options.generations))
      shipper.add_facts(std::string(kFactsLog), encode_facts(*news));
    // Beside these totals, rankings would need those of the path, which only an agent makes.
    if (!options.steps && done / options.rows % 64 == 63) shipper.add_totals(solver.totals());
  }
  if (!options.steps) shipper.add_totals(solver.totals());
  shipper.close(id, "");
  const Delivery delivery = shipper.finish();
  if (options.summarised) wait_for_summaries(options.store);
  return delivery;
}

int fill_solver(const SolverOptions& options) {
  const Delivery delivery = ship_solver(options);
  const auto each = [&](double total) { return total / static_cast<double>(options.generations); };
  const auto bytes = std::filesystem::file_size(options.store.dir / "collector-0" / "store.db");
  fmt::print(R"({{"saved":{},"dropped":{},"undelivered":{},"shipper_ns":{:.1f},)"
             R"("collectors_ns":{:.1f},"bytes":{:.2f}}})"
             "\n",
             delivery.saved, delivery.dropped, delivery.undelivered,
             each(cpu_ns(RUSAGE_SELF) - cpu_ns(RUSAGE_THREAD)), each(cpu_ns(RUSAGE_CHILDREN)),
             each(static_cast<double>(bytes)));
  return delivery.saved >= options.generations && delivery.dropped == 0 ? 0 : 1;
}

}  // namespace
}  // namespace lastin::bench

int main(int argc, char** argv) {
  lastin::bench::SolverOptions options;
  lastin::bench::SolverShape& shape = options.shape;
  CLI::App app("Fills a store with a made-up solver's generations, at the barrier `world`.");
  app.option_defaults()->always_capture_default();
  app.add_option("--store", options.store.dir, "The store's folder");
  app.add_option("--run", options.run, "The run's name");
  app.add_option("--generations", options.generations, "How long the run is");
  app.add_option("--rate", options.rate, "Generations a second; 0 is as fast as they are saved");
  app.add_option("--rows", options.rows, "Generations in a hand-over")->check(CLI::PositiveNumber);
  app.add_flag("--steps", options.steps, "Count the calls too, so that readers find time steps");
  app.add_flag("--summarised", options.summarised,
               "End only once the collectors have summed it up");
  app.add_option("--ranks", shape.ranks, "How wide it is")
      ->check(CLI::Range(1U, lastin::kMaxNodes));
  app.add_option("--places", shape.places, "Collectives' call sites")->check(CLI::Range(2, 374));
  app.add_option("--tied-share", shape.tied_share, "The share of generations with a tie");
  app.add_option("--walked-share", shape.walked_share, "The share with a whole record");
  CLI11_PARSE(app, argc, argv);
  try {
    return lastin::bench::fill_solver(options);
  } catch (const std::exception& error) {
    fmt::print(stderr, "fill_solver: {}\n", error.what());
    return 1;
  }
}
