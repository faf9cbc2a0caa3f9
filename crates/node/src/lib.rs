//! The daemon: drives the protocol with sockets and worker processes.
//!
//! A node is one event loop (`daemon`), which owns the sealed network ([`net`], [`seal`]) and its workers'
//! lines. Its launcher tells it the [`plan`] and hears what happens ([`control`]).

mod activity;
mod clock;
pub mod control;
mod crowd;
mod daemon;
mod disk;
pub mod emulation;
pub mod enquiry;
pub mod figures;
mod huddle;
mod keepalive;
mod launcher;
pub mod net;
pub mod out_of_band;
pub mod plan;
pub mod profile;
pub mod program;
mod reserve;
mod room;
mod scripts;
pub mod seal;
pub mod sendings;
pub mod shortage;
pub mod snapshot;
mod source;
pub mod standing;
pub mod trace;
mod turns;
pub mod version;
mod workers;
mod wrapped;

pub use disk::{claim, listing};

use control::{Notice, Order};
use daemon::Daemon;
use disk::{DataFolder, Disk};
use launcher::Launcher;
use lockclock_protocol::Slot;
use lockclock_sys::channel::Wanted;
use lockclock_sys::descendants::{adopt_orphans, end_descendants};
use mio::{Poll, Waker};
use net::Network;
use plan::Plan;
use program::Program;
use std::ffi::OsString;
use std::io::{self, ErrorKind};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use tracing::info;
use workers::Workers;

/// Is the node in `slot` for the launcher at the other end of `connection`, until its job is over.
///
/// Its workers run `command`, and nothing that arrives later can change that.
pub fn serve(slot: Slot, connection: UnixStream, command: &[OsString]) -> io::Result<()> {
    // So that what a worker starts can be found and killed, even if that worker and the launcher are gone.
    adopt_orphans();
    let poll = Poll::new()?;
    let waker = Arc::new(Waker::new(poll.registry(), source::Source::Thread.into())?);
    let launcher = Launcher::new(connection, waker.clone())?;
    let (mut plan, network, mut program, folder) = prepare(slot, command, &launcher, &poll)?;
    if plan.fill_cores {
        plan.job.workers_per_node = room::cores_of_node(slot, &plan);
    }
    info!(address = %plan.addresses[slot.index()], packet_limit = network.packet_limit(), "listening");
    let disk = folder.map(|folder| Disk::start(folder, waker.clone())).transpose()?;
    let room = room::CoreShare::take(slot, &plan);
    if room.is_overfilled() && !plan.random_addresses {
        program.lay_out_alike();
    }
    let image = lockclock_sys::image::ImageFile::create()?;
    let mut workers = Workers::new(program, &image, room, poll.registry(), waker)?;
    if plan.trace || plan.profile {
        let wanted = if plan.profile { Wanted::Sites } else { Wanted::States };
        workers.record(wanted, if plan.trace { trace::TRACE_GAP } else { trace::PROFILE_GAP });
    }
    let mut daemon = Daemon::new(slot, plan, image, network, workers, disk, &launcher);
    let outcome = daemon.run(poll);
    info!(?outcome, "stopping");
    let has_ended_well = daemon.has_ended_well();
    // Freeing a store of many gigabytes piece by piece would only delay the exit.
    std::mem::forget(daemon);
    // Otherwise its launcher adopts the program's children, and decides.
    if !has_ended_well {
        end_descendants(&[]);
    }
    launcher.close();
    outcome
}

/// Tries each plan that the launcher sends, until it says go.
fn prepare(
    slot: Slot,
    command: &[OsString],
    launcher: &Launcher,
    poll: &Poll,
) -> io::Result<(Plan, Network, Program, Option<DataFolder>)> {
    let mut ready = None;
    while let Ok(Order::Bind(mut plan)) = launcher.orders.recv() {
        drop(ready.take());
        add_builds(&mut plan, &command[0]);
        let refusal = |port_taken, reason| Notice::Unbound { port_taken, reason };
        let folder = plan.data.as_ref().map(|data| DataFolder::claim(&data.path, slot)).transpose();
        launcher.tell(
            match (
                Program::new(command, plan.job.mode, &plan.policy, &plan.earlier),
                folder,
                Network::bind(slot, &plan, poll.registry()),
            ) {
                (Err(error), ..) => refusal(false, error.to_string()),
                (_, Err(error), _) => refusal(false, error.to_string()),
                (.., Err(error)) => {
                    refusal(error.kind() == ErrorKind::AddrInUse, explain(slot, &plan, &error))
                }
                (Ok(program), Ok(folder), Ok(network)) => {
                    ready = Some((*plan, network, program, folder));
                    Notice::Bound
                }
            },
        );
    }
    ready.ok_or_else(|| io::Error::other("the launcher said go before this node could listen"))
}

/// Makes the builds of the library and the program part of the job's identity.
fn add_builds(plan: &mut Plan, program: &std::ffi::OsStr) {
    let builds = program::builds(program, plan.job.mode);
    plan.identity = seal::fingerprint(&[&plan.identity, builds.as_flattened()].concat());
}

fn explain(slot: Slot, plan: &Plan, error: &io::Error) -> String {
    let address = plan.addresses[usize::from(slot.0)];
    let (ip, port) = (address.ip(), address.port());
    match error.kind() {
        ErrorKind::AddrInUse => format!("port {port} is in use; choose another with --port"),
        ErrorKind::AddrNotAvailable => {
            format!("{ip} is no address of this machine; check --hosts and --host-index")
        }
        ErrorKind::PermissionDenied => {
            format!("port {port} is not allowed; choose one above 1023 with --port")
        }
        _ => format!("cannot listen at {address}: {error}"),
    }
}
