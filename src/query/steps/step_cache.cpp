#include "query/steps/step_cache.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <algorithm>
#include <cstdlib>
#include <map>
#include <thread>

#include "os/small_file.h"
#include "store/log/checksum.h"
#include "store/log/log.h"

namespace lastin::query {
namespace {

constexpr std::uintmax_t kMostCachedBytes = 512U << 20;  // Beside the steps that are being read.

// Empty if there is none.
std::filesystem::path cache_of(RunId run) {
  const char* const own = secure_getenv("XDG_CACHE_HOME");
  const char* const home = secure_getenv("HOME");
  const std::filesystem::path root = own != nullptr && *own != 0 ? own
                                     : home != nullptr           ? home + std::string("/.cache")
                                                                 : "";
  return root.is_absolute() ? root / "lastin" / "steps" / to_hex(run) : "";
}

// The version alone stays the same while the way to work out steps changes.
std::string build_of(const std::filesystem::path& program) {
  std::error_code unknown;
  return fmt::format("{} {} {}", LASTIN_VERSION, std::filesystem::file_size(program, unknown),
                     std::filesystem::last_write_time(program, unknown).time_since_epoch().count());
}

// The files of one key go together. `own` is how the paths begin that are kept.
void evict_oldest(const std::filesystem::path& all_runs, const std::string& own) {
  struct Files {
    std::filesystem::file_time_type written = std::filesystem::file_time_type::min();
    std::uintmax_t bytes = 0;
    std::vector<std::filesystem::path> paths;
  };
  std::map<std::string, Files> by_key;
  for (const auto& file : std::filesystem::recursive_directory_iterator(
           all_runs, std::filesystem::directory_options::skip_permission_denied)) {
    std::error_code gone;  // Another reader may rename or evict it.
    const std::uintmax_t bytes = file.file_size(gone);
    const std::string& path = file.path().native();
    if (gone || path.starts_with(own)) continue;
    Files& files = by_key[path.substr(0, path.rfind('-'))];
    files.written = std::max(files.written, file.last_write_time(gone));
    files.bytes += bytes;
    files.paths.push_back(file.path());
  }
  std::multimap<std::filesystem::file_time_type, const Files*, std::greater<>> newest_first;
  for (const auto& [key, files] : by_key) newest_first.emplace(files.written, &files);
  for (std::uintmax_t bytes = 0; const auto& [written, files] : newest_first) {
    bytes += files->bytes;
    if (bytes <= kMostCachedBytes) continue;
    for (const std::filesystem::path& path : files->paths) std::filesystem::remove(path);
    std::error_code not_empty;
    std::filesystem::remove(files->paths.front().parent_path(), not_empty);
  }
}

}  // namespace

StepCache::StepCache(const RunInfo& run, std::string_view steps,
                     const std::filesystem::path& program)
    : folder_(cache_of(run.id)),
      key_(fmt::format("{:016x}-", hash_name(fmt::format("{} {} {} {}", build_of(program), run.name,
                                                         run.started_unix_ns, steps)))) {}

std::optional<std::string> StepCache::get(std::string_view name) const {
  if (folder_.empty()) return std::nullopt;
  const std::string file = key_ + std::string(name);
  const std::string stored = get_file(folder_ / file);
  return std::optional<std::string>(without_checksum(file, stored));
}

void StepCache::put(std::string_view name, std::string_view bytes) const try {
  if (folder_.empty()) return;
  std::filesystem::create_directories(folder_.parent_path());
  if (!has_evicted_.exchange(true)) evict_oldest(folder_.parent_path(), folder_ / key_);
  if (!make_private_folder(folder_)) return;
  const std::string file = key_ + std::string(name);
  put_file(folder_ / file, with_checksum(file, bytes));
} catch (const std::system_error&) {
  return;  // As when the quota is full. The answer only takes longer next time.
}

Fd StepCache::take_turn() const {
  constexpr int kTries = 250;
  put("turn", "");  // It makes the folder.
  Fd folder(open(folder_.c_str(), O_RDONLY | O_CLOEXEC));
  for (int left = kTries; left > 0; --left) {
    if (flock(folder.get(), LOCK_EX | LOCK_NB) == 0 || errno != EWOULDBLOCK) break;
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  return folder;
}

void StepCache::forget(RunId run) {
  std::error_code ignored;
  if (const std::filesystem::path folder = cache_of(run); !folder.empty())
    std::filesystem::remove_all(folder, ignored);
}

}  // namespace lastin::query
