// Feeds any bytes to the store's decoders, and what decodes to the logic behind them. It is a
// libFuzzer target too: tests/README.md has the command.
#pragma once

#include <string>
#include <vector>

namespace lastin {

// The first byte picks the decoder. Returns whether the input was accepted.
bool fuzz_store(std::string_view input);
// Valid inputs of every kind.
std::vector<std::string> fuzz_store_seeds();

}  // namespace lastin
