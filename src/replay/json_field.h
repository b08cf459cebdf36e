// A value of a user's JSON file that knows its own path, so that every complaint can give it.
#pragma once

#include <rapidjson/document.h>

#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>

#include "record/ids.h"

namespace lastin {

// Throws BadInput, with the line and column, unless `text` is JSON in UTF-8.
rapidjson::Document parse_json(std::string_view text);

// Every accessor throws BadInput if the value is not of its kind. A field refers to its parent,
// which must outlive it.
class JsonField {
 public:
  explicit JsonField(const rapidjson::Value& root) : value_(&root) {}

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
  JsonField(const rapidjson::Value& value, const JsonField* parent, std::string_view key,
            std::size_t index)
      : value_(&value), parent_(parent), key_(key), index_(index) {}

  static std::string_view view(const rapidjson::Value& text) {
    return {text.GetString(), text.GetStringLength()};
  }
  void require_object() const;
  [[nodiscard]] std::string path() const;

  const rapidjson::Value* value_;
  const JsonField* parent_ = nullptr;
  std::string_view key_;   // In a parent that is an object,
  std::size_t index_ = 0;  // or a list.
};

}  // namespace lastin
