//! Gets every node of this launcher listening, before any of them forms the job.

use super::cluster::Role;
use super::event::{Event, Interrupted, News};
use super::nodes::{Nodes, logins, ssh};
use super::setting::Setting;
use super::stopwatch::Stopwatch;
use anyhow::bail;
use indicatif::{ProgressBar, ProgressStyle};
use lockclock_node::control::{Notice, Order};
use lockclock_node::plan::Plan;
use lockclock_protocol::Slot;
use std::collections::BTreeSet;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;
use tracing::{debug, info};

/// Sets of ports that are tried, when the user has not chosen.
const PORT_ATTEMPTS: usize = 20;
/// How often, and how far apart, ports that cannot be changed are tried. A node that has just been killed keeps
/// its own until its memory is freed.
const FIXED_PORT_ATTEMPTS: usize = 60;
const FIXED_PORT_GAP: Duration = Duration::from_millis(50);
/// How often the logins are looked at.
const TICK: Duration = Duration::from_millis(200);

/// Sends plans until one suits every node, tells them to go, and gives that plan.
pub fn start(
    setting: &Setting,
    nodes: &mut dyn Nodes,
    events: &Receiver<Event>,
    quiet: bool,
) -> anyhow::Result<Plan> {
    let slots = setting.own_slots().map(Slot);
    let progress = match setting.cluster.role {
        Role::Head if !quiet => ProgressBar::new(slots.len() as u64),
        _ => ProgressBar::hidden(),
    };
    progress.set_style(ProgressStyle::with_template("lockclock: starting nodes {bar:40} {pos}/{len}")?);
    let (mut attempts, gap) = if setting.can_change_ports() {
        (PORT_ATTEMPTS, Duration::ZERO)
    } else {
        (FIXED_PORT_ATTEMPTS, FIXED_PORT_GAP)
    };
    loop {
        let (plan, _claim) = setting.claimed_plan()?;
        let order = Order::Bind(Box::new(plan.clone()));
        slots.clone().for_each(|slot| nodes.order(slot, &order));
        attempts -= 1;
        match await_answers(setting, events, &progress)? {
            Some(conflict) if attempts == 0 => bail!(conflict),
            Some(conflict) => {
                debug!(attempts, "trying again, since {conflict}");
                progress.reset();
                std::thread::sleep(gap);
            }
            None => {
                info!(port = plan.addresses[0].port(), "every node of this launcher listens");
                slots.for_each(|slot| nodes.order(slot, &Order::Go));
                return Ok(plan);
            }
        }
    }
}

/// Waits for each node's answer to a plan, and gives the message of one whose port is taken.
fn await_answers(
    setting: &Setting,
    events: &Receiver<Event>,
    progress: &ProgressBar,
) -> anyhow::Result<Option<String>> {
    let mut awaited: BTreeSet<_> = setting.own_slots().map(Slot).collect();
    let (mut conflict, mut quiet) = (None, Stopwatch::start());
    while let Some(&first) = awaited.first() {
        progress.tick();
        let event = match events.recv_timeout(TICK) {
            Ok(event) => event,
            Err(RecvTimeoutError::Disconnected) => bail!(ssh::no_answer(setting.host(first))),
            Err(RecvTimeoutError::Timeout) => {
                logins::poll(|_| false);
                let waited = quiet.elapsed();
                match awaited.iter().find(|it| logins::is_late(it.0 / setting.job.nodes_per_host, waited)) {
                    Some(&late) => bail!(ssh::no_answer(setting.host(late))),
                    None => continue,
                }
            }
        };
        quiet = Stopwatch::start();
        let (slot, news) = match event {
            Event::News(slot, news) => (slot, news),
            Event::Signal(signal) => bail!(Interrupted(signal)),
            // Natively too a program dies of one that comes before it has begun.
            Event::Forward(signal) => bail!(Interrupted(signal.number)),
            Event::Stop(reason) | Event::Spoilt(reason) => bail!(reason),
            Event::Disconnected(_) => continue,
            // Closed without an answer, which `status` takes to mean that the job is not running yet.
            Event::Query(_) => continue,
        };
        match news {
            News::Gone(how) => bail!("{} {how}", setting.node(slot)),
            News::Notice(Notice::Unbound { port_taken, reason }) => {
                let message = format!("on {}: {reason}", setting.host(slot));
                anyhow::ensure!(port_taken, message);
                conflict.get_or_insert(message);
            }
            News::Notice(_) => progress.inc(1),
        }
        awaited.remove(&slot);
    }
    Ok(conflict)
}
