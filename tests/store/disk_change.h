// A random change, for tests that make the same ones to a real disk and to the fake.
#pragma once

#include <random>
#include <string>

#include "store/collector/disk.h"

namespace lastin {

struct DiskChange {
  std::string from;
  std::string end;
  std::uint64_t what = 0;

  static DiskChange draw(std::mt19937_64& random, auto key) {
    return {key(), key(), random() % 12};
  }

  [[nodiscard]] bool commits() const { return what == 0; }
  void apply(Disk& disk, const std::string& value) const {
    if (commits()) disk.commit();
    if (what == 1) disk.roll_back();
    if (what == 2) disk.erase(from, end);
    if (what > 2) disk.put(from, value);
  }
};

}  // namespace lastin
