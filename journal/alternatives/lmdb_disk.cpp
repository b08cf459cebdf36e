// LMDB as the collectors' engine, and the comparison with SQLite that ../storage-engine.md reports.
// From the repository's root, after `make test` and `apt-get install liblmdb-dev`:
//
//   g++ -std=c++20 -O2 -Isrc -Ibench/night journal/alternatives/lmdb_disk.cpp -o build/engines \
//     -Wl,--start-group $(find build -name 'liblastin_*.a' -o -name libsynthetic_night.a) \
//     -Wl,--end-group -llmdb -lsqlite3 -lzstd -lsodium -lfmt && build/engines build/engine-data
#include <fcntl.h>
#include <fmt/format.h>
#include <lmdb.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cmath>
#include <fstream>
#include <map>
#include <utility>

#include "record/batch.h"
#include "store/collector/archive.h"
#include "store/collector/sqlite_disk.h"
#include "synthetic_night.h"

namespace fs = std::filesystem;
using namespace lastin;

class LmdbDisk final : public Disk {
 public:
  LmdbDisk(const fs::path& dir, bool write) : dir_(dir), flags_(write ? 0 : MDB_RDONLY) {
    check(mdb_env_create(&env_));
    check(mdb_env_set_mapsize(env_, 1ULL << 40));
    check(mdb_env_open(env_, dir.c_str(), flags_ | MDB_NORDAHEAD, 0666));
  }
  ~LmdbDisk() override {
    roll_back();
    mdb_env_close(env_);
  }

  std::optional<std::string> get(std::string_view key) override {
    MDB_val k = val(key), v;
    MDB_txn* transaction = txn();
    if (!check(mdb_get(transaction, dbi_, &k, &v))) return std::nullopt;
    return text(v);
  }
  std::optional<Row> last(std::string_view from, std::string_view end) override {
    const Cursor at = cursor();
    MDB_val k = val(end), v;
    const bool later = check(mdb_cursor_get(at.get(), &k, &v, MDB_SET_RANGE));
    if (!check(mdb_cursor_get(at.get(), &k, &v, later ? MDB_PREV : MDB_LAST)) || text(k) < from) {
      return std::nullopt;
    }
    return Row{text(k), text(v)};
  }
  std::vector<Row> scan(std::string_view from, std::string_view end) override {
    const Cursor at = cursor();
    std::vector<Row> rows;
    MDB_val k = val(from), v;
    for (auto op = MDB_SET_RANGE; check(mdb_cursor_get(at.get(), &k, &v, op)) && text(k) < end;
         op = MDB_NEXT) {
      rows.push_back({text(k), text(v)});
    }
    return rows;
  }
  std::uint64_t size_bytes() override { return fs::file_size(dir_ / "data.mdb"); }
  void put(std::string_view key, std::string_view value) override {
    MDB_val k = val(key), v = val(value);
    MDB_txn* transaction = txn();
    check(mdb_put(transaction, dbi_, &k, &v, 0));
  }
  void erase(std::string_view from, std::string_view end) override {
    for (const Row& row : scan(from, end)) {
      MDB_val k = val(row.key);
      check(mdb_del(txn_, dbi_, &k, nullptr));
    }
  }
  void commit() override {
    if (txn_ != nullptr) check(mdb_txn_commit(std::exchange(txn_, nullptr)));
  }
  void roll_back() noexcept override {
    if (txn_ != nullptr) mdb_txn_abort(std::exchange(txn_, nullptr));
  }

 private:
  using Cursor = std::unique_ptr<MDB_cursor, decltype(&mdb_cursor_close)>;

  static bool check(int status) {
    if (status != 0 && status != MDB_NOTFOUND) throw DiskFailure(mdb_strerror(status));
    return status == 0;
  }
  static MDB_val val(std::string_view s) { return {s.size(), const_cast<char*>(s.data())}; }
  static std::string text(MDB_val v) { return {static_cast<char*>(v.mv_data), v.mv_size}; }
  MDB_txn* txn() {
    if (txn_ == nullptr) {
      check(mdb_txn_begin(env_, nullptr, flags_, &txn_));
      check(mdb_dbi_open(txn_, nullptr, 0, &dbi_));
    }
    return txn_;
  }
  Cursor cursor() {
    MDB_cursor* made = nullptr;
    MDB_txn* transaction = txn();
    check(mdb_cursor_open(transaction, dbi_, &made));
    return {made, mdb_cursor_close};
  }

  fs::path dir_;
  unsigned flags_;
  MDB_env* env_ = nullptr;
  MDB_txn* txn_ = nullptr;
  MDB_dbi dbi_ = 0;
};

