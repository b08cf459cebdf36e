// Redo logs in one unnamed file in memory. They last as long as any process has that file, and are
// written by one process after another.
#pragma once

#include <cstdint>

#include "base/redo_log.h"
#include "os/fd.h"

namespace lastin {

// Each call of these two classes throws std::system_error if the kernel refuses.
class RedoFile {
 public:
  RedoFile();

  [[nodiscard]] const Fd& descriptor() const { return file_; }
  // Takes another's in place of its own. Logs that are made in the same order then go on.
  void inherit(Fd file) { file_ = std::move(file); }

 private:
  friend class InheritedRedoLog;

  Fd file_;
  std::uint64_t logs_ = 0;
};

class InheritedRedoLog final : public RedoLog {
 public:
  // The file must outlive this. Each of its logs may have a thread of its own.
  explicit InheritedRedoLog(RedoFile& file);

  [[nodiscard]] std::string contents() const override;

 private:
  struct Region {
    std::uint64_t at = 0;
    std::uint64_t room = 0;
  };
  // Which bytes count. It is written last, and is too short for a kill to tear it.
  struct Head {
    Region used;
    Region spare;
    std::uint64_t bytes = 0;
  };

  void append(std::string_view bytes) override;
  void replace(std::string_view bytes) override;
  [[nodiscard]] Head head() const;
  void extend(Head from, std::string_view bytes);

  const Fd& file_;
  std::uint64_t head_at_;
};

}  // namespace lastin
