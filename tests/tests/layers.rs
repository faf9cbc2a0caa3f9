//! In these crates, the modules of any one folder stand in layers: no two import each other, however indirectly.
//!
//! An import counts for the two modules at which the paths of its file and its target part. So one from `heap/cache.rs` to
//! `base/layout.rs` is one from `heap` to `base`. A folder's `mod.rs` belongs with all that is in the folder.

use lockclock_tests::repository;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::iter::Peekable;
use std::path::Path;

type Module = Vec<String>;
/// For each module, the others of its folder that it imports.
type Imports = BTreeMap<Module, BTreeSet<Module>>;

#[test]
fn no_modules_of_preload_import_each_other() {
    assert_no_cycle(imports("preload"));
}

#[test]
fn no_modules_of_the_runtime_import_each_other() {
    assert_no_cycle(imports("lockclock"));
}

#[test]
fn no_modules_of_the_command_import_each_other() {
    ["cli", "launch", "warden"].into_iter().map(imports).for_each(assert_no_cycle);
}

fn assert_no_cycle(mut left: Imports) {
    while let Some(lowest) = left.keys().find(|module| is_outside_cycles(module, &left)).cloned() {
        left.remove(&lowest);
    }
    let in_cycles: BTreeSet<_> = left.keys().cloned().collect();
    left.values_mut().for_each(|imported| imported.retain(|other| in_cycles.contains(other)));
    assert!(left.is_empty(), "these import each other:\n{}", describe(&left));
}

#[test]
fn no_service_imports_another() {
    let mut services = imports("preload");
    services.retain(|module, _| module.len() == 2 && module[0] == "services");
    assert!(services.is_empty(), "src/duties.rs should call on both:\n{}", describe(&services));
}

fn is_outside_cycles(module: &Module, imports: &Imports) -> bool {
    !imports[module].iter().any(|other| imports.contains_key(other))
        || !imports.values().any(|imported| imported.contains(module))
}

fn describe(imports: &Imports) -> String {
    let pairs = imports.iter().flat_map(|(from, imported)| imported.iter().map(move |to| (from, to)));
    pairs.map(|(from, to)| format!("{} -> {}\n", from.join("::"), to.join("::"))).collect()
}

fn imports(of_crate: &str) -> Imports {
    let (mut sources, mut imports) = (BTreeMap::new(), Imports::new());
    read_folder(&repository().join("crates").join(of_crate).join("src"), &[], &mut sources);
    for (module, source) in &sources {
        for target in paths_in(source, module) {
            let depth = 1 + module.iter().zip(&target).take_while(|(own, other)| own == other).count();
            if let Some((from, to)) = module.get(..depth).zip(target.get(..depth))
                && sources.contains_key(to)
            {
                imports.entry(from.to_vec()).or_default().insert(to.to_vec());
            }
        }
    }
    imports
}

fn read_folder(folder: &Path, module: &[String], sources: &mut BTreeMap<Module, String>) {
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        let inner = match path.file_stem().unwrap().to_str().unwrap() {
            "mod" | "lib" | "main" => module.to_vec(),
            name => [module, &[name.into()]].concat(),
        };
        if path.is_dir() {
            read_folder(&path, &inner, sources);
        } else {
            sources.insert(inner, fs::read_to_string(path).unwrap());
        }
    }
}

/// What a file names by way of `crate` or `super`, outside its comments and its tests.
fn paths_in(source: &str, module: &Module) -> Vec<Module> {
    let lines = source.lines().take_while(|&line| line != "#[cfg(test)]");
    let code = lines.map(|line| line.split("//").next().unwrap()).collect::<Vec<_>>().join(" ");
    let is_word = |letter: char| letter.is_alphanumeric() || letter == '_';
    let spaced: String = code
        .chars()
        .map(|letter| if is_word(letter) { letter.into() } else { format!(" {letter} ") })
        .collect();
    let (mut tokens, mut paths) = (spaced.split_whitespace().peekable(), Vec::new());
    while let Some(token) = tokens.peek() {
        if ["crate", "super"].contains(token) {
            read_tree(&mut tokens, module.clone(), &mut paths);
        } else {
            tokens.next();
        }
    }
    paths
}

/// Reads a path such as `super::a::{b, c::d}`.
fn read_tree<'a>(
    tokens: &mut Peekable<impl Iterator<Item = &'a str>>,
    mut path: Module,
    paths: &mut Vec<Module>,
) {
    match tokens.next().unwrap() {
        "{" => {
            while tokens.next_if_eq(&"}").is_none() {
                read_tree(tokens, path.clone(), paths);
                while tokens.next_if(|&token| token != "," && token != "}").is_some() {}
                tokens.next_if_eq(&",");
            }
            return;
        }
        "crate" => path.clear(),
        "super" => _ = path.pop(),
        name => path.push(name.into()),
    }
    if tokens.next_if_eq(&":").is_some() && tokens.next_if_eq(&":").is_some() {
        read_tree(tokens, path, paths);
    } else {
        paths.push(path);
    }
}
