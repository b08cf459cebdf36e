// Signs a run's datagrams, so that neither a stranger nor another run can speak in it.
#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "base/ids.h"

namespace lastin {

using Signature = std::array<char, 16>;

class Signer {
 public:
  Signer(std::string_view key, RunId run);

  [[nodiscard]] Signature sign(std::string_view bytes) const;
  // What precedes the signature, if that is right.
  [[nodiscard]] std::optional<std::string_view> verify(std::string_view packet) const;

 private:
  std::array<unsigned char, 16> key_{};
};

}  // namespace lastin
