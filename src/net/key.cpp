#include "net/key.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <utf8.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <fstream>
#include <system_error>

#include "base/error.h"
#include "net/sodium.h"

namespace lastin {
namespace {

// As Windows PowerShell's `>` writes it. A binary key may begin with the same mark.
bool is_utf16_text(std::string_view key) {
  return (key.starts_with("\xFF\xFE") || key.starts_with("\xFE\xFF")) &&
         std::ranges::count(key, '\0') >= std::ssize(key) / 4;
}

std::string without_editors_bytes(std::string key) {
  if (utf8::starts_with_bom(key)) key.erase(0, sizeof utf8::bom);
  std::erase(key, '\r');
  key.erase(key.find_last_not_of(" \t\n") + 1);
  return key;
}

}  // namespace

std::string read_key_file(const std::filesystem::path& path) {
  constexpr std::string_view kRemedy = "make one with: openssl rand -hex 32 > FILE";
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
  if (is_utf16_text(key)) {
    throw BadInput(
        fmt::format("the key file {} is saved as UTF-16; save it as UTF-8", path.string()));
  }
  std::string secret = without_editors_bytes(key);
  if (secret.size() >= kMinKeyBytes) return secret;
  // A binary key of the least length may hold a line end by chance.
  if (!utf8::is_valid(key)) return key;
  throw BadInput(fmt::format("the key in {} has {} bytes, and needs {}; {}", path.string(),
                             secret.size(), kMinKeyBytes, kRemedy));
}

std::string random_key() {
  return fmt::format("{:02x}", fmt::join(random_value<std::array<unsigned char, 32>>(), ""));
}

}  // namespace lastin
