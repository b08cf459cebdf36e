// A small shallow-water model on lastin's runtime. Each node owns a tile, and each step is
//
//   momentum -> flow halos -> continuity -> height halos -> budget -> barrier "step"
//
// The barrier sums the sea's volume and energy, and the energy sets the next step's drag.
#include <CLI/CLI.hpp>
#include <array>
#include <chrono>
#include <cmath>
#include <cstdio>
#include <fstream>
#include <lastin/lastin.hpp>
#include <thread>

#include "tile.h"

namespace ocean {
namespace {

struct Options {
  std::uint64_t steps = 200;
  int tile_size = 256;
  // Op, node, step and milliseconds.
  std::vector<std::tuple<std::string, std::uint32_t, std::uint64_t, std::uint32_t>> delays;
  std::string step_log;
};

// The squarest arrangement of tiles.
int columns_for(int nodes) {
  auto columns = static_cast<int>(std::sqrt(nodes));
  while (nodes % columns != 0) --columns;
  return columns;
}

class Model {
 public:
  explicit Model(Options options) : options_(std::move(options)) {
    if (options_.step_log.empty()) return;
    step_log_.open(options_.step_log + std::to_string(node_));
    step_log_ << began_.time_since_epoch().count() << '\n';
  }

  void run() {
    lastin::Event previous = runtime_.start();
    for (std::uint64_t step = 0; step < options_.steps; ++step) {
      schedule(step, previous);
      // Staying one step ahead keeps this thread off the critical path, and memory flat.
      runtime_.wait(previous);
      previous = barrier_.triggered(step);
    }
    runtime_.wait(previous);
    log_time('\n');
    if (node_ == 0) {
      const std::vector<double> sums = barrier_.values(options_.steps - 1);
      std::printf("volume %.17g energy %.17g\n", sums[0], sums[1]);
    }
    runtime_.finish();
  }

 private:
  void schedule(std::uint64_t step, const lastin::Event& previous_step) {
    const lastin::Event momentum = runtime_.spawn(momentum_, previous_step, [=, this] {
      log_time(' ');
      delay_if_asked("momentum", step);
      const double energy = step == 0 ? 0 : barrier_.values(step - 1)[1];
      const double cells = 1.0 * options_.tile_size * options_.tile_size * nodes_;
      tile_.momentum(0.01 * std::sqrt(energy / cells));
      send(tile_.u, Side::east);
      send(tile_.v, Side::north);
    });

    const lastin::Event west = receive(Side::west);
    const lastin::Event south = receive(Side::south);
    const lastin::Event continuity =
        runtime_.spawn(continuity_, runtime_.merge({momentum, west, south}), [=, this] {
          delay_if_asked("continuity", step);
          tile_.u.set_halo(Side::west, west.payload());
          tile_.v.set_halo(Side::south, south.payload());
          tile_.continuity();
          send(tile_.height, Side::west);
          send(tile_.height, Side::south);
        });

    const lastin::Event east = receive(Side::east);
    const lastin::Event north = receive(Side::north);
    runtime_.spawn(budget_, runtime_.merge({continuity, east, north}), [=, this] {
      delay_if_asked("budget", step);
      tile_.height.set_halo(Side::east, east.payload());
      tile_.height.set_halo(Side::north, north.payload());
      const Budget sum = tile_.budget();
      log_time('\n');
      barrier_.arrive(step, {}, std::array{sum.volume, sum.energy});
    });
  }

  // A message's tag is the side on which it comes in.
  void send(Field& field, Side side) {
    const std::vector<double> edge = field.edge(side);
    runtime_.send(neighbour(side), static_cast<int>(side) ^ 1, std::as_bytes(std::span(edge)));
  }
  lastin::Event receive(Side side) {
    return runtime_.receive(neighbour(side), static_cast<int>(side));
  }

  [[nodiscard]] std::uint32_t neighbour(Side side) const {
    const int column = node_ % columns_ + (side == Side::east) - (side == Side::west);
    const int row = node_ / columns_ + (side == Side::north) - (side == Side::south);
    return (row + rows_) % rows_ * columns_ + (column + columns_) % columns_;
  }

  void delay_if_asked(std::string_view op, std::uint64_t step) const {
    for (const auto& [name, node, when, ms] : options_.delays) {
      if (name == op && node == runtime_.node() && when == step) {
        std::this_thread::sleep_for(std::chrono::milliseconds(ms));
      }
    }
  }

  void log_time(char end) {
    if (!step_log_.is_open()) return;
    step_log_ << std::chrono::steady_clock::now().time_since_epoch().count() << end;
  }

  Options options_;
  std::ofstream step_log_;
  std::chrono::steady_clock::time_point began_ = std::chrono::steady_clock::now();
  lastin::Runtime runtime_;
  lastin::Barrier barrier_ = runtime_.barrier("step", {.values = 2});
  lastin::Op momentum_ = runtime_.op("momentum");
  lastin::Op continuity_ = runtime_.op("continuity");
  lastin::Op budget_ = runtime_.op("budget");
  int node_ = static_cast<int>(runtime_.node());
  int nodes_ = static_cast<int>(runtime_.nodes());
  int columns_ = columns_for(nodes_);
  int rows_ = nodes_ / columns_;
  Tile tile_{options_.tile_size, node_ % columns_, node_ / columns_, columns_, rows_};
};

}  // namespace
}  // namespace ocean

int main(int argc, char** argv) {
  ocean::Options options;
  CLI::App app("A shallow-water model. Start it with: lastin run -n NODES -- ocean");
  app.option_defaults()->always_capture_default();
  app.add_option("--steps", options.steps, "Time steps")->check(CLI::Range(1, 1'000'000'000));
  app.add_option("--tile", options.tile_size, "Cells along a node's side")
      ->check(CLI::Range(1, 8192));
  app.add_option("--delay", options.delays, "Makes one run of an op take MS longer")
      ->option_text("OP NODE STEP MS")
      ->check(CLI::IsMember({"momentum", "continuity", "budget"}).application_index(0));
  app.add_option("--step-log", options.step_log,
                 "Each node writes the times of its start, steps and end to PREFIX and its number")
      ->option_text("PREFIX")
      ->envname("OCEAN_STEP_LOG");
  CLI11_PARSE(app, argc, argv);
  try {
    ocean::Model(std::move(options)).run();
  } catch (const std::exception& error) {
    std::fprintf(stderr, "ocean: %s\n", error.what());
    return 1;
  }
}
