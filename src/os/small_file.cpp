#include "os/small_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <cstdlib>
#include <tuple>

#include "base/folder_names.h"

namespace lastin {

void put_file(const std::filesystem::path& path, std::string_view bytes, IfPresent if_present) {
  std::string draft = path.parent_path() / "draft-XXXXXX";
  const std::string what = "cannot write " + path.string();
  Fd file(checked(mkostemp(draft.data(), O_CLOEXEC), what.c_str()));
  try {
    write_all(Fd(std::move(file)), bytes, what.c_str());
    if (if_present == IfPresent::replace) return std::filesystem::rename(draft, path);
    if (link(draft.c_str(), path.c_str()) != 0 && errno != EEXIST) checked(-1, what.c_str());
  } catch (const std::system_error&) {
    unlink(draft.c_str());
    throw;
  }
  unlink(draft.c_str());
}

void write_all(const Fd& file, std::string_view bytes, const char* what) {
  while (!bytes.empty()) {
    bytes.remove_prefix(checked(write(file.get(), bytes.data(), bytes.size()), what));
  }
}

std::optional<std::string> read_at(const Fd& file, std::uint64_t at, std::size_t count) {
  std::string bytes(count, '\0');
  std::size_t done = 0;
  while (done < count) {
    const ssize_t some =
        pread(file.get(), &bytes[done], count - done, static_cast<off_t>(at + done));
    if (some < 0) return std::nullopt;
    if (some == 0) break;
    done += static_cast<std::size_t>(some);
  }
  bytes.resize(done);
  return bytes;
}

bool sync_what_was_read(const Fd& file) {
  return fdatasync(file.get()) == 0 || errno == EINVAL || errno == EROFS;
}

Fd open_in_shared_folder(const std::filesystem::path& path, int flags, mode_t mode) {
  struct stat status {};
  // Another may make it between the two calls.
  for (int tries = 2; tries > 0; --tries) {
    if ((flags & O_EXCL) == 0) {
      Fd there(open(path.c_str(), flags | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
      if (there ? fstat(there.get(), &status) == 0 && S_ISREG(status.st_mode) : errno != ENOENT)
        return there;
    }
    Fd made(open(path.c_str(), flags | O_CREAT | O_EXCL | O_CLOEXEC, mode));
    if (!made) continue;
    if (geteuid() == 0 && stat(path.parent_path().c_str(), &status) == 0 && status.st_uid != 0)
      std::ignore = fchown(made.get(), status.st_uid, status.st_gid);
    return made;
  }
  return {};
}

bool make_private_folder(const std::filesystem::path& path) {
  struct stat status {};
  return (mkdir(path.c_str(), S_IRWXU) == 0 || errno == EEXIST) &&
         lstat(path.c_str(), &status) == 0 && S_ISDIR(status.st_mode) &&
         status.st_uid == geteuid() && (status.st_mode & (S_IRWXG | S_IRWXO)) == 0;
}

void sync_names(const std::filesystem::path& path) {
  for (auto dir = std::filesystem::canonical(path); dir != dir.root_path();) {
    dir = dir.parent_path();
    fsync(Fd(open(dir.c_str(), O_RDONLY | O_CLOEXEC)).get());
  }
}

void look_afresh(const std::filesystem::path& path) {
  const Fd folder(open(path.parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  revalidate(folder.get(), ".");  // Under `nocto`, opening it is not enough.
}

bool await_file(const std::filesystem::path& path, std::chrono::milliseconds limit) {
  const auto deadline = std::chrono::steady_clock::now() + limit;
  while (access(path.c_str(), F_OK) != 0) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    usleep(10'000);
    for (auto part = path; part.has_relative_path(); part = part.parent_path()) look_afresh(part);
  }
  return true;
}

std::optional<std::string> read_file_if_present(const std::filesystem::path& path) {
  look_afresh(path);
  const std::string what = "cannot read " + path.string();
  const Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file && (errno == ENOENT || errno == ENOTDIR)) return std::nullopt;
  checked(file.get(), what.c_str());
  std::string bytes;
  std::array<char, 16'384> piece{};
  while (const auto count = checked(read(file.get(), piece.data(), piece.size()), what.c_str())) {
    bytes.append(piece.data(), count);
  }
  return bytes;
}

std::string get_file(const std::filesystem::path& path) try {
  return read_file_if_present(path).value_or("");
} catch (const std::system_error&) {
  return "";
}

std::string read_from(int fd, std::size_t offset) {
  struct stat status {};
  const auto start = static_cast<off_t>(offset);
  if (fstat(fd, &status) != 0 || status.st_size <= start) return "";
  std::string bytes(static_cast<std::size_t>(status.st_size - start), '\0');
  return pread(fd, bytes.data(), bytes.size(), start) == std::ssize(bytes) ? bytes : "";
}

}  // namespace lastin
