//! The time that a hypervisor keeps from this machine. A thread's `schedstat` counts it neither as running nor as waiting.

/// The ticks for which the machine's cores have worked, and those that were stolen, since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Ticks {
    /// In programs and in the kernel.
    pub worked: u64,
    /// While a core had work, and the hypervisor ran something else.
    pub stolen: u64,
}

impl Ticks {
    /// Both are zero if the kernel does not say.
    pub fn now() -> Self {
        std::fs::read_to_string("/proc/stat").ok().and_then(|it| Self::parse(&it)).unwrap_or_default()
    }

    fn parse(stat: &str) -> Option<Self> {
        let all = Vec::from_iter(stat.lines().next()?.split_whitespace().filter_map(|it| it.parse().ok()));
        let &[user, nice, system, _, _, _, _, stolen] = all.first_chunk()?;
        Some(Self { worked: user + nice + system, stolen })
    }

    /// How much time has been stolen for each unit of work.
    pub fn stolen_since(self, earlier: Self) -> f64 {
        match self.worked.saturating_sub(earlier.worked) {
            0 => 0.0,
            worked => self.stolen.saturating_sub(earlier.stolen) as f64 / worked as f64,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stolen_time_is_set_against_work_and_not_against_idleness() {
        let earlier = Ticks::parse("cpu  10 20 30 900 1 2 3 40 0 0\ncpu0 1 2 3 4 5 6 7 8 0 0").unwrap();
        let later = Ticks::parse("cpu  20 40 50 9000 1 2 3 140 0 0").unwrap();
        assert_eq!(earlier, Ticks { worked: 60, stolen: 40 });
        assert_eq!([later.stolen_since(earlier), later.stolen_since(later)], [2.0, 0.0]);
        assert_eq!(Ticks::parse("cpu  10 20 30 900"), None);
    }
}
