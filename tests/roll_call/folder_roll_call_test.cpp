#include "probe/mpi/folder_roll_call.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <filesystem>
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
    const std::set<int> missing = missing_in(verdicts);
    ASSERT_EQ(missing.size(), 1);
    EXPECT_NE(*missing.begin(), -1);
    EXPECT_GE(std::ranges::count(verdicts, true, &FolderRollCall::Verdict::to_say), 1);
    EXPECT_LE(std::ranges::count(verdicts, true, &FolderRollCall::Verdict::to_say), 2);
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

}  // namespace
}  // namespace lastin::mpi
