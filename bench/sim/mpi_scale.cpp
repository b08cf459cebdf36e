// The load on a large MPI job's agents and writer: under a solver, as it starts and splits, and in
// the bursts of a model with halos.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cmath>

#include "heap_by_node.h"
#include "mpi_sim/judge.h"
#include "record/batch.h"
#include "record/batch_builder.h"

namespace lastin::mpi_sim {
namespace {

struct Options {
  std::uint32_t hosts = 512;
  std::uint32_t ranks_per_host = 128;
  std::uint32_t generations = 100'000;
  Nanos link_us = 20;
  bool udp_only = false;
};

Nanos cpu_ns() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * kSecond + time.tv_nsec;
}

// Charges each agent for its own turns, which leaves out the ranks' writing.
struct Meter final : sim::HeapByNode {
  struct Load {
    Nanos cpu_ns = 0;
    std::int64_t peak_bytes = 0;
  };

  void woke(NodeId node, SimTime now) override {
    awake = &loads[agent = node];
    HeapByNode::woke(node, now);
    awake->cpu_ns -= cpu_ns();
  }
  void slept() override {
    awake->cpu_ns += cpu_ns();
    awake->peak_bytes = std::max(awake->peak_bytes, bytes(agent));
    HeapByNode::slept();
  }

  std::map<NodeId, Load> loads;
  NodeId agent{};
  Load* awake = nullptr;
};

// Makes the batches that the writer would ship.
struct Packer final : RecordSink {
  explicit Packer(Meter& agents) : meter(agents) {}

  void open(BarrierId /*barrier*/, const BarrierInfo& /*info*/) override {}
  void append(BarrierId /*barrier*/, Record /*record*/) override { ++generations; }
  void append(BarrierId /*barrier*/, RecordColumns columns) override {
    meter.slept();
    const Nanos began_ns = cpu_ns();
    for (std::size_t row = 0; row < columns.size(); batch.clear()) {
      row = batch.add(columns, row, columns.size());
      bytes += encode_columns(batch.columns()).size();
    }
    packing_ns += cpu_ns() - began_ns;
    generations += columns.size();
    for (std::size_t row = 0; row < columns.size(); ++row) {
      if (columns.error_ns[row] > 0) errors_ns.push_back(columns.error_ns[row]);
      alone += columns.tie_ranges[row] == 0 ? 1 : 0;
    }
    meter.woke(meter.agent, {});
  }
  void drop(BarrierId /*barrier*/, Generation /*generation*/, const std::string& why) override {
    throw std::runtime_error("a record was dropped: " + why);
  }
  void close(BarrierId /*barrier*/, const std::string& failure) override {
    if (!failure.empty()) throw std::runtime_error(failure);
  }
  void waiting_for(BarrierId /*barrier*/, Generation /*open*/, const NodeSet& /*who*/) override {}
  void silent(const Silence& /*silence*/) override {}

