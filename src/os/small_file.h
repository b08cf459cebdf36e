// Files by which the processes of one job tell each other things. A reader sees all or nothing.
#pragma once

#include <sys/types.h>

#include <cerrno>
#include <chrono>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <system_error>

#include "os/fd.h"

namespace lastin {

enum class IfPresent : std::uint8_t { replace, keep };

// Throws std::system_error.
void put_file(const std::filesystem::path& path, std::string_view bytes,
              IfPresent if_present = IfPresent::replace);
// Throws std::system_error.
void write_all(const Fd& file, std::string_view bytes, const char* what);

// Fewer bytes if the file ends first. Nothing after an error, with errno set.
std::optional<std::string> read_at(const Fd& file, std::uint64_t at, std::size_t count);
// For one who reads what another may not have synced yet. False after an error, with errno set.
bool sync_what_was_read(const Fd& file);

// Opens a regular file with these flags, or makes it. Someone else may have left a link or a pipe
// under that name, which is refused. What root makes goes to the owner of the folder. Nothing after
// an error, with errno set.
Fd open_in_shared_folder(const std::filesystem::path& path, int flags, mode_t mode = 0666);

// The disk is full, or the user's quota.
inline bool is_lack_of_room(const std::system_error& failure) {
  return failure.code().value() == ENOSPC || failure.code().value() == EDQUOT;
}

// False unless it is then a folder that only this user can enter.
bool make_private_folder(const std::filesystem::path& path);

// Makes the name of `path` survive a loss of power, and those of the folders above it. Syncing a
// file does not. A folder that cannot be read is passed over.
void sync_names(const std::filesystem::path& path);

// Makes NFS forget that `path` was missing a moment ago.
void look_afresh(const std::filesystem::path& path);
// For what another machine has just made. Gives whether it has shown within the limit.
bool await_file(const std::filesystem::path& path, std::chrono::milliseconds limit);

// Nothing if it is not there. Throws std::system_error if it may be, but cannot be read.
std::optional<std::string> read_file_if_present(const std::filesystem::path& path);
// For one who will look again: empty after any error.
std::string get_file(const std::filesystem::path& path);

// What an open file holds from `offset` on, without moving its position. Empty after any error.
std::string read_from(int fd, std::size_t offset = 0);

}  // namespace lastin
