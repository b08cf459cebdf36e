#include "probe/mpi/folder_roll_call.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <functional>
#include <latch>
#include <set>
#include <thread>

namespace lastin::mpi {
namespace {

namespace fs = std::filesystem;

constexpr int kRanksAHost = 100;
constexpr int kAmpleMs = 60'000;

// ThreadSanitizer is slow with many threads.
int many_ranks() {
  const char* sanitizer = std::getenv("LASTIN_SANITIZER");
  return sanitizer != nullptr && *sanitizer != 0 ? 200 : 1'200;
}

class Roll : public testing::Test {
 protected:
  void SetUp() override { ASSERT_NE(mkdtemp(folder_.data()), nullptr); }
  void TearDown() override { fs::remove_all(folder_); }

  // Each rank but `absent` is a thread.
  std::vector<FolderRollCall::Verdict> call(int size, int absent, int patience_ms) {
    std::vector<FolderRollCall::Verdict> verdicts(size);
    std::latch started(size);
    std::vector<std::jthread> ranks;
    ranks.reserve(size);
    for (int rank = 0; rank < size; ++rank) {
      ranks.emplace_back([&, rank] {
        started.arrive_and_wait();
        if (rank == absent) return;
        verdicts[rank] = roll(patience_ms).call(rank, size, rank / kRanksAHost);
      });
    }
    ranks.clear();
    if (absent >= 0) verdicts.erase(verdicts.begin() + absent);
    return verdicts;
  }
  [[nodiscard]] FolderRollCall roll(int patience_ms) const {
    return {folder_.c_str(), 7, patience_ms};
  }
  static std::set<int> missing_in(const std::vector<FolderRollCall::Verdict>& verdicts) {
    std::set<int> missing;
    for (const auto& verdict : verdicts) missing.insert(verdict.missing);
    return missing;
  }

  std::string folder_ = testing::TempDir() + "lastin-roll-XXXXXX";
};

TEST_F(Roll, ManyRanksMakeAFileAHostAndLeaveNone) {
  EXPECT_EQ(missing_in(call(many_ranks(), -1, kAmpleMs)), std::set{-1});
  EXPECT_LE(std::distance(fs::recursive_directory_iterator(folder_), {}),
            many_ranks() / kRanksAHost + 3);
  roll(0).clear_away();
  EXPECT_TRUE(fs::is_empty(folder_));
}

TEST_F(Roll, AnAbsentRankStopsAllAndFewSaySo) {
  for (const int absent : {0, many_ranks() - 1}) {
    const auto verdicts = call(many_ranks(), absent, 200);
    EXPECT_FALSE(missing_in(verdicts).contains(-1));
    // One that gets no core for a second stops too, without having read whom the others miss.
    auto of_readers = verdicts;
    std::erase_if(of_readers, [](const auto& verdict) { return verdict.error == ETIMEDOUT; });
    EXPECT_EQ(missing_in(of_readers).size(), 1);
    EXPECT_GE(std::ranges::count(verdicts, true, &FolderRollCall::Verdict::to_say), 1);
    EXPECT_LE(std::ranges::count(verdicts, true, &FolderRollCall::Verdict::to_say), 2);
    roll(0).clear_away();
  }
}

TEST_F(Roll, AFewRanksAllReadTheOneVerdict) {
  for (const int absent : {0, 3}) {
    const auto verdicts = call(4, absent, 200);
    EXPECT_EQ(missing_in(verdicts).size(), 1);
    for (const auto& verdict : verdicts) EXPECT_TRUE(verdict.error == 0 && !verdict.in_doubt);
    roll(0).clear_away();
  }
}

TEST_F(Roll, ARankThatComesAfterAnotherGaveUpDoesNotGoOnAlone) {
  EXPECT_EQ(roll(1).call(1, 2, 0).missing, 0);
  EXPECT_EQ(roll(kAmpleMs).call(0, 2, 0).missing, 0);
}

TEST_F(Roll, NamesTheRankThatIsMissing) {
  EXPECT_EQ(roll(1).call(0, 3, 0).missing, 1);
  EXPECT_EQ(roll(kAmpleMs).call(2, 3, 0).missing, 1);
}

// Of the roll that these tests call.
fs::path own_folder(const fs::path& parent) {
  return parent / (".lastin-roll-" + std::to_string(geteuid()) + "-7");
}

TEST_F(Roll, WritesThroughNothingThatWasLeftInItsPlace) {
  const fs::path results = fs::path(folder_) / "results";
  const fs::path file = results / "host-0";
  const fs::path own = own_folder(folder_);
  const auto private_folder = [](const fs::path& path) {
    fs::create_directory(path);
    fs::permissions(path, fs::perms::owner_all);
  };
  const std::vector<std::function<void()>> leavings{
      [&] { fs::create_directory_symlink(results, own); },
      [&] { private_folder(own), fs::create_symlink(file, own / "host-0"); },
      [&] { private_folder(own), fs::create_hard_link(file, own / "host-0"); },
      [&] { private_folder(own), mkfifo((own / "host-0").c_str(), S_IRWXU); }};
  private_folder(results);
  std::ofstream(file) << "kept";
  for (const auto& leave : leavings) {
    leave();
    const FolderRollCall::Verdict verdict = roll(kAmpleMs).call(0, 1, 0);
    EXPECT_TRUE(verdict.missing == 0 && verdict.error != 0 && !verdict.in_doubt);
    roll(0).clear_away();
    EXPECT_EQ(fs::file_size(file), 4);
    fs::remove_all(own);
  }
}

TEST_F(Roll, AFileSystemThatKeepsNoModesServes) {
  fs::create_directory(own_folder(folder_));
  for (const fs::path& one : {fs::path(folder_), own_folder(folder_)})
    fs::permissions(one, fs::perms::all);
  EXPECT_EQ(roll(kAmpleMs).call(0, 1, 0).missing, -1);
}

TEST_F(Roll, RemovesOnlyItsOwnFiles) {
  EXPECT_EQ(roll(kAmpleMs).call(0, 1, 0).missing, -1);
  std::ofstream(own_folder(folder_) / "restart") << "kept";
  roll(0).clear_away();
  EXPECT_EQ(std::distance(fs::directory_iterator(own_folder(folder_)), {}), 1);
}

TEST_F(Roll, ARankThatWasCountedAndCanHaveNoVerdictIsInDoubt) {
  fs::create_directory(own_folder(folder_));
  std::ofstream(own_folder(folder_) / "verdict") << "no folder";
  fs::permissions(own_folder(folder_), fs::perms::owner_all);
  for (const FolderRollCall::Verdict& verdict : call(2, -1, 100)) EXPECT_TRUE(verdict.in_doubt);
}

}  // namespace
}  // namespace lastin::mpi
