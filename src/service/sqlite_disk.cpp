#include "service/sqlite_disk.h"

#include <fmt/format.h>
#include <sqlite3.h>
#include <unistd.h>

#include "store/checksum.h"

namespace lastin {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kFile = "store.db";
constexpr std::string_view kDamagedFile = "damaged.db";
constexpr int kBusyMs = 2000;

fs::path with_suffix(const fs::path& path, std::string_view suffix) {
  return fs::path(path) += suffix;
}

std::uint64_t size_or_zero(const fs::path& path) {
  std::error_code absent;
  const std::uint64_t size = fs::file_size(path, absent);
  return absent ? 0 : size;
}

// SQLite reads a database through two files beside it. Collectors leave them there; if a copy has
// lost them and they cannot be made, then nothing can be writing either.
std::string uri_of(const fs::path& path) {
  std::string uri = "file:";
  for (const unsigned char byte : fs::absolute(path).string()) uri += fmt::format("%{:02x}", byte);
  const bool frozen = access(path.parent_path().c_str(), W_OK) != 0 &&
                      size_or_zero(with_suffix(path, "-wal")) == 0 &&
                      (access(with_suffix(path, "-wal").c_str(), R_OK) != 0 ||
                       access(with_suffix(path, "-shm").c_str(), R_OK) != 0);
  return frozen ? uri + "?immutable=1" : uri;
}

std::string column(sqlite3_stmt* statement, int index) {
  const auto* bytes = static_cast<const char*>(sqlite3_column_blob(statement, index));
  return bytes == nullptr ? std::string()
                          : std::string(bytes, sqlite3_column_bytes(statement, index));
}

}  // namespace

void SqliteDisk::Close::operator()(sqlite3* db) const { sqlite3_close(db); }
void SqliteDisk::Close::operator()(sqlite3_stmt* statement) const { sqlite3_finalize(statement); }

SqliteDisk::SqliteDisk(const fs::path& dir, Access access) : SqliteDisk(dir, kFile, access) {}

SqliteDisk::SqliteDisk(const fs::path& dir, std::string_view file, Access access)
    : path_(dir / file), access_(access) {
  const int mode =
      access == Access::write ? SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE : SQLITE_OPEN_READONLY;
  sqlite3* db = nullptr;
  const int status = sqlite3_open_v2(uri_of(path_).c_str(), &db,
                                     mode | SQLITE_OPEN_URI | SQLITE_OPEN_NOMUTEX, nullptr);
  db_.reset(db);
  check(status);
  sqlite3_busy_timeout(db, kBusyMs);
  int keep_side_files = 1;
  sqlite3_file_control(db, "main", SQLITE_FCNTL_PERSIST_WAL, &keep_side_files);
  execute("PRAGMA cell_size_check = ON; PRAGMA cache_size = -512");
  if (access == Access::write) {
    // Debian's default for secure_delete would overwrite each freed page.
    if (size_or_zero(path_) == 0) execute("PRAGMA auto_vacuum = FULL");
    execute(
        "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA journal_size_limit = 8000000;"
        "PRAGMA cache_size = -8192; PRAGMA secure_delete = OFF;"
        "CREATE TABLE IF NOT EXISTS rows (key BLOB NOT NULL UNIQUE, value BLOB NOT NULL)");
    // This first syncs what a killed collector had written but not synced, before this one vouches
    // for it. The rest of a checkpoint can wait until there is room.
    const int checkpoint = sqlite3_wal_checkpoint(db, "main");
    if (checkpoint != SQLITE_FULL && checkpoint != SQLITE_BUSY) check(checkpoint);
    if (sqlite3_db_readonly(db, "main") == 1) check(SQLITE_READONLY);
    sqlite3_wal_hook(db, after_commit, this);
    put_ = prepare("INSERT INTO rows VALUES (?1, ?2) ON CONFLICT (key) DO UPDATE SET value = ?2");
    erase_ = prepare("DELETE FROM rows WHERE key >= ?1 AND key < ?2");
  }
  get_ = prepare("SELECT key, value FROM rows WHERE key = ?1");
  last_ =
      prepare("SELECT key, value FROM rows WHERE key >= ?1 AND key < ?2 ORDER BY key DESC LIMIT 1");
  scan_ = prepare("SELECT key, value FROM rows WHERE key >= ?1 AND key < ?2 ORDER BY key");
}

SqliteDisk::~SqliteDisk() {
  if (access_ == Access::read) return;
  // An empty log spares the next reader from reading it all.
  roll_back();
  sqlite3_busy_timeout(db_.get(), 50);
  sqlite3_wal_checkpoint_v2(db_.get(), nullptr, SQLITE_CHECKPOINT_TRUNCATE, nullptr, nullptr);
}

bool SqliteDisk::exists_in(const fs::path& dir) { return size_or_zero(dir / kFile) > 0; }

void SqliteDisk::check_structure() {
  // What the cache holds says nothing about the file.
  sqlite3_db_release_memory(db_.get());
  const std::vector<Row> faults = run(prepare("SELECT *, '' FROM pragma_integrity_check(1)"), {});
  if (faults.empty() || faults[0].key != "ok") check(SQLITE_CORRUPT);
}

bool SqliteDisk::moved() const {
  int has_moved = 0;
  sqlite3_file_control(db_.get(), "main", SQLITE_FCNTL_HAS_MOVED, &has_moved);
  return has_moved != 0;
}

