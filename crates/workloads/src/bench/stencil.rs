//! The `stencil` workload: an acoustic wave in three dimensions, to 8th order, on a ring of slabs.
//!
//! The wave starts as noise that repeats every [`PERIOD`] planes, so it repeats for ever. That makes the
//! check cheap and exact: a private ring of only so many planes must give every cell, bit for bit.

use super::record::{Wrong, mix};
use std::ops::Range;
use std::ptr::NonNull;

/// Cells that the stencil reads on each side. So many cells along each plane's edges stay zero.
const REACH: usize = 4;
const PERIOD: usize = 8;
/// A plane whose side is a multiple of this fills whole pages.
const SIDE_UNIT: usize = 32;
/// The second derivative's weights, from the centre outwards.
const WEIGHTS: [f32; REACH + 1] = [-205.0 / 72.0, 8.0 / 5.0, -1.0 / 5.0, 8.0 / 315.0, -1.0 / 560.0];
/// The square of the Courant number; the scheme is stable up to 0.205.
const STIFFNESS: f32 = 0.16;

/// The shape of the whole ring. It holds the wave at two successive steps, each plane after plane.
#[derive(Clone, Copy)]
pub struct Grid {
    side: usize,
    planes_per_slab: usize,
    slabs: usize,
}

impl Grid {
    /// Slabs of about this size, each close to a cube.
    pub fn new(slab_bytes: u64, slabs: usize) -> Self {
        let cells = slab_bytes as usize / (2 * size_of::<f32>());
        let side = ((cells as f64).cbrt() / SIDE_UNIT as f64).round().max(1.0) as usize * SIDE_UNIT;
        Self { side, planes_per_slab: cells.div_ceil(side * side).max(1).next_multiple_of(PERIOD), slabs }
    }

    /// Cells in all, at both steps together.
    pub fn cells(&self) -> usize {
        2 * self.planes() * self.side * self.side
    }

    fn planes(&self) -> usize {
        self.planes_per_slab * self.slabs
    }

    fn inside(&self) -> Range<usize> {
        REACH..self.side - REACH
    }
}

/// One worker's planes of a ring.
pub struct Slab {
    grid: Grid,
    cells: NonNull<f32>,
    planes: Range<usize>,
    seed: u64,
    steps: u64,
}

/// This rank's slab of a ring in shared memory. A barrier must come before its first step.
pub(super) fn shared_slab(slab_bytes: u64, seed: u64) -> Result<Slab, lockclock::Error> {
    let grid = Grid::new(slab_bytes, lockclock::ranks() as usize);
    let cells = lockclock::region("bench wave", grid.cells() * size_of::<f32>())?.cast();
    // SAFETY: a region is zeroed and lasts for ever, and each rank takes the slab of its own number.
    let slab = unsafe { Slab::new(grid, cells, lockclock::rank() as usize, seed) };
    for step in 0..2 {
        let cells = slab.plane(step, slab.planes.start);
        lockclock::mark_scratch(std::ptr::slice_from_raw_parts(
            cells.cast::<f32>(),
            cells.len() * slab.planes.len(),
        ));
    }
    Ok(slab)
}

impl Slab {
    /// Takes a slab, and fills it with the first two steps.
    ///
    /// # Safety
    /// `cells` points at `grid.cells()` zeroes, which outlive the slab and are used only through slabs with
    /// different indices.
    pub unsafe fn new(grid: Grid, cells: NonNull<f32>, index: usize, seed: u64) -> Self {
        let planes = index * grid.planes_per_slab..(index + 1) * grid.planes_per_slab;
        let slab = Self { grid, cells, planes, seed, steps: 0 };
        for step in 0..2 {
            for plane in slab.planes() {
                // SAFETY: the plane is this slab's, and nobody steps before all slabs are made.
                let cells = unsafe { &mut *slab.plane(step, plane) };
                let key = mix(mix(seed) ^ (plane % PERIOD) as u64);
                for row in grid.inside() {
                    for cell in grid.inside().map(|column| row * grid.side + column) {
                        cells[cell] = mix(key ^ cell as u64) as i32 as f32 / i32::MAX as f32;
                    }
                }
            }
        }
        slab
    }

    /// The planes that each step must advance.
    pub fn planes(&self) -> Range<usize> {
        self.planes.clone()
    }

    fn plane(&self, step: u64, plane: usize) -> *mut [f32] {
        let area = self.grid.side * self.grid.side;
        let index = (step % 2) as usize * self.grid.planes() + plane % self.grid.planes();
        std::ptr::slice_from_raw_parts_mut(self.cells.as_ptr().wrapping_add(index * area), area)
    }

