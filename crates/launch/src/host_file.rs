//! Reads `--hosts`: names as people type them, and as MPI's and Slurm's files have them.

use super::hostlist::{expand, items};
use anyhow::{Context, bail, ensure};

/// What MPI's files say of a machine's cores. Each machine counts its own instead.
const COUNTS: [&str; 5] = ["slots", "max_slots", "max-slots", "cpu", "count"];

/// One machine.
#[derive(Debug, PartialEq)]
pub struct Entry {
    pub name: String,
    pub rack: Option<String>,
}

/// The machines in `a,b,c`, or in `@FILE`, which may also have comments.
pub fn read(list: &str) -> anyhow::Result<Vec<Entry>> {
    let text = match list.strip_prefix('@') {
        Some(file) => {
            let bytes = std::fs::read(file).with_context(|| format!("cannot read the host file {file}"))?;
            // That heeds a byte order mark. A comment may be in any other encoding.
            encoding_rs::UTF_8.decode(&bytes).0.into_owned()
        }
        None => list.to_owned(),
    };
    let mut entries = Vec::new();
    for line in text.split(['\n', '\r']) {
        entries.extend(read_line(line.split('#').next().unwrap_or(line))?);
    }
    ensure!(!entries.is_empty(), "--hosts names no machine");
    Ok(entries)
}

/// A `rack=` is for the names that come before it, back to the last.
fn read_line(line: &str) -> anyhow::Result<Vec<Entry>> {
    let line = Vec::from_iter(line.split('=').map(str::trim)).join("=");
    let mut entries = Vec::<Entry>::new();
    for word in items(&line) {
        let Some((key, value)) = word.split_once('=') else {
            entries.extend(expand(without_count(word))?.into_iter().map(|name| Entry { name, rack: None }));
            continue;
        };
        let key = key.to_ascii_lowercase();
        let mut unplaced = entries.iter_mut().filter(|it| it.rack.is_none()).peekable();
        if key == "rack" && !value.is_empty() && unplaced.peek().is_some() {
            unplaced.for_each(|it| it.rack = Some(value.into()));
        } else if !COUNTS.contains(&&*key) || value.parse::<u32>().is_err() || entries.is_empty() {
            bail!(
                "--hosts has {word:?}, which is no host's name; a name may be followed by rack=NAME or slots=N"
            );
        }
    }
    // The resolver would take a bare number for an address.
    if let Some(Entry { name, .. }) = entries.iter().find(|it| it.name.parse::<u32>().is_ok()) {
        bail!("--hosts has {name:?}, which is no host's name; give counts by --workers-per-node");
    }
    Ok(entries)
}

/// MPICH writes `n01:4`. An IPv6 address has more colons.
fn without_count(word: &str) -> &str {
    word.split_once(':')
        .filter(|(name, count)| !name.is_empty() && count.parse::<u32>().is_ok())
        .map_or(word, |it| it.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shown(list: &str) -> String {
        let show = |it: Entry| it.name + &it.rack.map(|rack| format!("/{rack}")).unwrap_or_default();
        Vec::from_iter(read(list).unwrap().into_iter().map(show)).join(" ")
    }

    #[test]
    fn the_files_of_mpi_and_the_ranges_of_slurm_are_read() {
        assert_eq!(shown("n01:4,me@n02 slots=4 max_slots = 8\nfe80::1:4 ::1"), "n01 me@n02 fe80::1:4 ::1");
        assert_eq!(
            shown("n[08-10,7]:4,r[1-2]n[1-2].lan"),
            "n08 n09 n10 n7 r1n1.lan r1n2.lan r2n1.lan r2n2.lan"
        );
        assert_eq!(shown("a b rack=1 c slots=2 Rack = top\nd"), "a/1 b/1 c/top d");
    }

    #[test]
    fn a_file_means_the_same_however_it_was_saved() {
        let clean = "# the first rack\nn[1-2] rack=a\nn3 slots=4 rack=b # slow\n";
        let utf16 =
            Vec::from_iter("\u{feff}".encode_utf16().chain(clean.encode_utf16()).flat_map(u16::to_le_bytes));
        let edits =
            [("\n", "\r\n"), ("\n", "\r"), ("\n", " \n\n\t"), (" ", "\u{a0}"), ("# the", "\u{feff}# the")];
        let path = std::env::temp_dir().join(format!("lockclock-hosts-{}", std::process::id()));
        for bytes in edits.map(|(old, new)| clean.replace(old, new).into_bytes()).into_iter().chain([utf16]) {
            std::fs::write(&path, bytes).unwrap();
            assert_eq!(shown(&format!("@{}", path.display())), "n1/a n2/a n3/b");
        }
        std::fs::remove_file(path).unwrap();
    }

    #[test]
    fn what_is_no_name_is_refused() {
        for list in [
            "",
            "n1 4",
            "slots=4",
            "rack=a",
            "n1 rack=",
            "n1 slots=many",
            "n1 port=22",
            "n[3-1]",
            "n[1",
            "n[a]",
            "n[0-999999999]",
        ] {
            assert!(read(list).is_err(), "{list}");
        }
    }
}
