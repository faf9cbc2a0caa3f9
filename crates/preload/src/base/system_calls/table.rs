//! A row for each system call of Linux on x86-64.

use super::Effect::*;
use super::Row;
use super::Service::*;
use super::Support::*;

const SYSTEM_V: &str = "used a System V object";
const EXEC: &str = "is exec without fork, and would take it out of the job; give `lockclock run` the threads program itself, not one that starts it";
const INTRUSION: &str =
    "reaches into one process, though each thread is a process of its own here; leave that to a child";
const ADMINISTRATION: &str = "would act on only one of the job's machines; do that before the job starts";

macro_rules! rows {
    ($($support:expr, $effect:expr => $($call:ident)+;)*) => {
        &[$(Row {
            calls: &[$((linux_raw_sys::general::$call as i64, stringify!($call))),+],
            support: $support,
            effect: $effect,
        }),*]
    };
}

pub const ROWS: &[Row] = rows! {
    // Files and descriptors.
    Supported(&[Input, Descriptors]), Repeatable => __NR_read;
    Supported(&[Output, Descriptors]), Undone => __NR_write __NR_writev;
    Supported(&[Seeks, Descriptors]), Repeatable => __NR_lseek;
    Supported(&[OutputByName, Descriptors]), Undone => __NR_open __NR_openat __NR_creat;
    Supported(&[OutputCopies, Descriptors]), Undone => __NR_sendfile;
    Supported(&[Seals, RecordLocks, Descriptors]), Repeatable => __NR_fcntl;
    Supported(&[RecordLocks, Descriptors, DescriptorNumbers]), Repeatable => __NR_close __NR_dup2 __NR_dup3;
    Supported(&[DescriptorNumbers]), Repeatable => __NR_close_range;
    Supported(&[Settings, Descriptors]), Repeatable => __NR_chdir __NR_fchdir __NR_umask;
    Supported(&[Descriptors]), Repeatable => __NR_readv __NR_pread64 __NR_preadv __NR_preadv2 __NR_dup __NR_flock __NR_tee
        __NR_vmsplice __NR_stat __NR_fstat __NR_lstat __NR_newfstatat __NR_statx __NR_statfs __NR_fstatfs __NR_access
        __NR_faccessat __NR_faccessat2 __NR_readlink __NR_readlinkat __NR_getdents64 __NR_getxattr __NR_lgetxattr
        __NR_fgetxattr __NR_listxattr __NR_llistxattr __NR_flistxattr __NR_fsync __NR_fdatasync __NR_sync __NR_syncfs
        __NR_sync_file_range __NR_fadvise64 __NR_readahead __NR_inotify_add_watch __NR_inotify_rm_watch __NR_memfd_create
        __NR_getdents;
    Supported(&[Descriptors]), Undone => __NR_pwrite64 __NR_pwritev __NR_pwritev2 __NR_copy_file_range __NR_splice
        __NR_ftruncate __NR_fallocate __NR_truncate __NR_openat2 __NR_unlink __NR_unlinkat __NR_rmdir __NR_rename
        __NR_renameat __NR_renameat2 __NR_mkdir __NR_mkdirat __NR_mknod __NR_mknodat __NR_symlink __NR_symlinkat __NR_chmod
        __NR_fchmod __NR_fchmodat __NR_fchmodat2 __NR_utimensat __NR_utime __NR_utimes __NR_futimesat;
    Supported(&[Descriptors]), Judged => __NR_ioctl __NR_chown __NR_fchown __NR_lchown __NR_fchownat;
    Supported(&[Descriptors]), Undone => __NR_link __NR_linkat;
    Supported(&[Descriptors]), Irreversible("changed a file's extended attributes") => __NR_setxattr __NR_fsetxattr
        __NR_lsetxattr __NR_removexattr __NR_fremovexattr __NR_lremovexattr;
    Supported(&[Completions]), Repeatable => __NR_io_getevents;
    Supported(&[Masks, Completions]), Repeatable => __NR_io_pgetevents;
    Harmless, Repeatable => __NR_pipe __NR_pipe2 __NR_getcwd __NR_cachestat __NR_name_to_handle_at
        __NR_inotify_init __NR_inotify_init1 __NR_eventfd __NR_eventfd2 __NR_io_setup __NR_io_destroy __NR_io_cancel
        __NR_ustat __NR_sysfs __NR_statmount __NR_listmount;
    Harmless, Irreversible("used io_submit") => __NR_io_submit;
    Harmless, Irreversible("used quotactl") => __NR_quotactl __NR_quotactl_fd;
    Absent, Irreversible("used io_uring") => __NR_io_uring_setup __NR_io_uring_enter __NR_io_uring_register;

    // Memory.
    Supported(&[PrivateMappings, Descriptors, Attachments]), Repeatable => __NR_mmap;
    Supported(&[PrivateMappings]), Repeatable => __NR_munmap __NR_mremap;
    Supported(&[PrivateMappings, MemoryAdvice]), Repeatable => __NR_mprotect __NR_madvise;
    Supported(&[MemoryAdvice]), Repeatable => __NR_mlock __NR_mlock2 __NR_munlock __NR_msync;
    Supported(&[MemoryAdvice]), Confining => __NR_pkey_mprotect;
    Supported(&[MemoryLocking]), Repeatable => __NR_mlockall;
    Supported(&[Fences]), Repeatable => __NR_membarrier;
    Harmless, Repeatable => __NR_brk __NR_mincore __NR_munlockall __NR_mbind __NR_set_mempolicy __NR_set_mempolicy_home_node
        __NR_get_mempolicy __NR_migrate_pages __NR_move_pages __NR_userfaultfd __NR_pkey_alloc __NR_pkey_free
        __NR_process_vm_readv;
    Absent, Confining => __NR_mseal __NR_map_shadow_stack __NR_memfd_secret __NR_remap_file_pages;

    // Waits, clocks and timers.
    Supported(&[Futexes]), Repeatable => __NR_futex;
    Supported(&[Sleeps]), Repeatable => __NR_nanosleep __NR_clock_nanosleep __NR_sched_yield;
    Supported(&[Descriptors]), Repeatable => __NR_poll __NR_select __NR_epoll_ctl __NR_epoll_wait __NR_timerfd_gettime;
    Supported(&[Masks, Descriptors]), Repeatable => __NR_ppoll __NR_pselect6 __NR_epoll_pwait __NR_epoll_pwait2;
    Supported(&[Clocks, ProcessorTime]), Repeatable => __NR_clock_gettime;
    Supported(&[ProcessorTime]), Repeatable => __NR_times __NR_getrusage;
    Supported(&[Timers]), Repeatable => __NR_alarm __NR_getitimer __NR_setitimer __NR_timer_gettime __NR_timer_getoverrun
        __NR_timer_delete;
    Supported(&[FirstThread, Timers]), Repeatable => __NR_timer_create;
    Supported(&[TimerMoments, Timers]), Repeatable => __NR_timer_settime;
    Supported(&[TimerMoments, Descriptors]), Repeatable => __NR_timerfd_settime;
    Harmless, Repeatable => __NR_pause __NR_restart_syscall __NR_time __NR_gettimeofday __NR_clock_getres __NR_timerfd_create
        __NR_epoll_create __NR_epoll_create1;
    Harmless, Irreversible("used adjtimex") => __NR_adjtimex __NR_clock_adjtime;
    Absent, Repeatable => __NR_futex_waitv __NR_futex_wake __NR_futex_wait __NR_futex_requeue;

    // Signals.
    Supported(&[Masks]), Repeatable => __NR_rt_sigaction __NR_rt_sigprocmask __NR_rt_sigreturn __NR_rt_sigsuspend;
    Supported(&[Masks, SignalWaits]), Repeatable => __NR_rt_sigtimedwait;
    Supported(&[PendingSignals]), Repeatable => __NR_rt_sigpending;
    Supported(&[SignalDescriptors, Descriptors]), Repeatable => __NR_signalfd __NR_signalfd4;
    Supported(&[SignalsToProgram, OwnProcess, SignalsToChildren]), Judged => __NR_kill __NR_rt_sigqueueinfo;
    Supported(&[FirstThread, OwnProcess]), Judged => __NR_tgkill __NR_rt_tgsigqueueinfo;
    Supported(&[FirstThread, OwnProcess]), Repeatable => __NR_sched_getaffinity __NR_sched_setaffinity;
    Supported(&[Descriptors]), Irreversible("signalled another program") => __NR_pidfd_send_signal;
    Harmless, Repeatable => __NR_sigaltstack;

    // Threads, children and settings. A child is announced before it starts.
    Supported(&[NewProcesses]), Repeatable => __NR_clone __NR_clone3 __NR_fork __NR_vfork;
    Supported(&[WaitsForChildren]), Repeatable => __NR_wait4 __NR_waitid;
    Supported(&[Exit]), Repeatable => __NR_exit_group;
    Supported(&[FirstThread]), Repeatable => __NR_gettid __NR_tkill __NR_sched_setscheduler __NR_sched_getscheduler
        __NR_sched_setparam __NR_sched_getparam __NR_sched_setattr __NR_sched_getattr __NR_setpriority __NR_getpriority
        __NR_ioprio_set __NR_ioprio_get __NR_perf_event_open;
    Supported(&[OwnProcess]), Repeatable => __NR_getpgid __NR_getsid;
    Supported(&[OwnProcess, Rights]), Repeatable => __NR_prlimit64;
    Supported(&[Rights]), Repeatable => __NR_setrlimit;
    Supported(&[Rights]), Confining => __NR_setuid __NR_setgid __NR_setreuid __NR_setregid __NR_setresuid __NR_setresgid
        __NR_setgroups __NR_chroot __NR_pivot_root;
    Supported(&[Confinement]), Repeatable => __NR_prctl __NR_landlock_create_ruleset __NR_landlock_add_rule;
    Supported(&[Confinement]), Confining => __NR_seccomp __NR_landlock_restrict_self;
    Harmless, Repeatable => __NR_exit __NR_set_tid_address __NR_set_robust_list __NR_get_robust_list __NR_rseq __NR_getrlimit
        __NR_arch_prctl __NR_personality __NR_getpid __NR_getppid __NR_getpgrp __NR_setpgid __NR_setsid __NR_getuid
        __NR_geteuid __NR_getresuid __NR_getgid __NR_getegid __NR_getresgid __NR_getgroups __NR_capget
        __NR_sched_get_priority_max __NR_sched_get_priority_min __NR_sched_rr_get_interval __NR_uname __NR_sysinfo
        __NR_getcpu __NR_getrandom __NR_kcmp __NR_pidfd_open;
    Harmless, Confining => __NR_unshare __NR_setns __NR_capset __NR_setfsuid __NR_setfsgid;
    Harmless, Irreversible("used the kernel's keys") => __NR_add_key __NR_request_key __NR_keyctl;
    Refused(EXEC), Repeatable => __NR_execve __NR_execveat;

    // Other programs.
    Supported(&[Descriptors]), Repeatable => __NR_listen __NR_shutdown __NR_recvfrom __NR_recvmsg
        __NR_recvmmsg __NR_getsockname __NR_getpeername __NR_getsockopt __NR_setsockopt;
    Supported(&[Descriptors]), Judged => __NR_bind __NR_connect __NR_sendto __NR_sendmsg __NR_sendmmsg;
    Supported(&[Descriptors]), Irreversible("served another program") => __NR_accept __NR_accept4;
    Harmless, Judged => __NR_socket;
    Harmless, Repeatable => __NR_socketpair;
    Supported(&[Descriptors]), Irreversible("used a message queue") => __NR_mq_open __NR_mq_unlink __NR_mq_timedsend
        __NR_mq_timedreceive __NR_mq_notify __NR_mq_getsetattr;
    Supported(&[Attachments]), Irreversible(SYSTEM_V) => __NR_shmat;
    Harmless, Irreversible(SYSTEM_V) => __NR_shmget __NR_shmctl __NR_semget __NR_semop __NR_semtimedop __NR_semctl
        __NR_msgget __NR_msgsnd __NR_msgrcv __NR_msgctl;
    Harmless, Repeatable => __NR_shmdt;
    Refused(INTRUSION), Irreversible("reached into another process") => __NR_ptrace __NR_process_vm_writev
        __NR_process_madvise __NR_process_mrelease __NR_pidfd_getfd;
    Refused(ADMINISTRATION), Irreversible("administered its machine") => __NR_mount __NR_umount2 __NR_open_tree
        __NR_move_mount __NR_fsopen __NR_fsconfig __NR_fsmount __NR_fspick __NR_mount_setattr __NR_swapon __NR_swapoff
        __NR_reboot __NR_kexec_load __NR_kexec_file_load __NR_init_module __NR_finit_module __NR_delete_module
        __NR_sethostname __NR_setdomainname __NR_settimeofday __NR_clock_settime __NR_iopl __NR_ioperm __NR_modify_ldt
        __NR_acct __NR_vhangup __NR_syslog __NR_bpf __NR_fanotify_init __NR_fanotify_mark __NR_open_by_handle_at;
};
