#include "net/signer.h"

#include <sodium.h>

#include "record/bytes.h"

namespace lastin {
namespace {

const unsigned char* as_unsigned(const char* bytes) {
  return reinterpret_cast<const unsigned char*>(bytes);
}

}  // namespace

Signer::Signer(std::string_view key, RunId run) {
  ByteWriter seed;
  seed.text("lastin datagrams");
  seed.fixed(run);
  seed.bytes(key);
  crypto_generichash(key_.data(), key_.size(), as_unsigned(seed.view().data()), seed.size(),
                     nullptr, 0);
}

Signature Signer::sign(std::string_view bytes) const {
  Signature signature{};
  crypto_shorthash_siphashx24(reinterpret_cast<unsigned char*>(signature.data()),
                              as_unsigned(bytes.data()), bytes.size(), key_.data());
  return signature;
}

std::optional<std::string_view> Signer::verify(std::string_view packet) const {
  if (packet.size() <= sizeof(Signature)) return std::nullopt;
  const std::string_view bytes = packet.substr(0, packet.size() - sizeof(Signature));
  const Signature expected = sign(bytes);
  if (crypto_verify_16(as_unsigned(expected.data()), as_unsigned(packet.data() + bytes.size())) !=
      0) {
    return std::nullopt;
  }
  return bytes;
}

}  // namespace lastin
