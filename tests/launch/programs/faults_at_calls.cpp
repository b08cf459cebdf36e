// Runs a command, and brings a fault on it at a chosen system call of a chosen process.
//
//   faults_at_calls FAULT PROCESS CALL COUNT COMMAND...
//
// The fault begins when the processes of that name have made that call so many times. The file
// `struck` then appears. From then on:
//
//   stop      that process is stopped
//   hang      its call is not answered
//   silence   no call about a file under a folder named `store` is answered
//   stale     its calls about such files fail, as with a stale handle. This one spares rank 0.
//
// It ends with the command, and with its status.
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <future>
#include <map>
#include <set>
#include <string>
#include <thread>
#include <vector>

namespace {

using Calls = std::map<std::string, unsigned>;

Calls file_calls() {
  return {
      {"openat", SYS_openat},      {"mkdirat", SYS_mkdirat},       {"unlinkat", SYS_unlinkat},
      {"renameat", SYS_renameat},  {"readlinkat", SYS_readlinkat}, {"statx", SYS_statx},
      {"fstatat", SYS_newfstatat}, {"statfs", SYS_statfs},         {"flock", SYS_flock},
      {"fsync", SYS_fsync},        {"fdatasync", SYS_fdatasync},   {"getdents", SYS_getdents64},
      {"pwrite", SYS_pwrite64},    {"pread", SYS_pread64},
#ifdef SYS_mkdir
      {"mkdir", SYS_mkdir},        {"access", SYS_access},         {"rename", SYS_rename},
      {"unlink", SYS_unlink},      {"rmdir", SYS_rmdir},
#endif
  };
}

Calls other_calls() {
  return {{"setsid", SYS_setsid},
          {"setpgid", SYS_setpgid},
          {"prctl", SYS_prctl},
          {"accept", SYS_accept4},
          {"bind", SYS_bind},
          {"sendto", SYS_sendto},
          {"execve", SYS_execve},
          {"wait", SYS_wait4},
          {"shutdown", SYS_shutdown},
          {"exit", SYS_exit_group},
          {"epoll_create", SYS_epoll_create1}};
}

// For the calling thread and all that it starts.
int listen_to(const Calls& calls) {
  std::vector<sock_filter> code{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr))};
  for (const auto& [name, number] : calls) {
    code.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, number, 0, 1));
    code.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF));
  }
  code.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW));
  const sock_fprog filter{static_cast<unsigned short>(code.size()), code.data()};
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  return static_cast<int>(
      syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &filter));
}

std::string file_of(const seccomp_notif& call, const std::string& name) {
  return "/proc/" + std::to_string(call.pid) + "/" + name;
}

bool names_store(const seccomp_notif& call, std::uint64_t path_or_file) {
  std::array<char, 512> path{};
  const iovec here{path.data(), path.size() - 1};
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  const iovec there{reinterpret_cast<void*>(path_or_file), path.size() - 1};
  const std::string link = file_of(call, "fd/" + std::to_string(path_or_file));
  return (process_vm_readv(static_cast<pid_t>(call.pid), &here, 1, &there, 1, 0) > 0 ||
          readlink(link.c_str(), path.data(), path.size() - 1) > 0) &&
         (std::string(path.data()) + "/").find("/store/") != std::string::npos;
}

bool is_about_store(const seccomp_notif& call) {
  const std::set<int> with_two{SYS_openat,     SYS_mkdirat, SYS_unlinkat,  SYS_renameat,
                               SYS_readlinkat, SYS_statx,   SYS_newfstatat};
  return names_store(call, call.data.args[0]) ||
         (with_two.contains(call.data.nr) && names_store(call, call.data.args[1]));
}

bool is_rank_0(const seccomp_notif& call) {
  std::ifstream variables(file_of(call, "environ"));
  for (std::string one; std::getline(variables, one, '\0');) {
    if (one == "OMPI_COMM_WORLD_RANK=0" || one == "PMI_RANK=0") return true;
  }
  return false;
}

struct Fault {
  std::string kind;
  std::string process;
  unsigned call;
  bool at_file_call;
  int calls_left;
  pid_t victim = 0;

  // False if the call is to get no reply.
  bool answer(const seccomp_notif& made, seccomp_notif_resp& reply) {
    const auto caller = static_cast<pid_t>(made.pid);
    const bool is_chosen = made.data.nr == static_cast<int>(call);
    const bool touches = (!is_chosen || at_file_call) && is_about_store(made);
    if (std::string name; calls_left > 0 && is_chosen && touches == at_file_call &&
                          std::getline(std::ifstream(file_of(made, "comm")), name) &&
                          name == process && !(kind == "stale" && is_rank_0(made)) &&
                          --calls_left == 0) {
      victim = caller;
      std::ofstream("struck") << victim;
      if (kind == "stop") kill(victim, SIGSTOP);
    }
    reply = {made.id, 0, 0, SECCOMP_USER_NOTIF_FLAG_CONTINUE};
    if (touches && kind == "stale" && caller == victim) reply = {made.id, 0, -ESTALE, 0};
    if (is_chosen && kind == "hang" && caller == victim) return false;
    return !(touches && kind == "silence" && victim != 0);
  }
};

}  // namespace

int main(int /*count*/, char** words) {
  Calls calls = file_calls();
  const bool at_file_call = calls.contains(words[3]);
  if (!at_file_call) calls.insert(*other_calls().find(words[3]));
  Fault fault{words[1], words[2], calls.at(words[3]), at_file_call, std::stoi(words[4])};

  std::promise<int> listener;
  std::thread([&] {
    listener.set_value(listen_to(calls));
    const pid_t command = fork();
    if (command == 0) _exit(execvp(words[5], &words[5]));
    siginfo_t end{};
    waitid(P_PID, command, &end, WEXITED);
    _exit(end.si_code == CLD_EXITED ? end.si_status : 128 + end.si_status);
  }).detach();
  const int notices = listener.get_future().get();
  if (notices < 0) return 99;
  while (true) {
    seccomp_notif made{};
    seccomp_notif_resp reply{};
    if (ioctl(notices, SECCOMP_IOCTL_NOTIF_RECV, &made) == 0 && fault.answer(made, reply)) {
      ioctl(notices, SECCOMP_IOCTL_NOTIF_SEND, &reply);
    }
  }
}
