//! Reads what `--hosts` names: the machines, and perhaps their racks.

use anyhow::{Context, bail, ensure};

/// A machine, before its address is known.
#[derive(Debug, PartialEq)]
pub struct Entry {
    /// As in [`Host`](super::cluster::Host).
    pub name: String,
    pub network_name: String,
    pub rack: Option<String>,
}

/// Those of `a,b,c`, or of `@FILE`, which may also have comments. `rack=NAME` gives the rack of every host on its line.
pub fn read(list: &str) -> anyhow::Result<Vec<Entry>> {
    let Some(file) = list.strip_prefix('@') else { return parse(list) };
    let text = std::fs::read_to_string(file).with_context(|| format!("cannot read the host file {file}"))?;
    parse(text.trim_start_matches('\u{feff}'))
}

fn parse(text: &str) -> anyhow::Result<Vec<Entry>> {
    let mut entries = Vec::new();
    for (number, line) in (1..).zip(text.lines().flat_map(|line| line.split('\r'))) {
        entries.extend(parse_line(line).with_context(|| format!("line {number} of --hosts, {line:?}"))?);
    }
    ensure!(!entries.is_empty(), "--hosts names no machine");
    if let Some(Entry { name, .. }) = entries.iter().find(|entry| entry.rack.is_none())
        && entries.iter().any(|entry| entry.rack.is_some())
    {
        bail!("--hosts gives no rack for {name}; write rack=NAME after every host, or after none");
    }
    Ok(entries)
}

fn parse_line(line: &str) -> anyhow::Result<Vec<Entry>> {
    let words = line.split('#').take(1).flat_map(|line| line.split(|c: char| c == ',' || c.is_whitespace()));
    let (settings, names): (Vec<_>, Vec<_>) =
        words.filter(|it| !it.is_empty()).partition(|it| it.contains('='));
    let rack = match Vec::from_iter(settings.iter().filter_map(|it| it.split_once('=')))[..] {
        [] => None,
        [(key, rack)] if key.eq_ignore_ascii_case("rack") && !rack.is_empty() && !names.is_empty() => {
            Some(rack.trim_matches(['"', '\'']).to_lowercase())
        }
        _ => bail!("write HOST, or HOST rack=NAME"),
    };
    let entry = |name: &str| {
        let network_name = name.rsplit('@').next().unwrap_or(name).into();
        Entry { name: name.into(), network_name, rack: rack.clone() }
    };
    Ok(names.into_iter().map(entry).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_means_the_same_however_it_was_saved() {
        let plain = "a rack=r1\nme@b, c rack=r2 # new\n";
        let racks =
            Vec::from_iter(parse(plain).unwrap().into_iter().map(|it| it.network_name + &it.rack.unwrap()));
        assert_eq!(racks, ["ar1", "br2", "cr2"]);
        let ends = ["\r\n", "\r", " \n\n\t\n"].map(|end| plain.replace('\n', end));
        for text in ends.into_iter().chain([format!("\u{feff}{plain}"), plain.replace("rack=r", "Rack=R")]) {
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, &text).unwrap();
            assert_eq!(
                read(&format!("@{}", file.path().display())).unwrap(),
                parse(plain).unwrap(),
                "{text:?}"
            );
        }
    }

    #[test]
    fn a_rack_that_is_unclear_is_refused_with_its_line_or_host() {
        for line in ["b rack = r2", "b rack=", "rack=r2", "b slots=4", "b rack=r2, c rack=r3"] {
            let error = parse(&format!("a rack=r1\r\n\r\n{line}")).unwrap_err();
            assert_eq!(
                format!("{error:#}"),
                format!("line 3 of --hosts, {line:?}: write HOST, or HOST rack=NAME")
            );
        }
        assert!(parse("a rack=r1\nb").unwrap_err().to_string().contains("no rack for b"));
    }
}
