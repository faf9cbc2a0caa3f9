//! `lockclock metrics`: a job's picture in Prometheus's text format, once or over HTTP.

use super::Choice;
use super::picture::{NodePicture, Picture, WaitPicture};
use anyhow::anyhow;
use std::fmt::Write;
use std::net::SocketAddr;
use tiny_http::{Header, Response, Server};

/// The upper bounds of the histograms' buckets, in microseconds.
const BOUNDS: [u64; 8] = [10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000];

/// The options of `metrics`.
#[derive(clap::Args)]
pub struct MetricsOptions {
    #[command(flatten)]
    choice: Choice,
    /// Serve over HTTP, as in 127.0.0.1:9464, to anyone who can connect [default: print once]
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<SocketAddr>,
}

impl MetricsOptions {
    pub fn serve(&self) -> anyhow::Result<u8> {
        let Some(address) = self.listen else { return Ok(super::print(&render(&self.choice.picture()?))) };
        let server = Server::http(address).map_err(|error| anyhow!("cannot listen at {address}: {error}"))?;
        crate::terminal::say(format_args!("serving http://{}/metrics", server.server_addr()));
        let format = Header::from_bytes("Content-Type", "text/plain; version=0.0.4").expect("it is ASCII");
        for request in server.incoming_requests() {
            let _ = request.respond(match self.choice.picture() {
                Ok(picture) => Response::from_string(render(&picture)).with_header(format.clone()),
                Err(error) => Response::from_string(format!("{error}\n")).with_status_code(503),
            });
        }
        Ok(0)
    }
}

/// The text so far.
struct Page {
    text: String,
    job: String,
}

/// `name="value"`, escaped as the format wants.
fn label(name: &str, value: &str) -> String {
    format!(",{name}=\"{}\"", value.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n"))
}

impl Page {
    /// A metric, with a sample for each set of further labels. A name that ends in `_total` is a counter's.
    fn family(&mut self, name: &str, help: &str, samples: impl IntoIterator<Item = (String, f64)>) {
        self.head(name, if name.ends_with("_total") { "counter" } else { "gauge" }, help);
        samples.into_iter().for_each(|(labels, value)| self.sample(name, &labels, value));
    }

    fn head(&mut self, name: &str, kind: &str, help: &str) {
        let _ = writeln!(self.text, "# HELP lockclock_{name} {help}\n# TYPE lockclock_{name} {kind}");
    }

    fn sample(&mut self, name: &str, labels: &str, value: f64) {
        let _ = writeln!(self.text, "lockclock_{name}{{{}{labels}}} {value}", &self.job[1..]);
    }

    fn histogram(&mut self, labels: &str, waits: &WaitPicture) {
        for bound in BOUNDS {
            let within = waits.histogram.iter().filter(|&&(upper, _)| upper <= bound).map(|(_, count)| count);
            let bound = label("le", &(bound as f64 / 1e6).to_string());
            self.sample("wait_seconds_bucket", &format!("{labels}{bound}"), within.sum::<u64>() as f64);
        }
        self.sample("wait_seconds_bucket", &format!("{labels}{}", label("le", "+Inf")), waits.count as f64);
        self.sample("wait_seconds_sum", labels, waits.total_s);
        self.sample("wait_seconds_count", labels, waits.count as f64);
    }
}

fn render(picture: &Picture) -> String {
    let mut page = Page { text: String::new(), job: label("name", &picture.name) };
    let alone = |value: f64| [(String::new(), value)];
    page.family("sections_total", "Critical sections saved.", alone(picture.sections as f64));
    page.family("changed_bytes_total", "Bytes that they changed.", alone(picture.changed_bytes as f64));
    page.family(
        "under_replicated_shards",
        "Shards that lack a copy.",
        alone(picture.under_replicated as f64),
    );
    page.family("failures_total", "Nodes and workers lost.", alone(picture.failures.len() as f64));
    let purposes =
        picture.bytes_by_purpose.iter().map(|(name, &bytes)| (label("purpose", name), bytes as f64));
    page.family("sent_bytes_total", "Bytes on the wire, by what they were for.", purposes);
    let events = picture.counters.iter().map(|(name, &count)| (label("event", name), count as f64));
    page.family("events_total", "The protocol's own counts.", events);

    let nodes = |value: fn(&NodePicture) -> f64| {
        let labels = |node: &NodePicture| label("node", &node.slot.to_string()) + &label("host", &node.host);
        picture.nodes.iter().map(move |node| (labels(node), value(node)))
    };
    page.family("node_up", "Whether a node is a member and answers.", nodes(|node| node.responding.into()));
    page.family("node_workers", "A node's running workers.", nodes(|node| node.workers.len() as f64));
    page.family("node_resident_bytes", "A node's own memory.", nodes(|node| node.resident_bytes as f64));
    page.family("node_cpu_seconds_total", "A node's own processor time.", nodes(|node| node.processor_s));

    page.head("wait_seconds", "histogram", "Workers' waits, by what they waited for.");
    picture.waits.iter().for_each(|(kind, waits)| page.histogram(&label("kind", kind), waits));
    page.text
}
