#include "store/collector/disk_snapshot.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <fstream>
#include <random>

#include "faulty_disk.h"
#include "os/small_file.h"

namespace lastin {
namespace {

namespace fs = std::filesystem;
using Contents = std::map<std::string, std::string>;

Contents rows_between(Disk& disk, std::string_view from, std::string_view end) {
  Contents rows;
  for (Row& row : disk.scan(from, end)) rows[row.key] = std::move(row.value);
  return rows;
}

class DiskSnapshotTest : public testing::Test {
 public:
  DiskSnapshotTest() { fs::create_directories(dir_); }
  ~DiskSnapshotTest() override { fs::remove_all(root_); }

  // One transaction, after which the log may be copied into the main file and started over.
  void change(SqliteDisk& disk) {
    const auto key = [&] { return std::string{"EL"[random_() % 2], "abcdefghij"[random_() % 10]}; };
    Contents next = commits_.back();
    for (std::uint64_t left = 1 + random_() % 4; left > 0; --left) {
      const std::string one = key();
      if (random_() % 4 == 0) {
        disk.erase(one, one + '\0');
        next.erase(one);
      } else {
        disk.put(one, next[one] = std::to_string(random_()).append(random_() % 9'000, 'x'));
      }
    }
    if (random_() % 8 == 0) return disk.roll_back();
    disk.commit();
    commits_.push_back(std::move(next));
    if (random_() % 6 == 0) disk.shrink();
  }

  // As a writer in another process does. This one's own lock goes when a reader closes the file.
  [[nodiscard]] Fd show_writer() const {
    Fd index(open((dir_ / "store.db-shm").c_str(), O_RDONLY | O_CLOEXEC));
    struct flock in_use = {.l_type = F_RDLCK, .l_start = 128, .l_len = 1};
    checked(fcntl(index.get(), F_OFD_SETLK, &in_use), "fcntl");
    return index;
  }

  static Contents read_all(DiskSnapshot& snapshot) {
    Contents rows;
    snapshot.read([&](Disk& disk) { rows = rows_between(disk, "A", "Z"); });
    return rows;
  }

  static Contents files_in(const fs::path& dir) {
    Contents files;
    for (const fs::path& file : fs::directory_iterator(dir))
      files[file.filename()] = get_file(file);
    return files;
  }

  const fs::path root_ = testing::TempDir() + "lastin-snapshot-" + std::to_string(getpid());
  const fs::path dir_ = root_ / "live";
  std::mt19937_64 random_{1};
  std::vector<Contents> commits_{1};
};

TEST_F(DiskSnapshotTest, ShowsOneRecentCommitWhateverIsWrittenInTheMiddleOfARead) {
  SqliteDisk disk(dir_, Disk::Access::write);
  DiskSnapshot snapshot(dir_);
  int looks = 0;
  constexpr int kReads = 600;
  for (int read = 0; read < kReads; ++read) {
    if (random_() % 2 == 0) change(disk);
    const Fd writer = read < kReads / 2 ? show_writer() : Fd();
    const std::size_t latest = commits_.size() - 1;
    std::uint64_t changes = random_() % 4;
    Contents rows;
    snapshot.read([&](Disk& view) {
      ++looks;
      rows = rows_between(view, "A", "F");
      for (; changes > 0; --changes) change(disk);
      rows.merge(rows_between(view, "F", "Z"));
    });
    ASSERT_GT(std::ranges::count(std::span(commits_).subspan(latest), rows), 0) << read;
  }
  EXPECT_GT(looks, kReads) << "no read was ever overtaken";
}

TEST_F(DiskSnapshotTest, FollowsACopyThatIsRenewedInPlaceAndLeavesItAsItIs) {
  SqliteDisk disk(dir_, Disk::Access::write);
  const fs::path copy = root_ / "copy";
  fs::create_directory(copy);
  DiskSnapshot snapshot(copy);
  for (int round = 0; round < 100; ++round) {
    change(disk);
    for (const auto& [name, bytes] : files_in(dir_)) {
      const bool is_needed = !bytes.empty() && !name.ends_with("-shm");
      std::ofstream(copy / name) << bytes;
      if (!is_needed && random_() % 2 == 0) fs::remove(copy / name);
    }
    const Contents before = files_in(copy);
    ASSERT_TRUE(read_all(snapshot) == commits_.back()) << round;
    ASSERT_TRUE(files_in(copy) == before) << round;
  }
}

TEST_F(DiskSnapshotTest, TakesTheSameCommitsFromADamagedLogAsSqliteDoes) {
  SqliteDisk disk(dir_, Disk::Access::write);
  const fs::path copy = root_ / "copy";
  for (int round = 0; round < 100; ++round) {
    change(disk);
    Contents files = files_in(dir_);
    std::string& log = files["store.db-wal"];
    if (log.empty() || files["store.db"].size() <= 4096) continue;
    const std::size_t at = random_() % log.size();
    if (round % 2 == 0) log.resize(at);
    if (round % 2 == 1) log[at] = static_cast<char>(~log[at]);
    fs::remove_all(copy);
    fs::create_directory(copy);
    for (const auto& [name, bytes] : files) std::ofstream(copy / name) << bytes;
    DiskSnapshot snapshot(copy);
    const Contents seen = read_all(snapshot);
    SqliteDisk recovered(copy, Disk::Access::write);
    ASSERT_TRUE(seen == rows_between(recovered, "A", "Z")) << round;
  }
}

TEST_F(DiskSnapshotTest, ALiveWritersDamagedLogDoesNotPassForAnEarlierCommit) {
  SqliteDisk disk(dir_, Disk::Access::write);
  const Fd writer = show_writer();
  disk.put("E", "saved");
  disk.commit();
  std::fstream(dir_ / "store.db-wal").seekp(-1, std::ios::end) << '~';
  DiskSnapshot snapshot(dir_);
  EXPECT_THROW(read_all(snapshot), DiskCorrupt);
}

int calls_before_error = 0;

TEST_F(DiskSnapshotTest, NoReadErrorIsTakenForDamageOrOutlivesItsRead) {
  SqliteDisk disk(dir_, Disk::Access::write);
  for (int changes = 0; changes < 20; ++changes) change(disk);
  const auto usual = faulty_disk_hook;
  for (int point = 0; point == 0 || calls_before_error < 0; ++point) {
    DiskSnapshot snapshot(dir_);
    calls_before_error = point;
    faulty_disk_hook = [] { return calls_before_error-- == 0 ? EIO : 0; };
    try {
      EXPECT_TRUE(read_all(snapshot) == commits_.back()) << point;
    } catch (const DiskFailure& failure) {
      EXPECT_EQ(dynamic_cast<const DiskCorrupt*>(&failure), nullptr) << point;
    }
    faulty_disk_hook = usual;
    EXPECT_TRUE(read_all(snapshot) == commits_.back()) << point;
  }
}

}  // namespace
}  // namespace lastin
