// Four ways to store the columns of ordinary generations, for journal/columns.md.
//   g++ -std=c++20 -O2 -Isrc journal/alternatives/column_coders.cpp -lzstd && ./a.out < ROWS
// Each line of ROWS is a generation: duration, last rank, place, margin and the op's duration.
// Every coder gets the same small numbers, which are made before the clock starts.
#include <zstd.h>

#include <array>
#include <chrono>
#include <cstdio>
#include <utility>
#include <vector>

#include "record/bits.h"

using namespace lastin;
using Column = std::vector<std::uint64_t>;

ZSTD_CCtx* const packer = ZSTD_createCCtx();
ZSTD_DCtx* const unpacker = ZSTD_createDCtx();
char packed[1 << 20], plain[1 << 20];

void pack(ByteWriter& out, const char* bytes, std::size_t size) {
  out.text({packed, ZSTD_compressCCtx(packer, packed, sizeof packed, bytes, size, 1)});
}
std::size_t unpack(ByteReader& in) {
  const std::string_view frame = in.text();
  return ZSTD_decompressDCtx(unpacker, plain, sizeof plain, frame.data(), frame.size());
}
int width_of(const std::uint64_t* values, std::size_t count) {
  std::uint64_t all = 0;
  for (std::size_t i = 0; i < count; ++i) all |= values[i];
  return std::bit_width(all);
}

struct Varints {
  static void put(ByteWriter& out, const Column& values) {
    ByteWriter bytes;
    for (auto value : values) bytes.varint(value);
    pack(out, bytes.view().data(), bytes.size());
  }
  static void get(ByteReader& in, Column& values) {
    ByteReader bytes({plain, unpack(in)});
    for (auto& value : values) value = bytes.varint();
  }
};

struct Planes {
  static void put(ByteWriter& out, const Column& values) {
    const int width = width_of(values.data(), values.size());
    out.u8(width);
    for (int shift = 0; shift < width; shift += 8) {
      char* next = plain;
      for (auto value : values) *next++ = value >> shift;
      pack(out, plain, values.size());
    }
  }
  static void get(ByteReader& in, Column& values) {
    std::ranges::fill(values, 0);
    for (int shift = 0, width = in.u8(); shift < width; shift += 8) {
      unpack(in);
      const char* next = plain;
      for (auto& value : values) value |= std::uint64_t{std::uint8_t(*next++)} << shift;
    }
  }
};

// Each group of values takes as many bits a value as its largest needs.
template <std::size_t kGroup>
struct Packed {
  static void put(ByteWriter& out, const Column& values) {
    ByteWriter bytes;
    BitWriter bits(bytes);
    for (std::size_t i = 0; i < values.size(); i += kGroup) {
      const int width = bits.bits(width_of(&values[i], kGroup), 6);
      for (std::size_t j = i; j < i + kGroup; ++j) bits.bits(values[j], width);
    }
    bits.finish();
    out.text(bytes.view());
  }
  static void get(ByteReader& in, Column& values) {
    BitReader bits(in.text());
    for (std::size_t i = 0; i < values.size(); i += kGroup) {
      const int width = bits.bits(0, 6);
      for (std::size_t j = i; j < i + kGroup; ++j) values[j] = bits.bits(0, width);
    }
  }
};

// Version 1's code for numbers: the change in bit length, then the bits.
struct Gamma {
  static void put(ByteWriter& out, const Column& values) {
    ByteWriter bytes;
    BitWriter bits(bytes);
    Width width;
    for (auto value : values) code_number(bits, value, width);
    bits.finish();
    out.text(bytes.view());
  }
  static void get(ByteReader& in, Column& values) {
    BitReader bits(in.text());
    Width width;
    for (auto& value : values) value = code_number(bits, 0, width);
  }
};

template <class Coder>
void measure(const char* name, const std::vector<Column>& columns) {
  const auto now = [] { return std::chrono::steady_clock::now().time_since_epoch().count(); };
  const double rows = columns.size() / 5 * columns[0].size();
  double bytes[5]{}, put_ns = 1e18, get_ns = 1e18;
  for (int round = 0; round < 9; ++round) {
    ByteWriter out;
    const auto start = now();
    for (std::size_t i = 0; i < columns.size(); ++i) {
      const std::size_t before = out.size();
      Coder::put(out, columns[i]);
      if (round == 0) bytes[i % 5] += (out.size() - before) / rows;
    }
    const auto middle = now();
    ByteReader in(out.view());
    Column values(columns[0].size());
    for (std::size_t i = 0; i < columns.size(); ++i) Coder::get(in, values);
    put_ns = std::min<double>(put_ns, middle - start);
    get_ns = std::min<double>(get_ns, now() - middle);
    if (values != columns.back()) std::abort();
  }
  std::printf("%-14s %.2f bytes (%.2f %.2f %.2f %.2f %.2f), %.1f ns in, %.1f ns out\n", name,
              bytes[0] + bytes[1] + bytes[2] + bytes[3] + bytes[4], bytes[0], bytes[1], bytes[2],
              bytes[3], bytes[4], put_ns / rows, get_ns / rows);
}

int main() {
  const auto five_bits = [](std::uint64_t value) {
    const int spare = std::bit_width(value >> 5);
    return (spare << 4) + (value >> spare);
  };
  std::vector<std::array<std::uint64_t, 5>> rows;
  for (std::uint64_t d, r, p, m, o; std::scanf("%lu %lu %lu %lu %lu", &d, &r, &p, &m, &o) == 5;) {
    rows.push_back({d >> 6, r, p, five_bits(m >> 6), five_bits(o >> 6)});
  }
  for (const std::size_t batch : {128, 4096, 16384}) {
    std::vector<Column> columns;
    for (std::size_t first = 0; first + batch <= rows.size(); first += batch) {
      for (const int field : {0, 1, 2, 3, 4}) {
        std::uint64_t sum[8]{}, count[8]{}, after[8]{}, last = 0;
        for (std::size_t i = first; i < first + batch; ++i) {
          sum[rows[i][2]] += rows[i][field], ++count[rows[i][2]];
        }
        Column& column = columns.emplace_back();
        for (std::size_t i = first; i < first + batch; ++i) {
          const std::uint64_t value = rows[i][field], place = rows[i][2];
          column.push_back(field == 1   ? value
                           : field == 2 ? value ^ std::exchange(after[last], value)
                                        : fold_sign(value - sum[place] / count[place]));
          last = place;
        }
      }
    }
    std::printf("batches of %zu\n", batch);
    measure<Varints>("varints, zstd", columns);
    measure<Planes>("planes, zstd", columns);
    measure<Packed<8>>("packed by 8", columns);
    measure<Packed<16>>("packed by 16", columns);
    measure<Packed<32>>("packed by 32", columns);
    measure<Gamma>("gamma", columns);
  }
}
