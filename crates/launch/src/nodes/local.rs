//! Node processes on this machine.

use super::Nodes;
use super::errors::Errors;
use super::guard::Guard;
use super::leftovers::{self, Leftovers};
use super::output::{self, Gatherer, Stream, Style, Tags};
use super::pipes;
use super::sink::Sink;
use super::spool::Spool;
use crate::event::News;
use crate::shape::Shape;
use crate::shortage;
use anyhow::Context;
use lockclock_node::control::{self, Notice, Order};
use lockclock_node::program::own_path;
use lockclock_protocol::Slot;
use lockclock_protocol::job::Exit;
use lockclock_sys::descendants::{
    adopt_orphans, children, children_of, end_descendants, end_descendants_within, reap_orphans,
};
use lockclock_sys::turnstile;
use lockclock_sys::warden::ADJOURNS_VARIABLE;
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::process::{self, Pid, Resource, Rlimit, Signal};
use signal_hook::consts::{SIGKILL, SIGTERM};
use std::ffi::OsString;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};
use tracing::debug;

/// How long a node may keep a long order waiting.
const ORDER_PATIENCE: Duration = Duration::from_secs(10);
/// How long the output of the program's children is waited for, before other processes are left to show the rest.
const HANDING_OVER: Duration = Duration::from_secs(1);
const CHILDREN_POLL: Duration = Duration::from_millis(50);
/// How long children may keep the input open before the user is told why the command has not returned.
const READERS_PATIENCE: Duration = Duration::from_secs(5);
const WAITING_FOR_READERS: &str =
    "lockclock: the program has ended; waiting for a child of its that still has the job's input open\n";
/// How long children that have the input open are given to begin reading it. Most have merely inherited it.
const IDLERS_PATIENCE: Duration = Duration::from_secs(10);
const LEAVING_IDLERS: &str =
    "lockclock: that child does not read the input, so no more of it will be passed on\n";

/// The arguments of the hidden subcommand that is one node.
#[derive(clap::Args)]
pub struct NodeOptions {
    slot: u16,
    /// The descriptor of its connection to the launcher.
    connection: RawFd,
    #[arg(last = true, required = true)]
    program: Vec<OsString>,
}

impl NodeOptions {
    pub fn serve(self) -> anyhow::Result<u8> {
        let known = self.connection > 2 && std::fs::exists(format!("/proc/self/fd/{}", self.connection))?;
        anyhow::ensure!(known, "a node is started by `lockclock run`");
        // SAFETY: only a number can cross `exec`. It is open, and this process has opened nothing itself.
        let connection = unsafe { UnixStream::from_raw_fd(self.connection) };
        fcntl_setfd(&connection, FdFlags::CLOEXEC)?;
        crate::logging::start(format!("node {}", self.slot))?;
        if let Some(warden) = process::getppid()
            && std::env::var_os(ADJOURNS_VARIABLE).is_some()
        {
            // SAFETY: the handler makes one system call.
            unsafe {
                signal_hook::low_level::register(SIGTERM, move || {
                    _ = process::kill_process(warden, Signal::TERM)
                })
            }?;
        }
        crate::heap::start_prefaulter();
        crate::heap::keep_recent_blocks();
        lockclock_node::serve(Slot(self.slot), connection, &self.program)?;
        Ok(0)
    }
}

/// Some nodes that are children of this process, and all that descends from them.
pub struct Local {
    first: u16,
    connections: Vec<UnixStream>,
    pids: Vec<Pid>,
    /// Children from before the job, such as a shell's `>(tee log)`.
    strangers: Vec<Pid>,
    gatherers: Vec<(Stream, Gatherer)>,
    /// Where a byte has all of each stream shown.
    bells: Arc<Mutex<Vec<(Stream, OwnedFd)>>>,
    spool: Option<Arc<Spool>>,
    errors: Option<Arc<Errors>>,
    /// Then none of them may outlast this, since another incarnation is to have their files.
    restarts: bool,
    /// Then the warden watches the program's children, and there is none.
    guard: Option<Arc<Guard>>,
    spares_children: bool,
    audience: Arc<dyn Sink>,
}

