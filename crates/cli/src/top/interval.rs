//! What a job did between two pictures.

use lockclock_launch::status::picture::{NodePicture, Picture, WaitPicture};
use lockclock_node::figures::Waits;

/// The latest picture, and the one before unless the interval is the job's whole life.
pub struct Interval {
    pub now: Picture,
    before: Option<Picture>,
}

impl Interval {
    pub fn from_start(now: Picture) -> Self {
        Self { now, before: None }
    }

    pub fn next(self, now: Picture) -> Self {
        // Another launcher's picture has another start, and cannot be subtracted.
        Self { before: Some(self.now).filter(|before| before.launcher == now.launcher), now }
    }

    /// How much a figure of the job grew.
    fn growth(&self, figure: impl Fn(&Picture) -> f64) -> f64 {
        (figure(&self.now) - self.before.as_ref().map_or(0.0, &figure)).max(0.0)
    }

    /// How much it grew each second.
    pub fn rate(&self, figure: impl Fn(&Picture) -> f64) -> f64 {
        self.growth(figure) / self.growth(|picture| picture.elapsed_s).max(f64::EPSILON)
    }

    pub fn node_rate(&self, node: &NodePicture, figure: fn(&NodePicture) -> f64) -> f64 {
        self.rate(|picture| picture.nodes.get(usize::from(node.slot)).map_or(0.0, figure))
    }

    pub fn sections_per_s(&self) -> f64 {
        self.rate(|picture| picture.sections as f64)
    }

    /// The waits of one kind that ended in the interval.
    pub fn waits(&self, kind: &str) -> WaitPicture {
        fn buckets<'a>(picture: Option<&'a Picture>, kind: &str) -> &'a [(u64, u64)] {
            picture.and_then(|picture| picture.waits.get(kind)).map_or(&[], |waits| &waits.histogram)
        }
        let mut waits =
            Waits { total_us: 0, buckets: buckets(Some(&self.now), kind).iter().copied().collect() };
        for (bound, earlier) in buckets(self.before.as_ref(), kind) {
            waits.buckets.entry(*bound).and_modify(|count| *count = count.saturating_sub(*earlier));
        }
        waits.buckets.retain(|_, count| *count > 0);
        let total_s = self.growth(|picture| picture.waits.get(kind).map_or(0.0, |waits| waits.total_s));
        WaitPicture { total_s, ..(&waits).into() }
    }

    /// What share of the workers' time in the interval these seconds are.
    pub fn share_of_time(&self, seconds: f64) -> f64 {
        (seconds / self.growth(|picture| picture.worker_s).max(f64::EPSILON)).min(1.0)
    }
}
