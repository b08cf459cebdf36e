#include "store/collector/repair.h"

#include <gtest/gtest.h>
#include <sqlite3.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

#include "faulty_disk.h"
#include "store/collector/archive.h"
#include "store/collector/rows.h"
#include "store/collector/sqlite_disk.h"

namespace lastin {
namespace {

namespace fs = std::filesystem;
using Access = SqliteDisk::Access;

int calls_left = 0;
int error_to_give = 0;

// Gives whether the child was killed.
bool in_child(const std::function<void()>& work) {
  const pid_t child = fork();
  if (child == 0) {
    work();
    _exit(0);
  }
  int status = 0;
  waitpid(child, &status, 0);
  EXPECT_TRUE(status == 0 || (WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL)) << status;
  return status != 0;
}

std::string bytes_in(const fs::path& path) {
  std::ifstream file(path);
  return {std::istreambuf_iterator<char>(file), {}};
}

class RepairTest : public testing::Test {
 public:
  static constexpr std::uint64_t kRows = 40;

  // As a killed collector leaves it: half the rows are only in the write-ahead log.
  RepairTest() {
    fs::create_directories(dir_);
    const auto fill = [](Disk& disk, char table) {
      for (std::uint64_t row = 0; row < kRows / 2; ++row) {
        rows::put(disk, rows::key(table, {row}), std::string(1200, 'x'));
      }
      disk.commit();
    };
    in_child([&] {
      std::optional<SqliteDisk> disk(std::in_place, dir_, Access::write);
      fill(*disk, rows::kEntries);
      disk->put("Eberry", "a row without a checksum");
      disk->commit();
      disk.reset();
      fill(disk.emplace(dir_, Access::write), rows::kLog);
      _exit(0);
    });
  }
  ~RepairTest() override { fs::remove_all(root_); }

  // Only the table's copy of one key changes, so every other row can still be read.
  void damage() {
    const std::size_t at = bytes_in(dir_ / "store.db").find("berrya row");
    std::fstream(dir_ / "store.db").seekp(static_cast<std::streamoff>(at)) << 'f';
    fs::copy(dir_, root_ / "as damaged");
  }
  void restore_damage() {
    fs::remove_all(dir_);
    fs::copy(root_ / "as damaged", dir_);
  }
  std::size_t readable(const std::string& file = {}) {
    SqliteDisk disk =
        file.empty() ? SqliteDisk(dir_, Access::read) : SqliteDisk(dir_, file, Access::read);
    return std::ranges::count_if(disk.scan("A", "Z"), [](const Row& row) {
      return rows::unwrap(row.key, row.value).has_value();
    });
  }
  // What a collector does when it starts.
  void expect_a_restart_to_finish_the_repair() {
    EXPECT_EQ(readable(), kRows);
    try {
      SqliteDisk disk(dir_, Access::write);
      disk.check_structure();
    } catch (const DiskCorrupt&) {
      repair_disk(dir_);
    }
    SqliteDisk(dir_, Access::write).check_structure();
    EXPECT_EQ(readable(), kRows);
    EXPECT_EQ(readable("damaged.db"), kRows);
    EXPECT_FALSE(fs::exists(dir_ / "damaged-2.db"));
  }

