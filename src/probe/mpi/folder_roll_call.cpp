#include "probe/mpi/folder_roll_call.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>
#include <cinttypes>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <memory>
#include <utility>

#include "probe/mpi/wait_until.h"

namespace lastin::mpi {
namespace {

constexpr const char* kCaller = "caller";  // Rank 0 is counting.
constexpr const char* kVerdict = "verdict";
constexpr int kNobody = -1;
// While rank 0 counts, the others wait this many times as long, in case the file system is slow.
constexpr int kSlowCount = 30;

void for_each_entry(const char* folder, auto visit) {
  DIR* const entries = opendir(folder);
  if (entries == nullptr) return;
  while (const dirent* entry = readdir(entries)) {
    if (entry->d_name[0] != '.') visit(dirfd(entries), entry->d_name);
  }
  closedir(entries);
}

}  // namespace

FolderRollCall::FolderRollCall(const char* parent, std::uint64_t job, int patience_ms)
    : patience_ms_(patience_ms) {
  std::snprintf(folder_.data(), folder_.size(), "%s/.lastin-roll-%u-%" PRIx64, parent, geteuid(),
                job);
}

FolderRollCall::Path FolderRollCall::path_of(const char* name) const {
  Path path{};
  std::snprintf(path.data(), path.size(), "%.4000s/%s", folder_.data(), name);
  return path;
}

bool FolderRollCall::answer(int rank, std::uint64_t host) const {
  if (mkdir(folder_.data(), S_IRWXU) != 0 && errno != EEXIST) return false;
  // Another user's folder could give ranks different verdicts.
  struct stat status {};
  if (lstat(folder_.data(), &status) != 0) return false;
  if (!S_ISDIR(status.st_mode) || status.st_uid != geteuid()) return errno = EACCES, false;
  std::array<char, 32> name{};
  std::snprintf(name.data(), name.size(), "host-%" PRIx64, host);
  const int file = open(path_of(name.data()).data(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC,
                        S_IRUSR | S_IWUSR);
  if (file < 0) return false;
  const bool written = write(file, &rank, sizeof rank) == sizeof rank;
  return close(file) == 0 && written;
}

int FolderRollCall::first_missing(int size) const {
  const std::unique_ptr<bool[], decltype(&std::free)> present(          // NOLINT(*-avoid-c-arrays)
      static_cast<bool*>(std::calloc(size, sizeof(bool))), std::free);  // NOLINT(*-no-malloc)
  if (!present) return 0;
  int count = 0;
  const auto newcomer = [&] {
    const int before = count;
    for_each_entry(folder_.data(), [&](int folder, const char* name) {
      const int file = openat(folder, name, O_RDONLY | O_NOFOLLOW | O_CLOEXEC);
      if (file < 0) return;
      std::array<int, 1'024> ranks{};
      for (ssize_t got = 0; (got = read(file, ranks.data(), sizeof ranks)) > 0;) {
        std::for_each_n(ranks.begin(), got / sizeof(int), [&](int rank) {
          if (rank >= 0 && rank < size && !std::exchange(present[rank], true)) ++count;
        });
      }
      close(file);
    });
    return count > before;
  };
  while (count < size && wait_until(newcomer, patience_ms_)) continue;
  return count < size
             ? static_cast<int>(std::find(&present[0], &present[size], false) - &present[0])
             : kNobody;
}

std::optional<int> FolderRollCall::read_link(const char* name) const {
  // Opening the folder makes NFS forget that the link was missing a moment ago.
  close(open(folder_.data(), O_RDONLY | O_CLOEXEC));
  std::array<char, 16> text{};
  if (readlink(path_of(name).data(), text.data(), text.size() - 1) <= 0) return std::nullopt;
  return static_cast<int>(std::strtol(text.data(), nullptr, 10));
}

bool FolderRollCall::make_link(const char* name, int value) const {
  std::array<char, 16> text{};
  std::snprintf(text.data(), text.size(), "%d", value);
  return symlink(text.data(), path_of(name).data()) == 0;
}

FolderRollCall::Verdict FolderRollCall::call(int rank, int size, std::uint64_t host) const {
  if (!answer(rank, host)) return {rank, errno, rank == 0};
  const auto await = [&](const char* name, std::int64_t limit_ms) {
    std::optional<int> value;
    wait_until([&] { return (value = read_link(name)).has_value(); }, limit_ms);
    return value;
  };
  const std::int64_t slow_ms = std::int64_t{kSlowCount} * patience_ms_;
  bool to_say = rank == 0;
  if (rank == 0) {
    if (!make_link(kCaller, 0) && errno != EEXIST) return {0, errno, true};
    make_link(kVerdict, first_missing(size));
  } else if (!await(kCaller, patience_ms_) || !await(kVerdict, slow_ms)) {
    to_say = make_link(kVerdict, 0);
  }
  const int missing = await(kVerdict, patience_ms_).value_or(0);
  return {missing, 0, to_say && missing != kNobody};
}

void FolderRollCall::clear_away() const {
  for_each_entry(folder_.data(), [](int folder, const char* name) { unlinkat(folder, name, 0); });
  rmdir(folder_.data());
}

}  // namespace lastin::mpi
