//! `--trace`: the file is read back as Perfetto would read it, and compared with what the program did.

use crate::support::*;
use lockclock_tests::{Sandbox, Signal, eventually, signal};
use prost::Message;
use std::collections::BTreeMap;
use std::fs;

#[derive(Message)]
struct Trace {
    #[prost(message, repeated, tag = "1")]
    packets: Vec<Packet>,
}

#[derive(Message)]
struct Packet {
    #[prost(uint64, tag = "8")]
    time: u64,
    #[prost(message, optional, tag = "11")]
    event: Option<Event>,
    #[prost(message, optional, tag = "60")]
    descriptor: Option<Descriptor>,
}

#[derive(Message)]
struct Descriptor {
    #[prost(uint64, tag = "1")]
    track: u64,
    #[prost(string, tag = "2")]
    name: String,
}

#[derive(Message)]
struct Event {
    #[prost(int32, tag = "9")]
    kind: i32,
    #[prost(uint64, tag = "11")]
    track: u64,
    #[prost(string, tag = "23")]
    name: String,
    #[prost(int64, tag = "30")]
    value: i64,
}

/// One row of a timeline.
#[derive(Debug, Default)]
pub struct Row {
    name: String,
    /// How many slices and instants have each name.
    counts: BTreeMap<String, usize>,
    /// The area under its graph.
    area: f64,
    time: u64,
    value: i64,
    is_open: bool,
}

impl Row {
    fn add(&mut self, time: u64, event: Event) {
        assert!(time >= self.time, "time runs backwards in {self:?}");
        self.area += self.value as f64 * (time - self.time) as f64 / 1e9;
        (self.time, self.value) = (time, event.value);
        if let 1 | 2 = event.kind {
            let begins = event.kind == 1;
            assert_ne!(std::mem::replace(&mut self.is_open, begins), begins, "slices overlap in {self:?}");
        }
        *self.counts.entry(event.name).or_default() += 1;
    }
}

/// The rows of these files, joined end to end.
pub fn rows(sandbox: &Sandbox, files: &[&str]) -> Vec<Row> {
    let bytes: Vec<u8> = files.iter().flat_map(|file| fs::read(sandbox.path(file)).unwrap()).collect();
    let mut rows = BTreeMap::new();
    for packet in Trace::decode(&bytes[..]).unwrap().packets {
        if let Some(Descriptor { track, name }) = packet.descriptor {
            assert!(rows.insert(track, Row { name, ..Row::default() }).is_none());
        }
        if let Some(event) = packet.event {
            rows.get_mut(&event.track).expect("a row is described first").add(packet.time, event);
        }
    }
    assert!(rows.values().all(|row| !row.is_open), "{rows:?}");
    rows.into_values().collect()
}

fn count(rows: &[Row], row: &str, slice: &str) -> usize {
    rows.iter().filter(|it| it.name.starts_with(row)).filter_map(|row| row.counts.get(slice)).sum()
}

/// Asserts that the rows show all that `./counter SECTIONS cold` does.
pub fn assert_shows_counter(rows: &[Row], ranks: usize, sections: usize) {
    for rank in (0..ranks).map(|rank| format!("rank {rank}")) {
        let counts = ["starting", "acquire", "unlock", "barrier", "leaving"].map(|it| count(rows, &rank, it));
        assert_eq!(counts, [1, sections, sections, 3, 1], "{rows:#?}");
        assert!(
            count(rows, &rank, "critical section") >= sections && count(rows, &rank, "computing") > sections
        );
        assert!(count(rows, &rank, "read fault") > 0 && count(rows, &rank, "write fault") > 0, "{rows:#?}");
    }
}

