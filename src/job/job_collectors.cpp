#include "job/job_collectors.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/mman.h>

#include <algorithm>
#include <climits>
#include <cstdio>

#include "base/helper_thread.h"
#include "base/spawn.h"
#include "job/environment.h"
#include "net/address.h"
#include "net/sodium.h"
#include "os/small_file.h"
#include "store/log/channel.h"
#include "store/log/job_folder.h"

namespace lastin {
namespace {

constexpr int kKeyDescriptor = kJobListenerDescriptor + 1;
constexpr int kLoadLimitMs = 10'000;
// The job then goes on, and the collector joins the others when it can.
constexpr int kStartLimitMs = 2'000;

std::string unusable(const std::filesystem::path& store, const std::string& why) {
  return fmt::format(
      "cannot keep a store in {}: {}; give --store a folder that all of the job's hosts can write",
      store.string(), why);
}

std::vector<char*> null_ended(std::vector<std::string>& words) {
  std::vector<char*> pointers(words.size() + 1);
  std::ranges::transform(words, pointers.begin(), [](std::string& word) { return word.data(); });
  return pointers;
}

void spawn_collector(std::vector<std::string> words, const std::string& key, const Fd& listener,
                     const Fd& lifeline, const Fd& messages) {
  const Fd key_file(checked(memfd_create("key", MFD_CLOEXEC), "memfd_create"));
  write_all(key_file, key, "write");
  static_assert(kJobListenerDescriptor == 3);
  const int error = spawn_unnoticed({null_ended(words).data(),
                                     environ,
                                     {lifeline.get(), messages.get(), messages.get(),
                                      listener.get(), key_file.get()},
                                     kLoadLimitMs,
                                     kStartLimitMs})
                        .error;
  if (error != 0) throw std::system_error(error, std::generic_category(), words[0]);
}

}  // namespace

std::string key_for_run(const std::string& key, RunId run) {
  return fmt::format("{:02x}", fmt::join(derive_key<32>(key + to_hex(run)), ""));
}

void say_store_is_unusable(const std::filesystem::path& store, const std::string& why) {
  std::fprintf(stderr, "lastin: not recording: %s\n", unusable(store, why).c_str());
}

JobCollectors::JobCollectors(const RunSettings& settings, Listen listen)
    : store_(settings.store), listen_(std::move(listen)) {
  if (settings.profile && settings.collectors.empty()) listeners_.push_back(listen_());
}

std::string JobCollectors::offer() const {
  return listeners_.empty() ? "" : to_string(address_of(listeners_.front()));
}

std::vector<std::string> JobCollectors::choose(const RunInfo& run,
                                               const std::vector<std::string>& offers) try {
  if (listeners_.empty()) return {};
  std::vector<std::string> chosen;
  const std::size_t hosts = offers.size();
  // Far apart, and from the last, since the first has the root of most barriers.
  for (std::size_t i = 0; i < std::min(hosts, kReplicas); ++i) {
    chosen.push_back(offers[hosts - 1 - i * std::max<std::size_t>(hosts / kReplicas, 1)]);
  }
  while (chosen.size() < kReplicas) {
    chosen.push_back(to_string(address_of(listeners_.emplace_back(listen_()))));
  }
  JobFolder::of(store_, run.id).make({{run}, hosts == 2 ? kTwinSlots : 0});
  if (hosts == 1) {
    std::fputs(
        "lastin: the job has one host, which writes all three copies; a fault of that host, or of "
        "its way to the store, can take saved records\n",
        stderr);
  }
  return chosen;
} catch (const std::system_error& failure) {
  if (run.mpi) throw BadInput(unusable(store_, failure.code().message()));
  say_store_is_unusable(store_, failure.code().message());
  return {};
}

void JobCollectors::start(const std::vector<std::string>& chosen, RunId run, const std::string& key,
                          RunSettings& settings, pid_t heir) try {
  const std::vector<Fd> listeners = std::exchange(listeners_, {});
  if (listeners.empty()) return;
  settings.collectors = chosen;
  settings.profile = !chosen.empty();
  Fd far_end;
  Fd messages;
  for (const Fd& listener : listeners) {
    const std::string address = to_string(address_of(listener));
    if (std::ranges::count(chosen, address) == 0) continue;
    if (!lifeline_) {
      std::array<int, 2> ends{};
      checked(pipe2(ends.data(), O_CLOEXEC), "pipe");
      far_end = Fd(ends[0]);
      lifeline_ = Fd(ends[1]);
      // The collectors tell readers who holds it.
      checked(fcntl(far_end.get(), F_SETOWN, getpid()), "fcntl");
      checked(pipe2(ends.data(), O_CLOEXEC), "pipe");
      messages_ = Fd(ends[0]);
      messages = Fd(ends[1]);
      fcntl(messages.get(), F_SETOWN, heir);  // A pipe has only one owner.
    }
    spawn_collector(
        {settings.program, "collector", "--in-job", "--data", JobFolder::of(store_, run).dir,
         "--listen", address, "--collectors", fmt::to_string(fmt::join(chosen, ",")), "--key-file",
         fmt::format("/proc/self/fd/{}", kKeyDescriptor)},
        key, listener, far_end, messages);
  }
} catch (const std::system_error& failure) {
  std::fprintf(stderr, "lastin: %s cannot start its collector: %s; set %s to the path of lastin\n",
               host_name().c_str(), failure.what(), kProgramVariable);
}

void JobCollectors::pass_on_messages() try {
  if (!messages_) return;
  start_thread([from = std::move(messages_)] {
    std::array<char, PIPE_BUF> text{};
    for (ssize_t size = 0; (size = read(from.get(), text.data(), text.size())) > 0;) {
      if (write(STDERR_FILENO, text.data(), size) < 0) return;
    }
  }).detach();
} catch (const std::system_error&) {
  // `lastin status` still shows a collector that fails.
}

}  // namespace lastin