    /// Computes one of this slab's planes for the next step, over its values at the previous one.
    ///
    /// # Safety
    /// Every slab of the ring has been made, and has finished as many steps as this one.
    pub unsafe fn advance(&mut self, plane: usize) {
        assert!(self.planes.contains(&plane));
        let first = plane + self.grid.planes() - REACH;
        // SAFETY: during a step, all slabs only read its planes, and each writes only its own of the next.
        let (around, next) = unsafe {
            let around = std::array::from_fn(|offset| &*self.plane(self.steps, first + offset));
            (around, &mut *self.plane(self.steps + 1, plane))
        };
        let (side, inside) = (self.grid.side, self.grid.inside());
        for row in inside.clone() {
            let start = row * side + inside.start;
            advance_row(&around, start, side, &mut next[start..][..inside.len()]);
        }
    }

    /// Makes the planes just computed the current ones.
    pub fn finish_step(&mut self) {
        self.steps += 1;
    }

    pub(super) fn bytes_per_step(&self) -> u64 {
        (self.planes.len() * self.grid.inside().len().pow(2) * size_of::<f32>()) as u64
    }

    /// What a step reads of other slabs.
    pub(super) fn halo_bytes_per_step(&self) -> u64 {
        self.bytes_per_step() / self.planes.len() as u64 * 2 * REACH as u64
    }

    /// Compares the slab with a private run of as many steps.
    pub fn check(&self) -> Result<(), Wrong> {
        let grid = Grid { planes_per_slab: PERIOD, slabs: 1, ..self.grid };
        let mut cells = vec![0f32; grid.cells()];
        // SAFETY: the vector is large enough, outlives the slab, and is used by nothing else.
        let mut private = unsafe { Self::new(grid, NonNull::from(&mut cells[..]).cast(), 0, self.seed) };
        for _ in 0..self.steps {
            // SAFETY: it is the only slab of its ring.
            private.planes().for_each(|plane| unsafe { private.advance(plane) });
            private.finish_step();
        }
        let differs = |&plane: &usize| {
            // SAFETY: nobody else writes a slab's own planes.
            unsafe { *self.plane(self.steps, plane) != *private.plane(self.steps, plane) }
        };
        self.planes().find(differs).map_or(Ok(()), |plane| Err(Wrong::Wave { plane, steps: self.steps }))
    }
}

/// `next` is the part of a plane from `start` on, and `around` has that plane in its middle.
fn advance_row(around: &[&[f32]; 2 * REACH + 1], start: usize, side: usize, next: &mut [f32]) {
    let length = next.len();
    let run = |plane: usize, start: usize| &around[plane][start..][..length];
    let centre = run(REACH, start);
    let rings: [_; REACH] = std::array::from_fn(|ring| {
        let n = ring + 1;
        let [left, right, front, back] = [start - n, start + n, start - n * side, start + n * side];
        [left, right, front, back].map(|start| run(REACH, start))
    });
    let above: [_; REACH] = std::array::from_fn(|ring| run(REACH - ring - 1, start));
    let below: [_; REACH] = std::array::from_fn(|ring| run(REACH + ring + 1, start));
    for i in 0..length {
        let mut laplacian = 3.0 * WEIGHTS[0] * centre[i];
        for ring in 0..REACH {
            let [left, right, front, back] = rings[ring];
            laplacian += WEIGHTS[ring + 1]
                * (left[i] + right[i] + (front[i] + back[i]) + (above[ring][i] + below[ring][i]));
        }
        next[i] = 2.0 * centre[i] - next[i] + STIFFNESS * laplacian;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Steps a ring of three slabs, of which the first leaves out one plane in step `skipped`.
    fn verdicts(skipped: Option<u64>) -> Vec<bool> {
        let grid = Grid::new(128 << 10, 3);
        let mut cells = vec![0f32; grid.cells()];
        let start = NonNull::from(&mut cells[..]).cast();
        // SAFETY: the vector is large enough, outlives the slabs, and is used by nothing else.
        let mut slabs: Vec<_> = (0..3).map(|index| unsafe { Slab::new(grid, start, index, 1) }).collect();
        for step in 0..20 {
            for slab in &mut slabs {
                let planes = slab.planes().filter(|&plane| plane != 0 || Some(step) != skipped);
                // SAFETY: no slab finishes the step before all have advanced.
                planes.for_each(|plane| unsafe { slab.advance(plane) });
            }
            slabs.iter_mut().for_each(Slab::finish_step);
        }
        let verdicts = slabs.iter().map(|slab| slab.check().is_ok()).collect();
        assert!(cells.iter().all(|cell| cell.abs() < 100.0), "the scheme is unstable");
        verdicts
    }

    #[test]
    fn a_ring_of_slabs_equals_the_private_run() {
        assert_eq!(verdicts(None), [true; 3]);
    }

    #[test]
    fn one_stale_plane_is_caught() {
        assert!(!verdicts(Some(3))[0]);
    }
}
