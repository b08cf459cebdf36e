// Codes single fields against a guess, in either direction: see bits.h. A field is const when
// writing, and is assigned when reading. All arithmetic wraps, so every value survives.
#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/label.h"
#include "base/node_set.h"
#include "record/bits.h"
#include "record/record.h"

namespace lastin {

template <class Stream>
class FieldCoder {
 public:
  static constexpr bool kReads = Stream::kReads;

  explicit FieldCoder(Stream& stream) : stream_(stream) { labels_.reserve(8); }

  bool flag(bool value) { return stream_.bits(value ? 1 : 0, 1) != 0; }

  // A bool or an enum from 0 to `largest`.
  template <class T>
  void choice(T& field, std::remove_const_t<T> largest) {
    const auto value = stream_.bits(word(field), static_cast<int>(std::bit_width(word(largest))));
    if (value > word(largest)) throw Malformed("a choice is out of range");
    set(field, value);
  }

  // One bit is enough, since only a message is `link`, and no message is `all`.
  template <class T>
  void scope(T& field, CauseKind kind) {
    const CauseScope other = kind == CauseKind::message ? CauseScope::link : CauseScope::all;
    set(field, word(flag(field != CauseScope::node) ? other : CauseScope::node));
  }

  template <class T>
  void number(T& field, Width& width) {
    set(field, code_number(stream_, word(field), width));
  }

  // For a field that lies near the guess, on either side.
  template <class T, class Guess>
  void near(T& field, Guess guess, Width& width) {
    const auto gap = code_number(stream_, fold_sign(word(field) - word(guess)), width);
    set(field, word(guess) + unfold_sign(gap));
  }

  // For a field that often equals the guess.
  template <class T, class Guess>
  void likely(T& field, Guess guess, Width& width) {
    if (flag(word(field) == word(guess))) return set(field, word(guess));
    near(field, guess, width);
  }

  template <class Optional>
  bool present(Optional& field) {
    const bool has = flag(field.has_value());
    if constexpr (kReads) {
      if (has) field.emplace(typename Optional::value_type{});
    }
    return has;
  }

  // Items that take a bit or more each.
  std::size_t count(std::size_t value, Width& width) {
    value = code_number(stream_, value, width);
    if constexpr (kReads) {
      if (value > stream_.bits_left()) throw Malformed("a list is longer than its data");
    }
    return value;
  }

  // Calls each(item, index) for `size` items. A list being read grows only as its items turn up.
  template <class List, class Each>
  void items(List& list, std::size_t size, Each each) {
    if constexpr (kReads) list.reserve(std::min<std::size_t>(size, 1024));
    for (std::size_t i = 0; i < size; ++i) {
      if constexpr (kReads) list.emplace_back();
      each(list[i], i);
    }
  }

  // The guess, a node that was named lately, a neighbour of the guess, or any other.
  template <class T>
  void node(T& field, NodeId guess) {
    if (flag(field == guess)) return set(field, word(guess));
    std::size_t recent = 0;
    if constexpr (!kReads) recent = std::ranges::find(recent_, field) - recent_.begin();
    if (flag(recent < recent_.size())) return set(field, word(recent_[stream_.bits(recent, 3)]));
    if (flag(fold_sign(word(field) - word(guess)) < 8)) {
      set(field, word(guess) + unfold_sign(stream_.bits(fold_sign(word(field) - word(guess)), 3)));
    } else {
      number(field, node_width_);
    }
    recent_[next_recent_++ % recent_.size()] = field;
  }

