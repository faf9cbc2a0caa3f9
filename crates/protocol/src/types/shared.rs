//! Values that many nested sections have in common, and that are kept and changed once for all of them.

use smallvec::SmallVec;
use std::sync::Arc;

/// A value that others may have too. Absent, it is the default.
pub(crate) type Shared<T> = Option<Arc<T>>;

pub(crate) fn are_same<T>(one: &Shared<T>, other: &Shared<T>) -> bool {
    one.as_ref().map(Arc::as_ptr) == other.as_ref().map(Arc::as_ptr)
}

/// Makes one change to each of some values. Neighbours that were the same value still are.
pub(crate) fn change_all<'a, T: Clone + Default + 'a>(
    values: impl Iterator<Item = &'a mut Shared<T>>,
    change: impl Fn(&mut T),
) {
    let mut values: SmallVec<[_; 4]> = values.collect();
    for same in values.chunk_by_mut(|one, other| are_same(one, other)) {
        let mut value = same.iter_mut().fold(None, |_, value| value.take()).unwrap_or_default();
        change(Arc::make_mut(&mut value));
        same.iter_mut().for_each(|each| **each = Some(value.clone()));
    }
}
