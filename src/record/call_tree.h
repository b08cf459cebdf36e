// Where in the program an MPI run's ops begin and end. An op's name has only a few frames, and one
// name may stand for several ops. Readers derive routines from this (routines.h). Each piece of the
// log stands by itself, and any may be missing or come twice.
#pragma once

#include <map>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/ids.h"
#include "base/label.h"

namespace lastin {

inline constexpr std::string_view kCallTreeLog = "(facts) call tree";

// The same in every process.
inline std::uint64_t stored_hash(const Label& label) {
  return hash_name(label.source(), hash_name(label.name()));
}

struct CallTree {
  // A place in a function, as reached by one stack. Frames and names are counted from 1, and 0
  // stands for none.
  struct Frame {
    std::uint32_t caller = 0;  // An earlier frame.
    std::uint32_t name = 0;
    std::uint64_t place = 0;  // Its line, or without lines its offset.
    auto operator<=>(const Frame&) const = default;
  };
  // A call of MPI, or the edge of a region.
  struct Site {
    std::uint32_t frame = 0;   // The innermost.
    std::uint32_t region = 0;  // The name of the region that begins here.
    auto operator<=>(const Site&) const = default;
  };
  struct Op {
    std::uint64_t key = 0;
    std::uint64_t work_label = 0;  // By stored_hash(),
    std::uint64_t call_label = 0;  // as is that of the call that ends it.
    Site from;
    Site to;
    Site region;  // Where the innermost one around it began.
    bool operator==(const Op&) const = default;
  };
  // From the run's start until `to_ns`, on the host's rank that had most.
  struct Use {
    std::uint64_t key = 0;
    std::uint64_t runs = 0;
    Nanos work_ns = 0;
    bool operator==(const Use&) const = default;
  };

  Nanos from_ns = 0;  // Its ops had not run before that.
  Nanos to_ns = 0;
  std::vector<std::string> names;
  std::vector<Frame> frames;
  std::vector<Op> ops;
  std::vector<Use> uses;  // Also of ops in earlier pieces.
  bool operator==(const CallTree&) const = default;
};

// Adds names and frames to a tree, each once, and gives their numbers.
class CallTreeBuilder {
 public:
  std::uint32_t name(std::string_view text);
  std::uint32_t frame(const CallTree::Frame& frame);

  CallTree tree;

 private:
  std::unordered_map<std::string, std::uint32_t> names_;
  std::map<CallTree::Frame, std::uint32_t> frames_;
};

// Frames and names that no op refers to are left out.
std::string encode_call_tree(const CallTree& tree);
// Safe on any bytes: throws Malformed.
CallTree decode_call_tree(std::string_view piece);

}  // namespace lastin
