// Reads a workload file, and refuses a faulty one with the JSON path of the fault.
#include <fmt/format.h>

#include <array>
#include <cerrno>
#include <cstring>
#include <fstream>
#include <limits>
#include <unordered_map>

#include "base/error.h"
#include "replay/graph_check.h"
#include "replay/json_field.h"
#include "replay/workload.h"

namespace lastin {
namespace {

constexpr std::size_t kMaxFileBytes = std::size_t{256} << 20;
constexpr std::uint64_t kMaxWorkloadNodes = 65'536;
constexpr std::uint64_t kMaxSteps = 1'000'000'000'000;
constexpr std::uint64_t kMaxWorkers = 1'024;
constexpr std::size_t kMaxOps = 10'000;
constexpr std::size_t kMaxWaits = 65'536;
constexpr std::size_t kMaxDelays = 1'000'000;
// An hour, so that all the delays of a file can add up without overflow.
constexpr double kMaxLengthUs = 3.6e9;
constexpr double kMaxInstantUs = 1e12;
// The clock brackets promise nothing beyond this.
constexpr double kMaxDriftPpm = 500;

// The names of one kind of thing. The keys point into the parsed document.
template <class Meaning>
class Names {
 public:
  explicit Names(std::string_view kind) : kind_(kind) {}

  void define(std::string_view name, Meaning meaning, const JsonField& where) {
    if (name.empty() || name.size() > kMaxNameBytes) {
      where.fail(fmt::format("a name must be 1 to {} bytes long", kMaxNameBytes));
    }
    if (!known_.emplace(name, meaning).second) {
      where.fail(fmt::format("the {} name \"{}\" is taken; choose another", kind_, name));
    }
  }

  [[nodiscard]] Meaning look_up(const JsonField& name) const {
    const auto found = known_.find(name.text());
    if (found == known_.end()) {
      name.fail(fmt::format("unknown {0} \"{1:.255}\"; check its spelling, or add it to \"{0}s\"",
                            kind_, name.text()));
    }
    return found->second;
  }

 private:
  std::string_view kind_;
  std::unordered_map<std::string_view, Meaning> known_;
};

class Parser {
 public:
  explicit Parser(const JsonField& root) : root_(root) {}

  Workload parse() && {
    root_.allow_keys({"nodes", "steps", "workers", "work", "groups", "barriers", "ops", "delays",
                      "clocks", "seed", "simulation"});
    read_settings();
    read_groups_and_barriers();
    read_ops(root_.get("ops"));
    check_arrivals(workload_, root_);
    check_no_cycle(workload_, root_);
    if (const auto delays = root_.find("delays")) read_delays(*delays);
    return std::move(workload_);
  }

 private:
  void read_settings() {
    workload_.nodes = static_cast<std::uint32_t>(root_.get("nodes").whole(1, kMaxWorkloadNodes));
    workload_.steps = root_.get("steps").whole(1, kMaxSteps);
    if (const auto workers = root_.find("workers")) {
      workload_.workers = static_cast<std::uint32_t>(workers->whole(1, kMaxWorkers));
    }
    if (const auto work = root_.find("work")) {
      workload_.spin = work->text() == "spin";
      if (!workload_.spin && work->text() != "sleep") work->fail(R"(must be "sleep" or "spin")");
    }
    if (const auto seed = root_.find("seed")) {
      workload_.seed = seed->whole(0, std::numeric_limits<std::uint64_t>::max());
    }
    if (const auto clocks = root_.find("clocks")) {
      clocks->allow_keys({"offset_us", "drift_ppm"});
      if (const auto offset = clocks->find("offset_us")) {
        workload_.largest_skew.offset_ns = offset->length_ns(kMaxInstantUs);
      }
      if (const auto drift = clocks->find("drift_ppm")) {
        workload_.largest_skew.rate_ppm = drift->number(0, kMaxDriftPpm);
      }
    }
    if (const auto simulation = root_.find("simulation")) workload_.simulation = simulation->json();
  }

