//! Work stealing among simulated threads, whose machines differ in speed and whose messages take any time.

use lockclock_protocol::stealing::{Deque, Earnings, Request, Response, Shape, Step, share};
use lockclock_sim::Dice;
use std::collections::BTreeMap;
use std::time::Duration;

const MILLISECOND: Duration = Duration::from_millis(1);

struct Setup {
    threads: u32,
    per_node: u32,
    /// What each chunk costs the fastest thread, and how many times that it costs each.
    costs: Vec<Duration>,
    slowness: Vec<u32>,
    /// The longest that a message between nodes takes, and that a thread comes late.
    hop: Duration,
    lateness: Duration,
    /// How many in a hundred do not steal, and how many forget the loop as they leave it.
    abstainers: u32,
    forgetters: u32,
}

enum Event {
    Poll,
    Request(Request),
    Response(Request, Option<Response>),
}

#[derive(Default)]
struct Outcome {
    end: Duration,
    requests: u64,
    /// The chunks that each thread has run, in order.
    runs: BTreeMap<u32, Vec<u64>>,
}

impl Setup {
    fn even(threads: u32, costs: Vec<Duration>) -> Self {
        let (slowness, lateness) = (vec![1; threads as usize], Duration::ZERO);
        Self {
            threads,
            per_node: 4,
            costs,
            slowness,
            hop: MILLISECOND,
            lateness,
            abstainers: 0,
            forgetters: 0,
        }
    }

    fn random(dice: &mut Dice) -> Self {
        let threads = dice.roll(2..=40) as u32;
        let (most, longest) = (dice.pick(&[1, 50, 3000]), MILLISECOND * dice.pick(&[1, 30, 1000]));
        let (chunks, pattern) = (u64::from(threads) + dice.roll(0..=most), dice.roll(0..=4));
        let cost = |chunk| match pattern {
            0 => longest.mul_f64(chunk as f64 / chunks as f64),
            1 => longest.mul_f64(1.0 - chunk as f64 / chunks as f64),
            2 => longest * u32::from(chunk > chunks - chunks / 20),
            3 => longest * u32::from(dice.chance(3)),
            _ => dice.up_to(longest),
        };
        let costs = (0..chunks).map(cost).collect();
        let slowness = (0..threads).map(|_| dice.roll(1..=2) as u32).collect();
        Self { per_node: dice.pick(&[1, 2, 8]), slowness, ..Self::even(threads, costs) }
    }

    /// Runs the loop, and checks that each chunk has run once, and that the final one was its thread's last.
    fn run(&self, dice: &mut Dice) -> Outcome {
        let shape = Shape { chunks: self.costs.len() as u64, threads: self.threads };
        let mut deques = Vec::from_iter((0..self.threads).map(|thread| Some(Deque::new(shape, thread))));
        let abstains = Vec::from_iter((0..self.threads).map(|_| dice.chance(self.abstainers)));
        let start = |thread| ((dice.up_to(self.lateness), thread), Event::Poll);
        let mut agenda = BTreeMap::from_iter((0..self.threads).map(start));
        let mut outcome = Outcome::default();
        while let Some(((now, thread), event)) = agenda.pop_first() {
            outcome.end = now;
            let is_near = |other| other / self.per_node == thread / self.per_node;
            let mut hop = |other| (self.hop + dice.up_to(self.hop)) / if is_near(other) { 40 } else { 2 };
            let (delay, next) = match event {
                Event::Request(request) => {
                    outcome.requests += 1;
                    assert!(outcome.requests < 1_000_000, "the thieves never give up");
                    let victim = deques[request.victim as usize].as_mut();
                    let response = victim.map(|victim| victim.handle_request(&request, now));
                    (hop(request.victim), Event::Response(request, response))
                }
                Event::Response(request, response) => {
                    deques[thread as usize].as_mut().unwrap().handle_response(&request, response);
                    (Duration::ZERO, Event::Poll)
                }
                Event::Poll => {
                    let deque = deques[thread as usize].as_mut().unwrap();
                    let step = match abstains[thread as usize] {
                        true => deque.pop(|| now).or_else(|| deque.finish()).map_or(Step::Leave, Step::Run),
                        false => deque.poll(now, is_near),
                    };
                    match step {
                        Step::Ask(request) => (hop(request.victim), Event::Request(request)),
                        Step::Sleep(span) => (span, Event::Poll),
                        Step::Run(chunks) => {
                            outcome.runs.entry(thread).or_default().extend(chunks.clone());
                            let cost: Duration = chunks.map(|chunk| self.costs[chunk as usize]).sum();
                            (cost * self.slowness[thread as usize], Event::Poll)
                        }
                        Step::Leave => {
                            deques[thread as usize].take_if(|_| dice.chance(self.forgetters));
                            continue;
                        }
                    }
                }
            };
            agenda.insert((now + delay, thread), next);
        }
        outcome.check(shape.chunks);
        outcome
    }

