//! Bugs that are planted on purpose, to prove that the simulator would catch them.
//!
//! To plant one, name it in [`Bug`] and put a [`bug!`] line beside the code that it spoils. Such a line only ever adds
//! to the right code, so a reader can skip it. It is dead code without the feature `armed`, which only the
//! simulator's `--features planted-bugs` turns on.
#![forbid(unsafe_code)]

#[cfg(all(feature = "armed", not(debug_assertions)))]
compile_error!("planted bugs must never reach a release build: use `--profile sim`");

mod bugs;

pub use bugs::Bug;

/// Does something wrong, if the simulator has switched this bug on.
///
/// ```
/// # use lockclock_planted as planted;
/// # fn may_serve(is_leased: bool, is_member: bool) -> bool {
/// planted::bug!(LeaseIgnored => return true);
/// planted::bug!(LeaseIgnored if is_member => return true);
/// planted::bug!(LeaseIgnored => let is_leased = true);
/// # is_leased }
/// # assert!(!may_serve(false, true));
/// ```
#[macro_export]
macro_rules! bug {
    ($bug:ident => let $name:ident = $wrong:expr) => {
        let $name = if $crate::ARMED && $crate::Bug::$bug.is_on() { $wrong } else { $name };
    };
    ($bug:ident $(if $condition:expr)? => $wrong:expr) => {
        if $crate::ARMED && $crate::Bug::$bug.is_on() $(&& $condition)? {
            $wrong;
        }
    };
}

/// Whether this build can switch bugs on.
pub const ARMED: bool = cfg!(feature = "armed");

#[cfg(feature = "armed")]
thread_local! {
    static ON: std::cell::Cell<Option<Bug>> = const { std::cell::Cell::new(None) };
}

/// Switches on this bug alone, or none, for the calling thread.
#[cfg(feature = "armed")]
pub fn switch_on(bug: Option<Bug>) {
    ON.set(bug);
}

impl Bug {
    /// Whether the calling thread has switched it on.
    #[inline]
    pub fn is_on(self) -> bool {
        cfg_select! {
            feature = "armed" => ON.get() == Some(self),
            _ => false,
        }
    }
}
