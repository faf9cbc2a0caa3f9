//! Gives the library a name of its own, so that a program linked with it by path finds it on any machine.

fn main() {
    println!("cargo::rustc-cdylib-link-arg=-Wl,-soname,liblockclock.so");
    // Nodes compare this, and would otherwise have to read the whole file.
    println!("cargo::rustc-cdylib-link-arg=-Wl,--build-id=sha1");
    // Resolve every symbol at load: a fault handler is no place for the dynamic linker.
    println!("cargo::rustc-cdylib-link-arg=-Wl,-z,now");
    // It has handlers for signals and for the exit, which `dlclose` must not take away.
    println!("cargo::rustc-cdylib-link-arg=-Wl,-z,nodelete");
    // Run its constructor before those of the program's libraries, which must wait for shared memory.
    println!("cargo::rustc-cdylib-link-arg=-Wl,-z,initfirst");
}