    /// What a shared counter that cost nothing would take at most.
    fn greedy_bound(&self) -> Duration {
        let speed: f64 = self.slowness.iter().map(|&it| 1.0 / f64::from(it)).sum();
        let longest = *self.costs.iter().max().unwrap() * *self.slowness.iter().max().unwrap();
        self.costs.iter().sum::<Duration>().div_f64(speed) + longest
    }
}

impl Outcome {
    fn check(&self, chunks: u64) {
        let mut all = Vec::from_iter(self.runs.values().flatten().copied());
        all.sort_unstable();
        assert_eq!(all, Vec::from_iter(0..chunks), "each chunk is to run once");
        let is_final_early = |run: &Vec<u64>| run[..run.len() - 1].contains(&(chunks - 1));
        assert!(!self.runs.values().any(is_final_early), "a thread has gone on after the final chunk");
    }
}

#[test]
fn each_chunk_runs_once_whoever_is_late_abstains_or_forgets() {
    for seed in 0..2000 {
        let mut dice = Dice::new(seed);
        let (hop, lateness) = (MILLISECOND * dice.pick(&[1, 50]), MILLISECOND * dice.pick(&[0, 10, 5000]));
        let (abstainers, forgetters) = (dice.pick(&[0, 30, 100]), dice.pick(&[0, 50, 100]));
        Setup { hop, lateness, abstainers, forgetters, ..Setup::random(&mut dice) }.run(&mut dice);
    }
}

#[test]
fn any_loop_ends_within_some_round_trips_of_a_greedy_schedule() {
    for seed in 0..2000 {
        let mut dice = Dice::new(seed);
        let setup = Setup::random(&mut dice);
        let (end, bound) = (setup.run(&mut dice).end, setup.greedy_bound());
        assert!(
            end < bound.mul_f64(1.03) + 50 * MILLISECOND,
            "seed {seed}: {end:?}, where {bound:?} would do"
        );
    }
}

#[test]
fn a_thief_does_not_visit_a_whole_team_that_has_left() {
    let setup = Setup { abstainers: 97, ..Setup::even(256, vec![MILLISECOND / 10; 2560]) };
    let outcome = setup.run(&mut Dice::new(1));
    assert!(outcome.requests > 0 && outcome.end < 20 * MILLISECOND, "it has taken {:?}", outcome.end);
}

#[test]
fn a_thread_backs_off_unless_stealing_has_gained_more_than_pages_have_cost() {
    let may_steal_after = |computed: u32, waited: u32, later: u32| {
        let mut deque = Deque::new(Shape { chunks: 10, threads: 2 }, 0);
        deque.note_earnings(Earnings { computed: computed * MILLISECOND, waited: waited * MILLISECOND });
        deque.backoff(10 * MILLISECOND, Duration::ZERO).is_over(later * MILLISECOND)
    };
    assert!(may_steal_after(50, 10, 0) && may_steal_after(2000, 3000, 0));
    assert!(!may_steal_after(0, 0, 300) && may_steal_after(0, 0, 400));
    assert!(!may_steal_after(20, 90, 3000) && may_steal_after(20, 90, 4000));
}

#[test]
fn an_even_loop_of_short_chunks_stays_in_blocks_and_a_large_team_soon_learns_that_it_is_over() {
    for threads in [8, 64, 512] {
        let chunks = 20 * u64::from(threads);
        let outcome = Setup::even(threads, vec![MILLISECOND / 10; chunks as usize]).run(&mut Dice::new(1));
        for (&thread, run) in outcome.runs.iter().filter(|&(&thread, _)| thread < threads - 1) {
            assert!(run.iter().copied().take(20).eq(share(chunks, threads.into(), thread.into())));
        }
        let each = outcome.requests / u64::from(threads);
        assert!(each <= 2 * u64::from(threads.ilog2()), "each of {threads} threads has asked {each} times");
    }
}
