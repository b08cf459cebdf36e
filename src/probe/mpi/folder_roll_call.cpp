#include "probe/mpi/folder_roll_call.h"

#include <sys/stat.h>

#include <cinttypes>
#include <cstdio>
#include <cstring>
#include <optional>
#include <span>
#include <string_view>
#include <utility>
#include <variant>

#include "base/side_process.h"
#include "probe/mpi/wait_until.h"

namespace lastin::mpi {
namespace {

constexpr const char* kVerdict = "verdict";
constexpr const char* kHostPrefix = "host-";
constexpr int kNobody = -1;
// After the patience: for rank 0 to give its verdict, and for another to do so in its place.
constexpr int kVerdictMs = 500;
constexpr int kShowsWithinMs = 800;
constexpr int kClearingMs = 10'000;

// The roll's folder, as a side process sees it. Others may write beside it, so it is opened once.
class RollFolder {
 public:
  // Not if it is another user's, who could then give ranks different verdicts.
  explicit RollFolder(const FolderRollCall::Place& place) {
    close_files_from(0);
    // Some file systems give all files one owner. The launcher's folder shows which.
    if (struct stat launchers{}; place.made_by_launcher &&
                                 syscall(SYS_newfstatat, AT_FDCWD, place.parent.data(), &launchers,
                                         AT_SYMLINK_NOFOLLOW) == 0 &&
                                 S_ISDIR(launchers.st_mode)) {
      owner_ = launchers.st_uid;
    }
    folder_ = open_own(AT_FDCWD, place.path.data(), O_RDONLY | O_DIRECTORY);
  }
  explicit operator bool() const { return folder_ >= 0; }

  [[nodiscard]] int open_hosts_file(std::uint64_t host) const {
    std::array<char, 32> name{};
    std::snprintf(name.data(), name.size(), "%s%" PRIx64, kHostPrefix, host);
    return open_own(folder_, name.data(), O_WRONLY | O_CREAT | O_APPEND);
  }

  [[nodiscard]] int first_missing(std::span<bool> present) const {
    look_afresh();
    for_each_host([&](const char* name) {
      const int file = open_own(folder_, name, O_RDONLY);
      std::array<unsigned, 1'024> ranks{};
      for (long got = 0; (got = syscall(SYS_read, file, ranks.data(), sizeof ranks)) > 0;) {
        for (const unsigned rank : std::span(ranks).first(got / sizeof(unsigned))) {
          if (rank < present.size()) present[rank] = true;
        }
      }
      syscall(SYS_close, file);
    });
    const auto missing = std::ranges::find(present, false);
    return missing != present.end() ? static_cast<int>(missing - present.begin()) : kNobody;
  }

  [[nodiscard]] std::optional<int> verdict() const {
    look_afresh();
    std::optional<int> missing;
    for_each_in(kVerdict, [&](int /*verdict*/, const char* name) {
      missing = static_cast<int>(std::strtol(name, nullptr, 10));
    });
    return missing;
  }

  // No folder can be renamed to one that holds something.
  bool give_verdict(int rank, int missing) const {  // NOLINT(modernize-use-nodiscard)
    std::array<char, 32> draft{};
    std::array<char, 48> content{};
    std::snprintf(draft.data(), draft.size(), "draft-%d", rank);
    std::snprintf(content.data(), content.size(), "%s/%d", draft.data(), missing);
    if (syscall(SYS_mkdirat, folder_, draft.data(), S_IRWXU) != 0) return false;
    const bool given = syscall(SYS_mkdirat, folder_, content.data(), S_IRWXU) == 0 &&
                       syscall(SYS_renameat, folder_, draft.data(), folder_, kVerdict) == 0;
    const int error = errno;
    if (!given) remove_verdict(draft.data());
    errno = error;
    return given;
  }

  // The verdict first, which must not be taken for that of a later program.
  void clear() const {
    remove_verdict(kVerdict);
    for_each_host([&](const char* name) { syscall(SYS_unlinkat, folder_, name, 0); });
  }

 private:
  // Never through a link of either kind, and never what is not this user's.
  [[nodiscard]] int open_own(int folder, const char* name, int flags) const {
    const auto file = static_cast<int>(
        syscall(SYS_openat, folder, name, flags | O_NOFOLLOW | O_NONBLOCK, S_IRUSR | S_IWUSR));
    struct stat status {};
    if (file < 0 ||
        (syscall(SYS_fstat, file, &status) == 0 &&
         (status.st_uid == geteuid() || status.st_uid == owner_) &&
         (S_ISDIR(status.st_mode) || (S_ISREG(status.st_mode) && status.st_nlink == 1)))) {
      return file;
    }
    syscall(SYS_close, file);
    return errno = EACCES, -1;
  }

