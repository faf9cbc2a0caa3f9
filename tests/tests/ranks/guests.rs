//! A signal does no harm to a thread that asks for a mutex during another thread's section.

#[test]
fn a_handler_posts_while_its_thread_tries_the_mutex_that_another_wants_next() {
    super::passes("guests", "a_handler_posts_during_a_try", 2, 1);
}

#[test]
fn a_handler_posts_while_two_threads_wait_for_one_mutex() {
    super::passes("guests", "a_handler_posts_while_two_threads_wait", 2, 2);
}
