#include "probe/mpi/known_stacks.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace lastin::mpi {
namespace {

// A made-up stack: its return addresses, by their offsets.
struct Frames {
  std::vector<std::int32_t> offsets;
  std::vector<std::uintptr_t> addresses;

  void add(std::int32_t words, std::uintptr_t address) {
    offsets.push_back((offsets.empty() ? 0 : offsets.back()) + words);
    addresses.push_back(address);
  }
};

class Stacks : public testing::Test {
 protected:
  // Its memory is never given back, as in a rank.
  static inline KnownStacks known;  // NOLINT(*-avoid-non-const-global-variables)

  Stacks() {
    known.clear();
    known.set_own_stack({reinterpret_cast<const char*>(memory_.data()), sizeof memory_});
  }

  // Returns the number that those frames were first given, or else gives them this one.
  std::uint64_t call_from(const Frames& frames, std::uint64_t number) {
    for (std::size_t i = 0; i < frames.offsets.size(); ++i)
      memory_[1 + frames.offsets[i]] = frames.addresses[i];
    const Caller caller{"MPI_Send", &memory_[1]};
    const KnownStacks::Search search = known.find(caller);
    if (search.found != nullptr) {
      EXPECT_TRUE(known.matches(search.found->fingerprint, caller));
      return search.found->frames;
    }
    ++unwound;
    return known.add(caller, search, frames.offsets)->frames = number;
  }
  void litter() {
    for (std::size_t word = 1; word < memory_.size(); ++word) memory_[word] = random();
  }
  void step_through(const std::vector<Frames>& all) {
    for (std::size_t i = 0; i < all.size(); ++i) {
      ASSERT_FALSE(known.is_full());
      ASSERT_EQ(call_from(all[i], i), i);
    }
  }

  std::size_t unwound = 0;
  std::mt19937_64 random{1};  // NOLINT(cert-msc*): the counts must repeat.

 private:
  std::array<std::uintptr_t, 256> memory_{};
};

// Routines that are called from packages, which lie so deep in the stack.
std::vector<Frames> model(std::uintptr_t count, std::uintptr_t depth, std::uintptr_t packages_at) {
  std::vector<Frames> all(count);
  for (std::uintptr_t i = 0; i < count; ++i) {
    all[i].add(2, i % 256);
    for (std::uintptr_t frame = 1; frame < depth; ++frame)
      all[i].add(2, frame == packages_at ? i / 256 : frame);
  }
  return all;
}

TEST_F(Stacks, OfALargeModelAreEachUnwoundOnce) {
  const std::vector<Frames> all = model(20'000, 6, 1);
  for (int step = 0; step < 2; ++step) step_through(all);
  EXPECT_EQ(unwound, all.size());
}

TEST_F(Stacks, OfADeepModelAreEachUnwoundOnce) {
  const std::vector<Frames> all = model(3'000, 100, 97);
  for (int step = 0; step < 2; ++step) step_through(all);
  EXPECT_EQ(unwound, all.size());
}

// The size of a frame varies, so that one stack has data where another has a return address.
TEST_F(Stacks, WithFramesOfManySizesAreToldApart) {
  std::vector<Frames> all(500);
  for (std::uintptr_t i = 0; i < all.size(); ++i) {
    for (int frame = 0; frame < 11; ++frame)
      all[i].add(1 + static_cast<std::int32_t>(random() % 2), random() % 3);
    all[i].add(1, 3 + i);
  }
  for (int step = 0; step < 4; ++step) {
    for (std::size_t i = 0; i < all.size(); ++i) {
      litter();
      ASSERT_EQ(call_from(all[i], i), i);
    }
  }
  EXPECT_EQ(unwound, all.size());
}

}  // namespace
}  // namespace lastin::mpi
