//! The migration of kirchhoff.h, with scoped threads and a mutex round the image. No wrapper marks it, so its job is strict.

use std::sync::Mutex;

const DEPTH: usize = 256;
const RECEIVERS: usize = 96;
const SAMPLES: usize = 1024;
const APERTURE: usize = 384;

fn migrate(shot: usize) -> Vec<i32> {
    let gather: Vec<_> = (0..RECEIVERS * SAMPLES).map(|i| ((shot * 7919 + i * 104_729) % 201) as i32 - 100).collect();
    let distance = |x: usize, from: usize, z: usize| ((x.abs_diff(from).pow(2) + z * z) as f32).sqrt() as usize;
    let cell = |x, z| (0..RECEIVERS).map(|r| gather[r * SAMPLES + distance(x, APERTURE / 2, z) + distance(x, 4 * r, z)]).sum();
    (0..APERTURE * DEPTH).map(|i| cell(i / DEPTH, i % DEPTH)).collect()
}

fn main() {
    let numbers: Vec<usize> = std::env::args().skip(1).map(|it| it.parse().expect("a number")).collect();
    let [shots, width, threads] = numbers[..] else { panic!("give shots, width and threads") };
    let image = Mutex::new(vec![0; width * DEPTH]);
    std::thread::scope(|scope| {
        for thread in 0..threads {
            let image = &image;
            scope.spawn(move || {
                for shot in (thread..shots).step_by(threads) {
                    let (part, first) = (migrate(shot), shot * 997 % (width - APERTURE + 1));
                    let mut image = image.lock().expect("no thread panics");
                    image[first * DEPTH..].iter_mut().zip(part).for_each(|(sum, value)| *sum += value);
                }
            });
        }
    });
    let image = image.into_inner().expect("no thread panics");
    println!("{}", image.iter().zip(0..).map(|(&value, i)| i64::from(value) * (i % 1009)).sum::<i64>());
}
