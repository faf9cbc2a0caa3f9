//! Group commits of 350-byte releases of 20,000 locks: redb against a checksummed log. `storage DIR`.

use redb::{Database, TableDefinition};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};

const RELEASE: [u8; 350] = [7; 350];
const LOCKS: u64 = 20_000;
const TABLE: TableDefinition<u64, &[u8]> = TableDefinition::new("shard");

/// Commits a batch, given the number of its first release and its size.
type Commit = Box<dyn FnMut(u64, u64)>;

fn log(path: &Path, padding: usize) -> Commit {
    let (file, mut end, mut length) = (File::create(path).unwrap(), 0, 0);
    Box::new(move |_, size| {
        let mut frame = RELEASE.repeat(size as usize);
        frame.extend(crc32fast::hash(&frame).to_le_bytes());
        file.write_all_at(&frame, end).unwrap();
        end += frame.len() as u64;
        if end > length && frame.len() <= padding / 16 {
            length = end + file.write_at(&vec![0; padding], end).unwrap() as u64;
        }
        file.sync_data().unwrap();
    })
}

fn tree(path: &Path, key: fn(u64) -> u64) -> Commit {
    let database = Database::create(path).unwrap();
    let commit = move |keys: &mut dyn Iterator<Item = u64>| {
        let transaction = database.begin_write().unwrap();
        let mut table = transaction.open_table(TABLE).unwrap();
        keys.for_each(|key| drop(table.insert(key, &RELEASE[..]).unwrap()));
        drop(table);
        transaction.commit().unwrap();
    };
    commit(&mut (0..LOCKS));
    Box::new(move |first, size| commit(&mut (first..first + size).map(key)))
}

fn written() -> u64 {
    let io = fs::read_to_string("/proc/self/io").unwrap();
    io.lines().find_map(|line| line.strip_prefix("wchar: ")?.parse().ok()).unwrap()
}

fn main() {
    let path = Path::new(&std::env::args().nth(1).expect("usage: storage DIR")).join("trial");
    for size in [1, 32, 512] {
        for name in ["log", "padded log", "redb by lock", "redb as a log"] {
            let mut commit = match name {
                "log" => log(&path, 0),
                "padded log" => log(&path, 1 << 20),
                "redb by lock" => tree(&path, |_| fastrand::u64(..LOCKS)),
                _ => tree(&path, |number| LOCKS + number),
            };
            let (start, before, mut times) = (Instant::now(), written(), Vec::new());
            while start.elapsed() < Duration::from_secs(1) {
                let begun = Instant::now();
                commit(times.len() as u64 * size, size);
                times.push(begun.elapsed().as_micros());
            }
            times.sort_unstable();
            let releases = times.len() as u64 * size;
            let (rate, bytes) =
                (releases as f64 / start.elapsed().as_secs_f64(), (written() - before) / releases);
            println!(
                "{size:4} {name:14} {rate:9.0}/s {:6} us a commit {bytes:6} B a release",
                times[times.len() / 2]
            );
            drop(commit);
            fs::remove_file(&path).unwrap();
        }
    }
}
