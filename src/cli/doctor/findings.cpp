#include "cli/doctor/findings.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <fstream>
#include <regex>

#include "cli/mpi_files.h"
#include "clock/ticks.h"
#include "net/address.h"
#include "os/small_file.h"
#include "probe/mpi/preload/abi.h"
#include "timeline/format.h"

namespace lastin::cli {
namespace {

constexpr std::size_t kVersionBytes = 8'192;  // The most that any ABI allows.
// A job waits two seconds for its last records at its end.
constexpr Nanos kSlowSyncNs = kSecond;

std::vector<std::string> mpi_libraries_of(std::string program) {
  if (program.empty()) return {"libmpi.so", "libmpi.so.40", "libmpi.so.12", "libmpich.so.12"};
  const Fd output(checked(memfd_create("ldd", MFD_CLOEXEC), "memfd_create"));
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  for (const int standard : {STDOUT_FILENO, STDERR_FILENO}) {
    posix_spawn_file_actions_adddup2(&files, output.get(), standard);
  }
  std::string ldd = "ldd";
  const std::array<char*, 3> words{ldd.data(), program.data()};
  pid_t child = 0;
  errno = posix_spawnp(&child, ldd.c_str(), &files, nullptr, words.data(), environ);
  posix_spawn_file_actions_destroy(&files);
  checked(errno == 0 ? waitpid(child, nullptr, 0) : -1, "cannot run ldd");

  const std::string listing = read_from(output.get());
  const std::regex line(R"(mpi\S* => (/.*) \(0x)");
  return {std::sregex_token_iterator(listing.begin(), listing.end(), line, 1), {}};
}

void examine_mpi(const std::string& program, Findings& findings) {
  findings.mpi = "none found";
  for (const std::string& name : mpi_libraries_of(program)) {
    void* const library = dlopen(name.c_str(), RTLD_LAZY);
    void* const describe =
        library != nullptr ? dlsym(library, "PMPI_Get_library_version") : nullptr;
    if (describe == nullptr) continue;
    std::string version(kVersionBytes, '\0');
    int length = 0;
    reinterpret_cast<int (*)(char*, int*)>(describe)(version.data(), &length);
    version.resize(version.find_first_of(std::string_view(",\n\0", 3)));
    findings.mpi = std::regex_replace(version, std::regex(R"(\s+(Version:\s*)?)"), " ");
    const char* abi = mpi::abi_of([&](const char* symbol) { return dlsym(library, symbol); });
    if (abi == nullptr) throw BadInput("lastin does not know the ABI of " + name);
    if (!exists(library_folder() / fmt::format("liblastin-for-{}.so", abi))) {
      throw BadInput(fmt::format(
          "this lastin has no probe for the {} ABI; build it with that MPI in PKG_CONFIG_PATH",
          abi));
    }
    return;
  }
  if (program.empty()) return;
  throw BadInput(fmt::format(
      "ldd finds no MPI library for {}; load its module, or link MPI as a shared library",
      program));
}

void examine_memory(Findings& findings) {
  rlimit largest{};
  getrlimit(RLIMIT_FSIZE, &largest);
  if (largest.rlim_cur < sizeof(timeline::Segment)) {
    throw BadInput("`ulimit -f` is too low for a rank's shared memory; raise it");
  }
  // A rank needs more than this, unless it can raise its limit.
  getrlimit(RLIMIT_AS, &largest);
  if (largest.rlim_max < timeline::kRoomForSegments * timeline::kMappedByProbeBytes) {
    throw BadInput("the hard `ulimit -v` is too low for a rank to be recorded; raise it");
  }
  constexpr const char* kWhat = "cannot make shared memory";
  const Fd file(checked(memfd_create("lastin-doctor", MFD_CLOEXEC | MFD_ALLOW_SEALING), kWhat));
  checked(ftruncate(file.get(), sizeof(timeline::Segment)), kWhat);
  void* const memory =
      mmap(nullptr, sizeof(timeline::Segment), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  checked(memory != MAP_FAILED ? munmap(memory, sizeof(timeline::Segment)) : -1, kWhat);
  findings.shared_memory = true;
}

// That of the deepest mount above the folder.
std::string file_system_of(const std::filesystem::path& folder) {
  const std::string path = canonical(folder).string() + "/";
  std::ifstream mounts("/proc/self/mounts");
  std::string found = "unknown";
  std::size_t deepest = 0;
  for (std::string device, at, type, rest;
       mounts >> device >> at >> type && getline(mounts, rest);) {
    if (at.size() < deepest || !path.starts_with(at == "/" ? at : at + "/")) continue;
    deepest = at.size();
    found = type;
  }
  return found;
}

void examine_folder(const std::filesystem::path& folder, Findings& findings) {
  const std::string what = fmt::format("give another --store: cannot write in {}", folder.string());
  std::string path = folder / ".lastin-doctor-XXXXXX";
  const Fd file(checked(mkostemp(path.data(), O_CLOEXEC), what.c_str()));
  findings.file_system = file_system_of(folder);
  const LocalTime began = raw_now();
  const bool synced = write(file.get(), "?", 1) == 1 && fsync(file.get()) == 0;
  findings.sync_ns = raw_now() - began;
  const int error = errno;
  unlink(path.c_str());
  if (!synced) throw std::system_error(error, std::generic_category(), what);
  if (findings.sync_ns > kSlowSyncNs) {
    throw BadInput("a sync takes over a second; give a --store on a faster file system");
  }
}

}  // namespace

Findings examine_host(const std::string& program, const std::filesystem::path& folder) {
  Findings findings{.host = host_name(),
                    .clock = TickClock().is_counter() ? "the processor's counter" : "the kernel's",
                    .interfaces = describe(outward_interfaces())};
  const auto attempt = [&](const auto& examine) {
    try {
      examine();
    } catch (const std::exception& error) {
      findings.problems.emplace_back(error.what());
    }
  };
  attempt([&] { examine_mpi(program, findings); });
  attempt([&] { examine_memory(findings); });
  attempt([&] { examine_folder(folder, findings); });
  return findings;
}

}  // namespace lastin::cli
