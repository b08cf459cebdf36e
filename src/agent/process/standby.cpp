#include "agent/process/standby.h"

#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <tuple>
#include <utility>

#include "os/pipe.h"

namespace lastin::agent {

Standby::Standby(std::function<void()> take_over) : take_over_(std::move(take_over)) {
  std::tie(watched_, lifeline_) = make_pipe();
}

void Standby::post() {
  if (process_ > 0 || dismissed_) return;
  process_ = fork();
  if (process_ == 0) stand_by();
}

void Standby::stand_by() {
  keepers_title_.replaced_by(kStandbyProcessName).show();
  lifeline_ = {};
  if (char dismissal = 0; read(watched_.get(), &dismissal, 1) == 0) {
    ProcessTitle{kStandbyProcessName, keepers_title_.words}.show();
    std::exchange(take_over_, {})();  // Which replaces this object.
  }
  _exit(0);
}

void Standby::on_child(pid_t child, int status) {
  if (child <= 0 || child != process_ || !(WIFEXITED(status) || WIFSIGNALED(status))) return;
  process_ = 0;
  dismissed_ = WIFEXITED(status);
  post();
}

void Standby::end() const {
  if (process_ > 0) kill(process_, SIGKILL);
}

void Standby::dismiss() const { std::ignore = write(lifeline_.get(), "", 1); }

}  // namespace lastin::agent
