/* usage: older_processor PROGRAM ARGUMENTS
 * Runs a program to which `cpuid` shows no AVX-512 VBMI2, until it raises SIGWINCH. It must have made no thread by then. */
#define _GNU_SOURCE
#include <asm/prctl.h>
#include <cpuid.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/user.h>
#include <sys/wait.h>
#include <unistd.h>

enum { CPUID = 0xa20f, SYSCALL = 0x050f };

static void allow_cpuid(pid_t child, long allows) {
    struct user_regs_struct before, call;
    ptrace(PTRACE_GETREGS, child, 0, &before);
    long code = ptrace(PTRACE_PEEKTEXT, child, before.rip, 0);
    call = before, call.rax = SYS_arch_prctl, call.rdi = ARCH_SET_CPUID, call.rsi = allows;
    ptrace(PTRACE_POKETEXT, child, before.rip, (code & ~0xffffl) | SYSCALL);
    ptrace(PTRACE_SETREGS, child, 0, &call);
    ptrace(PTRACE_SINGLESTEP, child, 0, 0), waitpid(child, 0, 0);
    ptrace(PTRACE_GETREGS, child, 0, &call);
    if (call.rax) puts("HARNESS cpuid cannot be trapped"), kill(child, SIGKILL), exit(3);
    ptrace(PTRACE_POKETEXT, child, before.rip, code);
    ptrace(PTRACE_SETREGS, child, 0, &before);
}

static int answer_cpuid(pid_t child) {
    struct user_regs_struct now;
    unsigned a, b, c, d;
    ptrace(PTRACE_GETREGS, child, 0, &now);
    if ((ptrace(PTRACE_PEEKTEXT, child, now.rip, 0) & 0xffff) != CPUID) return 0;
    __cpuid_count(now.rax, now.rcx, a, b, c, d);
    if ((unsigned)now.rax == 7 && (unsigned)now.rcx == 0) c &= ~bit_AVX512VBMI2;
    now.rax = a, now.rbx = b, now.rcx = c, now.rdx = d, now.rip += 2;
    return !ptrace(PTRACE_SETREGS, child, 0, &now);
}

int main(int argc, char **argv) {
    int status;
    pid_t child = fork();
    if (!child) ptrace(PTRACE_TRACEME, 0, 0, 0), execv(argv[1], argv + 1), _exit(127);
    while (waitpid(child, &status, 0) == child && WIFSTOPPED(status)) {
        int signal = WSTOPSIG(status);
        if (signal == SIGTRAP || signal == SIGWINCH) allow_cpuid(child, signal == SIGWINCH);
        if (signal == SIGWINCH) ptrace(PTRACE_DETACH, child, 0, 0);
        else ptrace(PTRACE_CONT, child, 0, signal == SIGTRAP || (signal == SIGSEGV && answer_cpuid(child)) ? 0 : signal);
    }
    return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
}
