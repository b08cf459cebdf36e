#include "store/log/checksum.h"

#include <sodium.h>

#include <array>

namespace lastin {
namespace {

const unsigned char* data_of(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

std::string checksum(std::string_view place, std::string_view bytes) {
  constexpr std::array<unsigned char, crypto_shorthash_siphashx24_KEYBYTES> kZeros{};
  std::array<unsigned char, crypto_shorthash_siphash24_KEYBYTES> key{};
  crypto_shorthash_siphashx24(key.data(), data_of(place), place.size(), kZeros.data());
  std::array<unsigned char, crypto_shorthash_siphash24_BYTES> sum{};
  crypto_shorthash_siphash24(sum.data(), data_of(bytes), bytes.size(), key.data());
  return {sum.begin(), sum.end()};
}

}  // namespace

std::string with_checksum(std::string_view place, std::string_view bytes) {
  return checksum(place, bytes).append(bytes);
}

std::optional<std::string_view> without_checksum(std::string_view place, std::string_view stored) {
  if (stored.size() < crypto_shorthash_siphash24_BYTES) return std::nullopt;
  const std::string_view bytes = stored.substr(crypto_shorthash_siphash24_BYTES);
  if (!stored.starts_with(checksum(place, bytes))) return std::nullopt;
  return bytes;
}

}  // namespace lastin
