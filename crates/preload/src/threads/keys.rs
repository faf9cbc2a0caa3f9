//! Keys for thread-specific data. A key and its destructor are the job's; the values are each worker's own.

use crate::base::commons::{List, Place, Record};
use crate::base::context::{Solo, in_program, is_child};
use crate::base::interposers::interposers;
use libc::{c_int, c_void, pthread_key_t};
use lockclock::{next, runtime};
use std::collections::BTreeMap;
use std::sync::OnceLock;

/// libc's own keys, which libraries keep in their private globals, are below this.
const FIRST_KEY: pthread_key_t = 1024;
/// The most keys that a job can create. Their numbers are not used again.
const MAX_KEYS: usize = 1 << 24;

type Destructor = Option<unsafe extern "C" fn(*mut c_void)>;

// SAFETY: zeroes are an empty list.
static DESTRUCTORS: Record<List<Destructor, MAX_KEYS>> = unsafe { Record::at(Place::Keys) };
static VALUES: Solo<BTreeMap<pthread_key_t, *mut c_void>> = Solo::new();

fn is_ours(key: pthread_key_t) -> bool {
    key >= FIRST_KEY && (in_program() || is_child())
}

fn with_destructor<R>(key: pthread_key_t, work: impl FnOnce(&mut Destructor) -> R) -> Option<R> {
    DESTRUCTORS.with(|list| list.get_mut((key - FIRST_KEY) as usize).map(work))
}

/// Has libc call [`destroy_values`] when the thread ends, or once more if it is ending.
fn ask_for_destruction() {
    static REAL_KEY: OnceLock<pthread_key_t> = OnceLock::new();
    // SAFETY: the pointer is good, and the value is never followed.
    unsafe {
        let key = REAL_KEY.get_or_init(|| {
            let mut key = 0;
            next!(fn pthread_key_create(*mut pthread_key_t, Destructor) -> c_int)(
                &mut key,
                Some(destroy_values),
            );
            key
        });
        next!(fn pthread_setspecific(pthread_key_t, *const c_void) -> c_int)(*key, std::ptr::dangling());
    }
}

unsafe extern "C" fn destroy_values(_: *mut c_void) {
    for key in VALUES.with(|values| values.keys().copied().collect::<Vec<_>>()) {
        if let Some(value) = VALUES.with(|values| values.remove(&key)).filter(|value| !value.is_null())
            && let Some(Some(destructor)) = with_destructor(key, |destructor| *destructor)
        {
            // SAFETY: the program gave it for this key's values.
            unsafe { destructor(value) };
        }
    }
}

interposers! {
    fn [pthread_key_create](key: *mut pthread_key_t, destructor: Destructor) -> c_int
        where in_program() && (crate::services::stacks::reach(key.addr()) || runtime::is_shared(key.addr())) => {
        let Ok(index) = DESTRUCTORS.with(|list| list.try_push(destructor).map(|()| list.len() - 1)) else { return libc::EAGAIN };
        key.write(FIRST_KEY + index as pthread_key_t);
        0
    };
    fn [pthread_key_delete](key: pthread_key_t) -> c_int where is_ours(key) => {
        VALUES.with(|values| values.remove(&key));
        with_destructor(key, |destructor| *destructor = None).map_or(libc::EINVAL, |()| 0)
    };
    fn [pthread_getspecific](key: pthread_key_t) -> *mut c_void where is_ours(key)
        => VALUES.with(|values| values.get(&key).copied()).unwrap_or_default();
    fn [pthread_setspecific](key: pthread_key_t, value: *mut c_void) -> c_int where is_ours(key) => {
        if VALUES.with(|values| values.insert(key, value)).is_none() {
            ask_for_destruction();
        }
        0
    };
}
