//! A server of one page. Anyone may connect, so it bounds what it reads of a request, for how long, and on how many connections.

use httparse::{EMPTY_HEADER, Header, Request, Status};
use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

/// A request with a longer head, or more headers, gets no answer. Its body is never read.
const MAX_HEAD_BYTES: usize = 8 << 10;
const MAX_HEADERS: usize = 64;
/// For the whole head, and for each piece of the answer.
const PATIENCE: Duration = Duration::from_secs(10);
/// One more closes the oldest, so that idle ones keep nobody out.
const MAX_CONNECTIONS: usize = 64;

pub struct Response {
    /// As in "200 OK".
    pub status: &'static str,
    pub header: (&'static str, &'static str),
    pub body: String,
}

/// Gives each request what `answer` makes of its headers.
pub fn serve(listener: &TcpListener, answer: impl Fn(&[Header]) -> Response + Sync) {
    let (mut open, answer) = (VecDeque::<Weak<TcpStream>>::new(), &answer);
    thread::scope(|scope| {
        for stream in listener.incoming() {
            let outcome = stream.map(Arc::new).and_then(|stream| {
                open.retain(|it| it.strong_count() > 0);
                open.push_back(Arc::downgrade(&stream));
                let converse = move || converse(&stream, answer).unwrap_or_else(note);
                thread::Builder::new().spawn_scoped(scope, converse)?;
                let oldest = (open.len() > MAX_CONNECTIONS).then(|| open.pop_front()?.upgrade()).flatten();
                oldest.map_or(Ok(()), |it| it.shutdown(Shutdown::Both))
            });
            outcome.unwrap_or_else(note);
        }
    });
}

/// One connection's failure concerns no other.
fn note(error: io::Error) {
    tracing::debug!(%error, "a request for metrics has failed");
}

fn converse(mut stream: &TcpStream, answer: impl Fn(&[Header]) -> Response) -> io::Result<()> {
    let (deadline, mut head, mut length) = (Instant::now() + PATIENCE, [0; MAX_HEAD_BYTES], 0);
    loop {
        // A timeout of zero is an error.
        stream.set_read_timeout(Some(deadline.saturating_duration_since(Instant::now())))?;
        length += match stream.read(&mut head[length..])? {
            0 => return Err(ErrorKind::UnexpectedEof.into()),
            count => count,
        };
        let mut headers = [EMPTY_HEADER; MAX_HEADERS];
        let mut request = Request::new(&mut headers);
        if let Status::Complete(_) = request.parse(&head[..length]).map_err(io::Error::other)? {
            let Response { status, header: (name, value), body } = answer(request.headers);
            let (bytes, body) = (body.len(), if request.method == Some("HEAD") { "" } else { &body });
            let version = request.version.expect("the head is whole");
            stream.set_write_timeout(Some(PATIENCE))?;
            let head = format!(
                "HTTP/1.{version} {status}\r\n{name}: {value}\r\nContent-Length: {bytes}\r\nConnection: close"
            );
            return stream.write_all(format!("{head}\r\n\r\n{body}").as_bytes());
        } else if length == MAX_HEAD_BYTES {
            return Err(ErrorKind::FileTooLarge.into());
        }
    }
}
