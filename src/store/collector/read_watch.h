// Tells a slow disk from a frozen one while SQLite is in the middle of a statement.
#pragma once

#include <functional>

namespace lastin {

// While one lasts, it is called after each read of a file that SQLite makes on the same thread.
class ReadWatch {
 public:
  // Before any other thread uses SQLite.
  static void install();

  explicit ReadWatch(std::function<void()> on_read);
  ~ReadWatch();
  ReadWatch(const ReadWatch&) = delete;
  ReadWatch& operator=(const ReadWatch&) = delete;

 private:
  std::function<void()> on_read_;
};

}  // namespace lastin
