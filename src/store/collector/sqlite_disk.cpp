#include "store/collector/sqlite_disk.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sqlite3.h>
#include <unistd.h>

#include <thread>
#include <utility>

#include "os/small_file.h"
#include "store/collector/image_vfs.h"
#include "store/collector/repair.h"
#include "store/collector/rows.h"

namespace lastin {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kTable = "rows (key BLOB NOT NULL UNIQUE, value BLOB NOT NULL)";
constexpr int kBusyMs = 2000;

fs::path with_suffix(const fs::path& path, std::string_view suffix) {
  return fs::path(path) += suffix;
}

std::uint64_t size_or_zero(const fs::path& path) {
  std::error_code absent;
  const std::uint64_t size = fs::file_size(path, absent);
  return absent ? 0 : size;
}

// A repair that is committed is whole, and no side files may be left under its name.
std::string uri_of(const fs::path& path) {
  std::string uri = "file:";
  for (const unsigned char byte : fs::absolute(path).string()) uri += fmt::format("%{:02x}", byte);
  return path.filename() == kRepairedFile ? uri + "?immutable=1" : uri;
}

std::string_view current_file(const fs::path& dir, SqliteDisk::Access access) {
  if (access == SqliteDisk::Access::write) finish_repair(dir);
  return size_or_zero(dir / kRepairedFile) > 0 ? kRepairedFile : kDataFile;
}

std::string column(sqlite3_stmt* statement, int index) {
  if (index >= sqlite3_column_count(statement)) return {};
  const auto* bytes = static_cast<const char*>(sqlite3_column_blob(statement, index));
  return bytes == nullptr ? std::string()
                          : std::string(bytes, sqlite3_column_bytes(statement, index));
}

}  // namespace

void SqliteDisk::Close::operator()(sqlite3* db) const { sqlite3_close(db); }
void SqliteDisk::Close::operator()(sqlite3_stmt* statement) const { sqlite3_finalize(statement); }

SqliteDisk::SqliteDisk(const fs::path& dir, Access access)
    : SqliteDisk(dir, current_file(dir, access), access) {}

SqliteDisk::SqliteDisk(const fs::path& dir, std::string_view file, Access access)
    : path_(dir / file), access_(access) {
  // SQLite gives its side files to the owner of this one.
  if (access == Access::write) open_in_shared_folder(path_, O_WRONLY | O_EXCL, 0644);
  connect(uri_of(path_));
}

SqliteDisk::SqliteDisk(fs::path file, ImageSource& source)
    : path_(std::move(file)), access_(Access::read) {
  connect(uri_of(source));
}

void SqliteDisk::connect(const std::string& uri) {
  const int mode =
      access_ == Access::write ? SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE : SQLITE_OPEN_READONLY;
  sqlite3* db = nullptr;
  const int status =
      sqlite3_open_v2(uri.c_str(), &db, mode | SQLITE_OPEN_URI | SQLITE_OPEN_NOMUTEX, nullptr);
  db_.reset(db);
  check(status);
  sqlite3_busy_timeout(db, kBusyMs);
  // A start then needs no new file.
  int keep_side_files = 1;
  sqlite3_file_control(db, "main", SQLITE_FCNTL_PERSIST_WAL, &keep_side_files);
  check_header();
  execute("PRAGMA cell_size_check = ON; PRAGMA cache_size = -512");
  if (access_ == Access::write) prepare_to_write();
  const auto schema = run(prepare("SELECT name, sql FROM sqlite_master WHERE name = 'rows'"), {});
  if (schema.empty() || schema[0].value != fmt::format("CREATE TABLE {}", kTable)) {
    check(SQLITE_CORRUPT);
  }
  if (access_ == Access::write) {
    put_ = prepare("INSERT INTO rows VALUES (?1, ?2) ON CONFLICT (key) DO UPDATE SET value = ?2");
    // A start reads the whole catalogue. With negative row ids it lies together, in few pages.
    put_in_catalogue_ = prepare(
        "INSERT INTO rows (rowid, key, value) "
        "VALUES (min(0, coalesce((SELECT min(rowid) FROM rows), 0)) - 1, ?1, ?2) "
        "ON CONFLICT (key) DO UPDATE SET value = ?2");
    erase_ = prepare("DELETE FROM rows WHERE key >= ?1 AND key < ?2");
  }
  get_ = prepare("SELECT key, value FROM rows WHERE key = ?1");
  last_ =
      prepare("SELECT key, value FROM rows WHERE key >= ?1 AND key < ?2 ORDER BY key DESC LIMIT 1");
  scan_ = prepare("SELECT key, value FROM rows WHERE key >= ?1 AND key < ?2 ORDER BY key");
}

