//! Sizes and durations as people write them.

use lockclock_node::emulation::LinkSpeed;
use std::time::Duration;

const PREFIXES: [char; 4] = ['K', 'M', 'G', 'T'];

/// Reads `4096`, `64K`, `1.5G` or `2GiB`. The prefixes are powers of 1024.
pub fn parse_size(text: &str) -> Result<u64, String> {
    let upper = text.to_ascii_uppercase();
    let bare = upper.strip_suffix("IB").or(upper.strip_suffix('B')).unwrap_or(&upper);
    let (number, power) = match PREFIXES.iter().position(|&prefix| bare.ends_with(prefix)) {
        Some(index) => (&bare[..bare.len() - 1], index as i32 + 1),
        None => (bare, 0),
    };
    match number.parse::<f64>().map(|number| number * 1024f64.powi(power)) {
        Ok(bytes) if (1.0..u64::MAX as f64).contains(&bytes) => Ok(bytes as u64),
        _ => Err("write a size such as 512M or 64G".into()),
    }
}

/// The same, or `0`.
pub fn parse_size_or_zero(text: &str) -> Result<u64, String> {
    if text == "0" { Ok(0) } else { parse_size(text) }
}

/// Reads `500ms`, `1s`, `2m`, or a bare number of seconds.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    let span = match text.parse() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds).ok(),
        Err(_) => humantime::parse_duration(text).ok(),
    };
    span.filter(|span| !span.is_zero()).ok_or_else(|| "write a time such as 500ms, 1s or 2m".into())
}

/// Reads a round trip and perhaps a rate, as in `2ms` or `2ms,200M`.
pub fn parse_link(text: &str) -> Result<LinkSpeed, String> {
    let (round_trip, rate) = text.split_once(',').map_or((text, None), |(time, rate)| (time, Some(rate)));
    Ok(LinkSpeed {
        round_trip: parse_duration(round_trip)?,
        bytes_per_second: rate.map(parse_size).transpose()?,
    })
}

/// About three digits of `value`, divided by `step` until it fits one of the units.
fn show(mut value: f64, step: f64, units: &[&str]) -> String {
    let mut index = 0;
    while value >= 999.5 && index + 1 < units.len() {
        (value, index) = (value / step, index + 1);
    }
    let decimals = usize::from(value < 99.95 && (index > 0 || value.fract() >= 0.05));
    format!("{value:.decimals$}{}", units[index])
}

/// As in `12.5k`.
pub fn show_count(count: f64) -> String {
    show(count, 1000.0, &["", "k", "M", "G"])
}

/// As in `12.5 MiB`.
pub fn show_size(bytes: f64) -> String {
    show(bytes, 1024.0, &[" B", " KiB", " MiB", " GiB", " TiB"])
}

/// As in `250 µs`, `12.5 s` or `2h 5m`.
pub fn show_time(seconds: f64) -> String {
    match seconds as u64 {
        0..120 => show((seconds * 1e6).round(), 1000.0, &[" µs", " ms", " s"]),
        whole @ 120..7200 => format!("{}m {}s", whole / 60, whole % 60),
        whole => format!("{}h {}m", whole / 3600, whole / 60 % 60),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes() {
        assert_eq!(parse_size("4096"), Ok(4096));
        assert_eq!(parse_size("64G"), Ok(64 << 30));
        assert_eq!(parse_size("1.5MiB"), Ok(3 << 19));
        for bad in ["", "G", "0", "-1K", "12Q", "nan", "1e30"] {
            assert!(parse_size(bad).is_err(), "{bad}");
        }
    }

    #[test]
    fn figures_are_shown_briefly() {
        assert_eq!([7.0, 2.5, 999.7, 123_456.0].map(show_count), ["7", "2.5", "1.0k", "123k"]);
        assert_eq!([320.0, 1536.0].map(show_size), ["320 B", "1.5 KiB"]);
        assert_eq!([0.00025, 12.54, 7500.0].map(show_time), ["250 µs", "12.5 s", "2h 5m"]);
    }

    #[test]
    fn durations() {
        assert_eq!(parse_duration("250ms"), Ok(Duration::from_millis(250)));
        assert_eq!(parse_duration("1.5"), Ok(Duration::from_millis(1500)));
        for bad in ["", "0", "-1", "soon"] {
            assert!(parse_duration(bad).is_err(), "{bad}");
        }
    }
}
