//! Watches one program to its end, and kills a node of its job if that is planned.

use crate::job::Kill;
use rustix::process::{Pid, Signal, kill_process};
use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

pub enum Outcome {
    Right { lost_a_node: bool },
    Wrong(String),
}

pub struct Run<'a> {
    pub folder: &'a Path,
    pub command: &'a str,
    /// The command that knows the job, and the job's name. A native run has neither.
    pub job: Option<(&'a Path, &'a str)>,
    pub kill: Option<Kill>,
    pub patience: Duration,
}

impl Run<'_> {
    /// Leaves `stdout` and `stderr` in the folder, and the job's `status` if it hangs.
    pub fn watch(&self) -> io::Result<Outcome> {
        let mut child = Command::new("sh")
            .args(["-c", &format!("exec {}", self.command)])
            .current_dir(self.folder)
            .stdin(Stdio::null())
            .stdout(File::create(self.folder.join("stdout"))?)
            .stderr(File::create(self.folder.join("stderr"))?)
            .spawn()?;
        let (start, mut began, mut lost_a_node) = (Instant::now(), None, false);
        let status = loop {
            if let Some(status) = child.try_wait()? {
                break status;
            }
            if start.elapsed() > self.patience {
                fs::write(self.folder.join("status"), self.status(&[]).unwrap_or_default())?;
                child.kill()?;
                child.wait()?;
                return Ok(Outcome::Wrong(format!("it had not ended after {:?}", self.patience)));
            }
            lost_a_node = lost_a_node || self.kill_when_due(&mut began).is_some();
            thread::sleep(Duration::from_millis(10));
        };
        let output = fs::read_to_string(self.folder.join("stdout"))?;
        if String::from_utf8_lossy(&fs::read(self.folder.join("stderr"))?).contains("lockclock: data race") {
            return Ok(Outcome::Wrong("it was blamed for a race, and has none".into()));
        } else if status.success() && output == "right\n" {
            return Ok(Outcome::Right { lost_a_node });
        }
        let kill =
            self.kill.filter(|_| lost_a_node).map_or(String::new(), |kill| format!(", after {kill:?}"));
        Ok(Outcome::Wrong(format!("{status}, having printed {output:?}{kill}")))
    }

    /// `began` is when `main` was first seen to run. A job that has yet to form survives no failure.
    fn kill_when_due(&self, began: &mut Option<Instant>) -> Option<()> {
        let Kill { node, delay } = self.kill?;
        if began.is_some_and(|began| began.elapsed() < delay) {
            return None;
        }
        let status: serde_json::Value = serde_json::from_slice(&self.status(&["--json"])?).ok()?;
        status["nodes"][0]["workers"].get(0)?;
        if began.get_or_insert_with(Instant::now).elapsed() < delay {
            return None;
        }
        kill_process(Pid::from_raw(status["nodes"][node]["pid"].as_i64()? as i32)?, Signal::KILL).ok()
    }

    fn status(&self, options: &[&str]) -> Option<Vec<u8>> {
        let (lockclock, name) = self.job?;
        Some(Command::new(lockclock).args(["status", "--name", name]).args(options).output().ok()?.stdout)
    }
}