// Through SQLite, since closing a descriptor of our own would drop its locks.
bool SqliteDisk::read_bytes(std::span<unsigned char> into, std::int64_t at) {
  sqlite3_file* file = nullptr;
  check(sqlite3_file_control(db_.get(), "main", SQLITE_FCNTL_FILE_POINTER, &file));
  return file->pMethods->xRead(file, into.data(), static_cast<int>(into.size()), at) == SQLITE_OK;
}

// SQLite takes a damaged version number for a later version's, and reports no damage.
void SqliteDisk::check_header() {
  constexpr std::size_t kWriteVersionAt = 18;
  constexpr std::size_t kSchemaFormatAt = 47;
  std::array<unsigned char, kSchemaFormatAt + 1> header{};
  if (read_bytes(header, 0) && (header[kWriteVersionAt] > 2 || header[kSchemaFormatAt] > 4)) {
    check(SQLITE_CORRUPT);
  }
}

void SqliteDisk::prepare_to_write() {
  if (size_or_zero(path_) == 0) execute("PRAGMA auto_vacuum = FULL");
  // Debian's default for secure_delete would overwrite each freed page.
  execute(
      "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA journal_size_limit = 8000000;"
      "PRAGMA cache_size = -8192; PRAGMA secure_delete = OFF");
  execute(fmt::format("CREATE TABLE IF NOT EXISTS {}", kTable).c_str());
  if (sqlite3_db_readonly(db_.get(), "main") == 1) check(SQLITE_READONLY);
  // What a killed collector had written may not be synced, and this one will vouch for it. A
  // checkpoint would do that too, but takes seconds on a slow disk.
  const fs::path log = with_suffix(path_, "-wal");
  if (fdatasync(Fd(open(log.c_str(), O_RDONLY | O_CLOEXEC)).get()) != 0) check(SQLITE_IOERR);
  sync_names(log);
  sqlite3_wal_hook(db_.get(), after_commit, this);
}

SqliteDisk::~SqliteDisk() {
  if (access_ == Access::read) return;
  // An empty log spares the next reader from reading it all.
  roll_back();
  shrink();
}

void SqliteDisk::shrink() {
  sqlite3_busy_timeout(db_.get(), 50);
  sqlite3_wal_checkpoint_v2(db_.get(), nullptr, SQLITE_CHECKPOINT_TRUNCATE, nullptr, nullptr);
  sqlite3_busy_timeout(db_.get(), kBusyMs);
}

void SqliteDisk::empty_log() {
  check(sqlite3_wal_checkpoint_v2(db_.get(), "main", SQLITE_CHECKPOINT_TRUNCATE, nullptr, nullptr));
}

fs::path SqliteDisk::file_in(const fs::path& dir) { return dir / current_file(dir, Access::read); }

bool SqliteDisk::exists_in(const fs::path& dir) {
  std::error_code failure;
  const std::uint64_t size = fs::file_size(file_in(dir), failure);
  return failure ? failure != std::errc::no_such_file_or_directory &&
                       failure != std::errc::not_a_directory
                 : size > 0;
}

bool SqliteDisk::read_into_cache(const std::atomic<bool>& cancelled) {
  constexpr std::int64_t kPieceBytes = 64 << 10;
  std::vector<unsigned char> piece(kPieceBytes);
  for (std::int64_t at = 0; !cancelled; at += kPieceBytes) {
    const auto start = std::chrono::steady_clock::now();
    if (!read_bytes(piece, at)) return true;
    std::this_thread::sleep_for(3 * (std::chrono::steady_clock::now() - start));
  }
  return false;
}

void SqliteDisk::check_structure() {
  // What the cache holds says nothing about the file.
  sqlite3_db_release_memory(db_.get());
  const std::vector<Row> faults = run(prepare("PRAGMA integrity_check(1)"), {});
  if (!faults.empty() && faults[0].key == "ok") return;
  // A page that could not be read is listed as a fault too. Only EIO blames the medium.
  const int error = failed_call();
  check(faults.empty() || (error != 0 && error != EIO) ? SQLITE_IOERR : SQLITE_CORRUPT);
}

