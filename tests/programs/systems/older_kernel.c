// older_kernel COMMAND...: runs the command where the calls and options that came after Linux 5.11 fail as they do there.
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stddef.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

// The last of each in that release: epoll_pwait2, PR_SET_SYSCALL_USER_DISPATCH and MADV_PAGEOUT.
enum { LAST_CALL = 441, LAST_OPTION = 59, LAST_ADVICE = 21 };
// The one older option with a large number.
enum { SET_PTRACER = 0x59616d61 };

#define LOAD(field) BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, field))
#define SKIP_UNLESS(test, value, rules) BPF_JUMP(BPF_JMP | test | BPF_K, value, 0, rules)
#define FAIL(error) BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | error)
#define ALLOW BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)

int main(int count, char **words) {
    struct sock_filter rules[] = {
        LOAD(nr),
        SKIP_UNLESS(BPF_JGT, LAST_CALL, 1), FAIL(ENOSYS),
        SKIP_UNLESS(BPF_JEQ, SYS_prctl, 6),
            LOAD(args[0]),
            SKIP_UNLESS(BPF_JEQ, SET_PTRACER, 1), ALLOW,
            SKIP_UNLESS(BPF_JGT, LAST_OPTION, 1), FAIL(EINVAL),
            ALLOW,
        SKIP_UNLESS(BPF_JEQ, SYS_madvise, 3),
            LOAD(args[2]),
            SKIP_UNLESS(BPF_JGT, LAST_ADVICE, 1), FAIL(EINVAL),
        ALLOW,
    };
    struct sock_fprog filter = {sizeof rules / sizeof *rules, rules};
    if (count > 1 && !prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) && !prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter))
        execvp(words[1], words + 1);
    perror("older_kernel");
    return 2;
}
