//! Pipes and sockets pass no write on, so two ranks may not talk through one. With other programs they may.

use super::{MECHANISMS, passes, start};
use lockclock_tests::{Sandbox, Signal, eventually, is_alive, signal};

/// A rank that stops its node also wakes it. But the node may end that rank before the signal has taken effect.
fn wake_nodes_that_have_no_rank(sandbox: &Sandbox) {
    let status = |pid| Some((pid, std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?));
    let all = Vec::from_iter(sandbox.processes().into_iter().filter_map(status));
    for (pid, _) in all.iter().filter(|it| it.1.contains("\nState:\tT")) {
        if !all.iter().any(|it| it.1.contains(&format!("\nPPid:\t{pid}\n"))) {
            signal(*pid, Signal::CONT);
        }
    }
}

fn is_stopped(case: &str, options: &str) {
    let (sandbox, options) = (Sandbox::new(), format!("--ranks 2 --failure-timeout 1h {options}"));
    let job = start(&sandbox, "channels", case, &options, MECHANISMS[0]);
    eventually("the job's end", || {
        wake_nodes_that_have_no_rank(&sandbox);
        (!is_alive(job.pid())).then_some(())
    });
    let job = job.finish();
    assert_eq!((job.status.code(), &*job.stdout), (Some(70), ""), "{case} {options}: {}", job.stderr);
    assert!(job.stderr.contains("pipe or socket that leads to another rank"), "{case}: {}", job.stderr);
}

#[test]
fn a_named_pipe_between_ranks_stops_the_job() {
    for case in
        ["by_read_and_write", "by_streams", "by_streams_from_before_the_region", "by_opening", "by_closing"]
    {
        is_stopped(case, "");
    }
}

#[test]
fn so_does_one_that_is_only_hung_up_by_dup2_or_an_exit() {
    let early = "by_closing_one_from_before_the_region";
    for case in ["by_closing 1", "by_closing 2", early, &format!("{early} 1")] {
        is_stopped(case, "");
    }
}

#[test]
fn a_socket_between_ranks_stops_the_job() {
    for case in ["by_tcp", "by_udp", "by_local_stream", "by_local_datagram", "by_shutting_down"] {
        is_stopped(case, "");
    }
}

#[test]
fn the_stop_comes_first_though_a_node_is_slow() {
    is_stopped("by_tcp_to_a_slow_node", "--nodes 2 --copies 1");
    for function in 0..4 {
        is_stopped(&format!("by_opening_from_a_slow_node {function}"), "--nodes 2 --copies 1");
    }
}

#[test]
fn so_they_do_where_failures_are_survived() {
    for mode in ["continue", "restart"] {
        is_stopped("by_streams", &format!("--on-failure {mode}"));
        is_stopped("by_tcp", &format!("--on-failure {mode}"));
    }
}

#[test]
fn ranks_may_share_a_logger_a_queue_or_a_server() {
    for case in ["to_a_logger", "from_a_queue", "to_a_server", "to_a_server 1"] {
        passes("channels", case, 2, 3);
    }
}

#[test]
fn a_thread_may_log_while_another_waits_at_a_barrier() {
    passes("channels", "while_another_thread_waits", 2, 2);
}
