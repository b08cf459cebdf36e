#include "replay/json_field.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <rapidjson/error/en.h>
#include <rapidjson/stringbuffer.h>
#include <rapidjson/writer.h>

#include <algorithm>
#include <cmath>

#include "base/error.h"

namespace lastin {
namespace {

// Doubles hold every whole number up to this.
constexpr double kLargestExact = 0x1p53;
constexpr int kMaxDepth = 16;

bool deeper_than(const JsonDocument::Value& value, int depth) {  // NOLINT(misc-no-recursion)
  if (depth < 0) return true;
  if (value.IsArray()) {
    for (const auto& item : value.GetArray()) {
      if (deeper_than(item, depth - 1)) return true;
    }
  } else if (value.IsObject()) {
    for (const auto& member : value.GetObject()) {
      if (deeper_than(member.value, depth - 1)) return true;
    }
  }
  return false;
}

}  // namespace

void* JsonAllocator::Realloc(void* block, std::size_t old_bytes, std::size_t bytes) {
  given_bytes_ += bytes - old_bytes;
  if (given_bytes_ > kMaxParsedBytes) {
    throw BadInput(fmt::format("has more values than fit in {} MiB of memory; shorten its lists",
                               kMaxParsedBytes >> 20));
  }
  void* const moved = CrtAllocator::Realloc(block, old_bytes, bytes);
  if (moved == nullptr && bytes > 0) throw std::bad_alloc();
  return moved;
}

JsonDocument::JsonDocument(std::string_view text) {
  // This overload skips a byte-order mark. Iterating keeps deep nesting off the stack.
  document_.Parse<rapidjson::kParseIterativeFlag | rapidjson::kParseValidateEncodingFlag>(
      text.data(), text.size());
  if (!document_.HasParseError()) return;
  const std::string_view before = text.substr(0, document_.GetErrorOffset());
  throw BadInput(fmt::format("line {}, column {}: {} The file must be plain JSON, saved as UTF-8",
                             std::ranges::count(before, '\n') + 1,
                             before.size() - before.rfind('\n'),
                             rapidjson::GetParseError_En(document_.GetParseError())));
}

std::string JsonField::path() const {
  std::string path;
  for (const JsonField* field = this; field->parent_ != nullptr; field = field->parent_) {
    path.insert(0, field->parent_->is_list() ? fmt::format("[{}]", field->index_)
                                             : fmt::format(".{:.255}", field->key_));
  }
  return "$" + path;
}

void JsonField::fail(std::string_view problem) const {
  throw BadInput(fmt::format("{}: {}", path(), problem));
}

void JsonField::require_object() const {
  if (!value_->IsObject()) fail("must be an object, in braces");
}

void JsonField::allow_keys(std::initializer_list<std::string_view> known) const {
  std::uint64_t seen = 0;
  for_members([&](std::string_view key, const JsonField& field) {
    const auto* const match = std::ranges::find(known, key);
    if (match == known.end()) {
      field.fail(
          fmt::format("unknown key; use one of {}", fmt::join(known.begin(), known.end(), ", ")));
    }
    const std::uint64_t bit = std::uint64_t{1} << (match - known.begin());
    if ((seen & bit) != 0) field.fail("given twice; remove one");
    seen |= bit;
  });
}

std::optional<JsonField> JsonField::find(std::string_view key) const {
  for (const auto& member : value_->GetObject()) {
    if (view(member.name) == key) return JsonField(member.value, this, view(member.name), 0);
  }
  return std::nullopt;
}

JsonField JsonField::get(std::string_view key) const {
  const auto field = find(key);
  if (!field) fail(fmt::format("\"{}\" is missing; add it", key));
  return *field;
}

std::size_t JsonField::size(std::size_t most) const {
  if (!is_list()) fail("must be a list, in square brackets");
  if (value_->Size() > most) {
    fail(fmt::format("has {} entries, and the limit is {}", value_->Size(), most));
  }
  return value_->Size();
}

JsonField JsonField::at(std::size_t index) const {
  return {(*value_)[static_cast<rapidjson::SizeType>(index)], this, {}, index};
}

std::string_view JsonField::text() const {
  if (!value_->IsString()) fail("must be text, in double quotes");
  return view(*value_);
}

double JsonField::number(double least, double most) const {
  if (!value_->IsNumber()) fail("must be a number, without quotes");
  const double given = value_->GetDouble();
  if (given < least || given > most) {
    fail(fmt::format("is {}, but must be from {} to {}", given, least, most));
  }
  return given;
}

std::uint64_t JsonField::whole(std::uint64_t least, std::uint64_t most) const {
  if (value_->IsUint64() && value_->GetUint64() >= least && value_->GetUint64() <= most) {
    return value_->GetUint64();
  }
  // This refuses what is out of range, and lets 1e3 and 5.0 through.
  const double given =
      number(static_cast<double>(least), std::min(static_cast<double>(most), kLargestExact));
  if (given != std::floor(given)) fail("must be a whole number");
  return static_cast<std::uint64_t>(given);
}

std::int64_t JsonField::signed_whole() const {
  const double given = number(-kLargestExact, kLargestExact);
  if (given != std::floor(given)) fail("must be a whole number");
  return static_cast<std::int64_t>(given);
}

Nanos JsonField::length_ns(double most_us) const {
  return std::llround(number(0, most_us) * static_cast<double>(kMicro));
}

std::pair<std::uint64_t, std::uint64_t> JsonField::range(std::uint64_t most) const {
  if (!is_list() || value_->Size() != 2) fail("must be a range: [first, last]");
  const std::uint64_t first = at(0).whole(0, most);
  return {first, at(1).whole(first, most)};
}

std::string JsonField::json() const {
  require_object();
  if (deeper_than(*value_, kMaxDepth)) fail("is nested too deeply");
  rapidjson::GenericStringBuffer<rapidjson::UTF8<>, JsonAllocator> buffer;
  rapidjson::Writer<decltype(buffer), rapidjson::UTF8<>, rapidjson::UTF8<>, JsonAllocator> writer(
      buffer);
  value_->Accept(writer);
  return {buffer.GetString(), buffer.GetSize()};
}

}  // namespace lastin
