// Labels between agents. Each is spelt out once in an ordered stream of messages, and from then on
// goes by its number.
#pragma once

#include <unordered_map>
#include <vector>

#include "base/bytes.h"
#include "base/label.h"

namespace lastin::agent {

// Paths of files are labels too, so there is no end to them. At this many, both sides begin anew.
inline constexpr std::size_t kMostNumberedLabels = 4'096;

class SentLabels {
 public:
  void write(const Label& label, ByteWriter& out);

 private:
  std::unordered_map<std::uint64_t, std::uint32_t> numbers_;  // By hash.
};

// Holds one copy of each label, whichever streams it came by.
using LabelPool = std::unordered_map<std::uint64_t, Label>;

class HeardLabels {
 public:
  explicit HeardLabels(LabelPool& pool) : pool_(&pool) {}

  Label read(ByteReader& in);

 private:
  LabelPool* pool_;
  std::vector<Label> labels_;
};

}  // namespace lastin::agent
