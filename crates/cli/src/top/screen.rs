//! The panels of `top`.

use super::interval::Interval;
use lockclock_launch::status::picture::NodePicture;
use lockclock_launch::units::{show_count, show_size, show_time};
use ratatui::Frame;
use ratatui::layout::Constraint::{Fill, Length};
use ratatui::layout::Layout;
use ratatui::style::{Color, Style, Stylize};
use ratatui::text::Line;
use ratatui::widgets::{Block, RenderDirection, Row, Sparkline, Table};

/// The width of a column of figures.
const FIGURE: u16 = 10;
/// Rows of the tables of waits and of traffic.
const MIDDLE_ROWS: u16 = 7;

/// Draws the whole screen. `rates` are the past rates of sections, newest first.
pub fn draw(frame: &mut Frame, interval: &Interval, rates: &[u64]) {
    let [head, graph, middle, locks, nodes] =
        Layout::vertical([Length(1), Length(4), Length(MIDDLE_ROWS + 2), Fill(1), Fill(2)])
            .areas(frame.area());
    let [left, right] = Layout::horizontal([Fill(3), Fill(2)]).spacing(2).areas(middle);
    frame.render_widget(Line::from(interval.now.headline()).bold(), head);
    let title = format!("{} sections/s", show_count(interval.sections_per_s()));
    let sparkline = Sparkline::default().data(rates).direction(RenderDirection::RightToLeft).cyan();
    frame.render_widget(sparkline.block(panel(title).title(Line::from(" q quits ").right_aligned())), graph);
    frame.render_widget(wait_table(interval), left);
    frame.render_widget(traffic_table(interval), right);
    frame.render_widget(lock_table(interval), locks);
    frame.render_widget(node_table(interval), nodes);
}

fn panel(title: String) -> Block<'static> {
    let block = Block::new().borders(ratatui::widgets::Borders::TOP).border_style(Color::DarkGray);
    block.title(format!("{title} ").reset().bold())
}

/// A table whose first `words` columns are text and share the spare room. The others are figures.
fn table<const N: usize>(
    title: String,
    words: usize,
    header: [&str; N],
    rows: impl IntoIterator<Item = ([String; N], Style)>,
) -> Table<'static> {
    let row = |(cells, style): ([String; N], Style)| {
        let align =
            |(index, text)| if index < words { Line::from(text) } else { Line::from(text).right_aligned() };
        Row::new(cells.into_iter().enumerate().map(align)).style(style)
    };
    let widths = (0..N).map(|index| if index < words { Fill(1) } else { Length(FIGURE - 1) });
    let header = row((header.map(String::from), Style::new().dim()));
    Table::new(rows.into_iter().map(row), widths).header(header).block(panel(title))
}

fn percent(share: f64) -> String {
    format!("{:.0}%", 100.0 * share)
}

fn wait_table(interval: &Interval) -> Table<'static> {
    let mut kinds: Vec<_> = interval.now.waits.keys().map(|kind| (kind, interval.waits(kind))).collect();
    kinds.sort_by(|a, b| b.1.total_s.total_cmp(&a.1.total_s));
    let rows = kinds.into_iter().filter(|(_, waits)| waits.count > 0).map(|(kind, waits)| {
        let [median, tail] = [waits.p50_us, waits.p99_us].map(|micros| show_time(micros as f64 / 1e6));
        ([kind.clone(), percent(interval.share_of_time(waits.total_s)), median, tail], Style::new())
    });
    table("Waits".into(), 1, ["for", "of time", "median", "p99"], rows)
}

fn traffic_table(interval: &Interval) -> Table<'static> {
    let rate = |purpose: &str| {
        interval.rate(|picture| picture.bytes_by_purpose.get(purpose).map_or(0.0, |&bytes| bytes as f64))
    };
    let mut purposes: Vec<_> =
        interval.now.bytes_by_purpose.keys().map(|purpose| (purpose, rate(purpose))).collect();
    purposes.sort_by(|a, b| b.1.total_cmp(&a.1));
    let whole: f64 = purposes.iter().map(|(_, rate)| rate).sum();
    let busy = purposes.into_iter().filter(|&(_, rate)| rate > 0.0);
    let rows =
        busy.map(|(purpose, rate)| ([purpose.clone(), show_size(rate), percent(rate / whole)], Style::new()));
    table(format!("Traffic: {}/s", show_size(whole)), 1, ["for", "a second", "share"], rows)
}

fn lock_table(interval: &Interval) -> Table<'static> {
    let rows = interval.now.busiest_locks.iter().map(|lock| {
        let share = percent(lock.waited_s / interval.now.worker_s);
        let (grants, mean) = (show_count(lock.grants as f64), show_time(lock.waited_s / lock.grants as f64));
        ([lock.name.clone(), lock.taken_at.clone().unwrap_or_default(), grants, mean, share], Style::new())
    });
    table(
        "Busiest locks, since the start".into(),
        2,
        ["lock", "taken at", "grants", "mean wait", "of time"],
        rows,
    )
}

/// Nodes in trouble come first, since not all may fit.
fn node_table(interval: &Interval) -> Table<'static> {
    let mut nodes: Vec<_> = interval.now.nodes.iter().collect();
    nodes.sort_by_key(|node| node.health() == "up");
    let row = |node: &NodePicture| {
        let cells = [
            format!("{} {}", node.slot, node.host),
            node.health().into(),
            node.workers.len().to_string(),
            show_count(interval.node_rate(node, |node| node.sections as f64)),
            show_size(interval.node_rate(node, |node| node.wire_bytes as f64)),
            percent(interval.node_rate(node, |node| node.processor_s)),
            show_size(node.resident_bytes as f64),
        ];
        (cells, if node.health() == "up" { Style::new() } else { Style::new().red() })
    };
    let header = ["node", "state", "workers", "sect./s", "sent/s", "CPU", "memory"];
    table("Nodes".into(), 1, header, nodes.into_iter().map(row))
}
