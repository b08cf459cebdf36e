// Finds an instruction's line in the table of a CPython code object. Python's own function for this
// cannot be given a copy of the table. Any bytes are safe here, and give some number.
#pragma once

#include <cstdint>

namespace lastin::mpi {

inline constexpr int kEndOfPythonLines = -1;

namespace python_lines {

// Before 3.10: where each next line begins, and how far on it is.
long in_starts(long offset, long line, auto next_byte) {
  for (int bytes = 0; (bytes = next_byte()) != kEndOfPythonLines && (offset -= bytes) >= 0;)
    line += static_cast<std::int8_t>(next_byte());
  return line;
}

// In 3.10: each range's length, and how far on its line is.
long in_ranges(long offset, long line, auto next_byte) {
  constexpr int kNoLine = 0x80;
  for (int bytes = 0; (bytes = next_byte()) != kEndOfPythonLines;) {
    const int step = next_byte();
    if (step != kNoLine) line += static_cast<std::int8_t>(step);
    if ((offset -= bytes) < 0) return step != kNoLine ? line : 0;
  }
  return 0;
}

// Six bits to a byte, with the sign in the lowest.
long signed_number(auto next_byte) {
  long number = 0;
  for (int shift = 0, byte = 0x40; (byte & 0x40) != 0 && shift < 32; shift += 6) {
    byte = next_byte();
    number |= long{byte & 0x3f} << shift;
  }
  return number % 2 != 0 ? -(number / 2) : number / 2;
}

// From 3.11 on: entries of several forms. Only an entry's first byte has its top bit set.
long in_locations(long offset, long line, auto next_byte) {
  constexpr int kFirstWithStep = 10;
  constexpr int kFirstWithNumber = 13;
  constexpr int kNoLine = 15;
  for (int head = 0; (head = next_byte()) != kEndOfPythonLines;) {
    if (head < 0x80) continue;
    const int form = head >> 3 & 15;
    if (form >= kFirstWithStep && form != kNoLine)
      line += form < kFirstWithNumber ? form - kFirstWithStep : signed_number(next_byte);
    if ((offset -= 2L * (head % 8 + 1)) < 0) return form != kNoLine ? line : 0;
  }
  return 0;
}

}  // namespace python_lines

// `offset` is in bytes. Gives 0 or less for an instruction that has no line.
int python_line_at(long minor_version, long offset, int first_line, auto next_byte) {
  using namespace python_lines;
  return static_cast<int>(offset < 0            ? first_line
                          : minor_version < 10  ? in_starts(offset, first_line, next_byte)
                          : minor_version == 10 ? in_ranges(offset, first_line, next_byte)
                                                : in_locations(offset, first_line, next_byte));
}

}  // namespace lastin::mpi
