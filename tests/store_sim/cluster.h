// The production collectors and writers, as processes on the simulated network.
#pragma once

#include <deque>

#include "fake_disk.h"
#include "network.h"
#include "store/collector/collector.h"
#include "store/writer/writer.h"

namespace lastin::store_sim {

// Sends a machine's requests, and wakes it when it is due.
class Process {
 public:
  Process(Network& network, Place place, std::size_t slots)
      : network_(network), place_(place), slots_(slots) {}
  virtual ~Process() = default;

 protected:
  // Runs `action` now, or when a pause ends, unless the process has died since `life`.
  void in_life(std::uint64_t life, const std::function<void()>& action);
  template <class Machine>
  void drive(Machine& machine);
  virtual void step() = 0;
  virtual void die();

  Network& network_;
  Place place_;
  std::size_t slots_;
  std::uint64_t life_ = 0;
  LocalTime paused_until_;
  LocalTime alarm_ = LocalTime::never();
};

class CollectorProcess : public Process {
 public:
  using Process::Process;

  // `clock_error_ns` is that of the time of day, from which the incarnation comes.
  void start(Nanos clock_error_ns = 0);
  void die() override;
  void pause(Nanos length_ns) { paused_until_ = network_.now() + length_ns; }
  void receive(const Request& request, const Network::Respond& respond);

  [[nodiscard]] bool running() const { return collector_.has_value(); }
  // It has caught up from all the others.
  bool recovered();

  FakeDisk disk;
  std::vector<std::string> slot_hosts;  // As its list names them, if any are shared.
  std::string machine = std::to_string(place_);

 private:
  void step() override;

  std::optional<Collector> collector_;
  std::vector<Request> requests_;
  std::vector<Network::Respond> responds_;
};

class WriterProcess : public Process {
 public:
  WriterProcess(Network& network, Place place, std::vector<std::string> hosts, const RunInfo& run,
                std::size_t buffer_records)
      : Process(network, place, hosts.size()),
        writer(run, NodeId{0}, std::move(hosts), buffer_records) {}

  // Call it after changing the writer.
  void step() override;
  void die() override {
    Process::die();
    dead = true;
  }

  Writer writer;
  bool dead = false;
};

class Cluster {
 public:
  Cluster(std::uint64_t seed, std::size_t slots);

  Place new_place() { return places_++; }
  [[nodiscard]] std::size_t places() const { return places_; }
  std::unique_ptr<Channel> connect(Place place);
  WriterProcess& add_writer(const RunInfo& run, std::size_t buffer_records);

  Network network;
  std::deque<CollectorProcess> collectors;
  std::deque<WriterProcess> writers;
  std::vector<std::string> hosts;

 private:
  std::size_t places_ = 0;
};

}  // namespace lastin::store_sim