  Meter& meter;
  BatchBuilder batch;
  std::uint64_t generations = 0;
  std::uint64_t alone = 0;
  std::uint64_t bytes = 0;
  Nanos packing_ns = 0;
  std::vector<Nanos> errors_ns;
};

Scenario cluster(const Options& options) {
  Scenario scenario{.ranks = options.hosts * options.ranks_per_host,
                    .ranks_per_host = options.ranks_per_host,
                    .step = {{Verb::allreduce, 12 * kMicro}},
                    .jitter = 0.3,
                    .fabric_ns = 4 * kMicro,
                    .synchronising = !options.udp_only};
  scenario.conditions.links = {options.link_us * kMicro, 2 * kMicro, 2 * kMicro, kMicro};
  scenario.conditions.clocks = {kSecond, 50};
  return scenario;
}

// The median agent, the busiest but the root, and the root.
std::string spread(const Meter& meter, double divisor, auto measure) {
  std::vector<double> values;
  for (const auto& [agent, load] : meter.loads) {
    values.push_back(static_cast<double>(measure(agent, load)) / divisor);
  }
  std::sort(values.begin() + 1, values.end());
  return fmt::format("{:.1f} / {:.1f} / {:.1f}", values[values.size() / 2], values.back(),
                     values[0]);
}

// Prints CPU time, traffic and heap.
void measure(const Execution& execution, std::uint32_t cloned_hosts, Packer& sink, double per_ns,
             double per_bytes) {
  Job job(execution, sink, {.observer = &sink.meter, .cloned_hosts = cloned_hosts});
  if (!job.finish()) throw std::runtime_error("an agent never stopped");
  const auto traffic = [&](NodeId agent, const Meter::Load& /*load*/) {
    return job.host(agent).traffic().sent_bytes + job.host(agent).traffic().received_bytes;
  };
  fmt::print("{} | {} | {} |",
             spread(sink.meter, per_ns, [](NodeId, const auto& load) { return load.cpu_ns; }),
             spread(sink.meter, per_bytes, traffic),
             spread(sink.meter, 1e6, [](NodeId, const auto& load) { return load.peak_bytes; }));
}

void solver(const Options& options) {
  Scenario scenario = cluster(options);
  fmt::print(
      "| Ranks | CPU ns a generation | Bytes a generation | Peak heap, MB | Packing ns "
      "| Packed bytes | Median `error_ns` | One rank in `ready_last` |\n| {} | ",
      scenario.ranks);
  scenario.ranks = options.hosts + options.ranks_per_host - 1;
  scenario.steps = options.generations;
  Meter meter;
  Packer sink(meter);
  const double count = options.generations;
  measure(Execution(scenario, options.hosts), options.hosts, sink, count, count);
  if (sink.generations != options.generations) throw std::runtime_error("generations are missing");
  std::ranges::sort(sink.errors_ns);
  fmt::print(" {:.0f} | {:.1f} | {:.1f} us | {:.0f}% |\n",
             static_cast<double>(sink.packing_ns) / count, static_cast<double>(sink.bytes) / count,
             static_cast<double>(sink.errors_ns.at(sink.errors_ns.size() / 2)) / kMicro,
             100 * static_cast<double>(sink.alone) / count);
}

void start(const Scenario& scenario, std::string_view program) {
  Meter meter;
  Packer sink(meter);
  fmt::print("| {} | {} | ", scenario.ranks, program);
  measure(Execution(scenario), 0, sink, kMilli, 1e3);
  fmt::print("\n");
}

// The world is divided into a square grid's rows and columns, and each is used once.
Scenario with_grid(Scenario scenario) {
  const auto side = static_cast<std::uint32_t>(std::sqrt(scenario.ranks));
  scenario.splits = {{side, false}, {side, true}};
  for (std::uint32_t made = 1; made <= 2; ++made) {
    for (const Verb verb : {Verb::split, Verb::allreduce}) {
      scenario.prologue.push_back({verb, 10 * kMicro, made});
    }
  }
  return scenario;
}

// Steps that are long enough for all to be walked, with a sum over each host and one over all.
Scenario with_host_sums(Scenario scenario) {
  scenario.splits = {{scenario.hosts()}};
  scenario.prologue = {{Verb::split, 10 * kMicro, 1}};
  scenario.step = {{Verb::allreduce, kMilli, 1}, {Verb::allreduce, kMilli}};
  scenario.steps = 10;
  return scenario;
}

// Simulated agents take no time, so this shows what the rounds of messages alone cost.
struct Wakes final : sim::Observer {
  static constexpr Nanos kCostNs = 40 * kMicro;

  void woke(NodeId /*node*/, SimTime time) override {
    if (time.ns < from_ns || time.ns >= to_ns) return;
    ++count;
    held_ns += time.ns + kCostNs - std::max(std::exchange(until_ns, time.ns + kCostNs), time.ns);
  }