// The errno of the last call on the file or its log that failed, or 0.
int SqliteDisk::failed_call() const {
  int error = 0;
  for (const int which : {SQLITE_FCNTL_FILE_POINTER, SQLITE_FCNTL_JOURNAL_POINTER}) {
    sqlite3_file* file = nullptr;
    sqlite3_file_control(db_.get(), "main", which, &file);
    if (error == 0 && file != nullptr && file->pMethods != nullptr)
      file->pMethods->xFileControl(file, SQLITE_FCNTL_LAST_ERRNO, &error);
  }
  return error;
}

void SqliteDisk::check(int status) const {
  if (status == SQLITE_OK || status == SQLITE_ROW || status == SQLITE_DONE) return;
  const char* const cause =
      status == SQLITE_ERROR ? sqlite3_errmsg(db_.get()) : sqlite3_errstr(status);
  const std::string what = fmt::format("{}: {}", path_.string(), cause);
  if (status != SQLITE_CORRUPT && status != SQLITE_NOTADB) throw DiskFailure(what);
  if (failed_call() != 0) throw DiskUnread(what);
  throw DiskCorrupt(what);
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
  if (log_pages >= (now - last > std::chrono::seconds(4) ? kShortPages : kLongPages)) {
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
  run(rows::in_catalogue(key) ? put_in_catalogue_ : put_, {key, value});
}

void SqliteDisk::erase(std::string_view from, std::string_view end) {
  begin();
  run(erase_, {from, end});
}

void SqliteDisk::commit() {
  if (sqlite3_get_autocommit(db_.get()) == 0) execute("COMMIT");
  check_name();
}

// What is in a file that has lost its name would be gone at the next start.
void SqliteDisk::check_name() const {
  int moved = 0;
  sqlite3_file_control(db_.get(), "main", SQLITE_FCNTL_HAS_MOVED, &moved);
  if (moved != 0) throw DiskCorrupt(fmt::format("{} has been removed or replaced", path_.string()));
}

bool SqliteDisk::refresh() {
  check_name();
  std::error_code gone;
  const fs::file_time_type now = fs::last_write_time(path_, gone);
  if (std::exchange(written_at_, now) != now) sqlite3_db_release_memory(db_.get());
  return false;
}

void SqliteDisk::roll_back() noexcept {
  sqlite3_exec(db_.get(), "ROLLBACK", nullptr, nullptr, nullptr);
}

void SqliteDisk::copy_whole_rows(Disk& into) {
  copy_whole_rows("SELECT key, value, -rowid FROM rows WHERE rowid <= -?1 ORDER BY rowid DESC",
                  into);
  copy_whole_rows("SELECT key, value, rowid FROM rows WHERE rowid >= ?1 ORDER BY rowid", into);
}

void SqliteDisk::copy_whole_rows(const char* select, Disk& into) {
  constexpr std::uint64_t kRowsACommit = 1024;
  constexpr std::int64_t kPastAllIds = 1LL << 40;
  constexpr std::int64_t kFailedIdsALeap = 256;
  const Statement next = prepare(select);
  std::uint64_t copied = 0;
  // After an error it tries the same id again, and then the next ones. Damage may hide any number
  // of ids, so its leaps grow, and one that lands past the damage is gone over again in short ones.
  for (std::int64_t from = 0, leap = 0, failed_ids = 0; from < kPastAllIds; from += leap) {
    sqlite3_bind_int64(next.get(), 1, from);
    while (sqlite3_step(next.get()) == SQLITE_ROW) {
      const Row row{column(next.get(), 0), column(next.get(), 1)};
      if (!without_checksum(row.key, row.value)) continue;
      if (leap > 1) break;
      into.put(row.key, row.value);
      if (++copied % kRowsACommit == 0) into.commit();
      const std::int64_t id = sqlite3_column_int64(next.get(), 2);
      if (id >= from && id < kPastAllIds) from = id + 1, failed_ids = 0;
    }
    const int status = sqlite3_reset(next.get());
    if (status == SQLITE_OK && leap > 1) {
      from -= leap;
      leap = failed_ids = 1;
      continue;
    }
    // A damaged length gives the second.
    if (status != SQLITE_CORRUPT && status != SQLITE_TOOBIG) return check(status);
    left_out_unread_ = left_out_unread_ || failed_call() != 0;
    leap = (failed_ids + kFailedIdsALeap - 1) / kFailedIdsALeap;
    failed_ids += std::max<std::int64_t>(leap, 1);
  }
}

}  // namespace lastin
