#pragma once

#include <functional>

#include "base/redo_log.h"

namespace lastin {

// It is rewritten far more often than a real one.
class MemoryRedoLog final : public RedoLog {
 public:
  // `at_change` is called before and after each, and may kill the writer by throwing.
  explicit MemoryRedoLog(std::function<void()> at_change = [] {})
      : RedoLog(1'024), at_change_(std::move(at_change)) {}

  [[nodiscard]] std::string contents() const override { return bytes_; }

 private:
  void append(std::string_view bytes) override { replace(bytes_ + std::string(bytes)); }
  void replace(std::string_view bytes) override {
    at_change_();
    bytes_ = bytes;
    at_change_();
  }

  std::function<void()> at_change_;
  std::string bytes_;
};

}  // namespace lastin
