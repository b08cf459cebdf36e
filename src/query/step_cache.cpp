#include "query/step_cache.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <algorithm>
#include <cstdlib>
#include <thread>

#include "os/small_file.h"
#include "store/log/checksum.h"
#include "store/log/log.h"

namespace lastin::query {
namespace {

constexpr std::uintmax_t kMostCachedBytes = 512U << 20;  // Beside the run that is being read.

// Empty if there is none.
std::filesystem::path cache_of(RunId run) {
  const char* const own = secure_getenv("XDG_CACHE_HOME");
  const char* const home = secure_getenv("HOME");
  const std::filesystem::path root = own != nullptr && *own != 0 ? own
                                     : home != nullptr           ? home + std::string("/.cache")
                                                                 : "";
  return root.is_absolute() ? root / "lastin" / "steps" / to_hex(run) : "";
}

void evict_old_runs(const std::filesystem::path& folder) {
  std::vector<std::pair<std::filesystem::file_time_type, std::filesystem::path>> runs;
  for (const auto& entry : std::filesystem::directory_iterator(folder))
    runs.emplace_back(entry.last_write_time(), entry.path());
  std::ranges::sort(runs, std::greater());
  for (std::uintmax_t bytes = 0; const auto& [time, run] : runs) {
    for (const auto& file : std::filesystem::directory_iterator(run)) bytes += file.file_size();
    if (bytes > kMostCachedBytes) std::filesystem::remove_all(run);
  }
}

}  // namespace

StepCache::StepCache(const RunInfo& run, std::string_view steps)
    : folder_(cache_of(run.id)),
      key_(fmt::format("{:016x}-", hash_name(fmt::format("{} {} {} {}", LASTIN_VERSION, run.name,
                                                         run.started_unix_ns, steps)))) {}

std::optional<std::string> StepCache::get(std::string_view name) const {
  if (folder_.empty()) return std::nullopt;
  const std::string file = key_ + std::string(name);
  const std::string stored = get_file(folder_ / file);
  return std::optional<std::string>(without_checksum(file, stored));
}

void StepCache::put(std::string_view name, std::string_view bytes) const try {
  if (folder_.empty()) return;
  const bool is_new = !std::filesystem::exists(folder_);
  std::filesystem::create_directories(folder_.parent_path());
  if (!make_private_folder(folder_)) return;
  if (is_new) evict_old_runs(folder_.parent_path());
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
