//! `lockclock metrics`: a job's picture in Prometheus's text format, once or over HTTP.

use super::picture::{NodePicture, Picture, WaitPicture};
use super::{Choice, http};
use anyhow::{anyhow, ensure};
use httparse::Header;
use lockclock_node::seal::fingerprint;
use prometheus_client::encoding::prometheus_text::{CONTENT_TYPE, encode};
use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::{MetricType, TypedMetric, counter::ConstCounter, gauge::ConstGauge};
use prometheus_client::registry::Registry;
use std::collections::BTreeMap;
use std::net::{SocketAddr, TcpListener};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fmt, fs};

/// The upper bounds of the histograms' buckets, in microseconds.
const BOUNDS: [u64; 8] = [10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000];

/// The options of `metrics`.
#[derive(clap::Args)]
pub struct MetricsOptions {
    #[command(flatten)]
    choice: Choice,
    /// Serve over HTTP, as in 127.0.0.1:9464 [default: print once]
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<SocketAddr>,
    /// Serve only requests that have this file's text as their bearer token
    #[arg(long, value_name = "FILE", requires = "listen")]
    token_file: Option<PathBuf>,
    /// Serve anyone who can connect
    #[arg(long, requires = "listen", conflicts_with = "token_file")]
    open: bool,
}

/// The hash of a token. Comparing those tells an asker nothing by the time that it takes.
fn read_token(path: &Path) -> anyhow::Result<[u8; 32]> {
    const MIN_BYTES: usize = 16;
    let name = path.display();
    let remedy = format!("make one with: (umask 077; head -c 24 /dev/urandom | base64 > {name})");
    let (text, status) = fs::read_to_string(path)
        .and_then(|text| Ok((text, fs::metadata(path)?)))
        .map_err(|error| anyhow!("cannot read the token file {name}: {error}; {remedy}"))?;
    let token = text.trim().as_bytes();
    ensure!(
        token.len() >= MIN_BYTES && token.iter().all(u8::is_ascii_graphic),
        "the token file {name} needs one word of at least {MIN_BYTES} characters; {remedy}"
    );
    // Its group may be that of Prometheus.
    ensure!(
        status.mode() & 0o007 == 0,
        "the token file {name} is open to every user; remove it, and {remedy}"
    );
    Ok(fingerprint(token))
}

fn has_token(headers: &[Header], token: &[u8; 32]) -> bool {
    let credentials = headers.iter().filter(|it| it.name.eq_ignore_ascii_case("Authorization"));
    let mut credentials = credentials.filter_map(|it| str::from_utf8(it.value).ok()?.split_once(' '));
    credentials.any(|(scheme, its)| {
        scheme.eq_ignore_ascii_case("Bearer") && fingerprint(its.trim().as_bytes()) == *token
    })
}

impl MetricsOptions {
    pub fn serve(&self) -> anyhow::Result<u8> {
        let Some(address) = self.listen else { return Ok(super::print(&render(&self.choice.picture()?))) };
        ensure!(
            self.open || self.token_file.is_some(),
            "--listen needs --token-file, or --open to show the job's figures and hosts to anyone who can connect"
        );
        let token = self.token_file.as_deref().map(read_token).transpose()?;
        let listener =
            TcpListener::bind(address).map_err(|error| anyhow!("cannot listen at {address}: {error}"))?;
        crate::terminal::say(format_args!("serving http://{}/metrics", listener.local_addr()?));
        http::serve(&listener, |headers| {
            let is_admitted = token.as_ref().is_none_or(|token| has_token(headers, token));
            let (status, header, body) = match is_admitted.then(|| self.choice.picture()) {
                None => ("401 Unauthorized", ("WWW-Authenticate", "Bearer"), "a token is needed\n".into()),
                Some(Ok(picture)) => ("200 OK", ("Content-Type", CONTENT_TYPE), render(&picture)),
                Some(Err(error)) => {
                    ("503 Service Unavailable", ("Content-Type", "text/plain"), format!("{error}\n"))
                }
            };
            http::Response { status, header, body }
        });
        Ok(0)
    }
}

