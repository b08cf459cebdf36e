// Collectors inside a job, for a run that has none to record to.
//
// Before the run, each party offers a socket on which one could listen. Party 0 picks three of the
// job's hosts, and makes the run's folder in the store. The parties that it picked each start a
// `lastin collector` on that socket, which writes its own file in that folder.
#pragma once

#include <functional>

#include "job/membership.h"
#include "os/fd.h"

namespace lastin {

class JobCollectors {
 public:
  // Gives a new TCP socket at which the job's other hosts can reach this one.
  using Listen = std::function<Fd()>;

  // It does nothing unless the settings ask for a recording and have no collectors.
  JobCollectors(const RunSettings& settings, Listen listen);

  // This party's address, or nothing.
  [[nodiscard]] std::string offer() const;
  // On party 0, with the offer of the first party on each of the run's hosts. If the store cannot
  // be used, it says so and gives no addresses. An MPI job needs no agents then, so for one it
  // throws BadInput.
  std::vector<std::string> choose(const RunInfo& run, const std::vector<std::string>& offers);
  // On every party, with what choose() gave. It starts this party's collectors, and puts all three
  // into the settings, or else turns profiling off. `heir` is a process that will hold the lifeline
  // too, and may outlive this one.
  void start(const std::vector<std::string>& chosen, RunId run, const std::string& key,
             RunSettings& settings, pid_t heir = 0);

  // Copies what they say to standard error, on a thread, so call it after this process's forks.
  // They do not hold that file themselves, since a job does not end until all have closed it.
  void pass_on_messages();

  // The collectors last until this is closed, and then for as long as records may still come.
  Fd take_lifeline() { return std::move(lifeline_); }

 private:
  std::filesystem::path store_;
  Listen listen_;
  std::vector<Fd> listeners_;
  Fd lifeline_;
  Fd messages_;
};

// For launchers that have met by the user's key, which other jobs may have too.
std::string key_for_run(const std::string& key, RunId run);

// The line that tells the user why there is no recording.
void say_store_is_unusable(const std::filesystem::path& store, const std::string& why);

}  // namespace lastin
