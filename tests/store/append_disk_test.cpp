#include "store/collector/append_disk.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <fstream>

#include "disk_change.h"
#include "fake_disk.h"
#include "faulty_disk.h"
#include "os/small_file.h"
#include "store/collector/rows.h"

namespace lastin {
namespace {

class AppendDiskTest : public testing::Test {
 public:
  AppendDiskTest() { put_file(file_, ""); }
  ~AppendDiskTest() override {
    for (const auto& path : {file_, copy_}) std::filesystem::remove(path);
  }

  static std::string all_of(Disk& disk) {
    std::string text;
    for (const Row& row : disk.scan("", "\xff")) text += row.key + "=" + row.value + ";";
    return text;
  }

  std::string read_copy(const std::string& bytes) const {
    put_file(copy_, bytes);
    AppendDisk disk(copy_, Disk::Access::read);
    return all_of(disk);
  }

  // Gives what it held at each size.
  std::map<std::uint64_t, std::string> fill(int commits, std::size_t value_bytes) const {
    std::map<std::uint64_t, std::string> held{{0, ""}};
    AppendDisk disk(file_, Disk::Access::write);
    for (int commit = 0; commit < commits; ++commit) {
      disk.put(std::to_string(commit % 7), std::string(value_bytes, static_cast<char>(commit + 1)));
      disk.erase(std::to_string(commit % 3), std::to_string(commit % 3) + "!");
      disk.commit();
      held[disk.size_bytes()] = all_of(disk);
    }
    return held;
  }

