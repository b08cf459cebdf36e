#include <gtest/gtest.h>

#include <fstream>

#include "fake_disk.h"
#include "service/sqlite_disk.h"
#include "store/archive.h"
#include "store/rows.h"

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
    const std::string from = key();
    const std::string end = key();
    const auto what = random() % 12;
    std::array<std::string, 2> seen;
    for (Disk* disk : std::array<Disk*, 2>{&real, &fake}) {
      if (what == 0) disk->commit();
      if (what == 1) disk->roll_back();
      if (what == 2) disk->erase(from, end);
      if (what > 2) disk->put(from, std::to_string(step));
      seen[disk == &real ? 0 : 1] = text_of(disk->scan(from, end)) +
                                    disk->get(end).value_or("none") +
                                    disk->last(from, end).value_or(Row{}).value;
    }
    ASSERT_EQ(seen[0], seen[1]);
    if (what == 0) committed = text_of(fake.scan(std::string(1, '\0'), "\xff"));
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
  SqliteDisk::salvage(dir_);
  const std::size_t kept = SqliteDisk(dir_, SqliteDisk::Access::read).scan("E", "F").size();
  EXPECT_LT(kept, kRows);
  EXPECT_GT(kept, kRows - 100);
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

TEST_F(DiskTest, AStoreOfALaterFormatIsRefused) {
  store_sim::FakeDisk disk;
  Archive(disk).put(Identity{kFormatVersion + 1});
  EXPECT_THROW(Archive(disk).identity(), BadInput);
}

}  // namespace
}  // namespace lastin