  void for_each_in(const char* name, auto visit) const {
    const int inner = open_own(folder_, name, O_RDONLY | O_DIRECTORY);
    if (inner < 0) return;
    for_each_name(inner, [&](const char* entry) { visit(inner, entry); });
    syscall(SYS_close, inner);
  }
  void remove_verdict(const char* name) const {
    for_each_in(name, [](int verdict, const char* entry) {
      syscall(SYS_unlinkat, verdict, entry, AT_REMOVEDIR);
    });
    syscall(SYS_unlinkat, folder_, name, AT_REMOVEDIR);
  }
  void for_each_host(auto visit) const {
    for_each_name(folder_, [&](const char* name) {
      if (!std::string_view(name).starts_with(kHostPrefix)) return;
      revalidate(folder_, name);
      visit(name);
    });
  }
  void look_afresh() const { revalidate(folder_, "."); }

  uid_t owner_ = geteuid();
  int folder_ = -1;
};

// Its parent was made a moment ago on another host, and may take a while to show here. Returns an
// errno, and `lacks_parent` if that is why.
int make_folder(const FolderRollCall::Place& place, bool& lacks_parent) {
  int refusal = 0;
  const auto is_settled = [&] {
    refusal = syscall(SYS_mkdirat, AT_FDCWD, place.path.data(), S_IRWXU) == 0 ? 0 : errno;
    lacks_parent =
        refusal == ENOENT && syscall(SYS_faccessat, AT_FDCWD, place.parent.data(), F_OK) != 0;
    if (!lacks_parent) return true;
    auto above = place.parent;
    while (char* const last = std::strrchr(above.data(), '/')) {
      *last = 0;
      revalidate(AT_FDCWD, above.data());
    }
    return false;
  };
  wait_until(is_settled, kShowsWithinMs);
  return refusal;
}

// `verdict` is at all times what holds if the rest is given up.
void take_part(const FolderRollCall::Place& place, int rank, std::uint64_t host,
               std::span<bool> present, int patience_ms, FolderRollCall::Verdict& verdict) {
  Waited waited;
  const int refusal = make_folder(place, verdict.lacks_parent);
  const RollFolder folder(place);
  const int file = folder ? folder.open_hosts_file(host) : -1;
  if (file < 0) {
    verdict.error = !folder && errno == ENOENT && refusal != 0 ? refusal : errno;
    return;
  }
  verdict.in_doubt = true;
  const bool written = syscall(SYS_write, file, &rank, sizeof rank) > 0;
  if (!written || syscall(SYS_close, file) != 0) {
    verdict.error = errno;
    verdict.in_doubt = written;
    folder.give_verdict(rank, rank);
    return;
  }

  int missing = 0;
  std::optional<int> given;
  const auto is_given = [&] { return (given = folder.verdict()).has_value(); };
  if (rank == 0) {
    wait_until([&] { return (missing = folder.first_missing(present)) == kNobody; },
               patience_ms - waited.ms());
  } else {
    wait_until(is_given, patience_ms + kVerdictMs - waited.ms());
  }
  const bool gives = !given && folder.give_verdict(rank, missing);
  const int error = errno;
  if (gives) given = missing;
  if (given || is_given()) {
    verdict = {*given, 0, (gives || rank == 0) && *given != kNobody, false};
  } else {
    verdict.error = error;
  }
}

}  // namespace

FolderRollCall::FolderRollCall(const char* parent, std::uint64_t job, int patience_ms,
                               bool made_by_launcher)
    : place_{.made_by_launcher = made_by_launcher}, patience_ms_(patience_ms) {
  std::snprintf(place_.parent.data(), place_.parent.size(), "%s", parent);
  std::snprintf(place_.path.data(), place_.path.size(), "%s/.lastin-roll-%u-%" PRIx64, parent,
                geteuid(), job);
}

FolderRollCall::Verdict FolderRollCall::call(int rank, int size, std::uint64_t host) const {
  Verdict verdict{rank, 0, rank == 0};
  const std::size_t counted = rank == 0 ? size : 1;
  auto* const present = static_cast<bool*>(std::calloc(counted, 1));  // NOLINT(*-no-malloc)
  if (present == nullptr) return {rank, ENOMEM, rank == 0};
  const int error = SideProcess::run(
      verdict,
      [&](Verdict& own) {
        take_part(place_, rank, host, {present, counted}, patience_ms_, own);
      },
      patience_ms_ + 2 * kVerdictMs);
  std::free(present);  // NOLINT(*-no-malloc)
  if (error != 0 && (verdict.in_doubt || verdict.missing == rank)) verdict.error = error;
  return verdict;
}

void FolderRollCall::clear_away() const {
  std::monostate nothing;
  SideProcess::run(
      nothing,
      [&](std::monostate /*nothing*/) {
        const RollFolder folder(place_);
        if (!folder) return;
        folder.clear();
        syscall(SYS_unlinkat, AT_FDCWD, place_.path.data(), AT_REMOVEDIR);
      },
      kClearingMs);
}

}  // namespace lastin::mpi
