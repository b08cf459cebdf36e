#include "store/collector/rows.h"

#include <zstd.h>

#include <memory>

namespace lastin::rows {
namespace {

constexpr std::size_t kMaxRowBytes = 64U << 20;
constexpr int kZstdLevel = 1;

std::string compress(std::string_view bytes) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  if (!context) throw std::bad_alloc();
  std::string out(ZSTD_compressBound(bytes.size()), '\0');
  out.resize(ZSTD_compressCCtx(context.get(), out.data(), out.size(), bytes.data(), bytes.size(),
                               kZstdLevel));
  return out;
}

std::string decompress(std::string_view bytes) {
  const std::uint64_t size = ZSTD_getFrameContentSize(bytes.data(), bytes.size());
  if (size > kMaxRowBytes) throw Malformed("a compressed row has no valid length");
  std::string out(size, '\0');
  if (ZSTD_decompress(out.data(), out.size(), bytes.data(), bytes.size()) != size) {
    throw Malformed("a compressed row does not decode");
  }
  return out;
}

}  // namespace

std::string key(char table, std::initializer_list<std::uint64_t> words) {
  std::string out(1, table);
  for (const std::uint64_t word : words) {
    for (int shift = 56; shift >= 0; shift -= 8) out.push_back(static_cast<char>(word >> shift));
  }
  return out;
}

std::uint64_t word(std::string_view key, std::size_t index) {
  ByteReader in(key);
  in.bytes(1 + 8 * index);
  return __builtin_bswap64(in.fixed<std::uint64_t>());
}

std::string past(std::string_view prefix) {
  return std::string(prefix).append(kLongestKey, '\xff');
}

void put(Disk& disk, std::string_view key, std::string_view bytes, Packing packing) {
  std::string framed(1, static_cast<char>(packing));
  framed += packing == Packing::compressed ? compress(bytes) : std::string(bytes);
  disk.put(key, with_checksum(key, framed));
}

std::optional<std::string> unwrap(std::string_view key, std::string_view value) {
  const std::optional<std::string_view> framed = without_checksum(key, value);
  if (!framed) return std::nullopt;
  ByteReader in(*framed);
  if (in.id(Packing::compressed) == Packing::plain) return std::string(in.rest());
  return decompress(in.rest());
}

}  // namespace lastin::rows