namespace {

std::unique_ptr<Disk> open_disk(bool lmdb, const fs::path& dir, bool write) {
  if (lmdb) return std::make_unique<LmdbDisk>(dir, write);
  return std::make_unique<SqliteDisk>(dir,
                                      write ? SqliteDisk::Access::write : SqliteDisk::Access::read);
}

double seconds() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

double bytes_written() {
  std::ifstream io("/proc/self/io");
  for (std::string name, value; io >> name >> value;) {
    if (name == "wchar:") return std::stod(value);
  }
  return 0;
}

struct Traffic {
  const char* name;
  std::size_t logs, batch, batches_a_sync, syncs;
};

// Logs are drawn so that the n-th gets about 1/n of the first's share.
std::vector<Replica> fill(bool lmdb, const fs::path& dir, const Traffic& traffic, bool report) {
  fs::remove_all(dir);
  fs::create_directories(dir);
  bench::SyntheticNight night({});
  std::vector<std::string> batches;
  while (batches.size() * traffic.batch < 16'384) {
    std::vector<Record> records;
    while (records.size() < traffic.batch) records.push_back(night.next());
    batches.push_back(encode_batch(records));
  }
  std::vector<Replica> replicas;
  for (std::uint64_t log = 0; log < traffic.logs; ++log) {
    replicas.push_back(Replica::empty(
        {{RunId{log % 100}, BarrierId{log}}, {"step"}, {Slot{0}, Slot{1}, Slot{2}}}));
  }
  std::mt19937_64 random(1);
  const auto draw = [&]() -> Replica& {
    return replicas[std::pow(traffic.logs + 1, std::uniform_real_distribution()(random)) - 1];
  };
  auto disk = open_disk(lmdb, dir, true);
  std::vector<double> syncs;
  const double start = seconds(), written = bytes_written();
  for (std::size_t sync = 0, next = 0; sync < traffic.syncs; ++sync) {
    const double began = seconds();
    for (std::size_t i = 0; i < traffic.batches_a_sync; ++i) {
      Replica& replica = draw();
      const Entry entry{EntryKind::batch, replica.extent.end, traffic.batch,
                        batches[next++ % batches.size()]};
      Archive(*disk).append(replica, {&entry, 1});
      Archive(*disk).put(replica);
    }
    disk->commit();
    syncs.push_back(seconds() - began);
  }
  const double records = traffic.batch * traffic.batches_a_sync * traffic.syncs;
  const double rate = records / (seconds() - start), wrote = bytes_written() - written;
  disk.reset();
  disk = open_disk(lmdb, dir, false);
  std::vector<double> reads;
  while (reads.size() < 5000) {
    const Replica& replica = draw();
    const Generation at{random() % (raw(replica.extent.end) + 1)};
    const double began = seconds();
    if (Archive(*disk).read(replica, at, at + 1).damaged_at) std::abort();
    reads.push_back(seconds() - began);
  }
  std::ranges::sort(syncs);
  std::ranges::sort(reads);
  if (report) {
    fmt::print("| {} | {} | {:.0f} | {:.2f} | {:.0f} | {:.0f} | {:.0f} |\n", traffic.name,
               lmdb ? "LMDB" : "SQLite", rate, 1e3 * syncs[syncs.size() * 99 / 100],
               disk->size_bytes() / records, wrote / records, 1e6 * reads[reads.size() * 99 / 100]);
  }
  return replicas;
}

// Opens the disk as a collector would, reads everything, and writes a little.
int use(bool lmdb, const fs::path& dir, std::vector<Replica> replicas) try {
  alarm(5);
  close(STDERR_FILENO);
  const auto disk = open_disk(lmdb, dir, true);
  bool noticed = false;
  for (Replica& replica : replicas) {
    noticed |= Archive(*disk).replica(replica.log.id).items.empty();
    noticed |= Archive(*disk).read(replica, {}, replica.extent.end).damaged_at.has_value();
    const Entry entry{EntryKind::closing, replica.extent.end};
    Archive(*disk).append(replica, {&entry, 1});
  }
  disk->commit();
  return noticed ? 1 : 0;
} catch (const std::exception&) {
  return 1;
}

void flip_bits(bool lmdb, const fs::path& dir) {
  const std::vector<Replica> replicas = fill(lmdb, dir / "whole", {"", 20, 4, 10, 100}, false);
  const fs::path file = dir / "flipped" / (lmdb ? "data.mdb" : "store.db");
  std::mt19937_64 random(2);
  std::map<std::string, int> outcomes;
  for (int trial = 0; trial < 500; ++trial) {
    fs::remove_all(dir / "flipped");
    fs::copy(dir / "whole", dir / "flipped");
    const int fd = open(file.c_str(), O_RDWR);
    for (int flip = 0; flip < 20; ++flip) {
      const off_t at = random() % fs::file_size(file);
      char byte = 0;
      if (pread(fd, &byte, 1, at) != 1 || pwrite(fd, &(byte ^= 1 << random() % 8), 1, at) != 1)
        std::abort();
    }
    close(fd);
    if (fork() == 0) _exit(use(lmdb, dir / "flipped", replicas));
    int status = 0;
    wait(&status);
    ++outcomes[WIFSIGNALED(status) ? "crashed or hung" : status == 0 ? "harmless" : "reported"];
  }
  for (const auto& [outcome, count] : outcomes)
    fmt::print("{}: {} {}\n", lmdb ? "LMDB" : "SQLite", count, outcome);
}

}  // namespace

int main(int /*argc*/, char** argv) {
  fmt::print(
      "| Traffic | Engine | Records/s | Sync p99 ms | Bytes/record | Written/record | Read p99 us "
      "|\n");
  for (const Traffic& traffic : {Traffic{"1 barrier, 4 a sync", 1, 4, 1, 10'000},
                                 Traffic{"1,000 barriers, 200 batches of 4", 1000, 4, 200, 500},
                                 Traffic{"10 barriers, 16 batches of 256", 10, 256, 16, 500}}) {
    for (const bool lmdb : {false, true}) fill(lmdb, argv[1], traffic, true);
  }
  for (const bool lmdb : {false, true}) flip_bits(lmdb, argv[1]);
}
