//! What each system call does that another thread or program could notice. Whoever must act on that asks here, and keeps no list.
//!
//! Every call of [the table](super::table) must have a deed too, or the library does not compile.

use super::{NUMBERS, table};

#[derive(Clone, Copy, PartialEq)]
pub enum Deed {
    /// Takes bytes from its descriptor, at the offset that it gives or else at the descriptor's own.
    Read {
        is_positioned: bool,
    },
    /// Gives bytes in the same way.
    Write {
        is_positioned: bool,
    },
    /// Moves bytes between two descriptors, or between memory and a pipe.
    Copy,
    /// Takes a message or a connection from a socket.
    Receive,
    /// Sends a message, or begins a connection.
    Send,
    /// Ends a connection, or one way of it.
    Shutdown,
    /// Closes the descriptor that is its argument at this index.
    Close(usize),
    Seek,
    /// Puts a file on the disk.
    Sync,
    /// Puts a whole file system on the disk, or all.
    SyncAll,
    /// Changes a file's length, or its holes.
    Resize,
    Open,
    /// Asks about a file or a folder, or lists or enters one.
    Examine,
    /// Sets a file's times.
    Date,
    /// Sets any other of its attributes.
    Alter,
    /// Makes its last name, for a new file or an old one.
    Create,
    Remove,
    Rename,
    /// Takes or gives up a lock on a file.
    Lock,
    /// Gives or takes a turn at a semaphore or a queue that the kernel keeps.
    Meet,
    /// Sends a signal, perhaps to another program.
    Signal,
    /// Waits for descriptors or for a signal. The kernel makes no such call again after a handler.
    AwaitEvent,
    /// Waits for a time or a futex.
    Sleep,
    /// Waits for a child, or for the processor.
    Wait,
    /// Does none of this, but a signal cuts it short.
    Toil,
    /// Does none of this, or is never made.
    Nothing,
}

macro_rules! deeds {
    ($($deed:expr => $($call:ident)+;)*) => { &[$($((linux_raw_sys::general::$call as usize, $deed)),+),*] };
}