  void read_groups_and_barriers() {
    groups_.define("all", everyone(), root_);
    if (const auto groups = root_.find("groups")) {
      groups->for_members([&](std::string_view name, const JsonField& field) {
        const auto [first, last] = field.range(workload_.nodes - 1);
        groups_.define(name, {static_cast<std::uint32_t>(first), static_cast<std::uint32_t>(last)},
                       field);
      });
    }
    if (const auto barriers = root_.find("barriers")) {
      barriers->for_members([&](std::string_view name, const JsonField& field) {
        barriers_.define(name, static_cast<std::uint32_t>(workload_.barriers.size()), field);
        // The first op that arrives sets `every`.
        workload_.barriers.push_back({std::string(name), groups_.look_up(field), 0});
      });
    }
  }

  void read_ops(const JsonField& list) {
    const auto count = static_cast<std::uint32_t>(list.size(kMaxOps));
    if (count == 0) list.fail("is empty; add an op");
    for (std::uint32_t op = 0; op < count; ++op) read_op(list.at(op));
    // Only now, since an op may wait for one further down.
    for (std::uint32_t op = 0; op < count; ++op) {
      const JsonField field = list.at(op);
      const auto after = field.find("after");
      const std::size_t waits = after ? after->size(kMaxWaits) : 0;
      for (std::uint32_t entry = 0; entry < waits; ++entry)
        read_wait(after->at(entry), {op, entry});
    }
  }

  void read_op(const JsonField& field) {
    field.allow_keys({"name", "on", "every", "us", "jitter_us", "after", "arrive"});
    const JsonField name = field.get("name");
    ops_.define(name.text(), static_cast<std::uint32_t>(workload_.ops.size()), name);
    WorkloadOp op{std::string(name.text()), everyone()};
    if (const auto on = field.find("on")) op.on = groups_.look_up(*on);
    if (const auto every = field.find("every")) op.every = every->whole(1, kMaxSteps);
    if (const auto us = field.find("us")) op.duration_ns = us->length_ns(kMaxLengthUs);
    if (const auto us = field.find("jitter_us")) op.jitter_ns = us->length_ns(kMaxLengthUs);
    if (const auto arrive = field.find("arrive")) read_arrival(*arrive, op);
    workload_.ops.push_back(std::move(op));
  }

  void read_arrival(const JsonField& field, WorkloadOp& op) {
    op.arrive = barriers_.look_up(field);
    WorkloadBarrier& barrier = workload_.barriers[*op.arrive];
    if (const auto outside = first_outside(op.on, barrier.members)) {
      field.fail(fmt::format("node {} runs this op but is outside the group of \"{}\"; change one",
                             *outside, barrier.name));
    }
    if (barrier.every != 0 && barrier.every != op.every) {
      field.fail(
          fmt::format("other ops arrive at \"{}\" with \"every\": {}; give this one the same",
                      barrier.name, barrier.every));
    }
    barrier.every = op.every;
  }

  void read_wait(const JsonField& field, WorkloadOp::Waiter waiter) {
    WorkloadWait wait{.tag = waits_++};
    field.allow_keys({"op", "offset", "node", "barrier", "lag"});
    if (const auto lag = field.find("lag")) wait.lag = lag->whole(0, kMaxSteps);
    if (const auto barrier = field.find("barrier")) {
      field.allow_keys({"barrier", "lag"});
      wait.kind = WorkloadWait::Kind::barrier;
      wait.target = barriers_.look_up(*barrier);
    } else {
      wait.target = ops_.look_up(field.get("op"));
      read_place(field, workload_.ops[waiter.op].on, wait);
      workload_.ops[wait.target].waiters.push_back(waiter);
    }
    workload_.ops[waiter.op].after.push_back(wait);
  }

  void read_place(const JsonField& field, NodeRange waiting, WorkloadWait& wait) const {
    const WorkloadOp& target = workload_.ops[wait.target];
    const auto offset = field.find("offset");
    const auto node = field.find("node");
    if (offset && node) field.fail(R"(has both "offset" and "node"; remove one)");
    if (offset) {
      const std::int64_t size = size_of(target.on);
      wait.kind = WorkloadWait::Kind::offset;
      wait.place = static_cast<std::uint32_t>((offset->signed_whole() % size + size) % size);
    } else if (node) {
      wait.kind = WorkloadWait::Kind::node;
      wait.place = node_of(target, *node);
    } else if (const auto outside = first_outside(waiting, target.on)) {
      field.fail(fmt::format(R"(node {} is outside the group of "{}"; add "offset" or "node")",
                             *outside, target.name));
    }
  }

