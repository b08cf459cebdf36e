// libsodium, which must be started before any other use, and its way of taking bytes.
#pragma once

#include <sodium.h>

#include <array>
#include <stdexcept>
#include <string_view>

namespace lastin {

// Any thread may call this, any number of times.
inline void start_sodium() {
  if (sodium_init() < 0) throw std::runtime_error("libsodium cannot start");
}

inline unsigned char* bytes_of(char* text) { return reinterpret_cast<unsigned char*>(text); }
inline const unsigned char* bytes_of(const char* text) {
  return reinterpret_cast<const unsigned char*>(text);
}

// A key of a fixed size from a secret of any, by BLAKE2b. Starts libsodium.
template <std::size_t Size>
std::array<unsigned char, Size> derive_key(std::string_view secret) {
  static_assert(Size >= crypto_generichash_BYTES_MIN && Size <= crypto_generichash_BYTES_MAX);
  start_sodium();
  std::array<unsigned char, Size> key{};
  crypto_generichash(key.data(), Size, bytes_of(secret.data()), secret.size(), nullptr, 0);
  return key;
}

template <class T>
T random_value() {
  start_sodium();
  T value{};
  randombytes_buf(&value, sizeof value);
  return value;
}

}  // namespace lastin
