//! The checks of the network from one machine to the next.

use super::Finding;
use lockclock_launch::threads;
use lockclock_launch::units::show_time;
use lockclock_node::net::{MAX_MTU, header_bytes, route_mtu};
use std::io;
use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::time::{Duration, Instant};

/// Echoes that are timed.
const ECHOES: usize = 21;
/// Tries of each echo, and how long each waits.
const TRIES: usize = 4;
const PATIENCE: Duration = Duration::from_millis(500);
/// A round trip longer than this is not a cluster's.
const SLOW: Duration = Duration::from_millis(5);
/// MTUs to fall back on: Ethernet's, a tunnel's, and the least that IPv6 allows.
const USUAL_MTUS: [usize; 3] = [1500, 1400, 1280];

/// Marks this examination's datagrams, so that nobody else's are echoed.
pub type Mark = [u8; 16];

/// Where the warden of a job that restarts listens, beside a node that has this address.
fn wardens(node: SocketAddr) -> SocketAddr {
    SocketAddr::new(node.ip(), node.port().saturating_add(1))
}

/// Listens as a node and its warden would, and echoes until the process ends.
pub fn listen(address: SocketAddr, mark: Mark) -> io::Result<()> {
    let (socket, listener) = (UdpSocket::bind(address)?, TcpListener::bind(address)?);
    for listener in [listener, TcpListener::bind(wardens(address))?] {
        threads::spawn(move || listener.incoming().for_each(drop));
    }
    threads::spawn(move || {
        let mut buffer = [0; MAX_MTU];
        while let Ok((length, from)) = socket.recv_from(&mut buffer) {
            if buffer[..length].starts_with(&mark) {
                let _ = socket.send_to(&buffer[..length], from);
            }
        }
    });
    Ok(())
}

/// The round trip of an IP packet of this size, if one comes back.
fn echo(from: SocketAddr, to: SocketAddr, mark: Mark, bytes: usize) -> Option<Duration> {
    let socket = UdpSocket::bind((from.ip(), 0)).ok()?;
    socket.set_read_timeout(Some(PATIENCE)).ok()?;
    let mut datagram = mark.to_vec();
    datagram.resize(bytes - header_bytes(to), 0);
    (0..TRIES).find_map(|_| {
        let start = Instant::now();
        socket
            .send_to(&datagram, to)
            .and_then(|_| socket.recv(&mut [0; MAX_MTU]))
            .ok()
            .map(|_| start.elapsed())
    })
}

/// Tries the path to the machine called `name`, which listens at `to`.
pub fn examine(from: SocketAddr, to: SocketAddr, name: &str, mark: Mark) -> Vec<Finding> {
    const SMALL: usize = 128;
    let port = to.port();
    let blocked = |subject, port| {
        let text = format!(
            "does not reach {name} on port {port}; open it in the firewall, or choose an open one with --port"
        );
        Finding::fatal(subject, text)
    };
    let is_closed = |to: &SocketAddr| TcpStream::connect_timeout(to, PATIENCE * TRIES as u32).is_err();
    let tcp = match [to, wardens(to)].into_iter().find(is_closed) {
        None => {
            Finding::fine("TCP", format!("reaches the next machine on port {port}, and on the next port"))
        }
        Some(closed) => blocked("TCP", closed.port()),
    };
    let mut trips: Vec<_> = (0..ECHOES).map_while(|_| echo(from, to, mark, SMALL)).collect();
    trips.sort();
    let Some(&median) = trips.get(trips.len() / 2) else { return vec![tcp, blocked("UDP", port)] };
    let trip = format!("reaches {name} on port {port} and is back in {}", show_time(median.as_secs_f64()));
    let udp = match median < SLOW {
        true => Finding::fine("UDP", trip),
        false => Finding::poor(
            "UDP",
            trip + "; each lock costs a few such trips, so use the cluster's fast network",
        ),
    };
    let route = route_mtu(to).unwrap_or(MAX_MTU).min(MAX_MTU);
    let mut sizes = [route].into_iter().chain(USUAL_MTUS.into_iter().filter(|&mtu| mtu < route));
    let mtu = match sizes.find(|&bytes| echo(from, to, mark, bytes).is_some()) {
        Some(bytes) if bytes == route => Finding::fine("path MTU", format!("carries {bytes} bytes")),
        Some(bytes) => Finding::fatal(
            "path MTU",
            format!("to {name} is below the route's {route}; run with --mtu {bytes}"),
        ),
        None => Finding::fatal(
            "path MTU",
            format!("to {name} loses all large packets; have the network repaired"),
        ),
    };
    vec![tcp, udp, mtu]
}
