#include "net/key.h"

#include <fmt/format.h>
#include <sodium.h>

#include <array>
#include <cerrno>
#include <fstream>
#include <system_error>

#include "record/error.h"

namespace lastin {

std::string read_key_file(const std::filesystem::path& path) {
  constexpr std::string_view kRemedy = "make one with: openssl rand -hex 32 > FILE";
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  std::ifstream file(path, std::ios::binary);
  std::string key(kMaxKeyBytes + 1, '\0');
  file.read(key.data(), static_cast<std::streamsize>(key.size()));
  if (!file && !file.eof()) {
    throw BadInput(fmt::format("cannot read the key file {}: {}; check --key-file, or {}",
                               path.string(), std::generic_category().message(errno), kRemedy));
  }
  key.resize(static_cast<std::size_t>(file.gcount()));
  if (key.size() < kMinKeyBytes || key.size() > kMaxKeyBytes) {
    throw BadInput(fmt::format("the key file {} must hold {} to {} bytes; {}", path.string(),
                               kMinKeyBytes, kMaxKeyBytes, kRemedy));
  }
  // A binary key of the least length may end in a line feed by chance, and keeps it.
  if (key.starts_with(kByteOrderMark)) key.erase(0, kByteOrderMark.size());
  while (key.size() > kMinKeyBytes && (key.back() == '\n' || key.back() == '\r')) key.pop_back();
  if (key.size() < kMinKeyBytes) {
    throw BadInput(fmt::format("the key in {} is too short; {}", path.string(), kRemedy));
  }
  return key;
}

std::string random_key() {
  std::array<unsigned char, 32> bytes{};
  randombytes_buf(bytes.data(), bytes.size());
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

}  // namespace lastin