  void read_delays(const JsonField& list) {
    const std::size_t count = list.size(kMaxDelays);
    std::vector<Delays::Entry> changes;
    std::vector<Delays::Entry> ends;
    for (std::size_t index = 0; index < count; ++index) {
      const JsonField field = list.at(index);
      field.allow_keys({"op", "node", "step", "us", "end_us"});
      const std::uint32_t op = ops_.look_up(field.get("op"));
      const std::uint32_t node = node_of(workload_.ops[op], field.get("node"));
      const JsonField step = field.get("step");
      if (const auto end = field.find("end_us")) {
        if (field.find("us")) field.fail(R"(has both "us" and "end_us"; remove one)");
        if (step.is_list()) step.fail(R"("end_us" is for one step; give a number)");
        ends.push_back({op, node, step.whole(0, kMaxSteps), end->length_ns(kMaxInstantUs)});
        continue;
      }
      const Nanos extra_ns = field.get("us").length_ns(kMaxLengthUs);
      const auto [first, last] =
          step.is_list() ? step.range(kMaxSteps)
                         : std::pair(step.whole(0, kMaxSteps), step.whole(0, kMaxSteps));
      changes.push_back({op, node, first, extra_ns});
      changes.push_back({op, node, last + 1, -extra_ns});
    }
    workload_.delays = Delays(std::move(changes), std::move(ends));
  }

  [[nodiscard]] NodeRange everyone() const { return {0, workload_.nodes - 1}; }

  static std::optional<std::uint32_t> first_outside(NodeRange nodes, NodeRange group) {
    if (!holds(group, nodes.first)) return nodes.first;
    if (!holds(group, nodes.last)) return group.last + 1;
    return std::nullopt;
  }

  static std::uint32_t node_of(const WorkloadOp& op, const JsonField& field) {
    const auto node = static_cast<std::uint32_t>(field.whole(0, kMaxNodes));
    if (!holds(op.on, node)) {
      field.fail(fmt::format("node {} is outside the group of \"{}\"; give one from {} to {}", node,
                             op.name, op.on.first, op.on.last));
    }
    return node;
  }

  const JsonField& root_;
  Workload workload_;
  Names<NodeRange> groups_{"group"};
  Names<std::uint32_t> barriers_{"barrier"};
  Names<std::uint32_t> ops_{"op"};
  std::uint64_t waits_ = 0;
};

// Copies of one file may differ in their line ends and byte-order mark.
std::uint64_t hash_of_content(std::string_view json) {
  std::uint64_t hash = hash_name("");
  for (const char& c : json.substr(json.find('{'))) {
    if (c != '\r' && c != '\n') hash = hash_name({&c, 1}, hash);
  }
  return hash;
}

// The file may be a pipe, so its size is known only at its end.
std::string read_text(const std::filesystem::path& file) {
  std::ifstream in(file, std::ios::binary);
  std::string text;
  std::array<char, 65'536> block{};
  while (in) {
    in.read(block.data(), block.size());
    const auto count = static_cast<std::size_t>(in.gcount());
    if (text.size() + count > kMaxFileBytes) {
      throw BadInput(fmt::format("is over the limit of {} MiB", kMaxFileBytes >> 20));
    }
    text.append(block.data(), count);
  }
  if (!in.eof()) throw BadInput(fmt::format("{}; give a workload file", std::strerror(errno)));
  return text;
}

}  // namespace

Workload parse_workload(std::string_view json) {
  const JsonDocument document(json);
  const JsonField root(document);
  Workload workload = Parser(root).parse();
  workload.text_hash = hash_of_content(json);
  return workload;
}

Workload read_workload(const std::filesystem::path& file) {
  try {
    return parse_workload(read_text(file));
  } catch (const BadInput& error) {
    throw BadInput(fmt::format("{}: {}", file.string(), error.what()));
  } catch (const std::bad_alloc& error) {
    throw std::runtime_error(fmt::format("{}: {}", file.string(), describe(error)));
  }
}

}  // namespace lastin
