//! Lists of hosts as Slurm and pdsh write them, such as `n[01-03,07],gpu[1-2]x[8-9]`.

use anyhow::{Context, ensure};

/// More than any job can have, so that a slip of the finger fills no memory.
const MOST_HOSTS: usize = 1 << 16;

/// Commas outside brackets, and white space, part the items of a list.
pub fn items(list: &str) -> impl Iterator<Item = &str> {
    let mut in_brackets = false;
    let parts_items = move |letter: char| {
        in_brackets = letter == '[' || in_brackets && letter != ']';
        letter.is_whitespace() || letter == ',' && !in_brackets
    };
    list.split(parts_items).filter(|it| !it.is_empty())
}

/// The names in a list, in its order.
pub fn expand(list: &str) -> anyhow::Result<Vec<String>> {
    let mut names = Vec::new();
    for item in items(list) {
        names.extend(expand_item(item).with_context(|| format!("cannot read the hosts {item:?}"))?);
        ensure!(names.len() <= MOST_HOSTS, "the list has over {MOST_HOSTS} hosts");
    }
    Ok(names)
}

fn expand_item(item: &str) -> anyhow::Result<Vec<String>> {
    let Some((start, rest)) = item.split_once('[') else { return Ok(vec![item.into()]) };
    let (ranges, end) = rest.split_once(']').context("a bracket is not closed")?;
    let (ends, mut names) = (expand_item(end)?, Vec::new());
    for range in ranges.split(',') {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        let number = |text: &str| text.parse::<u64>().ok().with_context(|| format!("{text:?} is no number"));
        let numbers = number(first)?..=number(last)?;
        ensure!(!numbers.is_empty(), "{range} runs backwards");
        for number in numbers {
            names.extend(ends.iter().map(|end| format!("{start}{number:0width$}{end}", width = first.len())));
            ensure!(names.len() <= MOST_HOSTS, "they are over {MOST_HOSTS}");
        }
    }
    Ok(names)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_keep_their_order_and_their_zeroes() {
        let names = expand("n[08-10,01],login gpu[9-10]x[1-2].lab, ::1").unwrap().join(" ");
        assert_eq!(names, "n08 n09 n10 n01 login gpu9x1.lab gpu9x2.lab gpu10x1.lab gpu10x2.lab ::1");
    }

    #[test]
    fn a_slip_is_named() {
        let slips = [
            ("n[1-3", "not closed"),
            ("n[3-1]", "backwards"),
            ("n[a]", "no number"),
            ("n[0-99999999999]", "over"),
        ];
        for (list, cause) in slips {
            let said = format!("{:#}", expand(list).unwrap_err());
            assert!(said.contains(cause) && said.contains(list), "{said}");
        }
    }
}
