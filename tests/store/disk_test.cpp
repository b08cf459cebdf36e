#include <gtest/gtest.h>
#include <sqlite3.h>

#include <fstream>
#include <set>

#include "disk_change.h"
#include "fake_disk.h"
#include "store/collector/archive.h"
#include "store/collector/repair.h"
#include "store/collector/rows.h"
#include "store/collector/sqlite_disk.h"

namespace lastin {
namespace {

class DiskTest : public testing::Test {
 public:
  DiskTest() { std::filesystem::create_directories(dir_); }
  ~DiskTest() override { std::filesystem::remove_all(dir_); }

  const std::filesystem::path dir_ = testing::TempDir() + "lastin-disk-" + std::to_string(getpid());
};

std::string text_of(const std::vector<Row>& rows) {
  std::string text;
  for (const Row& row : rows) text += row.key + "=" + row.value + ";";
  return text;
}

TEST_F(DiskTest, TheFakeDiskBehavesAsTheRealOne) {
  SqliteDisk real(dir_, SqliteDisk::Access::write);
  SqliteDisk other(dir_, SqliteDisk::Access::read);
  store_sim::FakeDisk fake;
  std::string committed;
  std::mt19937_64 random(1);
  const auto key = [&] {
    return std::string(1 + random() % 2, static_cast<char>(random() % 8 * 36));
  };
  for (int step = 0; step < 600; ++step) {
    const auto change = DiskChange::draw(random, key);
    const auto& [from, end, what] = change;
    std::array<std::string, 2> seen;
    for (Disk* disk : std::array<Disk*, 2>{&real, &fake}) {
      change.apply(*disk, std::to_string(step));
      seen[disk == &real ? 0 : 1] = text_of(disk->scan(from, end)) +
                                    disk->get(end).value_or("none") +
                                    disk->last(from, end).value_or(Row{}).value;
    }
    ASSERT_EQ(seen[0], seen[1]);
    if (change.commits()) committed = text_of(fake.scan(std::string(1, '\0'), "\xff"));
    ASSERT_EQ(text_of(other.scan(std::string(1, '\0'), "\xff")), committed);
  }
}

TEST_F(DiskTest, SalvageKeepsTheRowsOnBothSidesOfARuinedPage) {
  constexpr std::uint64_t kRows = 2000;
  {
    SqliteDisk disk(dir_, SqliteDisk::Access::write);
    for (std::uint64_t row = 0; row < kRows; ++row)
      rows::put(disk, rows::key('E', {row}), std::string(500, 'x'));
    disk.commit();
  }
  std::fstream(dir_ / "store.db").seekp(100 * 4096) << std::string(4 * 4096, '\xff');
  EXPECT_THROW(SqliteDisk(dir_, SqliteDisk::Access::read).scan("E", "F"), DiskCorrupt);
  repair_disk(dir_);
  const std::size_t kept = SqliteDisk(dir_, SqliteDisk::Access::read).scan("E", "F").size();
  EXPECT_LT(kept, kRows);
  EXPECT_GT(kept, kRows - 100);
  SqliteDisk repaired(dir_, SqliteDisk::Access::read);
  EXPECT_TRUE(Archive(repaired).has_loss_mark());
}

// Each row's text is on one page, so the rows that are lost are those whose text is gone.
TEST_F(DiskTest, SalvageKeepsEveryRowOutsideTheRuinedPages) {
  constexpr std::size_t kPage = 4096;
  const auto text = [](std::uint64_t row) { return "<" + std::to_string(row) + ">"; };
  for (const char table : {rows::kEntries, rows::kLog}) {
    for (const std::uint64_t spacing : {1, 100}) {
      for (const std::uint64_t hit : {0, 9, 30, 43, 59}) {
        SCOPED_TRACE(testing::Message() << table << " every " << spacing << " at " << hit);
        std::filesystem::remove_all(dir_);
        std::filesystem::create_directories(dir_);
        {
          SqliteDisk disk(dir_, SqliteDisk::Access::write);
          for (std::uint64_t row = 0; row < 60; ++row) {
            // Rows that are erased later leave gaps among the row ids.
            for (std::uint64_t n = 1; n < spacing; ++n) disk.put(rows::key(table, {99, n}), "x");
            rows::put(disk, rows::key(table, {row}), text(row) + std::string(500, 'x'));
            disk.erase(rows::key(table, {99}), rows::key(table, {100}));
          }
          disk.commit();
        }
        sqlite3* db = nullptr;
        sqlite3_open((dir_ / "store.db").c_str(), &db);
        // Leaves no stale copy of a row in a page's free space.
        ASSERT_EQ(sqlite3_exec(db, "PRAGMA secure_delete = ON; VACUUM", nullptr, nullptr, nullptr),
                  SQLITE_OK);
        sqlite3_close(db);

        std::fstream file(dir_ / "store.db");
        std::string bytes(std::istreambuf_iterator<char>(file), {});
        const std::set pages{bytes.find(text(hit)) / kPage, bytes.find(text(hit / 2)) / kPage};
        for (const std::size_t page : pages) bytes.replace(page * kPage, kPage, kPage, '\xff');
        file.seekp(0) << bytes << std::flush;
        repair_disk(dir_);
        SqliteDisk repaired(dir_, SqliteDisk::Access::read);
        for (std::uint64_t row = 0; row < 60; ++row) {
          EXPECT_EQ(repaired.get(rows::key(table, {row})).has_value(),
                    bytes.find(text(row)) != bytes.npos)
              << row;
        }
      }
    }
  }
}

TEST_F(DiskTest, AFlippedBitInTheIndexAloneIsFound) {
  {
    SqliteDisk disk(dir_, SqliteDisk::Access::write);
    for (const char* key : {"apple", "berry", "cherry"}) disk.put(key, "value");
    disk.commit();
    disk.check_structure();
  }
  std::fstream file(dir_ / "store.db");
  const std::string bytes(std::istreambuf_iterator<char>(file), {});
  file.seekp(static_cast<std::streamoff>(bytes.rfind("berry"))) << 'r' << std::flush;
  EXPECT_THROW(SqliteDisk(dir_, SqliteDisk::Access::write).check_structure(), DiskCorrupt);
}

TEST_F(DiskTest, AWholeRowOfAnotherKindInAScanIsDamage) {
  struct MisledDisk : Disk {
    std::vector<Row> scan(std::string_view /*from*/, std::string_view /*end*/) override {
      return rows.scan("", "\xff");
    }
    std::optional<std::string> get(std::string_view /*key*/) override { return {}; }
    std::optional<Row> last(std::string_view /*from*/, std::string_view /*end*/) override {
      return {};
    }
    std::uint64_t size_bytes() override { return 0; }
    void put(std::string_view key, std::string_view value) override { rows.put(key, value); }
    void erase(std::string_view /*from*/, std::string_view /*end*/) override {}
    void commit() override {}
    void roll_back() noexcept override {}
    store_sim::FakeDisk rows;
  } disk;
  Archive(disk).put_hosts({RunId{1}, "run", 0, 1, {{"host"}}});
  EXPECT_TRUE(Archive(disk).replicas().damaged);
}

TEST_F(DiskTest, AStoreOfALaterFormatIsRefused) {
  store_sim::FakeDisk disk;
  Archive(disk).put(Identity{kFormatVersion + 1});
  EXPECT_THROW(Archive(disk).identity(), BadInput);
}

}  // namespace
}  // namespace lastin