  Nanos from_ns = 3 * kSecond / 2;
  Nanos to_ns = from_ns + 8 * kBurstPeriodNs;
  Nanos until_ns = 0;
  Nanos held_ns = 0;
  std::uint64_t count = 0;
};

void bursts(const Options& options, std::uint32_t halos) {
  constexpr Nanos kWorkNs = 200 * kMicro;
  constexpr std::uint32_t kDelays = 20;
  Wakes wakes;
  Scenario scenario = cluster(options);
  scenario.steps = static_cast<std::uint32_t>(wakes.to_ns / (halos * kWorkNs));
  scenario.step = {};
  for (std::uint32_t halo = 0; halo < halos; ++halo)
    scenario.step.push_back({Verb::sendrecv, kWorkNs, 0, halo % 2 != 0 ? 1U : 6U});
  scenario.step.push_back({Verb::allreduce, kMicro});
  for (std::uint32_t delay = 0; delay < kDelays; ++delay) {
    const std::uint32_t step = scenario.steps * (kDelays / 4 + delay) / (3 * kDelays / 2);
    scenario.delays.push_back(
        {(halos + 1) * step, 7 * step % scenario.ranks, DelayKind::extra_work, 5 * kMilli});
  }
  const Execution execution(scenario);
  Ledger ledger;
  Job job(execution, ledger, {.observer = &wakes});
  Nanos lag_ns = 0;
  std::size_t seen = 0;
  for (SimTime now; !job.run_until(now); now = now + kMilli) {
    if (ledger.logs().empty()) continue;
    for (const auto& records = ledger.world().records; seen < records.size(); ++seen)
      lag_ns = std::max(lag_ns, job.run_time_ns(now) - records[seen].triggered_ns);
  }
  const Findings findings = judge(execution, job, ledger);
  fmt::print(
      "| Hosts | One way, us | Halos | Held, % | Wakes a burst | Oldest record, ms | Named | Wrong "
      "|\n| {} | {} | {} | {:.2f} | {} | {} | {} of {} | {} |\n",
      options.hosts, options.link_us, halos,
      100 * static_cast<double>(wakes.held_ns) / static_cast<double>(wakes.to_ns - wakes.from_ns),
      wakes.count / 8, lag_ns / kMilli, findings.named, findings.held_up, findings.wrong);
}

}  // namespace
}  // namespace lastin::mpi_sim

int main(int argc, char** argv) {
  CLI::App app("Measures a simulated MPI job's agents: the median, the busiest and the root.");
  lastin::mpi_sim::Options options;
  bool start = false;
  std::uint32_t halos = 0;
  app.add_option("--hosts", options.hosts)->check(CLI::Range(2, 8'192))->capture_default_str();
  app.add_option("--ranks-per-host", options.ranks_per_host)->check(CLI::Range(1, 128));
  app.add_option("--generations", options.generations)->check(CLI::Range(100, 1'000'000));
  app.add_option("--link-us", options.link_us, "One way, between agents")
      ->check(CLI::Range(1, 1'000));
  app.add_flag("--udp-only", options.udp_only, "The program's collectives bracket no clocks");
  app.add_flag("--start", start, "Measure starting and splitting, and not a solver");
  app.add_option("--halos", halos, "Measure the bursts of a model with so many before each sum")
      ->check(CLI::Range(1, 1'000));
  CLI11_PARSE(app, argc, argv);
  if (halos > 0) return lastin::mpi_sim::bursts(options, halos), 0;
  if (!start) return lastin::mpi_sim::solver(options), 0;
  fmt::print("| Ranks | Program | CPU ms | Traffic, kB | Peak heap, MB |\n");
  const lastin::mpi_sim::Scenario plain = cluster(options);
  lastin::mpi_sim::start(plain, "Start and end");
  lastin::mpi_sim::start(lastin::mpi_sim::with_grid(plain), "And rows and columns");
  lastin::mpi_sim::start(lastin::mpi_sim::with_host_sums(plain),
                         "Ten steps with a sum on each host");
}
