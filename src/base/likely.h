// A hint for one term of a condition, which [[likely]] cannot reach. It needs no C++ runtime.
#pragma once

namespace lastin {

[[gnu::always_inline]] constexpr bool likely(bool condition) {
  return __builtin_expect_with_probability(static_cast<long>(condition), 1, 0.999) != 0;
}

}  // namespace lastin
