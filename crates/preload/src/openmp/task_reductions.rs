//! Reductions that tasks take part in. The compiler merges them: the runtime only gives each thread a block for its
//! copies of the variables, and finds a variable's copy for a task.

use super::exports::exports;
use super::team::Team;
use super::{allocate, free, team, with_task};
use crate::base::stop;

/// The compiler's description of one construct's reductions. Its variables follow it.
#[repr(C)]
struct Description {
    variables: usize,
    block_bytes: usize,
    /// The alignment that the blocks need, until it is replaced by their address.
    blocks: usize,
    allocator: usize,
    /// Those of the constructs around this one.
    outer: Reductions,
    unused: usize,
    blocks_end: usize,
}

#[derive(Clone, Copy)]
#[repr(C)]
struct Variable {
    original: usize,
    /// Of its copy, within a block.
    offset: usize,
    unused: usize,
}

/// A construct's reductions, or none. The description lies in the frame of the function that has the construct.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct Reductions(*mut Description);

impl Reductions {
    pub const NONE: Self = Self(std::ptr::null_mut());

    fn description<'a>(self) -> Option<&'a mut Description> {
        // SAFETY: it lasts as long as its construct, and only the thread that registers it changes it.
        unsafe { self.0.as_mut() }
    }

    /// Begins them, if there are any, with a block for each of so many threads. `sharers` have all met the
    /// construct, each with a description of its own.
    pub fn register(self, threads: u32, sharers: Team) {
        let Some(description) = self.description() else { return };
        let (bytes, alignment) = (description.block_bytes * threads as usize, description.blocks);
        description.blocks = sharers.broadcast(|| allocate(bytes, alignment).addr());
        description.blocks_end = description.blocks + bytes;
        description.outer = self.make_innermost();
    }

    /// Gives those that were innermost until now.
    fn make_innermost(self) -> Self {
        with_task(|task| std::mem::replace(&mut task.reductions, self))
    }

    /// The variable that `address` is the original of, or some thread's copy of, with this thread's copy.
    fn find(self, address: usize, thread: u32) -> Option<(Variable, usize)> {
        // SAFETY: it lasts as long as its construct.
        let &Description { variables, block_bytes, blocks, blocks_end, outer, .. } =
            unsafe { self.0.as_ref() }?;
        // SAFETY: so many follow the description.
        let variables = unsafe { std::slice::from_raw_parts(self.0.add(1).cast::<Variable>(), variables) };
        let offset = (blocks..blocks_end).contains(&address).then(|| (address - blocks) % block_bytes);
        match variables
            .iter()
            .find(|variable| variable.original == address || Some(variable.offset) == offset)
        {
            Some(&variable) => Some((variable, blocks + thread as usize * block_bytes + variable.offset)),
            None => outer.find(address, thread),
        }
    }
}

extern "C" fn register(reductions: Reductions) {
    reductions.register(team().size, Team::ALONE);
}

extern "C" fn unregister(reductions: Reductions) {
    let description = reductions.description().expect("they were registered");
    description.outer.make_innermost();
    free(description.blocks as _);
}

/// The leader has merged the copies, and the barrier shows the result to all.
extern "C" fn unregister_in_team() {
    let (team, reductions) = with_task(|task| (task.team, task.reductions));
    match team.is_leader() {
        true => unregister(reductions),
        false => _ = reductions.description().expect("they were registered").outer.make_innermost(),
    }
    team.barrier();
}

/// Replaces `count` addresses by those of this thread's copies. The originals of the first few are wanted after them.
unsafe extern "C" fn find_copies(count: usize, originals: usize, addresses: *mut usize) {
    let (thread, reductions) = with_task(|task| (task.team.number, task.reductions));
    // SAFETY: the compiler has made room for both.
    let addresses = unsafe { std::slice::from_raw_parts_mut(addresses, count + originals) };
    for index in 0..count {
        let Some((variable, copy)) = reductions.find(addresses[index], thread) else {
            stop(format_args!("has a task with `in_reduction` of a variable that nothing around it reduces"));
        };
        addresses[index] = copy;
        if index < originals {
            addresses[count + index] = variable.original;
        }
    }
}

exports! {
    register: GOMP_taskgroup_reduction_register;
    unregister: GOMP_taskgroup_reduction_unregister;
    unregister_in_team: GOMP_workshare_task_reduction_unregister;
    find_copies: GOMP_task_reduction_remap;
}
