// What users call an op, or a barrier that a chain crosses. Immutable, and cheap to copy.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

namespace lastin {

class Label {
 public:
  Label() = default;
  explicit Label(std::string_view name, std::string_view source = {})
      : text_(std::make_shared<const Text>(name, source)) {}

  [[nodiscard]] std::string_view name() const { return text_ ? text_->name : std::string_view(); }
  // "file:line", or empty if the program gave none.
  [[nodiscard]] std::string_view source() const {
    return text_ ? text_->source : std::string_view();
  }

  // The same for equal labels, within one process.
  [[nodiscard]] std::uint64_t hash() const { return text_ ? text_->hash : 0; }

  // A quick test: true means equal, false means nothing.
  [[nodiscard]] bool is_copy_of(const Label& other) const { return text_ == other.text_; }
  bool operator==(const Label& other) const {
    return is_copy_of(other) || (name() == other.name() && source() == other.source());
  }

 private:
  struct Text {
    Text(std::string_view its_name, std::string_view its_source)
        : name(its_name), source(its_source), hash(hash_of(name) + 31 * hash_of(source)) {}
    static std::uint64_t hash_of(std::string_view text) {
      return text.empty() ? 0 : std::hash<std::string_view>()(text);
    }

    std::string name;
    std::string source;
    std::uint64_t hash;
  };
  std::shared_ptr<const Text> text_;
};

}  // namespace lastin
