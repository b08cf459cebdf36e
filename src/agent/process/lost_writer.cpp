#include "agent/process/lost_writer.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>

#include "job/environment.h"
#include "os/process_title.h"
#include "store/log/socket_channel.h"
#include "store/reader/admin.h"
#include "store/reader/run_presence.h"

namespace lastin::agent {
namespace {

// It is a rank's, and launchers wait until that is closed. An agent's output leads nowhere.
void let_go_of_standard_error() { dup2(STDOUT_FILENO, STDERR_FILENO); }

// Until `lifeline` is readable. No agent may be connected for long, as while a keeper is stopped or
// waits for memory, and collectors would take the run for dead.
void vouch_for_run(const Membership& own, const Fd& lifeline) try {
  RunPresence presence(own.run.id, own.settings.collectors, own.key);
  // This process may be killed alone, so its end says nothing of the run's.
  presence.channel.never_close_in_good_order();
  pollfd watched{lifeline.get(), POLLIN, 0};
  do {
    presence.stay_connected();
  } while (poll(&watched, 1, presence.is_connecting() ? 100 : 1'000) <= 0);
} catch (const std::exception&) {
  return;  // The note is still worth leaving.
}

}  // namespace

LostWriterNote::LostWriterNote(const Membership& own, const Fd& inherited) {
  if (!variable(kJobDirVariable).empty()) return;
  own_ = own;
  if (own.self != NodeId{0}) return;
  if (inherited) {
    lifeline_ = Fd(checked(fcntl(inherited.get(), F_DUPFD_CLOEXEC, 0), "fcntl"));
    return;
  }
  std::array<int, 2> ends{};
  checked(pipe2(ends.data(), O_CLOEXEC), "pipe");
  const Fd watched(ends[0]);
  lifeline_ = Fd(ends[1]);
  // If there is no room for another process, the run is still worth recording.
  if (fork() != 0) return;
  ProcessTitle::current().replaced_by(kNoteProcessName).show();
  setsid();  // A rank kills the whole group of an agent that hangs.
  close_all_but({watched.get()});
  let_go_of_standard_error();
  vouch_for_run(own, watched);
  if (char farewell = 0; read(watched.get(), &farewell, 1) == 0) leave();
  _exit(0);
}

void LostWriterNote::dismiss() const {
  if (lifeline_) std::ignore = write(lifeline_.get(), "", 1);
}

void LostWriterNote::leave() const try {
  if (!own_) return;
  let_go_of_standard_error();
  SocketChannel channel(own_->settings.collectors, own_->key);
  // Several agents may leave it, and only one note stands, so all use the same words. One that is
  // itself cut off cannot tell that from a death.
  const std::string words =
      fmt::format("{} when contact was lost with the agent on rank 0's host", kRecordingStopped);
  publish(channel, {own_->run, words}, own_->settings.node_timeout_ns);
} catch (const std::exception&) {
  return;  // Without the note, readers say that the run's root is silent.
}

}  // namespace lastin::agent
