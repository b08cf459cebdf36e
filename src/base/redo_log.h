// Bytes that outlive the process that wrote them, and from which its successor rebuilds its state.
// Each change is whole or absent, wherever the writer is killed. One thread at a time.
#pragma once

#include <string>
#include <string_view>

namespace lastin {

class RedoLog {
 public:
  virtual ~RedoLog() = default;

  [[nodiscard]] virtual std::string contents() const = 0;
  // Once the changes outweigh the state, `snapshot()` takes the place of all, this one included.
  void write(std::string_view change, const auto& snapshot) {
    if (change.size() < room_bytes_) {
      append(change);
      room_bytes_ -= change.size();
      return;
    }
    rewrite(snapshot());
  }
  // For one who has left out some changes.
  void rewrite(std::string_view state) {
    replace(state);
    room_bytes_ = state.size() + slack_bytes_;
  }

 protected:
  explicit RedoLog(std::size_t slack_bytes) : slack_bytes_(slack_bytes) {}

 private:
  virtual void append(std::string_view bytes) = 0;
  virtual void replace(std::string_view bytes) = 0;

  std::size_t slack_bytes_;
  std::size_t room_bytes_ = 0;
};

}  // namespace lastin
