//! Manual pages and shell completions, made from the same definitions as `--help`.

use anyhow::Context;
use clap_complete::Shell;
use std::fs;
use std::path::Path;

const COMPLETIONS: [(Shell, &str); 3] = [
    (Shell::Bash, "bash-completion/completions/lockclock"),
    (Shell::Zsh, "zsh/site-functions/_lockclock"),
    (Shell::Fish, "fish/vendor_completions.d/lockclock.fish"),
];

/// Writes them in their usual places below `share`.
pub fn write(command: clap::Command, share: &Path) -> anyhow::Result<u8> {
    let make = |directory: &Path| {
        fs::create_dir_all(directory).with_context(|| format!("cannot make {}", directory.display()))
    };
    let pages = share.join("man/man1");
    make(&pages)?;
    clap_mangen::generate_to(command.clone(), pages)?;

    // Completions would offer the hidden subcommands too.
    let offered = command.get_subcommands().filter(|one| !one.is_hide_set()).cloned();
    let mut offered = clap::Command::new("lockclock").version(env!("CARGO_PKG_VERSION")).subcommands(offered);
    for (shell, file) in COMPLETIONS {
        let path = share.join(file);
        make(path.parent().expect("each lies in a directory"))?;
        clap_complete::generate(shell, &mut offered, "lockclock", &mut fs::File::create(path)?);
    }
    Ok(0)
}
