/* perf_site ACCESS [COMMAND...]: runs a command as at a site that lets perf events sample at most
 * `all`, `user_code` or `none`. Without a command, it prints which of those this machine then has.
 */
#include <errno.h>
#include <linux/capability.h>
#include <linux/filter.h>
#include <linux/perf_event.h>
#include <linux/seccomp.h>
#include <stddef.h>
#include <stdio.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

static int give_up_perf_events(void) {
  struct sock_filter rules[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_perf_event_open, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EACCES),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  return prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, rules});
}

static long give_up_roots_access(void) {
  enum { kPerfMon = 38 };
  struct __user_cap_header_struct own = {_LINUX_CAPABILITY_VERSION_3};
  struct __user_cap_data_struct sets[2];
  if (syscall(SYS_capget, &own, sets) != 0) return -1;
  sets[0].effective = sets[0].permitted &= ~CAP_TO_MASK(CAP_SYS_ADMIN);
  sets[1].effective = sets[1].permitted &= ~CAP_TO_MASK(kPerfMon);
  return syscall(SYS_capset, &own, sets);
}

static int may_sample(int in_kernel) {
  struct perf_event_attr wanted = {
      .type = PERF_TYPE_SOFTWARE, .size = sizeof wanted, .exclude_kernel = !in_kernel};
  return syscall(SYS_perf_event_open, &wanted, 0, -1, -1, 0) >= 0;
}

int main(int argc, char** argv) {
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 ||
      (strcmp(argv[1], "none") == 0 && give_up_perf_events() != 0) ||
      (strcmp(argv[1], "user_code") == 0 && give_up_roots_access() != 0)) {
    return perror(argv[1]), 1;
  }
  if (argc == 2)
    return printf("%s", may_sample(1) ? "all" : may_sample(0) ? "user_code" : "none"), 0;
  execvp(argv[2], argv + 2);
  return perror(argv[2]), 1;
}
