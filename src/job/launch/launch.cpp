#include "job/launch/launch.h"

#include <fmt/format.h>

#include <thread>

#include "job/bootstrap_descriptors.h"
#include "job/launch/exit_notifier.h"
#include "job/launch/host_watch.h"
#include "job/launch/same_store.h"
#include "store/log/codec.h"

namespace lastin {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

Launch::Launch(RecordingOptions recording, PlacementOptions placement, std::uint32_t nodes,
               std::uint64_t job_hash)
    : placement_(std::move(placement), nodes, recording),
      setup_(std::move(recording), placement_.party()),
      collectors_(settings(), [this] { return placement_.listen(); }),
      start_by_(Clock::now() + std::chrono::nanoseconds(settings().node_timeout_ns)),
      hosts_(placement_.meet(key(), start_by_)),
      table_(agree_on_addresses(
          hosts_, placement_.offer(job_hash, collectors_, settings()), settings(), setup_.new_run(),
          [&](const AddressTable& table) { setup_.begin(table.run); }, start_by_ + 2s)) {
  if (!table_.collectors.empty()) {
    check_same_store(hosts_, setup_.given_folder(), table_.run.id);
    setup_.set_key(key_for_run(key(), table_.run.id));
  }
  collectors_.start(table_.collectors, table_.run.id, key(), setup_.settings());
}

Termination Launch::run(const Body& body, const std::function<void()>& tick, int wake_fd) {
  const NodeRange local = placement_.local_nodes();
  const auto node_at = [&](std::size_t index) { return static_cast<NodeId>(local.first + index); };
  ExitNotifier notifier(table_, key());
  Supervision supervision{.wake_fd = wake_fd, .grace_ns = placement_.options().grace_ns};
  HostWatch others(hosts_, placement_, table_, notifier);
  supervision.blame = [&](const Children::Exit& first) {
    return Termination{notifier.status_of_failed().value_or(first.ending.status),
                       notifier.sentence()};
  };
  supervision.exited = [&](const Children::Exit& exit) {
    notifier.exited(node_at(exit.index), exit);
    if (exit.ending.status != 0 && !others.failure()) others.announce(supervision.blame(exit));
    if (exit.ending.status != 0 && !others.settled() && notifier.has_failed_node())
      others.settle(supervision.blame(exit));
  };
  supervision.failure = [&] { return others.failure(); };
  supervision.tick = [&] {
    others.tick();
    notifier.tick();
    setup_.stay_connected();
    tick();
  };

  Termination ending;
  try {
    Children children(Children::Kind::nodes);
    for (std::uint32_t node = local.first; node <= local.last; ++node) {
      const Fd socket = placement_.take_socket(node);
      children.start([&] {
        body({NodeId{node}, table_.run, table_.addresses, socket.get(), key(), settings(),
              notifier.failure_file()});
      });
    }
    collectors_.pass_on_messages();
    ending = supervise(children, supervision);
  } catch (const std::exception& error) {
    ending = {1, describe(error)};
  }
  setup_.outlived_nodes();
  collectors_.take_lifeline();
  others.announce(ending);
  if (placement_.party().count > 1) notifier.flush();
  // This host's nodes may be mere survivors, while the failed one still saves its state.
  const auto settle_by = Clock::now() + std::chrono::nanoseconds(supervision.grace_ns) + 1s;
  const bool has_failed_node = notifier.has_failed_node();
  if (has_failed_node) others.settle(ending);
  for (; others.awaits_settling() && Clock::now() < settle_by; others.tick())
    std::this_thread::sleep_for(5ms);
  if (!notifier.failed_nodes().empty()) others.settle({});
  // A node may still fail after the run's last barrier. A silent host may be lost, and is not
  // waited for.
  constexpr auto kLongestSilence = 5s;
  const bool ended_well = ending.status == 0 && ending.how.empty() &&
                          (notifier.sentence().empty() || notifier.only_profiling_ended());
  reports_by_ = Clock::now() + kLongestSilence;
  for (others.tick(); !others.failure() && !hosts_.can_gather() && Clock::now() < reports_by_;
       others.tick()) {
    if (ended_well) reports_by_ = std::max(reports_by_, others.busy_below_at() + kLongestSilence);
    std::this_thread::sleep_for(5ms);
  }
  if (ending.status == 0 && ending.how.empty()) ending = others.failure().value_or(ending);
  if (const auto& own = others.settled(); own && own->status != 0 && !has_failed_node)
    ending = *own;
  any_failed_ = others.failure().has_value();
  // Nodes may also exit with 0 and leave their logs open. But other hosts' may still be writing.
  std::string note = ending.status != 0 ? ending.how : notifier.sentence();
  if (ending.status == 0 && notifier.only_profiling_ended()) {
    note = std::string(kRecordingStopped) + " when " + note;
  }
  if (ending.status == 0 && !ending.how.empty()) exited_note_ += " when " + ending.how;
  if (note.empty() && placement_.party().count == 1) note = exited_note_;
  if (!note.empty()) setup_.leave_note_aside(table_.run, note);
  return ending;
}

std::map<std::uint32_t, std::string> Launch::collect(std::string report) {
  if (placement_.party().count == 1) return {{0, std::move(report)}};
  // A host that is cut off from the collectors has barriers that the store has never heard of.
  ByteWriter mine;
  codec::put(mine, setup_.undelivered_logs(table_.run.id));
  Entries reports = hosts_.gather(mine.str() + report, std::max(reports_by_, Clock::now() + 100ms));
  std::map<LogId, Log> all;
  for (auto& [host, entry] : reports) {
    ByteReader in(entry);
    std::vector<Log> logs;
    codec::get(in, logs);
    for (const Log& log : logs) all.emplace(log.id, log);
    entry = std::string(in.rest());
  }
  std::vector<Log> waiting;
  waiting.reserve(all.size());
  for (const auto& [id, log] : all) waiting.push_back(log);
  // Only now is it known that no host still writes.
  const bool owes_note = reports.size() == placement_.party().count &&
                         !setup_.leave_note_aside(table_.run, exited_note_, waiting);
  // Host 0 may be the one that is cut off.
  if (setup_.has_standing_collectors()) {
    const std::string owed = hosts_.pass_down(
        owes_note && !waiting.empty() ? codec::encode(waiting) : "", Clock::now() + 5s);
    if (!owed.empty() && placement_.party().index != 0)
      setup_.leave_note_aside(table_.run, exited_note_, codec::decode<std::vector<Log>>(owed));
  }
  return reports;
}

Termination run_program(const RecordingOptions& recording, const PlacementOptions& placement,
                        std::uint32_t nodes, const std::vector<std::string>& command) {
  check_program(command.front());
  // Hosts may run different programs, as the parts of a coupled model do.
  Launch launch(recording, placement, nodes, 0);
  const BootstrapDescriptors bootstrap(launch.address_table(), launch.key());
  const Variables settings = to_variables(launch.settings());
  if (launch.settings().profile && isatty(STDERR_FILENO) != 0) {
    fmt::print(stderr, "lastin: recording {} nodes; `lastin status` shows how they are doing\n",
               nodes);
  }
  Termination ending = launch.run([&](const Membership& node) {
    Variables variables = bootstrap.hand_over(node);
    variables.insert(settings.begin(), settings.end());
    exec(command, variables);
  });
  if (ending.status == 0) launch.collect("");
  if (ending.status == 0 && !bootstrap.used()) {
    ending.how =
        "nothing was recorded, since no node made a lastin::Runtime; for an MPI program use "
        "`lastin mpi`";
  }
  return ending;
}

}  // namespace lastin
