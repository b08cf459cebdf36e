// A Disk in one SQLite file with a write-ahead log, so that other threads and processes can read
// it while its collector writes.
#pragma once

#include <atomic>
#include <chrono>
#include <filesystem>
#include <memory>
#include <span>

#include "store/collector/disk.h"

struct sqlite3;
struct sqlite3_stmt;

namespace lastin {

inline constexpr const char* kDataFile = "store.db";

struct ImageSource;

// SQLite has taken a failed read for damage.
class DiskUnread : public DiskCorrupt {
 public:
  using DiskCorrupt::DiskCorrupt;
};

// It throws DiskCorrupt only on evidence of damage. Any other error is a plain DiskFailure.
class SqliteDisk final : public Disk {
 public:
  // `dir` is the collector's folder. Hold its lock (store/collector/folder.h) even to read, since
  // SQLite then writes side files. Others use store/collector/disk_snapshot.h. Throws DiskFailure.
  SqliteDisk(const std::filesystem::path& dir, Access access);
  // Another file of that folder.
  SqliteDisk(const std::filesystem::path& dir, std::string_view file, Access access);
  // One to read, which touches no file. `file` is for messages.
  SqliteDisk(std::filesystem::path file, ImageSource& source);
  ~SqliteDisk() override;

  // The one to read.
  static std::filesystem::path file_in(const std::filesystem::path& dir);
  // False only if it surely does not.
  static bool exists_in(const std::filesystem::path& dir);
  // Reads the file in order, leaving the disk mostly free. A check reads it page by page and cannot
  // be stopped, which without this takes minutes on a slow disk. Returns false if it was cancelled.
  bool read_into_cache(const std::atomic<bool>& cancelled);
  // Reads the whole file, and throws DiskCorrupt if the engine's own structure is damaged.
  void check_structure();
  // Copies the rows that can be reached and pass their checksums, and commits now and then.
  void copy_whole_rows(Disk& into);
  // Whether that passed over any because a read failed.
  [[nodiscard]] bool left_out_unread() const { return left_out_unread_; }
  // Afterwards the main file alone holds all that was committed.
  void empty_log();

  // Throws DiskCorrupt if the file has moved, and forgets its cache if the file has been written.
  bool refresh() override;
  std::optional<std::string> get(std::string_view key) override;
  std::optional<Row> last(std::string_view from, std::string_view end) override;
  std::vector<Row> scan(std::string_view from, std::string_view end) override;
  std::uint64_t size_bytes() override;
  void put(std::string_view key, std::string_view value) override;
  void erase(std::string_view from, std::string_view end) override;
  void commit() override;
  void roll_back() noexcept override;
  void shrink() override;

 private:
  struct Close {
    void operator()(sqlite3* db) const;
    void operator()(sqlite3_stmt* statement) const;
  };
  using Statement = std::unique_ptr<sqlite3_stmt, Close>;

  void connect(const std::string& uri);
  [[nodiscard]] int failed_call() const;
  void check(int status) const;
  bool read_bytes(std::span<unsigned char> into, std::int64_t at);
  void check_header();
  void check_name() const;
  void prepare_to_write();
  void execute(const char* sql);
  Statement prepare(const char* sql);
  std::vector<Row> run(const Statement& statement, std::initializer_list<std::string_view> values);
  void begin();
  static int after_commit(void* self, sqlite3* db, const char* name, int log_pages);
  void copy_whole_rows(const char* select, Disk& into);

  std::filesystem::path path_;
  Access access_;
  bool left_out_unread_ = false;
  std::chrono::steady_clock::time_point checkpointed_at_;
  std::filesystem::file_time_type written_at_;
  std::unique_ptr<sqlite3, Close> db_;
  Statement get_;
  Statement last_;
  Statement scan_;
  Statement put_;
  Statement put_in_catalogue_;
  Statement erase_;
};

}  // namespace lastin
