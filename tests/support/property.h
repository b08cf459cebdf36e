// Draws for RapidCheck properties. A failure prints the RC_PARAMS that replay it.
#pragma once

#include <gtest/gtest.h>
#include <rapidcheck.h>
#include <rapidcheck/gtest.h>

#include <cstdint>

namespace lastin {

// Anywhere in the inclusive range, even in RapidCheck's first and smallest cases.
template <class T = std::int64_t>
T between(std::type_identity_t<T> least, std::type_identity_t<T> most) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<T>(least, most + 1));
}

inline bool one_in(int odds) { return between(1, odds) == odds; }

// From 0 to `most`, with each order of magnitude about as likely as the others.
inline std::int64_t up_to(std::int64_t most) { return between(0, most) >> between(0, 20); }

}  // namespace lastin
