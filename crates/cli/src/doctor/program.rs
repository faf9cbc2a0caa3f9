//! `lockclock doctor PROGRAM`: which of a program's files are marked, trusted and unknown, and what follows for its jobs.

use anyhow::{Context, bail};
use lockclock_launch::preflight;
use lockclock_launch::terminal;
use lockclock_marking::class::{Class, classify_file, is_crates};
use lockclock_marking::note;
use lockclock_marking::policy::{Policy, Sharing};
use lockclock_node::program::{Linked, find_program, linked_libraries};
use lockclock_protocol::job::OnFailure;
use std::ffi::OsStr;
use std::fs::File;
use std::path::{Path, PathBuf};

/// Prints that, and gives the exit status. A program that uses `lockclock.h` or the Rust crate is taken for ranks, whatever `sharing` says.
pub fn examine(name: &OsStr, policy: &Policy, sharing: Sharing) -> anyhow::Result<u8> {
    let found = find_program(name)?;
    let bytes = preflight::read_loadable(&found)?;
    let uses_crate = note::verdict(&*bytes).iter().flatten().any(is_crates);
    let sharing = if uses_crate || preflight::is_of_ranks(&bytes)? { Sharing::Regions } else { sharing };
    if sharing != Sharing::Regions {
        preflight::inspect(&found, OnFailure::Stop)?;
    }
    let executable = found.canonicalize().with_context(|| format!("cannot find {}", found.display()))?;
    let class_of = |path: &Path| {
        let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
        let alias = found.to_str().filter(|_| path == executable);
        anyhow::Ok(classify_file(
            &path.to_string_lossy(),
            alias,
            &object::ReadCache::new(file),
            policy,
            sharing,
        ))
    };
    let files = [vec![executable.clone()], libraries_of(&executable)?].concat();
    let classes = files.iter().map(|path| class_of(path)).collect::<anyhow::Result<Vec<_>>>()?;
    let lines: String = files.iter().zip(&classes).map(|(path, class)| describe(path, class)).collect();

    let first_unknown = classes.iter().position(|class| matches!(class, Class::Unknown(_)));
    let proviso = if uses_crate { " Without --ranks, its Rust code is unknown." } else { "" };
    let status = terminal::print(&format!(
        "{lines}{}{proviso}\nWhat it loads with dlopen, or generates, is judged when that runs.\n",
        conclusion(first_unknown, sharing)
    ));
    Ok(if (first_unknown, sharing) == (Some(0), Sharing::Regions) { terminal::FAILED } else { status })
}

/// The libraries that the loader would give it here. A job finds `liblockclock.so` by itself.
fn libraries_of(executable: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let linked = linked_libraries(executable, std::env::vars_os())
        .with_context(|| format!("cannot find the libraries of {}", executable.display()))?;
    let mut libraries = Vec::new();
    for library in linked {
        match library {
            Linked::Missing(name) if name == "liblockclock.so" => {}
            Linked::Missing(name) => bail!("cannot find {name}, which {} needs", executable.display()),
            Linked::Found(path) if path.ends_with("liblockclock.so") => {}
            Linked::Found(path) => libraries.push(path),
        }
    }
    Ok(libraries)
}

fn describe(path: &Path, class: &Class) -> String {
    match class {
        Class::Marked => format!("  marked   {}\n", path.display()),
        Class::Trusted(reason) | Class::Vouched(reason) => {
            format!("  trusted  {}: {reason}\n", path.display())
        }
        Class::Unknown(code) => {
            let parts =
                code.parts().iter().map(|part| format!("           {} {}\n", part.input, part.reason));
            format!("  unknown  {}: {}\n{}", path.display(), code.remedies(), String::from_iter(parts))
        }
    }
}

/// `first_unknown` is an index among the files, of which the executable is the first.
fn conclusion(first_unknown: Option<usize>, sharing: Sharing) -> &'static str {
    match (first_unknown, sharing) {
        (None, _) => "All of it is marked or trusted, so many workers can write to a page at once.",
        (Some(0), Sharing::Regions) => "Its ranks will be refused.",
        (Some(_), Sharing::Regions) => {
            "Its ranks are refused if they call an unknown library once they have a region."
        }
        (Some(0), _) => "Its job will be strict, which is slower, or refused with --on-failure continue.",
        (Some(_), _) => {
            "Its job turns strict if an unknown library runs beside another thread, or is refused then with \
             --on-failure continue."
        }
    }
}
