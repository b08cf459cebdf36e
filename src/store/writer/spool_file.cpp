#include "store/writer/spool_file.h"

#include <fcntl.h>
#include <fmt/format.h>

#include "os/fd.h"
#include "os/small_file.h"
#include "store/writer/spool.h"

namespace lastin {
namespace {

std::string spool_prefix(RunId run) { return fmt::format("lastin-{}-", to_hex(run)); }

std::filesystem::path write_new(const std::filesystem::path& dir, const std::string& name,
                                std::string_view bytes) {
  std::filesystem::create_directories(dir);
  std::filesystem::path path = std::filesystem::canonical(dir) / name;
  const Fd file(checked(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600), "open"));
  try {
    write_all(file, bytes, "write");
    checked(fsync(file.get()), "fsync");
  } catch (const std::system_error&) {
    unlink(path.c_str());
    throw;
  }
  sync_names(path);
  return path;
}

}  // namespace

std::filesystem::path write_spool_file(const std::filesystem::path& dir, NodeId node, Write spool) {
  const std::string name =
      fmt::format("{}{}.undelivered", spool_prefix(spool.runs.at(0).info.id), raw(node));
  const std::string bytes = encode_spool(std::move(spool));
  try {
    return write_new(dir.empty() ? "." : dir, name, bytes);
  } catch (const std::system_error&) {
    return write_new(std::filesystem::temp_directory_path(), name, bytes);
  }
}

void write_log_names(const std::filesystem::path& dir, Write names) {
  const std::string name = spool_prefix(names.runs.at(0).info.id) + "names";
  put_file(dir / name, encode_spool(std::move(names)));
}

std::vector<Log> logs_in_spool_files(const std::filesystem::path& dir, RunId run) {
  std::vector<Log> logs;
  const std::string prefix = spool_prefix(run);
  std::error_code unreadable;
  for (const auto& file : std::filesystem::directory_iterator(dir, unreadable)) {
    if (!file.path().filename().string().starts_with(prefix)) continue;
    try {
      Write spool = decode_spool(get_file(file.path()));
      for (Parcel& parcel : spool.parcels) logs.push_back(std::move(parcel.log));
    } catch (const Malformed&) {
      continue;  // Its writer was killed in the middle.
    }
  }
  return logs;
}

}  // namespace lastin
