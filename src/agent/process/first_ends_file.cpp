#include "agent/process/first_ends_file.h"

#include <thread>

#include "base/helper_thread.h"
#include "job/environment.h"

namespace lastin::agent {

void FirstEndsFile::keep(const std::string& sentence) try {
  if (sentence == kept_ || writing_->exchange(true)) return;
  start_thread([run = run_, sentence, writing = writing_] {
    publish_first_ends(run, sentence);
    *writing = false;
  }).detach();
  kept_ = sentence;
} catch (const std::system_error&) {
  *writing_ = false;
}

void FirstEndsFile::withdraw() {
  // A file that stays only makes the note say again what the logs do.
  for (int waited_ms = 0; waited_ms < 200 && (*writing_ || !kept_.empty()); ++waited_ms) {
    keep("");
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

}  // namespace lastin::agent
