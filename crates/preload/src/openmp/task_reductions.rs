//! Reductions that tasks take part in. With GCC the compiler merges them: the runtime only gives each thread a block for its
//! copies of the variables, and finds a variable's copy for a task.

use super::exports::exports;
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
pub struct Variable {
    pub original: usize,
    /// Of its copy, within a block.
    pub offset: usize,
    /// Where LLVM's interface has more to say of it. GCC leaves this word to the runtime.
    pub item: usize,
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

    /// Begins them, if there are any, with a block for each of so many threads.
    pub fn register(self, threads: u32) {
        self.register_by(threads, |allocate| allocate());
    }

    /// The same for members that have all met the construct, each with a description of its own. `share` has one of them allocate the blocks.
    pub fn register_by(
        self,
        threads: u32,
        share: impl FnOnce(&dyn Fn() -> *mut libc::c_void) -> *mut libc::c_void,
    ) {
        let Some(description) = self.description() else { return };
        let (bytes, alignment) = (description.block_bytes * threads as usize, description.blocks);
        description.blocks = share(&|| allocate(bytes, alignment)).addr();
        description.blocks_end = description.blocks + bytes;
        description.outer = self.make_innermost();
    }

    /// Begins some for one thread of the team, for a compiler that leaves their layout to us.
    pub fn describe(variables: &[Variable], block_bytes: usize, alignment: usize) -> Self {
        let made = Self(
            allocate(size_of::<Description>() + size_of_val(variables), align_of::<Description>()).cast(),
        );
        let description = made.description().expect("it has been allocated");
        (description.variables, description.block_bytes, description.blocks) =
            (variables.len(), block_bytes, alignment);
        // SAFETY: there is room for them.
        unsafe { made.0.add(1).cast::<Variable>().copy_from(variables.as_ptr(), variables.len()) };
        made.register(team().size);
        made
    }

    /// Ends those that were [described](Self::describe).
    pub fn dispose(self) {
        unregister(self);
        free(self.0.cast());
    }

    fn variables<'a>(self) -> &'a [Variable] {
        // SAFETY: so many follow the description, which lasts as long as its construct.
        unsafe { std::slice::from_raw_parts(self.0.add(1).cast(), (*self.0).variables) }
    }

    /// Every thread's copy of each variable.
    pub fn copies(self) -> impl Iterator<Item = (Variable, usize)> {
        let &mut Description { block_bytes, blocks, blocks_end, .. } =
            self.description().expect("they were registered");
        let in_block = move |block| self.variables().iter().map(move |&it| (it, block + it.offset));
        (blocks..blocks_end).step_by(block_bytes).flat_map(in_block)
    }

    /// What the running task [finds](Self::find) for an address.
    pub fn own_copy(address: usize) -> (Variable, usize) {
        let (thread, reductions) = with_task(|task| (task.team.number, task.reductions));
        reductions.find(address, thread).unwrap_or_else(|| {
            stop(format_args!("has a task with `in_reduction` of a variable that nothing around it reduces"))
        })
    }

    /// Gives those that were innermost until now.
    fn make_innermost(self) -> Self {
        with_task(|task| std::mem::replace(&mut task.reductions, self))
    }

    /// The variable that `address` is the original of, or some thread's copy of, with this thread's copy.
    fn find(self, address: usize, thread: u32) -> Option<(Variable, usize)> {
        // SAFETY: it lasts as long as its construct.
        let &Description { block_bytes, blocks, blocks_end, outer, .. } = unsafe { self.0.as_ref() }?;
        let offset = (blocks..blocks_end).contains(&address).then(|| (address - blocks) % block_bytes);
        match self
            .variables()
            .iter()
            .find(|variable| variable.original == address || Some(variable.offset) == offset)
        {
            Some(&variable) => Some((variable, blocks + thread as usize * block_bytes + variable.offset)),
            None => outer.find(address, thread),
        }
    }
}

extern "C" fn register(reductions: Reductions) {
    reductions.register(team().size);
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
    // SAFETY: the compiler has made room for both.
    let addresses = unsafe { std::slice::from_raw_parts_mut(addresses, count + originals) };
    for index in 0..count {
        let (variable, copy) = Reductions::own_copy(addresses[index]);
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