void SqliteDisk::check(int status) const {
  if (status == SQLITE_OK || status == SQLITE_ROW || status == SQLITE_DONE) return;
  const std::string what = fmt::format("{}: {}", path_.string(), sqlite3_errstr(status));
  // The statements are fixed and right, so only damage can make them wrong.
  for (const int damage :
       {SQLITE_CORRUPT, SQLITE_NOTADB, SQLITE_ERROR, SQLITE_CONSTRAINT, SQLITE_TOOBIG}) {
    if (status == damage) throw DiskCorrupt(what);
  }
  // So it seems when the file's version number is damaged.
  if (status == SQLITE_READONLY && access(path_.c_str(), W_OK) == 0) throw DiskCorrupt(what);
  throw DiskFailure(what);
}

void SqliteDisk::execute(const char* sql) {
  check(sqlite3_exec(db_.get(), sql, nullptr, nullptr, nullptr));
}

SqliteDisk::Statement SqliteDisk::prepare(const char* sql) {
  sqlite3_stmt* statement = nullptr;
  check(sqlite3_prepare_v2(db_.get(), sql, -1, &statement, nullptr));
  return Statement(statement);
}

std::vector<Row> SqliteDisk::run(const Statement& statement,
                                 std::initializer_list<std::string_view> values) {
  int index = 0;
  for (const std::string_view value : values) {
    check(sqlite3_bind_blob64(statement.get(), ++index, value.data(), value.size(), SQLITE_STATIC));
  }
  std::vector<Row> rows;
  while (sqlite3_step(statement.get()) == SQLITE_ROW) {
    rows.push_back({column(statement.get(), 0), column(statement.get(), 1)});
  }
  check(sqlite3_reset(statement.get()));
  return rows;
}

std::optional<std::string> SqliteDisk::get(std::string_view key) {
  std::vector<Row> rows = run(get_, {key});
  if (rows.empty()) return std::nullopt;
  return std::move(rows[0].value);
}

std::optional<Row> SqliteDisk::last(std::string_view from, std::string_view end) {
  std::vector<Row> rows = run(last_, {from, end});
  if (rows.empty()) return std::nullopt;
  return std::move(rows[0]);
}

std::vector<Row> SqliteDisk::scan(std::string_view from, std::string_view end) {
  return run(scan_, {from, end});
}

std::uint64_t SqliteDisk::size_bytes() {
  return size_or_zero(path_) + size_or_zero(with_suffix(path_, "-wal"));
}

// After a crash, the first reader reads the whole log, so it is kept short while that is cheap.
int SqliteDisk::after_commit(void* self, sqlite3* db, const char* name, int log_pages) {
  constexpr int kShortPages = 48;
  constexpr int kLongPages = 1500;
  auto& last = static_cast<SqliteDisk*>(self)->checkpointed_at_;
  const auto now = std::chrono::steady_clock::now();
  if (log_pages >= (now - last > std::chrono::milliseconds(500) ? kShortPages : kLongPages)) {
    sqlite3_wal_checkpoint(db, name);
    last = now;
  }
  return SQLITE_OK;
}

void SqliteDisk::begin() {
  if (sqlite3_get_autocommit(db_.get()) != 0) execute("BEGIN IMMEDIATE");
}

void SqliteDisk::put(std::string_view key, std::string_view value) {
  begin();
  run(put_, {key, value});
}

void SqliteDisk::erase(std::string_view from, std::string_view end) {
  begin();
  run(erase_, {from, end});
}

void SqliteDisk::commit() {
  if (sqlite3_get_autocommit(db_.get()) == 0) execute("COMMIT");
  // What is synced to a file that has lost its name would be gone at the next start.
  if (moved()) throw DiskCorrupt(fmt::format("{} has been removed or replaced", path_.string()));
}

void SqliteDisk::roll_back() noexcept {
  sqlite3_exec(db_.get(), "ROLLBACK", nullptr, nullptr, nullptr);
}

void SqliteDisk::copy_whole_rows(Disk& into) {
  constexpr std::uint64_t kRowsACommit = 1024;
  constexpr std::int64_t kLongestLeap = 1LL << 40;
  const Statement next =
      prepare("SELECT key, value, rowid FROM rows WHERE rowid > ?1 ORDER BY rowid");
  std::uint64_t copied = 0;
  // After an error, leap further and further ahead, until rows can be read again.
  for (std::int64_t after = 0, leap = 1; leap < kLongestLeap; after += leap, leap *= 2) {
    sqlite3_bind_int64(next.get(), 1, after);
    while (sqlite3_step(next.get()) == SQLITE_ROW) {
      const Row row{column(next.get(), 0), column(next.get(), 1)};
      if (!without_checksum(row.key, row.value)) continue;
      into.put(row.key, row.value);
      if (++copied % kRowsACommit == 0) into.commit();
      const std::int64_t id = sqlite3_column_int64(next.get(), 2);
      if (id > after && id < kLongestLeap) after = id, leap = 1;
    }
    if (sqlite3_reset(next.get()) == SQLITE_OK) break;
  }
}

void SqliteDisk::salvage(const fs::path& dir) {
  fs::create_directories(dir);
  for (const std::string_view suffix : {"", "-wal", "-shm"}) {
    std::error_code absent;
    fs::remove(with_suffix(dir / kDamagedFile, suffix));
    fs::rename(with_suffix(dir / kFile, suffix), with_suffix(dir / kDamagedFile, suffix), absent);
  }
  SqliteDisk fresh(dir, Access::write);
  try {
    SqliteDisk(dir, kDamagedFile, Access::read).copy_whole_rows(fresh);
  } catch (const DiskFailure&) {
    // What could not be copied comes from the peers.
  }
  fresh.commit();
}

}  // namespace lastin