#[test]
fn a_trace_shows_every_call_and_the_bytes_of_the_report() {
    let sandbox = furnished();
    sandbox.run("run --ranks 6 --trace t --report r.json -- ./counter 200 cold").success();
    let rows = rows(&sandbox, &["t"]);
    assert_shows_counter(&rows, 6, 200);
    let report: serde_json::Value =
        serde_json::from_slice(&fs::read(sandbox.path("r.json")).unwrap()).unwrap();
    for purpose in ["grants", "releases", "replication"] {
        let drawn: f64 =
            rows.iter().filter(|row| row.name == format!("sent: {purpose}")).map(|row| row.area).sum();
        let reported = report["bytes_by_purpose"][purpose].as_f64().unwrap();
        assert!((drawn - reported).abs() <= 0.01 * reported, "{purpose}: {drawn} and {reported}");
    }
}

#[test]
fn machines_with_launchers_of_their_own_write_parts_that_join() {
    let (sandbox, (_network, hosts)) = (furnished(), own_addresses(3));
    let options = format!("--name {} --hosts {hosts} --key-file key --ranks 4 --trace t", sandbox.job_name());
    let jobs = [0, 1, 2]
        .map(|index| sandbox.start(&format!("run {options} --host-index {index} -- ./counter 30 cold")));
    jobs.into_iter().for_each(|job| drop(job.finish().success()));
    assert_shows_counter(&rows(&sandbox, &["t.0", "t.1", "t.2"]), 4, 30);
}

#[test]
fn a_trace_keeps_what_a_dead_node_did_and_shows_its_loss() {
    let sandbox = furnished();
    let name = sandbox.job_name();
    let job = sandbox
        .start(&format!("run --name {name} --ranks 3 --on-failure continue --trace t -- ./counter stop"));
    job.await_output("rank 2 is running");
    await_in_trace(&sandbox, "rank 2");
    signal(node_pid(&await_workers(&sandbox, 3), 2), Signal::KILL);
    await_in_trace(&sandbox, "node 2 is dropped");
    stop(&sandbox);
    job.finish().success();
    let rows = rows(&sandbox, &["t"]);
    assert_eq!(count(&rows, "node", "node 2 is dropped"), 2);
    assert_eq!([count(&rows, "rank 2", "starting"), count(&rows, "rank 2", "leaving")], [1, 0]);
}

#[test]
fn a_trace_of_a_job_that_restarts_has_new_rows_for_each_time() {
    let sandbox = furnished();
    let options =
        format!("--name {} --ranks 3 --on-failure restart --checkpoint-every 200ms", sandbox.job_name());
    let job = sandbox.start(&format!("run {options} --trace t -- ./counter stop"));
    job.await_output("rank 2 is running");
    signal(node_pid(&await_workers(&sandbox, 3), 2), Signal::KILL);
    eventually("a restart", || sandbox.status().filter(|status| status["restart"]["restarts"] == 1));
    await_workers(&sandbox, 3);
    stop(&sandbox);
    job.finish().success();
    let rows = rows(&sandbox, &["t"]);
    assert_eq!(rows.iter().filter(|row| row.name.ends_with("after restart 1")).count(), 3, "{rows:#?}");
    assert_eq!([count(&rows, "rank 2", "starting"), count(&rows, "rank 2", "leaving")], [2, 1], "{rows:#?}");
}

fn await_in_trace(sandbox: &Sandbox, text: &str) {
    let has_text = |bytes: Vec<u8>| String::from_utf8_lossy(&bytes).contains(text).then_some(());
    eventually(text, || has_text(fs::read(sandbox.path("t")).ok()?));
}

#[test]
fn a_trace_that_cannot_be_written_is_named_and_stops_no_running_job() {
    let sandbox = furnished();
    assert_one_message(sandbox.run("run --ranks 1 --trace none/t -- ./counter 1"), &["the trace none/t"]);
    let finished = sandbox.run("run --ranks 2 --trace /dev/full -- ./counter 10");
    assert_eq!(finished.stderr.matches("cannot write the trace").count(), 1, "{finished:?}");
    assert_eq!(finished.success(), "total 20\n");
}
