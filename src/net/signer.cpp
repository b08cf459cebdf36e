#include "net/signer.h"

#include "base/bytes.h"
#include "net/sodium.h"

namespace lastin {

Signer::Signer(std::string_view key, RunId run) {
  ByteWriter seed;
  seed.text("lastin datagrams");
  seed.fixed(run);
  seed.bytes(key);
  key_ = derive_key<crypto_shorthash_siphashx24_KEYBYTES>(seed.view());
}

Signature Signer::sign(std::string_view bytes) const {
  Signature signature{};
  crypto_shorthash_siphashx24(bytes_of(signature.data()), bytes_of(bytes.data()), bytes.size(),
                              key_.data());
  return signature;
}

std::optional<std::string_view> Signer::verify(std::string_view packet) const {
  if (packet.size() <= sizeof(Signature)) return std::nullopt;
  const std::string_view bytes = packet.substr(0, packet.size() - sizeof(Signature));
  const Signature expected = sign(bytes);
  if (crypto_verify_16(bytes_of(expected.data()), bytes_of(packet.data() + bytes.size())) != 0) {
    return std::nullopt;
  }
  return bytes;
}

}  // namespace lastin
