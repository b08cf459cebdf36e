// Runs workload files in the simulator, and counts the messages, bytes and memory of each node.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <numeric>
#include <thread>

#include "heap_by_node.h"
#include "record/batch.h"
#include "sim/replay.h"

namespace lastin::sim {
namespace {

// Keeps only the size that the writer would ship.
struct Scales final : RecordSink {
  void open(BarrierId /*barrier*/, const BarrierInfo& /*info*/) override {}
  using RecordSink::append;
  void append(BarrierId /*barrier*/, Record record) override {
    ++records;
    bytes += encode_batch(std::span(&record, 1)).size();
  }
  void drop(BarrierId /*barrier*/, Generation /*generation*/, const std::string& why) override {
    throw std::runtime_error("a record was dropped: " + why);
  }
  void close(BarrierId /*barrier*/, const std::string& /*failure*/) override {}
  void waiting_for(BarrierId /*barrier*/, Generation /*open*/, const NodeSet& /*who*/) override {}
  void silent(const Silence& /*silence*/) override {}

  std::uint64_t records = 0;
  std::uint64_t bytes = 0;
};

// The mean over nodes, the busiest node but the root, and the root.
std::string spread(const std::vector<double>& by_node, double divisor) {
  const std::span others = std::span(by_node).subspan(1);
  const double sum = std::accumulate(by_node.begin(), by_node.end(), 0.0);
  return fmt::format("{:.1f} / {:.0f} / {:.0f}",
                     sum / static_cast<double>(by_node.size()) / divisor,
                     std::ranges::max(others) / divisor, by_node[0] / divisor);
}

void measure(const std::string& file, Nanos link_ns, unsigned threads) {
  const auto began = std::chrono::steady_clock::now();
  const Workload workload = read_workload(file);
  HeapByNode accountant;
  Scales sink;
  SimulationConfig config = configure(workload, {}, link_ns);
  config.threads = threads;
  config.observer = &accountant;
  Replay replay(workload, config, &sink);
  const auto traffic = [&](std::uint32_t node) -> const Traffic& {
    return replay.simulation().machine(NodeId{node})->traffic();
  };

  std::vector<double> memory(workload.nodes);
  for (SimTime limit{}; !replay.run_until(limit); limit = limit + 10 * kMilli) {
    for (std::uint32_t node = 0; node < workload.nodes; ++node) {
      memory[node] = std::max(memory[node], static_cast<double>(HeapByNode::bytes(NodeId{node})));
    }
  }
  std::vector<double> datagrams;
  std::vector<double> bytes;
  std::size_t largest = 0;
  for (std::uint32_t node = 0; node < workload.nodes; ++node) {
    datagrams.push_back(static_cast<double>(traffic(node).sent + traffic(node).received));
    bytes.push_back(static_cast<double>(traffic(node).sent_bytes + traffic(node).received_bytes));
    largest = std::max(largest, traffic(node).largest_bytes);
  }
  const Layout layout(config.run, config.fan_in);
  std::size_t depth = 0;
  for (std::uint32_t node = 0; node < workload.nodes; ++node) {
    std::size_t levels = 0;
    for (auto up = layout.world().parent(NodeId{node}); up; up = layout.world().parent(*up))
      ++levels;
    depth = std::max(depth, levels);
  }
  const auto steps = static_cast<double>(workload.steps);
  const std::chrono::duration<double> took = std::chrono::steady_clock::now() - began;
  fmt::print("| {} | {} | {} | {} | {} | {} | {} of {} | {} | {:.1f} s |\n", workload.nodes, depth,
             spread(datagrams, steps), spread(bytes, steps), spread(memory, 1'000), largest,
             sink.records, workload.steps, sink.bytes / sink.records, took.count());
}

}  // namespace
}  // namespace lastin::sim

int main(int argc, char** argv) {
  CLI::App app("Counts each simulated node's traffic and memory.");
  std::vector<std::string> files;
  lastin::Nanos link_us = 20;
  unsigned threads = std::thread::hardware_concurrency();
  app.add_option("FILE", files, "Workloads of two nodes or more")->required();
  app.add_option("--link-us", link_us)->capture_default_str();
  app.add_option("--threads", threads);
  CLI11_PARSE(app, argc, argv);
  fmt::print(
      "Cells of three: mean / busiest other node / root. Traffic is in and out together.\n\n"
      "| Nodes | Depth | Datagrams a step | Bytes a step | Peak heap, kB | Largest datagram "
      "| Records | Bytes a record | Took |\n"
      "| --- | --- | --- | --- | --- | --- | --- | --- | --- |\n");
  for (const std::string& file : files) {
    lastin::sim::measure(file, link_us * lastin::kMicro, threads);
  }
}