  const fs::path root_ = testing::TempDir() + "lastin-repair-" + std::to_string(getpid());
  const fs::path dir_ = root_ / "collector";
};

TEST_F(RepairTest, AWholeFileIsLeftAlone) {
  if (const char* least = std::getenv("LASTIN_LEAST_SQLITE")) {
    ASSERT_GE(sqlite3_libversion_number(), std::stoi(least));
  }
  EXPECT_NO_THROW(SqliteDisk(dir_, Access::read).check_structure());
  repair_disk(dir_);
  EXPECT_FALSE(fs::exists(dir_ / "damaged.db"));
  EXPECT_EQ(readable(), kRows);
}

TEST_F(RepairTest, AKillAtAnyPointLosesNoRow) {
  damage();
  int point = 0;
  for (bool killed = true; killed && !HasFailure(); ++point) {
    SCOPED_TRACE(point);
    restore_damage();
    killed = in_child([&] {
      calls_left = point;
      faulty_disk_hook = [] { return calls_left-- == 0 ? raise(SIGKILL) : 0; };
      repair_disk(dir_);
    });
    expect_a_restart_to_finish_the_repair();
  }
  EXPECT_GT(point, 50);
}

TEST_F(RepairTest, AnErrorAtAnyPointLosesNoRow) {
  damage();
  const auto usual = faulty_disk_hook;
  for (const int error : {EIO, ENOSPC}) {
    error_to_give = error;
    calls_left = -1;
    for (int point = 0; calls_left < 0 && !HasFailure(); ++point) {
      SCOPED_TRACE(testing::Message() << "errno " << error << " at call " << point);
      restore_damage();
      calls_left = point;
      faulty_disk_hook = [] { return calls_left-- == 0 ? error_to_give : 0; };
      try {
        repair_disk(dir_);
      } catch (const DiskFailure&) {
        // The collector tries again later.
      }
      faulty_disk_hook = usual;
      expect_a_restart_to_finish_the_repair();
    }
  }
}

int failures_left = 0;

bool is_data(int file) {
  return fs::read_symlink("/proc/self/fd/" + std::to_string(file)).stem() == "store";
}

TEST_F(RepairTest, ABadSectorIsMendedButNoOutageIsTakenForOne) {
  static off_t bad_from = 0;
  static off_t bad_to = 0;
  const auto holding = [&](const fs::path& dir, std::optional<std::uint64_t> generations,
                           bool marked = false) {
    fs::create_directory(dir);
    SqliteDisk disk(dir, Access::write);
    disk.erase(rows::key(rows::kLog), rows::past(rows::key(rows::kLog)));  // They are no logs.
    Archive archive(disk);
    if (generations) {
      const Generation end{*generations};
      archive.put(RunFacts{.info = {.id = RunId{77}}});
      const Log log{.id = {.run = RunId{77}}, .replicas = {Slot{0}, Slot{1}, Slot{2}}};
      archive.put(Replica{.log = log, .extent = {end}, .packed_to = end});
    }
    archive.set_loss_mark(marked);
    disk.commit();
    return dir;
  };
  holding(dir_, 100);
  const std::size_t all_rows = readable();
  const fs::path whole = holding(root_ / "whole", 100);
  const std::array of_no_use = {root_ / "absent", holding(root_ / "empty", {}),
                                holding(root_ / "behind", 50),
                                holding(root_ / "repaired", 100, true)};
  bad_from = static_cast<off_t>(bytes_in(dir_ / "store.db").find("berrya row") / 4096 * 4096);
  faulty_read_hook = [](int file, off_t at) {
    return is_data(file) && bad_from <= at && at < bad_to ? EIO : 0;
  };
  bad_to = 1 << 30;
  EXPECT_THROW(repair_disk(dir_), DiskFailure);
  EXPECT_FALSE(fs::exists(dir_ / "damaged.db"));
  bad_to = bad_from + 4096;
  const fs::path alike = root_ / "alike";
  fs::copy(dir_, alike);
  ASSERT_LE(fs::file_size(whole / "store.db"), bad_from) << "It must not reach that sector";
  for (const fs::path& other : of_no_use) {
    EXPECT_THROW(repair_disk(dir_, {alike, other}), DiskFailure) << other;
    ASSERT_FALSE(fs::exists(dir_ / "damaged.db"));
  }
  EXPECT_NO_THROW(repair_disk(dir_, {alike, whole}));
  faulty_read_hook = nullptr;
  EXPECT_EQ(readable("damaged.db"), all_rows);
  EXPECT_LT(readable(), all_rows);
  EXPECT_GE(readable(), all_rows - 3);
}

// Writes and syncs go on meanwhile, so that a draft can be made.
TEST_F(RepairTest, ASpellOfFailedReadsLosesNoRow) {
  damage();
  for (const int length : {2, 5, 1'000}) {
    calls_left = -1;
    for (int point = 0; calls_left < 0 && !HasFailure(); ++point) {
      SCOPED_TRACE(testing::Message() << length << " reads from read " << point);
      restore_damage();
      calls_left = point;
      failures_left = length;
      faulty_read_hook = [](int file, off_t /*at*/) {
        return is_data(file) && calls_left-- <= 0 && failures_left-- > 0 ? EIO : 0;
      };
      try {
        repair_disk(dir_);
      } catch (const DiskFailure&) {
        // The collector tries again later.
      }
      faulty_read_hook = nullptr;
      expect_a_restart_to_finish_the_repair();
    }
  }
}

TEST_F(RepairTest, ALaterRepairKeepsTheEarlierDamagedFile) {
  for (int round = 0; round < 3; ++round) {
    SqliteDisk(dir_, Access::write).commit();
    std::fstream(dir_ / "store.db") << "no SQLite header";
    repair_disk(dir_);
  }
  EXPECT_TRUE(fs::exists(dir_ / "damaged-3.db"));
  std::fstream(dir_ / "damaged.db").write("SQLite format 3", 16);
  EXPECT_EQ(readable("damaged.db"), kRows);
}

TEST_F(RepairTest, AnErrorThatIsNotKnownToBeDamageIsNotCalledDamage) {
  // These give SQLITE_ERROR and SQLITE_CONSTRAINT.
  for (const std::string action : {"abs(-9223372036854775807 - 1)", "RAISE(ABORT, 'no')"}) {
    sqlite3* db = nullptr;
    sqlite3_open((dir_ / "store.db").c_str(), &db);
    const std::string sql =
        "DROP TRIGGER IF EXISTS t; CREATE TRIGGER t BEFORE INSERT ON rows BEGIN SELECT " + action +
        "; END";
    EXPECT_EQ(sqlite3_exec(db, sql.c_str(), nullptr, nullptr, nullptr), SQLITE_OK);
    sqlite3_close(db);
    try {
      SqliteDisk(dir_, Access::write).put("key", "value");
      ADD_FAILURE() << action;
    } catch (const DiskFailure& failure) {
      EXPECT_EQ(dynamic_cast<const DiskCorrupt*>(&failure), nullptr) << failure.what();
    }
  }
}

// SQLite answers some of these with a plain error, or by opening the file read-only.
TEST_F(RepairTest, EachFlippedBitOfTheHeaderAndSchemaIsHarmlessOrRepaired) {
  SqliteDisk(dir_, Access::write).commit();
  const std::string whole = bytes_in(dir_ / "store.db");
  const std::size_t schema = whole.find("tablerows");
  for (std::size_t at = 0; at < 4096; at = at == 110 ? schema : at + 1) {
    SCOPED_TRACE(at);
    fs::remove_all(dir_);
    fs::create_directory(dir_);
    std::string flipped = whole;
    flipped[at] = static_cast<char>(flipped[at] ^ (1 << at % 8));
    std::ofstream(dir_ / "store.db") << flipped;
    const auto use = [&] {
      SqliteDisk disk(dir_, Access::write);
      disk.put("key", "value");
      disk.commit();
      disk.check_structure();
    };
    try {
      use();
    } catch (const DiskCorrupt&) {
      repair_disk(dir_);
      ASSERT_NO_THROW(use());
    }
  }
}

}  // namespace
}  // namespace lastin