  const std::string file_ = testing::TempDir() + "lastin-rows-" + std::to_string(getpid());
  const std::string copy_ = file_ + "-copy";
};

TEST_F(AppendDiskTest, ItBehavesAsTheFakeDiskDoesForItsWriterAndForReaders) {
  AppendDisk real(file_, Disk::Access::write);
  AppendDisk follower(file_, Disk::Access::read);
  store_sim::FakeDisk fake;
  std::mt19937_64 random(1);
  const auto key = [&] { return std::string(1 + random() % 2, "abcdefgh"[random() % 8]); };
  for (int step = 0; step < 1500; ++step) {
    const auto change = DiskChange::draw(random, key);
    const auto& [from, end, what] = change;
    std::array<std::string, 2> seen;
    for (Disk* disk : std::array<Disk*, 2>{&real, &fake}) {
      change.apply(*disk, std::string(step, 'x'));
      seen[disk == &real ? 0 : 1] = all_of(*disk) + disk->get(end).value_or("none") +
                                    disk->last(from, end).value_or(Row{}).key;
    }
    ASSERT_EQ(seen[0], seen[1]);
    if (!change.commits()) continue;
    AppendDisk cold(file_, Disk::Access::read);
    follower.put("in memory", "");
    if (!follower.refresh()) follower.roll_back();
    ASSERT_EQ(all_of(cold), all_of(fake));
    ASSERT_EQ(all_of(follower), all_of(fake));
  }
  EXPECT_GT(real.size_bytes(), 300'000U);  // So it has indexes.
}

TEST_F(AppendDiskTest, SoItDoesWithThousandsOfKeys) {
  AppendDisk real(file_, Disk::Access::write);
  store_sim::FakeDisk fake;
  std::mt19937_64 random(1);
  const auto key = [](std::uint64_t number) { return rows::key(rows::kEntries, {number}); };
  for (int step = 1; step <= 12'000; ++step) {
    const std::uint64_t number = random() % 3'000;
    const std::string from = key(number);
    const std::string end = key(number + random() % (step % 200 == 0 ? 300 : 4));
    std::array<std::string, 2> seen;
    for (Disk* disk : std::array<Disk*, 2>{&real, &fake}) {
      std::string& text = seen[disk == &real ? 0 : 1];
      step % 5 == 0 ? disk->erase(from, end) : disk->put(from, std::to_string(step) + key(step));
      if (step % 250 == 0) step % 750 == 0 ? disk->roll_back() : disk->commit();
      text = disk->get(end).value_or("none") + disk->last("", end).value_or(Row{}).value +
             disk->last(from, end).value_or(Row{}).key;
      for (const Row& row : disk->scan(from, key(number + 9))) text += row.key + row.value;
    }
    ASSERT_EQ(seen[0], seen[1]) << step;
  }
  AppendDisk cold(file_, Disk::Access::read);
  EXPECT_EQ(all_of(real), all_of(fake));
  EXPECT_EQ(all_of(cold), all_of(fake));
  EXPECT_GT(real.size_bytes(), 128U << 10);
}

// A sanitizer has its own allocator.
extern "C" [[gnu::weak]] std::size_t __sanitizer_get_current_allocated_bytes();  // NOLINT

TEST_F(AppendDiskTest, ARowTakesAFewBytesOfMemoryInItsWriterAndInAReader) {
  const auto allocated_bytes = [] {
    return __sanitizer_get_current_allocated_bytes != nullptr
               ? __sanitizer_get_current_allocated_bytes()
               : mallinfo2().uordblks + mallinfo2().hblkhd;
  };
  constexpr std::uint64_t kRows = 10'000;
  AppendDisk writer(file_, Disk::Access::write);
  AppendDisk follower(file_, Disk::Access::read);
  const std::size_t before = allocated_bytes();
  for (std::uint64_t row = 1; row <= kRows; ++row) {
    writer.put(rows::key(rows::kEntries, {7, row % 3, 100 * row}), "value");
    if (row % 500 != 0) continue;
    writer.commit();
    follower.refresh();
  }
  EXPECT_LT(allocated_bytes() - before, 2 * kRows * 24);
}

TEST_F(AppendDiskTest, EveryPrefixAndEveryTornEndReadsAsAnEarlierCommit) {
  const auto held = fill(10, 5);
  const std::string bytes = get_file(file_);
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    const auto next = held.upper_bound(size);
    const std::string& expected = std::prev(next)->second;
    ASSERT_EQ(read_copy(bytes.substr(0, size)), expected) << size;
    if (size < 16 || bytes[size] == 0) continue;
    std::string holed = bytes.substr(0, next->first);
    holed[size] = 0;
    ASSERT_EQ(read_copy(holed), expected) << size;
  }
}

TEST_F(AppendDiskTest, AHeaderThatIsAheadOrDamagedOnlyCostsTime) {
  const auto held = fill(40, 10'000);
  std::string bytes = get_file(file_);
  const auto& [size, early] = *std::next(held.begin(), 20);
  EXPECT_EQ(read_copy(bytes.substr(0, size)), early);
  bytes[3] ^= 1;
  EXPECT_EQ(read_copy(bytes), held.rbegin()->second);
}

TEST_F(AppendDiskTest, DamageBeforeTheEndIsNotTakenForTheEnd) {
  const auto held = fill(10, 5);
  std::string bytes = get_file(file_);
  bytes[std::next(held.begin(), 5)->first - 1] ^= 1;
  EXPECT_THROW(read_copy(bytes), DiskCorrupt);
}

TEST_F(AppendDiskTest, AFailedCommitThatAReaderHasSeenIsKeptByTheNextWriter) {
  AppendDisk first(file_, Disk::Access::write);
  first.put("seen", "1");
  static int calls = 0;
  calls = 0;
  const auto before = std::exchange(faulty_disk_hook, [] { return ++calls == 2 ? EIO : 0; });
  EXPECT_THROW(first.commit(), DiskCorrupt);
  faulty_disk_hook = before;
  AppendDisk reader(file_, Disk::Access::read);
  EXPECT_EQ(all_of(reader), "seen=1;");

  AppendDisk second(file_, Disk::Access::write);
  second.put("then", "2");
  second.commit();
  reader.refresh();
  EXPECT_EQ(all_of(reader), "seen=1;then=2;");
}

TEST_F(AppendDiskTest, AFailedCommitIsWrittenAgainEvenIfAnIndexFollowsIt) {
  constexpr std::uint64_t kValueBytes = 200'000;
  const auto bytes_written = [] {
    std::string word;
    std::uint64_t count = 0;
    for (std::ifstream io("/proc/thread-self/io"); io >> word >> count && word != "wchar:";) {
    }
    return count;
  };
  AppendDisk first(file_, Disk::Access::write);
  first.put("large", std::string(kValueBytes, 'x'));
  static int calls = 0;
  calls = 0;
  const auto hook = std::exchange(faulty_disk_hook, [] { return ++calls == 2 ? EIO : 0; });
  EXPECT_THROW(first.commit(), DiskCorrupt);
  faulty_disk_hook = hook;
  const std::uint64_t before = bytes_written();
  const AppendDisk second(file_, Disk::Access::write);
  EXPECT_GT(bytes_written() - before, kValueBytes);
}

}  // namespace
}  // namespace lastin
