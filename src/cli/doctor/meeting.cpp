#include "cli/doctor/meeting.h"

#include <fmt/format.h>

#include <thread>

#include "os/small_file.h"

namespace lastin::cli {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr auto kPause = 20ms;
// Others give up on rank 0 before it does on them, so that they have spoken when it ends the job.
constexpr auto kWaitForFirst = 8s;
constexpr auto kWaitForNext = 10s;

}  // namespace

FolderMeeting::FolderMeeting(const std::filesystem::path& parent, const Rank& rank)
    : place_(parent / fmt::format(".lastin-doctor-{}-{:x}", geteuid(), hash_name(rank.job))),
      rank_(rank.index) {
  // What a killed doctor left, under a launcher that names no job. The others then post again.
  if (std::error_code ignored; rank_ == 0) remove_all(place_, ignored);
}

FolderMeeting::~FolderMeeting() {
  if (std::error_code ignored; rank_ == 0) remove_all(place_, ignored);
}

std::filesystem::path FolderMeeting::file_of(std::string_view whom) const {
  return place_ / fmt::format("{}-{}", round_, whom);
}

void FolderMeeting::post(const std::string& mine) const try {
  const std::filesystem::path file = file_of(std::to_string(rank_));
  if (make_private_folder(place_) && get_file(file) != mine) put_file(file, mine);
} catch (const std::system_error&) {
  // Rank 0 may have been clearing up. If not, this rank is missed.
}

Entries FolderMeeting::gather(const std::string& mine, const NodeSet& ranks) {
  ++round_;
  post(mine);
  if (rank_ != 0) return {};
  Entries entries{{0, mine}};
  for (Deadline by = Clock::now() + kWaitForNext;
       entries.size() < ranks.size() && Clock::now() < by; std::this_thread::sleep_for(kPause)) {
    for (const NodeId rank : ranks.nodes()) {
      if (entries.contains(raw(rank))) continue;
      if (std::string entry = get_file(file_of(std::to_string(raw(rank)))); !entry.empty()) {
        entries[raw(rank)] = std::move(entry);
        by = Clock::now() + kWaitForNext;
      }
    }
  }
  return entries;
}

Entries FolderMeeting::exchange(const std::string& mine, const NodeSet& ranks) {
  Entries entries = gather(mine, ranks);
  if (rank_ == 0) {
    if (entries.size() > 1) put_file(file_of("all"), encode_entries(entries));
    return entries;
  }
  for (const auto began = Clock::now();; std::this_thread::sleep_for(kPause)) {
    entries = decode_entries(get_file(file_of("all")));
    if (entries.contains(0) && entries[rank_] == mine) return entries;
    const bool first_is_there = !get_file(file_of("0")).empty();
    if (Clock::now() - began > (first_is_there ? 10 * kWaitForNext : kWaitForFirst)) {
      throw BadInput(fmt::format("it does not share {} with rank 0; give a --store that all share",
                                 place_.parent_path().string()));
    }
    post(mine);
  }
}

}  // namespace lastin::cli