  template <class Set>
  void nodes(Set& field, NodeId guess) {
    if (flag(field.empty())) return;
    std::array<NodeId, 4> few{};
    if (const std::size_t size = field.size(); flag(size <= few.size())) {
      auto next = few.begin();
      for (const auto [first, last] : field.ranges()) {
        for (std::uint32_t one = first; one <= last; ++one) *next++ = NodeId{one};
      }
      for (NodeId& one : std::span(few).first(stream_.bits(size - 1, 2) + 1)) {
        node(one, guess);
        if constexpr (kReads) {
          if (raw(one) >= kMaxNodes) throw Malformed("a node number is out of range");
          field.add(one);
        }
      }
      return;
    }
    ByteWriter out;
    if constexpr (!kReads) field.encode(out);
    const std::string bytes = text(out.view(), {});
    if constexpr (kReads) {
      ByteReader in(bytes);
      field = NodeSet::decode(in);
    }
  }

  // Spells a label out the first time. Returns its number, which counts up from 0 in order of
  // first use. `guess` is such a number too.
  template <class T>
  std::size_t label(T& field, std::size_t guess) {
    const std::size_t known = labels_.size();
    std::size_t index = guess;
    if (guess >= known || !flag(!kReads && labels_[guess] == field)) {
      if constexpr (!kReads) index = number_of(field);
      index = stream_.bits(index, static_cast<int>(std::bit_width(known)));
      if (index > known) throw Malformed("a name is out of range");
      if (index == known) spell(field);
    }
    if constexpr (kReads) field = labels_[index];
    return index;
  }

 private:
  template <class T>
  static std::uint64_t word(T value) {
    return static_cast<std::uint64_t>(value);
  }
  template <class T>
  static void set(T& field, std::uint64_t value) {
    if constexpr (kReads) field = static_cast<T>(value);
  }

  std::size_t number_of(const Label& label) {
    constexpr std::size_t kScanned = 16;
    for (std::size_t i = 0; i < std::min(labels_.size(), kScanned); ++i) {
      if (labels_[i].is_copy_of(label)) return i;
    }
    return numbers_.try_emplace({label.name(), label.source()}, labels_.size()).first->second;
  }

  void spell(const Label& label) {
    const std::string name =
        labels_.empty() ? text(label.name(), {}) : name_like(label.name(), labels_.back().name());
    const std::string source = text(label.source(), last_source_);
    if (!source.empty()) last_source_ = source;
    labels_.push_back(kReads ? Label(name, source) : label);
  }

  // Call paths tend to start and end alike. Version 1 made no use of that.
  std::string name_like(std::string_view name, std::string_view like) {
    constexpr std::size_t kWorthSharing = 16;
    if (!stream_.has_text_apart() || like.size() < kWorthSharing) return text(name, {});
    const std::string_view tail =
        like.substr(like.size() - std::min<std::size_t>(like.size(), 255));
    const auto differs = std::mismatch(name.rbegin(), name.rend(), tail.rbegin(), tail.rend());
    const std::size_t shared = stream_.bits(differs.first - name.rbegin(), 8);
    if (shared > tail.size()) throw Malformed("a name shares text that does not exist");
    return text(name.substr(0, name.size() - shared), like)
        .append(tail.substr(tail.size() - shared));
  }

  // Leaves out the start that it shares with `like`: sources tend to be in one file.
  std::string text(std::string_view value, std::string_view like) {
    std::size_t shared = 0;
    if (!like.empty()) {
      like = like.substr(0, 255);
      shared = stream_.bits(std::ranges::mismatch(value, like).in1 - value.begin(), 8);
    }
    std::string result(like.substr(0, shared));
    const std::size_t rest = code_number(stream_, value.size() - shared, text_width_);
    if constexpr (kReads) {
      stream_.append_text(result, rest);
    } else {
      stream_.text(value.substr(shared));
      result = value;
    }
    return result;
  }

  Stream& stream_;
  std::array<NodeId, 8> recent_{};
  std::size_t next_recent_ = 0;
  Width node_width_{8};
  Width text_width_{3};
  std::vector<Label> labels_;
  std::map<std::pair<std::string_view, std::string_view>, std::size_t> numbers_;
  std::string last_source_;
};

}  // namespace lastin