const DEEDS: &[(usize, Deed)] = {
    use Deed::*;
    deeds! {
        Read { is_positioned: false } => __NR_read __NR_readv;
        Read { is_positioned: true } => __NR_pread64 __NR_preadv __NR_preadv2;
        Write { is_positioned: false } => __NR_write __NR_writev;
        Write { is_positioned: true } => __NR_pwrite64 __NR_pwritev __NR_pwritev2;
        Copy => __NR_sendfile __NR_splice __NR_vmsplice __NR_tee __NR_copy_file_range;
        Receive => __NR_recvfrom __NR_recvmsg __NR_recvmmsg __NR_accept __NR_accept4;
        Send => __NR_sendto __NR_sendmsg __NR_sendmmsg __NR_connect;
        Shutdown => __NR_shutdown;
        Close(0) => __NR_close;
        Close(1) => __NR_dup2 __NR_dup3;
        Seek => __NR_lseek;
        Sync => __NR_fsync __NR_fdatasync __NR_sync_file_range;
        SyncAll => __NR_sync __NR_syncfs;
        Resize => __NR_truncate __NR_ftruncate __NR_fallocate;
        Open => __NR_open __NR_openat __NR_openat2 __NR_creat;
        Examine => __NR_stat __NR_fstat __NR_lstat __NR_newfstatat __NR_statx __NR_statfs __NR_access __NR_faccessat
            __NR_faccessat2 __NR_readlink __NR_readlinkat __NR_getdents __NR_getdents64 __NR_getxattr __NR_lgetxattr
            __NR_fgetxattr __NR_listxattr __NR_llistxattr __NR_flistxattr __NR_inotify_add_watch __NR_chdir __NR_chroot;
        Date => __NR_utime __NR_utimes __NR_futimesat __NR_utimensat;
        Alter => __NR_chmod __NR_fchmod __NR_fchmodat __NR_fchmodat2 __NR_chown __NR_fchown __NR_lchown __NR_fchownat
            __NR_setxattr __NR_fsetxattr __NR_lsetxattr __NR_removexattr __NR_fremovexattr __NR_lremovexattr;
        Create => __NR_mkdir __NR_mkdirat __NR_mknod __NR_mknodat __NR_symlink __NR_symlinkat __NR_link __NR_linkat;
        Remove => __NR_unlink __NR_unlinkat __NR_rmdir;
        Rename => __NR_rename __NR_renameat __NR_renameat2;
        // `fcntl` is one only with some of its commands.
        Lock => __NR_flock __NR_fcntl;
        Meet => __NR_semop __NR_semtimedop __NR_msgrcv __NR_msgsnd __NR_mq_timedreceive __NR_mq_timedsend;
        Signal => __NR_kill __NR_tkill __NR_tgkill __NR_rt_sigqueueinfo __NR_rt_tgsigqueueinfo __NR_pidfd_send_signal;
        AwaitEvent => __NR_poll __NR_ppoll __NR_select __NR_pselect6 __NR_epoll_wait __NR_epoll_pwait __NR_epoll_pwait2
            __NR_pause __NR_rt_sigsuspend __NR_rt_sigtimedwait;
        Sleep => __NR_nanosleep __NR_clock_nanosleep __NR_futex;
        Wait => __NR_sched_yield __NR_wait4 __NR_waitid;
        Toil => __NR_getrandom __NR_io_getevents __NR_io_pgetevents __NR_io_uring_enter;
        Nothing => __NR_close_range __NR_fchdir __NR_umask __NR_dup __NR_fstatfs __NR_fadvise64 __NR_readahead
            __NR_inotify_rm_watch __NR_memfd_create __NR_ioctl __NR_pipe __NR_pipe2 __NR_getcwd __NR_cachestat
            __NR_name_to_handle_at __NR_inotify_init __NR_inotify_init1 __NR_eventfd __NR_eventfd2 __NR_io_setup __NR_io_destroy
            __NR_io_cancel __NR_ustat __NR_sysfs __NR_statmount __NR_listmount __NR_io_submit __NR_quotactl __NR_quotactl_fd
            __NR_io_uring_setup __NR_io_uring_register __NR_mmap __NR_munmap __NR_mremap __NR_mprotect __NR_madvise __NR_mlock
            __NR_mlock2 __NR_munlock __NR_msync __NR_pkey_mprotect __NR_mlockall __NR_membarrier __NR_brk __NR_mincore
            __NR_munlockall __NR_mbind __NR_set_mempolicy __NR_set_mempolicy_home_node __NR_get_mempolicy __NR_migrate_pages
            __NR_move_pages __NR_userfaultfd __NR_pkey_alloc __NR_pkey_free __NR_process_vm_readv __NR_mseal
            __NR_map_shadow_stack __NR_memfd_secret __NR_remap_file_pages __NR_epoll_ctl __NR_timerfd_gettime __NR_clock_gettime
            __NR_times __NR_getrusage __NR_alarm __NR_getitimer __NR_setitimer __NR_timer_gettime __NR_timer_getoverrun
            __NR_timer_delete __NR_timer_create __NR_timer_settime __NR_timerfd_settime __NR_restart_syscall __NR_time
            __NR_gettimeofday __NR_clock_getres __NR_timerfd_create __NR_epoll_create __NR_epoll_create1 __NR_adjtimex
            __NR_clock_adjtime __NR_futex_waitv __NR_futex_wake __NR_futex_wait __NR_futex_requeue __NR_rt_sigaction
            __NR_rt_sigprocmask __NR_rt_sigreturn __NR_rt_sigpending __NR_signalfd __NR_signalfd4 __NR_sched_getaffinity
            __NR_sched_setaffinity __NR_sigaltstack __NR_clone __NR_clone3 __NR_fork __NR_vfork __NR_exit_group __NR_gettid
            __NR_sched_setscheduler __NR_sched_getscheduler __NR_sched_setparam __NR_sched_getparam __NR_sched_setattr
            __NR_sched_getattr __NR_setpriority __NR_getpriority __NR_ioprio_set __NR_ioprio_get __NR_perf_event_open
            __NR_getpgid __NR_getsid __NR_prlimit64 __NR_setrlimit __NR_setuid __NR_setgid __NR_setreuid __NR_setregid
            __NR_setresuid __NR_setresgid __NR_setgroups __NR_pivot_root __NR_prctl __NR_landlock_create_ruleset
            __NR_landlock_add_rule __NR_seccomp __NR_landlock_restrict_self __NR_exit __NR_set_tid_address __NR_set_robust_list
            __NR_get_robust_list __NR_rseq __NR_getrlimit __NR_arch_prctl __NR_personality __NR_getpid __NR_getppid __NR_getpgrp
            __NR_setpgid __NR_setsid __NR_getuid __NR_geteuid __NR_getresuid __NR_getgid __NR_getegid __NR_getresgid
            __NR_getgroups __NR_capget __NR_sched_get_priority_max __NR_sched_get_priority_min __NR_sched_rr_get_interval
            __NR_uname __NR_sysinfo __NR_getcpu __NR_kcmp __NR_pidfd_open __NR_unshare __NR_setns __NR_capset __NR_setfsuid
            __NR_setfsgid __NR_add_key __NR_request_key __NR_keyctl __NR_execve __NR_execveat __NR_listen __NR_getsockname
            __NR_getpeername __NR_getsockopt __NR_setsockopt __NR_bind __NR_socket __NR_socketpair __NR_mq_open __NR_mq_unlink
            __NR_mq_notify __NR_mq_getsetattr __NR_shmat __NR_shmget __NR_shmctl __NR_semget __NR_semctl __NR_msgget __NR_msgctl
            __NR_shmdt __NR_ptrace __NR_process_vm_writev __NR_process_madvise __NR_process_mrelease __NR_pidfd_getfd __NR_mount
            __NR_umount2 __NR_open_tree __NR_move_mount __NR_fsopen __NR_fsconfig __NR_fsmount __NR_fspick __NR_mount_setattr
            __NR_swapon __NR_swapoff __NR_reboot __NR_kexec_load __NR_kexec_file_load __NR_init_module __NR_finit_module
            __NR_delete_module __NR_sethostname __NR_setdomainname __NR_settimeofday __NR_clock_settime __NR_iopl __NR_ioperm
            __NR_modify_ldt __NR_acct __NR_vhangup __NR_syslog __NR_bpf __NR_fanotify_init __NR_fanotify_mark
            __NR_open_by_handle_at;
    }
};

static BY_NUMBER: [Option<Deed>; NUMBERS] = {
    let (mut deeds, mut index) = ([None; NUMBERS], 0);
    while index < DEEDS.len() {
        let (number, deed) = DEEDS[index];
        assert!(deeds[number].is_none(), "a call has two deeds");
        (deeds[number], index) = (Some(deed), index + 1);
    }
    let mut row = 0;
    while row < table::ROWS.len() {
        let (calls, mut call) = (table::ROWS[row].calls, 0);
        while call < calls.len() {
            assert!(deeds[calls[call].0 as usize].is_some(), "a call has a row, but no deed");
            call += 1;
        }
        row += 1;
    }
    deeds
};

/// A call that has no row fails with `ENOSYS` in a threads program, and is irreversible for a rank.
pub(in crate::base) fn of(number: i64) -> Deed {
    BY_NUMBER.get(number as usize).copied().flatten().unwrap_or(Deed::Nothing)
}
