// The private folder that a launcher shares with the job that it runs. It goes with this object.
// That of a launcher that was killed goes when the same user next makes one beside it.
#pragma once

#include <chrono>
#include <filesystem>
#include <string>

namespace lastin {

class JobDir {
 public:
  // Whether a launcher on another machine lives shows only in its renewals, since the file system
  // may have no locks.
  static constexpr std::chrono::hours kRenewalPeriod{1};
  static constexpr std::chrono::days kLease{7};

  // A `key` that is not empty is kept in it. Throws std::system_error.
  explicit JobDir(const std::filesystem::path& parent, std::string key = "");
  ~JobDir();
  JobDir(const JobDir&) = delete;
  JobDir& operator=(const JobDir&) = delete;

  // For a launcher that needs none of its own.
  static void remove_abandoned_in(const std::filesystem::path& parent) noexcept;

  [[nodiscard]] const std::string& path() const { return path_; }
  // Another process removes it.
  void disown() { path_.clear(); }
  // Does nothing until a period has passed. A job that was suspended for longer than the lease gets
  // its folder and key back.
  void renew(std::chrono::system_clock::time_point now);

 private:
  void fill() const;

  std::string path_;
  std::string key_;
  std::chrono::system_clock::time_point renewed_ = std::chrono::system_clock::now();
};

}  // namespace lastin