/// A job has a few descriptors for each node and each worker.
pub fn raise_descriptor_limit() {
    let maximum = process::getrlimit(Resource::Nofile).maximum;
    let _ = process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

/// Ends this command's descendants, but the `spared`, and tells whether all have gone. It names any that a disk holds.
pub fn end_all_that_can_die(spared: &[Pid]) -> bool {
    const DISK_PATIENCE: Duration = Duration::from_secs(5);
    let left = end_descendants_within(spared, DISK_PATIENCE);
    for pid in &left {
        crate::terminal::say(format_args!("process {pid} waits for a disk, and will end when that answers"));
    }
    left.is_empty()
}

impl Local {
    /// Starts a node for each slot. Their workers get `environment` and no other, and the first gets `input`.
    pub fn start(
        slots: Range<u16>,
        program: &[OsString],
        environment: Vec<(OsString, OsString)>,
        style: Style,
        input: Stdio,
        audience: Arc<dyn Sink>,
    ) -> anyhow::Result<Self> {
        raise_descriptor_limit();
        adopt_orphans();
        let (connections, pids, gatherers) = Default::default();
        let restarts = environment.iter().any(|(name, _)| name == lockclock_sys::warden::VARIABLE);
        let (first, strangers) = (slots.start, children());
        let mut local = Self {
            first,
            connections,
            pids,
            strangers,
            gatherers,
            bells: Arc::default(),
            spool: None,
            errors: None,
            restarts,
            guard: (!restarts).then(Guard::open).transpose()?,
            spares_children: false,
            audience: audience.clone(),
        };
        let tags = Arc::<Tags>::default();
        let [out, err] = local.open_streams(&style, &tags)?;
        let mut input = if slots.start == 0 { Some(input) } else { None };
        for slot in slots.map(Slot) {
            let (ours, theirs) = UnixStream::pair()?;
            let mut command = node_command(slot, theirs, program)?;
            command.env_clear().envs(environment.iter().cloned());
            if let Some(guard) = &local.guard {
                command.env(lockclock_sys::stand_in::DOOR_VARIABLE, &guard.name);
                guard.add_node(ours.try_clone()?);
            }
            command
                .stdin(input.take().unwrap_or(Stdio::null()))
                .stdout(out.try_clone()?)
                .stderr(err.try_clone()?);
            let child = lockclock_sys::tasks::insist(|| command.spawn())
                .context("cannot start a node; check `ulimit -u` and `ulimit -n`")?;
            debug!(slot = slot.0, pid = child.id(), "started a node");
            local.pids.push(Pid::from_child(&child));
            local.connections.push(ours.try_clone()?);
            let (tags, audience) = (tags.clone(), audience.clone());
            lockclock_sys::tasks::spawn("notices", move || listen(slot, child, &ours, &tags, &*audience))?;
        }
        Ok(local)
    }

    /// Gives the workers' standard output and error.
    fn open_streams(&mut self, style: &Style, tags: &Arc<Tags>) -> std::io::Result<[OwnedFd; 2]> {
        let out = match &style.file {
            Some(_) if self.audience.is_own_streams() => std::io::stdout().as_fd().try_clone_to_owned()?,
            Some(shape) => {
                let shape = if self.first == 0 { shape.clone() } else { Shape::elsewhere() };
                let (spool, end) = Spool::start(shape, self.audience.clone())?;
                self.spool = Some(spool);
                end
            }
            None => self.gather(Stream::Out, style, tags)?,
        };
        // A pipe would tear the long writes of children, which a file keeps whole.
        let err = if style.merged {
            out.try_clone()?
        } else if !style.errors_are_file {
            self.gather(Stream::Err, style, tags)?
        } else if self.audience.is_own_streams() {
            std::io::stderr().as_fd().try_clone_to_owned()?
        } else {
            let audience = self.audience.clone();
            let (errors, end) = Errors::start(move |bytes| audience.show(Stream::Err, bytes))?;
            self.errors = Some(errors);
            end
        };
        Ok([out, err])
    }

    fn gather(&mut self, stream: Stream, style: &Style, tags: &Arc<Tags>) -> std::io::Result<OwnedFd> {
        let (shown, flushed) = (self.audience.clone(), self.audience.clone());
        let (show, flushed) = (move |bytes: &[u8]| shown.show(stream, bytes), move || flushed.note_flushed());
        let style = Style { redraws: style.redraws || stream == Stream::Err, ..style.clone() };
        let is_piped = style.is_piped;
        let (end, bell, gatherer) = if is_piped {
            pipes::gather(show, flushed)?
        } else {
            let (socket, gatherer) = output::gather(style, tags.clone(), show, flushed)?;
            (socket.try_clone()?.into(), socket.into(), gatherer)
        };
        // A socket's gatherer cannot end while it has a bell, and nobody asks for its errors.
        if stream == Stream::Out || is_piped {
            self.bells.lock().expect("a panic aborts").push((stream, bell));
        }
        self.gatherers.push((stream, gatherer));
        Ok(end)
    }

    /// What takes standard output, if that stands in for a file.
    pub fn spool(&self) -> Option<Arc<Spool>> {
        self.spool.clone()
    }

    /// Has all that the workers have written to standard output shown, even unfinished lines.
    pub fn flush_output(&self) {
        ring(&self.bells, |stream| stream == Stream::Out);
        if let Some(spool) = &self.spool {
            spool.flush();
            self.audience.note_flushed();
        }
    }

    /// Opens this machine's [`turnstile`]. `await_shown` is to wait until what the audience has been given has been shown, once
    /// that has heard of so many more flushes.
    pub fn open_turnstile(&self, await_shown: impl Fn(usize) + Send + 'static) -> std::io::Result<()> {
        let (bells, spool, errors) = (self.bells.clone(), self.spool.clone(), self.errors.clone());
        let show_all = move || {
            spool.iter().for_each(|it| it.catch_up());
            errors.iter().for_each(|it| _ = it.catch_up());
            await_shown(ring(&bells, |_| true));
        };
        self.guard.as_ref().map_or(Ok(()), |guard| turnstile::open(&guard.name, show_all))
    }

    /// Waits while a child of the program's has an input open that is not complete. It would take our going for its end.
    /// If none begins to read, the pipe is left open instead, and is fed no more.
    fn await_readers(&self) {
        let Some(pipe) = self.audience.input_pipe() else { return };
        let (since, mut has_explained) = (Instant::now(), false);
        let (used, mut has_reader) = (self.audience.input_used(), false);
        // One look can miss a process whose parent is just ending.
        while (0..2).any(|_| leftovers::is_awaiting_input(&pipe, &self.strangers)) {
            has_reader = has_reader
                || self.audience.input_used() != used
                || leftovers::is_being_read(&pipe, &self.strangers);
            // If no process can be started, this one holds the pipe and tries again.
            if !has_reader && since.elapsed() > IDLERS_PATIENCE && leftovers::leave_to_hold(&pipe).is_ok() {
                return self.audience.show(Stream::Err, LEAVING_IDLERS.as_bytes());
            }
            thread::sleep(since.elapsed().min(CHILDREN_POLL));
            reap_orphans(|child| self.pids.contains(&child));
            let explains = since.elapsed() > READERS_PATIENCE && !std::mem::replace(&mut has_explained, true);
            // Even no bytes tell a head that more may come.
            self.audience.show(Stream::Err, if explains { WAITING_FOR_READERS.as_bytes() } else { b"" });
        }
    }

    /// Waits for the workers' last output, and gives the streams if a child of the program's keeps one open.
    fn await_output(&mut self) -> Vec<(Stream, OwnedFd)> {
        let since = Instant::now();
        loop {
            reap_orphans(|child| self.pids.contains(&child));
            let spools = [self.spool.as_ref().map(AsFd::as_fd), self.errors.as_ref().map(AsFd::as_fd)];
            let is_held = |spool| leftovers::is_held(spool, &self.strangers);
            if self.gatherers.iter().all(|(_, it)| it.thread.is_finished())
                && !spools.into_iter().flatten().any(is_held)
            {
                return Vec::new();
            } else if since.elapsed() > HANDING_OVER
                && children().iter().any(|it| !self.strangers.contains(it))
            {
                let spooled = self.close_spools();
                return self
                    .gatherers
                    .drain(..)
                    .map(|(stream, it)| (stream, it.relieve()))
                    .chain(spooled)
                    .collect();
            }
            thread::sleep(since.elapsed().min(CHILDREN_POLL));
        }
    }

    fn close_spools(&mut self) -> Vec<(Stream, OwnedFd)> {
        let explain = |error| {
            crate::terminal::say(format_args!("the output of the program's children will be lost: {error}"))
        };
        let output = self.spool.take().map(|it| (Stream::Out, it.close()));
        let rests = output.into_iter().chain(self.errors.take().map(|it| (Stream::Err, it.close())));
        rests.filter_map(|(stream, rest)| Some((stream, rest.map_err(explain).ok()?))).collect()
    }

    /// The nodes' children that have not ended: their workers, and the orphans that they have adopted.
    pub fn grandchildren(&self) -> Vec<u32> {
        let is_running = |pid: &u32| {
            std::fs::read(format!("/proc/{pid}/stat")).is_ok_and(|stat| {
                stat.rsplit(|&byte| byte == b')').next().is_some_and(|rest| !rest.starts_with(b" Z"))
            })
        };
        self.pids
            .iter()
            .flat_map(|&node| children_of(node))
            .map(|pid| pid.as_raw_pid() as u32)
            .filter(is_running)
            .collect()
    }

    /// Sends an order that must not be missed. A node that takes none for a long time has failed anyway.
    pub fn insist(&self, slot: Slot, order: &Order) {
        let connection = &self.connections[usize::from(slot.0 - self.first)];
        let _ = connection
            .set_write_timeout(Some(ORDER_PATIENCE))
            .and_then(|()| control::send(connection, order));
    }
}

/// Gives how many have been heard. A gatherer that has ended has shown all.
fn ring(bells: &Mutex<Vec<(Stream, OwnedFd)>>, is_wanted: impl Fn(Stream) -> bool) -> usize {
    let bells = bells.lock().expect("a panic aborts");
    bells.iter().filter(|(stream, bell)| is_wanted(*stream) && rustix::io::write(bell, b"\n").is_ok()).count()
}

fn node_command(slot: Slot, connection: UnixStream, program: &[OsString]) -> std::io::Result<Command> {
    // If lockclock has been installed again, its path may lead to another build, or to nothing.
    let path = own_path()?;
    let mut command = Command::new(if path == std::env::current_exe()? {
        &path
    } else {
        "/proc/self/exe".as_ref() as &std::path::Path
    });
    command.arg0(&path);
    command.args(["node", &slot.0.to_string(), &connection.as_raw_fd().to_string(), "--"]).args(program);
    let prepare = move || {
        fcntl_setfd(&connection, FdFlags::empty())?;
        // A node leaves by itself when its connection closes, but a stopped one must first be woken.
        Ok(process::set_parent_process_death_signal(Some(Signal::CONT))?)
    };
    // SAFETY: between fork and exec it only makes system calls.
    unsafe { command.pre_exec(prepare) };
    Ok(command)
}

fn listen(slot: Slot, mut node: Child, connection: &UnixStream, tags: &Tags, audience: &dyn Sink) {
    shortage::watch();
    tags.add(node.id(), None);
    for notice in control::messages(connection) {
        match notice {
            Notice::Started { worker, pid } => tags.add(pid, Some(worker)),
            Notice::Exited { exit: Exit::Signal(SIGKILL), died: true, .. } if shortage::has_struck() => {
                let trouble = format!("the machine ran out of memory ({})", shortage::REMEDY);
                audience.hear(slot, News::Notice(Notice::Trouble(trouble)));
            }
            _ => {}
        }
        audience.hear(slot, News::Notice(notice));
    }
    if let Ok(status) = node.wait() {
        audience.hear(slot, News::Gone(describe(status, shortage::has_struck())));
    }
}

fn describe(status: ExitStatus, short_of_memory: bool) -> String {
    let killed = status.signal() == Some(SIGKILL);
    if status.code() == Some(shortage::EXHAUSTED) || (killed && short_of_memory) {
        format!("ran out of memory ({})", shortage::REMEDY)
    } else if let Some(signal) = status.signal() {
        format!("was killed by {}", signal_hook::low_level::signal_name(signal).unwrap_or("a signal"))
    } else {
        format!("exited with status {}", status.code().unwrap_or_default())
    }
}

impl Nodes for Local {
    fn order(&mut self, slot: Slot, order: &Order) {
        // A node that is stopped must not stop the launcher: once its socket is nearly full, it misses orders.
        let connection = &self.connections[usize::from(slot.0 - self.first)];
        let mut room = [rustix::event::PollFd::new(connection, rustix::event::PollFlags::OUT)];
        if rustix::event::poll(&mut room, Some(&Default::default())) != Ok(0) {
            let _ = control::send(connection, order);
        }
    }

    fn spare_children(&mut self) {
        self.spares_children = true;
    }

    fn tidy(&mut self) {
        reap_orphans(|child| self.pids.contains(&child));
    }
}

impl Drop for Local {
    /// Kills whatever is left and not spared, and waits until the last output has been shown.
    fn drop(&mut self) {
        self.bells.lock().expect("a panic aborts").clear();
        self.guard.iter().for_each(|guard| guard.close());
        if self.spares_children {
            // A node's workers die with it. One that has been reaped is no child any more.
            for node in children().into_iter().filter(|child| self.pids.contains(child)) {
                _ = process::kill_process(node, Signal::KILL);
            }
            self.await_readers();
            let sockets = self.await_output();
            self.guard.iter().for_each(|guard| guard.hand_over());
            self.audience.take_over(Leftovers { sockets, strangers: self.strangers.clone() });
        } else if self.restarts {
            end_descendants(&self.strangers);
        } else if !end_all_that_can_die(&self.strangers) {
            // Those that are left keep the output open.
            self.gatherers.clear();
        }
        self.close_spools();
        for (_, gatherer) in self.gatherers.drain(..) {
            let _ = gatherer.thread.join();
        }
    }
}
