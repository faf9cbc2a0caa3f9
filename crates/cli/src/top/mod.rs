//! `lockclock top`: a live view of a running job.

mod interval;
mod screen;

use interval::Interval;
use lockclock_launch::status::Choice;
use lockclock_launch::status::socket::Unsettled;
use ratatui::DefaultTerminal;
use ratatui::crossterm::event::{self, Event, KeyCode, KeyModifiers};
use std::io::{self, IsTerminal};
use std::time::{Duration, Instant};

/// How often the job is asked.
const REFRESH: Duration = Duration::from_secs(1);
/// Rates that are kept for the graph: more than any terminal is wide.
const HISTORY: usize = 1024;

/// Shows the job until the user quits, or the job ends.
pub fn watch(choice: &Choice) -> anyhow::Result<u8> {
    anyhow::ensure!(
        io::stdout().is_terminal(),
        "top needs a terminal; scripts can use `lockclock status --json`"
    );
    let first = choice.picture()?;
    let choice = Choice { name: Some(first.name.clone()) };
    let ended = show(&mut ratatui::try_init()?, &choice, Interval::from_start(first));
    ratatui::restore();
    if ended? {
        lockclock_launch::terminal::say("the job has ended");
    }
    Ok(0)
}

/// Says whether it was the job that ended.
fn show(terminal: &mut DefaultTerminal, choice: &Choice, mut interval: Interval) -> io::Result<bool> {
    let mut rates = vec![interval.sections_per_s() as u64];
    let mut due = Instant::now() + REFRESH;
    loop {
        terminal.draw(|frame| screen::draw(frame, &interval, &rates))?;
        if !event::poll(due.saturating_duration_since(Instant::now()))? {
            due = Instant::now() + REFRESH;
            let picture = match choice.present_picture() {
                Ok(picture) => picture,
                Err(error) if error.is::<Unsettled>() => continue,
                Err(_) => return Ok(true),
            };
            interval = interval.next(picture);
            rates.truncate(HISTORY);
            rates.insert(0, interval.sections_per_s() as u64);
        } else if let Event::Key(key) = event::read()?
            && matches!(
                (key.code, key.modifiers),
                (KeyCode::Char('q') | KeyCode::Esc, _) | (KeyCode::Char('c'), KeyModifiers::CONTROL)
            )
        {
            return Ok(false);
        }
    }
}