type Labels = Vec<(&'static str, String)>;

/// One metric's value for each set of labels. The nodes do the counting, so each is a constant here.
#[derive(Debug)]
struct Samples<M>(Vec<(Labels, M)>);

impl<M: EncodeMetric + TypedMetric> EncodeMetric for Samples<M> {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        self.0.iter().try_for_each(|(labels, sample)| sample.encode(encoder.encode_family(labels)?))
    }

    fn metric_type(&self) -> MetricType {
        M::TYPE
    }
}

/// One kind of wait, in the buckets of [`BOUNDS`].
#[derive(Debug)]
struct WaitHistogram {
    total_s: f64,
    count: u64,
    buckets: [(f64, u64); BOUNDS.len()],
}

impl WaitHistogram {
    fn new(waits: &WaitPicture) -> Self {
        let mut buckets = BOUNDS.map(|micros| (micros as f64 / 1e6, 0));
        for &(micros, count) in &waits.histogram {
            if let Some(index) = BOUNDS.iter().position(|&bound| micros <= bound) {
                buckets[index].1 += count;
            }
        }
        Self { total_s: waits.total_s, count: waits.count, buckets }
    }
}

impl TypedMetric for WaitHistogram {
    const TYPE: MetricType = MetricType::Histogram;
}

impl EncodeMetric for WaitHistogram {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        encoder.encode_histogram::<NoLabelSet>(self.total_s, self.count, &self.buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        Self::TYPE
    }
}

fn by_name<V, M>(label: &'static str, values: &BTreeMap<String, V>, metric: fn(&V) -> M) -> Samples<M> {
    Samples(values.iter().map(|(name, value)| (vec![(label, name.clone())], metric(value))).collect())
}

fn by_node<M>(picture: &Picture, metric: fn(&NodePicture) -> M) -> Samples<M> {
    let labels = |node: &NodePicture| vec![("node", node.slot.to_string()), ("host", node.host.clone())];
    Samples(picture.nodes.iter().map(|node| (labels(node), metric(node))).collect())
}

fn render(picture: &Picture) -> String {
    let job = [("name".into(), picture.name.clone().into())];
    let mut registry = Registry::with_prefix_and_labels("lockclock", job.into_iter());
    registry.register("sections", "Critical sections saved", ConstCounter::new(picture.sections));
    registry.register("changed_bytes", "Bytes that they changed", ConstCounter::new(picture.changed_bytes));
    let short = ConstGauge::new(picture.under_replicated);
    registry.register("under_replicated_shards", "Shards that lack a copy", short);
    registry.register("failures", "Nodes and workers lost", ConstCounter::new(picture.failures.len()));
    let sent = by_name("purpose", &picture.bytes_by_purpose, |&bytes| ConstCounter::new(bytes));
    registry.register("sent_bytes", "Bytes on the wire, by what they were for", sent);
    let events = by_name("event", &picture.counters, |&count| ConstCounter::new(count));
    registry.register("events", "The protocol's own counts", events);

    let up = by_node(picture, |node| ConstGauge::new(u32::from(node.responding)));
    registry.register("node_up", "Whether a node is a member and answers", up);
    let workers = by_node(picture, |node| ConstGauge::new(node.workers.len()));
    registry.register("node_workers", "A node's running workers", workers);
    let resident = by_node(picture, |node| ConstGauge::new(node.resident_bytes));
    registry.register("node_resident_bytes", "A node's own memory", resident);
    let processor = by_node(picture, |node| ConstCounter::new(node.processor_s));
    registry.register("node_cpu_seconds", "A node's own processor time", processor);

    let waits = by_name("kind", &picture.waits, WaitHistogram::new);
    registry.register("wait_seconds", "Workers' waits, by what they waited for", waits);
    let mut page = String::new();
    encode(&mut page, &registry).expect("a string takes any text");
    page
}
