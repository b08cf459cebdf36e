// A value of a user's JSON file that knows its own path, so that every complaint can give it.
#pragma once

#include <rapidjson/document.h>

#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"

namespace lastin {

// A parsed file may take this much. A workload of 256 MiB of waits takes 1.1 GiB.
inline constexpr std::size_t kMaxParsedBytes = std::size_t{5} << 28;

// RapidJSON writes through the null pointer that its own allocator returns when memory runs out.
// This one throws std::bad_alloc, or BadInput once it has given out kMaxParsedBytes.
class JsonAllocator : public rapidjson::CrtAllocator {
 public:
  // NOLINTBEGIN(readability-identifier-naming)
  void* Malloc(std::size_t bytes) { return Realloc(nullptr, 0, bytes); }
  void* Realloc(void* block, std::size_t old_bytes, std::size_t bytes);
  // NOLINTEND(readability-identifier-naming)

 private:
  std::size_t given_bytes_ = 0;
};

class JsonDocument {
 public:
  using Pool = rapidjson::MemoryPoolAllocator<JsonAllocator>;
  using Value = rapidjson::GenericValue<rapidjson::UTF8<>, Pool>;

  // Throws BadInput, with the line and column, unless `text` is JSON in UTF-8.
  explicit JsonDocument(std::string_view text);

  [[nodiscard]] const Value& root() const { return document_; }

 private:
  static constexpr std::size_t kBlockBytes = 65'536;

  JsonAllocator allocator_;
  Pool pool_{kBlockBytes, &allocator_};
  rapidjson::GenericDocument<rapidjson::UTF8<>, Pool, JsonAllocator> document_{&pool_, kBlockBytes,
                                                                               &allocator_};
};

// Every accessor throws BadInput if the value is not of its kind. A field refers to its parent,
// which must outlive it.
class JsonField {
 public:
  explicit JsonField(const JsonDocument& document) : value_(&document.root()) {}

  [[noreturn]] void fail(std::string_view problem) const;

  // Requires an object whose keys are among `known`, each at most once.
  void allow_keys(std::initializer_list<std::string_view> known) const;
  // These two need allow_keys() first.
  [[nodiscard]] std::optional<JsonField> find(std::string_view key) const;
  [[nodiscard]] JsonField get(std::string_view key) const;
  // Calls visit(key, field) for each member of an object.
  template <class Visit>
  void for_members(Visit visit) const {
    require_object();
    for (const auto& member : value_->GetObject()) {
      visit(view(member.name), JsonField(member.value, this, view(member.name), 0));
    }
  }

  [[nodiscard]] bool is_list() const { return value_->IsArray(); }
  // The length of a list.
  [[nodiscard]] std::size_t size(std::size_t most) const;
  [[nodiscard]] JsonField at(std::size_t index) const;

  [[nodiscard]] std::string_view text() const;
  [[nodiscard]] double number(double least, double most) const;
  [[nodiscard]] std::uint64_t whole(std::uint64_t least, std::uint64_t most) const;
  [[nodiscard]] std::int64_t signed_whole() const;
  // A number of microseconds.
  [[nodiscard]] Nanos length_ns(double most_us) const;
  // A list of two whole numbers, the first no larger than the second.
  [[nodiscard]] std::pair<std::uint64_t, std::uint64_t> range(std::uint64_t most) const;
  // An object, as JSON text.
  [[nodiscard]] std::string json() const;

 private:
  JsonField(const JsonDocument::Value& value, const JsonField* parent, std::string_view key,
            std::size_t index)
      : value_(&value), parent_(parent), key_(key), index_(index) {}

  static std::string_view view(const JsonDocument::Value& text) {
    return {text.GetString(), text.GetStringLength()};
  }
  void require_object() const;
  [[nodiscard]] std::string path() const;

  const JsonDocument::Value* value_;
  const JsonField* parent_ = nullptr;
  std::string_view key_;   // In a parent that is an object,
  std::size_t index_ = 0;  // or a list.
};

}  // namespace lastin
